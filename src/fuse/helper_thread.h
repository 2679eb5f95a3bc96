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
#include <utility>
#include <vector>

#include "base/file_result.h"
#include "net/event_loop.h"

namespace ramvol {

// Owns a descriptor in the table of a HelperThread. Unlike FileDescriptor it avoids close(),
// because ThreadSanitizer would take the number for one in the table of the other threads.
class ThreadDescriptor {
 public:
  // `result` is that of a system call. If it is negative, this returns errno.
  static FileResult<ThreadDescriptor> adopt(long result);
  // Pass a descriptor to another table, through a socket that does not block. The second returns -1
  // if the first has failed.
  static void send_copy(int socket, int descriptor);
  static int receive_copy(int socket);

  ThreadDescriptor(ThreadDescriptor&& other) noexcept : number_(other.release()) {}
  ThreadDescriptor& operator=(ThreadDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~ThreadDescriptor();

  [[nodiscard]] int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  explicit ThreadDescriptor(int number) : number_(number) {}

  int number_;
};

class HelperThread {
 public:
  // Returns 0 or an errno value.
  using Task = std::function<int()>;
  using Completion = std::function<void(int error)>;

  // The thread's table has copies of `descriptors`, of the standard streams, and of what
  // EventLoop::wake() needs. It is closed when the thread ends.
  static FileResult<std::unique_ptr<HelperThread>> start(EventLoop& loop,
                                                         std::vector<int> descriptors);

  // For a thread that only writes to /dev/fuse. It shares the caller's table: a copy of the device
  // would stay open during a core dump, which waits for the threads that wait for a reply.
  static FileResult<std::unique_ptr<HelperThread>> start_notifier(EventLoop& loop) {
    return start_with_task(loop, [] { return 0; });
  }

  // Also shares that table. Waits for `first_task`, and returns its error.
  static FileResult<std::unique_ptr<HelperThread>> start_with_task(EventLoop& loop,
                                                                   const Task& first_task);

  // Runs `task` on a new thread like that of start(), and `loop` until it has ended. Returns the
  // task's result, or an error if no thread starts.
  static FileResult<int> run_task(EventLoop& loop, std::vector<int> descriptors, Task task);

  // Later threads get /dev/null instead of the standard streams, which this process will replace.
  static void omit_standard_streams() { omits_standard_streams = true; }

  // The thread must be idle. `completion` is called by poll().
  void submit_task(Task task, Completion completion);
  void poll();

  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const { return !completion_; }
  [[nodiscard]] pid_t get_thread_id() const { return thread_id_; }

 private:
  static constexpr int kNoResult = -1;
  static inline bool omits_standard_streams = false;

  explicit HelperThread(EventLoop& loop) : loop_(loop) {}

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
