// Two byte rings in shared memory, which replace a Unix socket's buffers
// (journal/design/shared-memory.md).
//
// The socket stays open. It reports the other side's death, and carries one signal byte when that
// side has asked to be woken. While both sides poll, no system call is made.
//
// Neither side trusts the other. Each keeps its own position, checks the other's, and copies input
// out before it looks at it. So a corrupt or changing ring is no worse than garbage on a socket.
#pragma once

#include <sys/uio.h>

#include <atomic>
#include <memory>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "net/ring_reclaimer.h"
#include "ramvol/error.h"

namespace ramvol::net {

class SharedRings {
 public:
  // Of each direction. A ring restarts at its beginning whenever it is empty, so only the largest
  // burst takes memory.
  static constexpr std::size_t kRingBytes = 2 * kMiB;

  enum class Side : std::uint8_t { kAcceptor = 0, kInitiator = 1 };

  // The acceptor creates the memory, sealed so that it cannot shrink under either mapping.
  static Result<FileDescriptor> create_memory();
  // `socket` must stay open until close_rings(). `reclaimer` may be null.
  static Result<std::shared_ptr<SharedRings>> map_memory(const FileDescriptor& memory, Side side,
                                                         int socket,
                                                         RingReclaimer* reclaimer = nullptr);
  ~SharedRings();

  // Both return the number of bytes copied, or an error if the other side's position is invalid.
  // After a short write, a signal follows when there is space again.
  Result<std::size_t> write_parts(std::span<const iovec> parts);
  Result<std::size_t> read_bytes(MutableBytes space);

  // Faults in the whole output ring.
  void populate_output() const;

  void close_rings() { is_closed_.store(true, std::memory_order_relaxed); }

  // The rest is for the thread that waits for events, which need not hold the loop's lock.
  [[nodiscard]] bool is_closed() const { return is_closed_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has_input() const;
  // Check has_input() after enabling it, and before sleeping. Each signal disables it again.
  void set_input_signal(bool is_enabled);

 private:
  struct Ring;

  SharedRings(std::byte* memory, Side side, int socket, RingReclaimer* reclaimer);

  Result<std::size_t> write_bytes(Bytes bytes);
  [[nodiscard]] std::uint64_t load_input_end() const;
  void publish_output();
  void send_signal_if_requested(std::atomic<std::uint32_t>& request) const;

  std::byte* memory_;
  Ring& input_;
  Ring& output_;
  int socket_;
  RingReclaimer* reclaimer_;
  std::uint64_t read_position_ = 0;
  std::uint64_t write_position_ = 0;
  std::uint64_t published_position_ = 0;
  std::uint64_t write_origin_ = 0;
  std::uint64_t writable_end_ = 0;  // As of the last look at the reader's position.
  std::atomic<bool> is_closed_ = false;
};

}  // namespace ramvol::net
