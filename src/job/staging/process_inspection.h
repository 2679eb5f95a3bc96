// Inspects other processes on a helper thread. Their entries in /proc, and perf_event_open(), take
// locks that a process can hold while it waits for a mount of this process, or for a paused one.
#pragma once

#include <sys/types.h>

#include <future>
#include <memory>
#include <vector>

#include "base/thread.h"
#include "base/thread_priority.h"
#include "base/time.h"

namespace ramvol {

template <typename Future>
bool is_future_ready(const Future& future, Duration timeout = 0s) {
  return future.valid() && future.wait_for(timeout) == std::future_status::ready;
}

// Waits up to `max_wait` for the result. The thread is never joined, so `inspect` must own its
// arguments. If no thread can be started, the caller runs it.
template <typename Function>
auto start_inspection(Function inspect, Duration max_wait = 100ms) {
  const auto task = std::make_shared<std::packaged_task<decltype(inspect())()>>(std::move(inspect));
  auto future = task->get_future();
  const InheritedPriority priority;
  if (Result<std::jthread> thread = start_thread("ramvol-inspect", [task] {
        raise_thread_priority();
        (*task)();
      })) {
    thread->detach();
  } else {
    (*task)();
  }
  is_future_ready(future, max_wait);
  return future;
}

// The result is whether one of `process_ids` has a file on `device` open or mapped for writing.
std::future<bool> start_writable_file_search(std::vector<pid_t> process_ids, dev_t device);

}  // namespace ramvol
