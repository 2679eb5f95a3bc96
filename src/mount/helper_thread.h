// A thread that makes system calls on a directory which the event loop of the same process serves.
//
// A thread that waits for a FUSE reply cannot be killed until /dev/fuse is closed. So this one has
// a descriptor table of its own, without /dev/fuse: after SIGKILL the exit of the other threads
// closes the device, which ends the wait. All methods are for the thread of the loop.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "net/event_loop.h"

namespace ramvol {

class HelperThread {
 public:
  // Returns 0 or an errno value. Can use only the descriptors that tasks have opened, and stderr.
  using Task = std::function<int()>;
  using Completion = std::function<void(int error)>;

  // Waits until `initialize` has run on the new thread. It must not send a FUSE request.
  static Result<std::unique_ptr<HelperThread>> start(EventLoop& loop, const Task& initialize);

  // The thread must be idle. `completion` is called by poll().
  void submit_task(Task task, Completion completion);
  void poll();

  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const { return !completion_; }
  [[nodiscard]] pid_t get_thread_id() const { return thread_id_; }

 private:
  static constexpr int kNoResult = -1;

  explicit HelperThread(EventLoop& loop) : loop_(loop) {}

  [[nodiscard]] int close_shared_descriptors() const;
  void run_tasks(const std::stop_token& stop_token);

  EventLoop& loop_;
  pid_t thread_id_ = 0;
  Completion completion_;
  std::mutex mutex_;  // For task_.
  std::condition_variable_any condition_;
  Task task_;
  std::atomic<int> result_ = kNoResult;
  std::jthread thread_;
};

}  // namespace ramvol
