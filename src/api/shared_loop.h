// Lets many threads use one EventLoop without handing their requests to another thread.
//
// A submitter sends from its own thread. Of the blocking callers that find the lock taken, only the
// first waits for it, and submits for all of them in one flush. At most one thread at a time, the
// leader, reads the sockets: a blocking caller if it is the only one, and otherwise the background
// thread. While no operation is pending, that thread sleeps outside the loop, so a caller does not
// have to displace it.
#pragma once

#include <absl/functional/function_ref.h>
#include <semaphore.h>
#include <unistd.h>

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

  // Fails in a child of the process that created this object. The child shares that process's
  // connections and lacks its threads, so it must neither use nor destroy the loop and its users.
  [[nodiscard]] Result<void> check_process() const;

  // Calls `function` under the lock, and returns its result.
  template <typename Function>
  auto run_locked(Function&& function) {
    const std::lock_guard lock(mutex_);
    return std::forward<Function>(function)();
  }

  // Calls start(callback) under the lock, possibly on another thread, and blocks until that
  // callback has run.
  template <typename T, typename Start>
  Result<T> wait_for_result(Start&& start) {
    RAMVOL_RETURN_IF_ERROR(check_process());
    if (is_in_callback()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a blocking call from a callback would stop the client's event loop; use "
                        "the asynchronous call or another thread");
    }
    std::optional<Result<T>> result;
    const auto start_operation = [&](Waiter* waiter) {
      std::forward<Start>(start)(Callback<T>([&result, waiter](Result<T> value) {
        result = std::move(value);
        waiter->loop.complete_waiter(*waiter);
      }));
    };
    Waiter waiter(*this, start_operation);
    wait_for_completion(waiter);
    return std::move(*result);
  }

  // Calls start(wrapper) under the lock. The wrapper passes its result to `callback` on a leader,
  // in the order of completion and without the lock.
  template <typename T, typename Start>
  void submit_operation(Start&& start, Callback<T> callback) {
    if (const Result<void> check = check_process(); !check) {
      if (callback) {
        std::thread(std::move(callback), Result<T>(tl::unexpected(check.error()))).detach();
      }
      return;
    }
    std::unique_lock lock(mutex_);
    ++async_operation_count_;
    std::forward<Start>(start)(
        Callback<T>([this, callback = std::move(callback)](Result<T> result) mutable {
          complete_operation(std::exchange(callback, nullptr), std::move(result));
        }));
    send_submission();
    wake_background_if_needed();
    unlock_and_wake_waiters(lock);
  }

 private:
  // A blocking call, on its caller's stack.
  struct Waiter {
    Waiter(SharedLoop& owner, absl::FunctionRef<void(Waiter*)> start)
        : loop(owner), start_operation(start) {
      sem_init(&semaphore, /*pshared=*/0, /*value=*/0);
    }
    ~Waiter() { sem_destroy(&semaphore); }

    SharedLoop& loop;
    absl::FunctionRef<void(Waiter*)> start_operation;
    bool is_complete = false;
    sem_t semaphore{};  // The last access to the waiter by another thread is the post.
    std::array<Waiter*, 2> children{};  // Waiters that this one wakes in turn.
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
  void wait_for_completion(Waiter& waiter);
  // Returns whether `waiter` is the first in the queue, and so has to start all of them.
  bool enqueue_waiter(Waiter& waiter);
  void start_queued_waiters();
  // Leads until `waiter` is complete or, if it is null, until no operation is pending.
  void lead_until_complete(const Waiter* waiter, std::unique_lock<std::mutex>& lock);
  [[nodiscard]] bool is_leader_finished() const;
  void complete_waiter(Waiter& waiter);
  void unlock_and_wake_waiters(std::unique_lock<std::mutex>& lock);
  [[nodiscard]] bool has_pending_operation() const;

  void run_background_thread();
  void sleep_in_background(Time deadline, bool is_watching, std::unique_lock<std::mutex>& lock);
  void wake_background_if_needed();

  EventLoop& loop_;
  pid_t process_id_ = getpid();
  std::mutex queue_mutex_;
  std::vector<Waiter*> queued_waiters_;  // Not started yet. Guarded by queue_mutex_.

  std::mutex mutex_;  // Guards the loop, its users and the fields below.

  bool has_leader_ = false;
  const Waiter* leader_waiter_ = nullptr;  // Null while the background thread leads.
  Time leader_deadline_ = kNever;          // When its wait for events ends.
  std::uint64_t caller_iteration_count_ = 0;
  std::vector<Waiter*> starting_waiters_;     // Swapped with queued_waiters_, to keep its capacity.
  std::size_t blocking_operation_count_ = 0;  // Started and not complete.
  std::vector<Waiter*> completed_waiters_;    // Not woken yet.

  bool is_leader_in_callback_ = false;  // The lock is free, but the loop is in an iteration.
  bool is_submitter_polling_ = false;   // Callbacks must be deferred to a leader.
  std::deque<std::function<void()>> deferred_callbacks_;
  std::vector<Waiter*> deferred_waiters_;  // They must not return before those callbacks have run.
  std::size_t async_operation_count_ = 0;

  FileDescriptor background_event_;
  Time background_deadline_{};           // Zero while it is awake or has been woken.
  bool is_background_watching_ = false;  // An event on the loop ends its sleep.
  bool is_stopping_ = false;
  std::jthread background_thread_;  // Last, so that it is joined first.
};

}  // namespace ramvol
