// Slots of 8 bytes in the two pages of one file, interleaved with those of the client's other
// processes. A write of a whole page must not undo what they write meanwhile.
#pragma once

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
      : path_(options.location + "/shared"), process_index_(options.process_index) {}

  // Uses pwrite, sendfile, a mapping or a hole, and sometimes truncates the file after the slots.
  // Every error is EIO: another process may have written the page back before the call failed.
  Change write_slot(std::size_t slot, Timestamp tag);

  // Thread-safe.
  [[nodiscard]] Timestamp read_slot(std::size_t slot, AccessMethod method) const;

 private:
  [[nodiscard]] off_t get_offset(std::size_t slot) const;
  void open_and_truncate();
  Change write_word(off_t offset, std::uint64_t word);

  std::string path_;
  std::size_t process_index_;
  FileDescriptor file_;
  std::optional<FileMapping> mapping_;
  std::minstd_rand random_{std::random_device{}()};
};

}  // namespace ramvol::history
