// Receives from one socket on a second thread. For a busy connection, the kernel's copy and its
// socket buffers cost more than all the rest of a write (journal/design/nbd-export.md).
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "base/bytes.h"
#include "net/event_loop.h"

namespace ramvol::nbd {

// Only the thread of the loop calls the methods.
class ReceiveThread {
 public:
  // `socket` must be non-blocking, and must stay open while this object exists.
  ReceiveThread(EventLoop& loop, int socket);
  // Shuts down the input of the socket.
  ~ReceiveThread();

  [[nodiscard]] bool is_idle() const { return state_ == State::kIdle; }

  // Starts to receive at least `min_bytes` into `space`. The loop is woken when that has ended.
  void start_receive(MutableBytes space, std::size_t min_bytes);

  // Returns the number of bytes once the receive has ended. It is less than `min_bytes` if the
  // input has ended.
  std::optional<std::size_t> finish_receive();

 private:
  enum class State : std::uint32_t { kIdle, kReceiving, kReceived, kStopped };

  void run_thread();
  void receive_bytes();

  EventLoop& loop_;
  int socket_;
  // The next three fields belong to the second thread in kReceiving, and otherwise to the loop's.
  std::atomic<State> state_ = State::kIdle;
  MutableBytes space_;
  std::size_t min_bytes_ = 0;
  std::size_t received_bytes_ = 0;
  std::thread thread_;
};

}  // namespace ramvol::nbd
