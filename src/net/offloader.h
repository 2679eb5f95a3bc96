// Hands the TLS output of one event loop to I/O threads while its OffloadPolicy says so. A thread
// starts when it is first needed. See docs/design/io-threads.md.
#pragma once

#include "net/epoll.h"
#include "net/io_thread.h"
#include "net/offload_policy.h"

namespace ramvol::net {

class Offloader {
 public:
  Offloader(const OffloadOptions& options, Epoll& epoll) : options_(options), epoll_(epoll) {}

  // See Runtime.
  void lend_memory(Bytes memory) { lent_memory_ = memory; }
  std::uint64_t pass_send_barrier(std::uint64_t position);

  // Records a flush of `parts` on a TLS connection, and returns whether a thread should do it.
  bool record_flush(std::span<const iovec> parts);
  // Returns the thread with the fewest jobs, or a new one if all have some.
  Result<IoThread*> select_thread();
  // Copies those of `parts` that are outside the lent memory.
  void submit_parts(const std::shared_ptr<OffloadedOutput>& output, std::span<const iovec> parts);

  // Call it for an event of EventSource::kIoThreads.
  void handle_signal() { loop_signal_->clear_signal(); }
  // Waits for the threads to end. Call it before the sockets of their outputs close.
  void stop_threads() { threads_.clear(); }

 private:
  struct Thread {
    std::unique_ptr<IoThread> io_thread;
    std::uint64_t barrier_count = 0;  // Of the jobs that precede pending_position_.
  };

  [[nodiscard]] bool is_lent(const iovec& part) const;
  [[nodiscard]] std::size_t count_bytes(std::span<const iovec> parts, bool are_lent) const;
  [[nodiscard]] bool is_barrier_passed() const;

  const OffloadOptions& options_;
  Epoll& epoll_;
  OffloadPolicy policy_{options_};
  Bytes lent_memory_;
  std::uint64_t passed_position_ = 0;
  std::uint64_t pending_position_ = 0;
  std::unique_ptr<ThreadSignal> loop_signal_;
  std::vector<Thread> threads_;
};

}  // namespace ramvol::net
