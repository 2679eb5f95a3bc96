// The ways in which a process reaches a file's data. All throw std::system_error.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <span>

#include "format/record.h"

namespace ramvol::history {

// A mapping from offset 0. Accesses are aligned words, each of them atomic, and SIGBUS is EIO.
class FileMapping {
 public:
  FileMapping(int descriptor, std::size_t size, bool is_writable);
  FileMapping(const FileMapping&) = delete;
  FileMapping& operator=(const FileMapping&) = delete;
  ~FileMapping();

  void store_words(off_t offset, std::span<const std::uint64_t> words);
  void load_words(off_t offset, std::span<std::uint64_t> words) const;
  void synchronize_file();

 private:
  void* address_;
  std::size_t size_;
};

// Writes by pwrite, or by sendfile, which moves the descriptor's offset. A short write is EIO.
void write_words(int descriptor, off_t offset, std::span<const std::uint64_t> words,
                 bool uses_sendfile);

// Calls pwrite at offset 0 in a child process, kills that after `delay`, and waits for its exit.
// Returns whether the signal ended it. In both cases the write may or may not have been applied.
bool kill_writing_process(int descriptor, std::span<const std::uint64_t> words,
                          std::chrono::microseconds delay);

// Returns the count of bytes that it has read. With kMapping, the file must not be truncated
// to below the end of `words` meanwhile.
std::size_t read_words(int descriptor, off_t offset, std::span<std::uint64_t> words,
                       AccessMethod method);

}  // namespace ramvol::history
