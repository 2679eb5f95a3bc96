// Slots of 8 bytes in the two pages of one file, interleaved with those of the client's other
// processes. A write of a whole page must not undo what they write meanwhile.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <random>
#include <string>

#include "base/file_descriptor.h"
#include "recorder/acknowledgement.h"
#include "recorder/file_access.h"

namespace ramvol::history {

class SharedPages {
 public:
  explicit SharedPages(const TargetOptions& options)
      : options_(options), path_(options.location + "/shared") {}

  // Uses pwrite, sendfile, a mapping or a hole, and sometimes truncates the file after the slots.
  // Every error is EIO: another process may have written the page back before the call failed.
  Change write_slot(std::size_t slot, Timestamp tag);

  // A reader alternates between a new descriptor and one that it opened earlier. Thread-safe.
  [[nodiscard]] Timestamp read_slot(Record& record, AccessMethod method);

 private:
  [[nodiscard]] off_t get_offset(std::size_t slot) const;
  void open_and_truncate();
  Change write_word(off_t offset, std::uint64_t word);

  // On a reader, sets file_ and mapping_ once.
  void keep_file(FileDescriptor file);

  TargetOptions options_;
  std::string path_;
  std::mutex mutex_;  // For keep_file().
  std::atomic<bool> is_file_kept_ = false;
  std::atomic<std::uint64_t> read_count_ = 0;
  FileDescriptor file_;
  std::optional<FileMapping> mapping_;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace ramvol::history
