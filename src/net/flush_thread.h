// A second thread for one flush. A leader sends every payload twice, and each copy into a socket
// (or each encryption) takes longer than the rest of the write (journal/write-throughput.md).
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <thread>

namespace ramvol::net {

class FlushThread {
 public:
  FlushThread() = default;
  FlushThread(const FlushThread&) = delete;
  FlushThread& operator=(const FlushThread&) = delete;
  ~FlushThread();

  // Calls task(index) once for each index below `task_count`, on the calling thread and on the
  // second one, and returns when all calls have. It does not wait for that thread to get a core:
  // the caller runs every task that has not started. The thread is created on first use.
  void run_tasks(std::size_t task_count, absl::FunctionRef<void(std::size_t)> task);

 private:
  enum class State : std::uint32_t { kIdle, kOffered, kRunning, kStopped };

  void run_thread();
  void run_remaining_tasks();
  void wait_until_idle();

  // Only the caller leaves kIdle, and only the second thread leaves kRunning. Both may leave
  // kOffered. The transitions order all other accesses, those of the tasks included.
  std::atomic<State> state_ = State::kIdle;
  const absl::FunctionRef<void(std::size_t)>* task_ = nullptr;
  std::size_t task_count_ = 0;
  std::atomic<std::size_t> next_task_index_ = 0;
  std::thread thread_;
};

}  // namespace ramvol::net
