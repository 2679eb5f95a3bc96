// Runs the PagePopulator in a child process, with a read-only mapping of its own. MADV_COLLAPSE
// holds the lock of its address space while it waits for every CPU, so in a thread of the daemon
// it would block each mmap() and brk() of the event loop (journal/design/huge-pages.md).
#pragma once

#include <optional>

#include "base/file_descriptor.h"
#include "ramvol/error.h"
#include "ramvold/segment_mapping.h"

namespace ramvol {

class PopulatorProcess {
 public:
  // Forks, so the caller must have no other thread. The child exits once this object is destroyed
  // or its process has ended.
  static Result<PopulatorProcess> spawn(const FileDescriptor& segment);

  // Reports the start of the memory that was never allocated. The first call starts the population.
  // Never blocks, and costs one comparison within a chunk.
  void set_unused_offset(std::size_t unused_offset);

 private:
  explicit PopulatorProcess(FileDescriptor socket) : socket_(std::move(socket)) {}

  FileDescriptor socket_;  // Invalid once the child has exited.
  std::optional<ChunkIndex> reported_chunk_;
};

}  // namespace ramvol
