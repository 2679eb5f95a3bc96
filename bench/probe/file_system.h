// An in-memory FUSE file system that marks the replies for which a mode would await the network.
// It uses the fastest kernel caches that are correct for the mode, and skips OPEN, OPENDIR and,
// except for kWriteBack, FLUSH. It has no extended attributes, holes or atime. Not thread-safe.
#pragma once

#include <fuse_lowlevel.h>

#include <cstddef>
#include <cstdint>

namespace ramvol::probe {

inline constexpr std::size_t kMaxTransferSize = 1 << 20;

// The replies that are delayed.
enum class Mode {
  kDefault,     // All that a caller waits for.
  kLeaseReads,  // Those of changes.
  kWriteBack,   // The same, but a change through a descriptor delays the next FLUSH or FSYNC.
  kAsync,       // FSYNC and FSYNCDIR of an inode that changed since its last one.
};

// Call once per process.
fuse_lowlevel_ops create_file_system(Mode selected_mode);

// Call before libfuse processes a request.
void begin_request(std::uint32_t opcode);

// Whether the reply that libfuse is sending must wait for a round trip.
bool must_delay_reply();

}  // namespace ramvol::probe
