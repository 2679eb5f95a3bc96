// Lets many threads use one EventLoop without handing their requests to another thread.
//
// Every submitter sends from its own thread. At most one thread at a time, the leader, reads the
// sockets. A blocking caller becomes the leader if there is none, and otherwise sleeps until the
// leader completes its operation or resigns. The background thread leads only for asynchronous
// operations and for renewals. It sleeps outside the loop, so a caller never has to displace it.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/error.h"
#include "net/event_loop.h"
#include "ramvol/volume_io.h"

namespace ramvol {

class SharedLoop {
 public:
  // From now on, `loop` and its users may be accessed only through this object.
  static Result<std::unique_ptr<SharedLoop>> create(EventLoop& loop);
  // Waits for the asynchronous operations. Must not be called from a callback.
  ~SharedLoop();

  // Returns whether this thread is inside a callback that was passed to submit_operation().
  static bool is_in_callback();

  // Calls `function` under the lock, and returns its result.
  template <typename Function>
  auto run_locked(Function&& function) {
    const std::lock_guard lock(mutex_);
    return std::forward<Function>(function)();
  }

  // Calls start(callback) under the lock, and blocks until that callback has run.
  template <typename T, typename Start>
  Result<T> wait_for_result(Start&& start) {
    if (is_in_callback()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a blocking call from a callback would stop the client's event loop; use "
                        "the asynchronous call or another thread");
    }
    std::optional<Result<T>> result;
    Waiter waiter;
    std::unique_lock lock(mutex_);
    std::forward<Start>(start)(Callback<T>([&result, &waiter](Result<T> value) {
      result = std::move(value);
      waiter.is_complete = true;
      waiter.condition.notify_one();
    }));
    wait_for_completion(waiter, lock);
    return std::move(*result);
  }

  // Calls start(wrapper) under the lock. The wrapper passes its result to `callback` on a leader,
  // in the order of completion and without the lock.
  template <typename T, typename Start>
  void submit_operation(Start&& start, Callback<T> callback) {
    const std::lock_guard lock(mutex_);
    ++async_operation_count_;
    std::forward<Start>(start)(
        Callback<T>([this, callback = std::move(callback)](Result<T> result) mutable {
          complete_operation(std::exchange(callback, nullptr), std::move(result));
        }));
    send_submission();
    wake_background_if_needed();
  }

 private:
  struct Waiter {
    std::condition_variable condition;
    bool is_complete = false;
  };

  SharedLoop(EventLoop& loop, FileDescriptor background_event);

  template <typename T>
  void complete_operation(Callback<T> callback, Result<T> result) {
    if (!is_submitter_polling_) {
      run_deferred_callbacks();
      enter_callback();
      if (callback) {
        std::exchange(callback, nullptr)(std::move(result));  // Its captures may need the lock.
      }
      leave_callback();
      return;
    }
    std::shared_ptr<std::vector<std::byte>> data;
    if constexpr (std::is_same_v<T, ReadResult>) {
      if (result) {
        data = std::make_shared<std::vector<std::byte>>(result->data.begin(), result->data.end());
        result->data = *data;
      }
    }
    deferred_callbacks_.push_back([callback = std::move(callback), result, data] {
      if (callback) {
        callback(result);
      }
    });
  }

  void enter_callback();
  void leave_callback();
  void run_deferred_callbacks();

  void send_submission();
  void wait_for_completion(Waiter& waiter, std::unique_lock<std::mutex>& lock);
  void promote_successor();

  void run_background_thread();
  void sleep_in_background(Time deadline, bool is_watching, std::unique_lock<std::mutex>& lock);
  void wake_background_if_needed();

  EventLoop& loop_;
  std::mutex mutex_;  // Guards the loop, its users and the fields below.

  bool has_leader_ = false;
  const Waiter* leader_waiter_ = nullptr;  // Null while the background thread leads.
  Time leader_deadline_ = kNever;          // When its wait for events ends.
  std::uint64_t caller_iteration_count_ = 0;
  std::vector<Waiter*> followers_;

  bool is_leader_in_callback_ = false;  // The lock is free, but the loop is in an iteration.
  bool is_submitter_polling_ = false;   // Callbacks must be deferred to a leader.
  std::deque<std::function<void()>> deferred_callbacks_;
  std::size_t async_operation_count_ = 0;

  FileDescriptor background_event_;
  Time background_deadline_{};           // Zero while it is awake or has been woken.
  bool is_background_watching_ = false;  // An event on the loop ends its sleep.
  bool is_stopping_ = false;
  std::thread background_thread_;
};

}  // namespace ramvol
