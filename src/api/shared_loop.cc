#include "api/shared_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "net/boot_clock.h"

#include "base/thread.h"

namespace ramvol {
namespace {

// While blocking callers run the loop this often, the background thread ignores its events.
constexpr Duration kCallerActivityInterval = 10ms;
// Shorter than the retry timeouts, so that a new operation does not have to wake the thread.
constexpr Duration kMaxBackgroundSleep = 100ms;

thread_local bool is_thread_in_callback = false;

}  // namespace

Result<std::unique_ptr<SharedLoop>> SharedLoop::create(EventLoop& loop) {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.is_valid()) {
    return make_system_error("cannot create an eventfd");
  }
  std::unique_ptr<SharedLoop> self(new SharedLoop(loop, std::move(event)));
  Result<std::jthread> thread =
      start_thread("ramvol-client", [self = self.get()] { self->run_background_thread(); });
  RAMVOL_RETURN_IF_ERROR(thread);
  self->background_thread_ = std::move(*thread);
  return self;
}

SharedLoop::SharedLoop(EventLoop& loop, FileDescriptor background_event)
    : loop_(loop), background_event_(std::move(background_event)) {}

SharedLoop::~SharedLoop() {
  run_locked([this] { is_stopping_ = true; });
  eventfd_write(background_event_.get(), 1);
}

Result<void> SharedLoop::check_process() const {
  if (getpid() != process_id_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the client belongs to pid={}, and does not survive fork(); open another one",
                      process_id_);
  }
  return {};
}

bool SharedLoop::is_in_callback() { return is_thread_in_callback; }

// Another thread may now submit an operation, which the loop's users cannot tell from a submission
// by the callback.
void SharedLoop::enter_callback() {
  is_leader_in_callback_ = true;
  is_thread_in_callback = true;
  mutex_.unlock();
}

void SharedLoop::leave_callback() {
  mutex_.lock();
  is_thread_in_callback = false;
  is_leader_in_callback_ = false;
  --async_operation_count_;
}

void SharedLoop::run_deferred_callbacks() {
  while (!deferred_callbacks_.empty()) {
    std::function<void()> callback = std::move(deferred_callbacks_.front());
    deferred_callbacks_.pop_front();
    enter_callback();
    std::exchange(callback, nullptr)();
    leave_callback();
  }
  for (Waiter* waiter : std::exchange(deferred_waiters_, {})) {
    complete_waiter(*waiter);
  }
}

void SharedLoop::send_submission() {
  if (is_leader_in_callback_) {
    loop_.request_poll();  // The leader sends all such submissions in one flush.
    return;
  }
  is_submitter_polling_ = true;
  loop_.run_pollers();
  if (loop_.get_deadline() == Time{}) {
    loop_.run_pollers();  // Cheaper than waking the leader for a poll that was just requested.
  }
  is_submitter_polling_ = false;
  // A leader that is not in a callback has released the lock only to wait for events.
  if (has_leader_ && (loop_.get_deadline() < leader_deadline_ || !deferred_callbacks_.empty() ||
                      is_leader_finished())) {
    leader_deadline_ = Time{};
    loop_.wake();
  }
}

void SharedLoop::wait_for_completion(Waiter& waiter) {
  if (enqueue_waiter(waiter)) {
    std::unique_lock lock(mutex_);
    start_queued_waiters();
    if (!has_leader_ && !waiter.is_complete && blocking_operation_count_ == 1) {
      lead_until_complete(&waiter, lock);
    }
    wake_background_if_needed();
    unlock_and_wake_waiters(lock);
  }
  while (sem_wait(&waiter.semaphore) != 0) {  // A signal handler interrupts it.
  }
  for (Waiter* child : waiter.children) {
    if (child != nullptr) {
      sem_post(&child->semaphore);
    }
  }
}

bool SharedLoop::enqueue_waiter(Waiter& waiter) {
  const std::lock_guard lock(queue_mutex_);
  queued_waiters_.push_back(&waiter);
  return queued_waiters_.size() == 1;
}

void SharedLoop::start_queued_waiters() {
  starting_waiters_.clear();
  {
    const std::lock_guard lock(queue_mutex_);
    starting_waiters_.swap(queued_waiters_);
  }
  blocking_operation_count_ += starting_waiters_.size();
  for (Waiter* waiter : starting_waiters_) {
    waiter->start_operation(waiter);
  }
  send_submission();
}

void SharedLoop::lead_until_complete(const Waiter* waiter, std::unique_lock<std::mutex>& lock) {
  has_leader_ = true;
  leader_waiter_ = waiter;
  for (run_deferred_callbacks(); !is_leader_finished(); run_deferred_callbacks()) {
    if (completed_waiters_.empty()) {
      leader_deadline_ = loop_.get_deadline();
      loop_.run_once(Duration::max(), lock);
      caller_iteration_count_ += waiter != nullptr ? 1 : 0;
    } else {
      unlock_and_wake_waiters(lock);
      lock.lock();
    }
  }
  loop_.suspend_polling();
  leader_waiter_ = nullptr;
  has_leader_ = false;
}

bool SharedLoop::is_leader_finished() const {
  return leader_waiter_ != nullptr ? leader_waiter_->is_complete : !has_pending_operation();
}

void SharedLoop::complete_waiter(Waiter& waiter) {
  if (!deferred_callbacks_.empty()) {
    deferred_waiters_.push_back(&waiter);
    return;
  }
  waiter.is_complete = true;
  --blocking_operation_count_;
  if (&waiter == leader_waiter_) {
    sem_post(&waiter.semaphore);  // Costs no system call, because the leader is not waiting on it.
  } else {
    completed_waiters_.push_back(&waiter);
  }
}

// A wake-up costs its sender several microseconds, so the waiters form a binary tree in which each
// wakes its children, and none is sent under the lock.
void SharedLoop::unlock_and_wake_waiters(std::unique_lock<std::mutex>& lock) {
  Waiter* const root = completed_waiters_.empty() ? nullptr : completed_waiters_.front();
  for (std::size_t index = 1; index < completed_waiters_.size(); ++index) {
    completed_waiters_[(index - 1) / 2]->children[(index - 1) % 2] = completed_waiters_[index];
  }
  completed_waiters_.clear();
  lock.unlock();
  if (root != nullptr) {
    sem_post(&root->semaphore);
  }
}

bool SharedLoop::has_pending_operation() const {
  return async_operation_count_ + blocking_operation_count_ > 0;
}

void SharedLoop::wake_background_if_needed() {
  if (has_leader_ || background_deadline_ == Time{}) {
    return;
  }
  if (!deferred_callbacks_.empty() || (has_pending_operation() && !is_background_watching_) ||
      (is_background_watching_ && loop_.get_deadline() < background_deadline_)) {
    background_deadline_ = Time{};
    eventfd_write(background_event_.get(), 1);
  }
}

void SharedLoop::run_background_thread() {
  pthread_setname_np(pthread_self(), "ramvol-client");
  std::unique_lock lock(mutex_);
  std::uint64_t seen_iteration_count = 0;
  while (!is_stopping_ || async_operation_count_ > 0) {
    const bool are_callers_active =
        std::exchange(seen_iteration_count, caller_iteration_count_) != caller_iteration_count_;
    if (has_leader_ || (are_callers_active && !has_pending_operation())) {
      sleep_in_background(read_boot_clock() + kCallerActivityInterval, /*is_watching=*/false, lock);
      continue;
    }
    if (!has_pending_operation()) {
      loop_.run_once(Duration::zero());  // Runs no callback, so it keeps the lock throughout.
    }
    lead_until_complete(/*waiter=*/nullptr, lock);
    if (!is_stopping_) {
      sleep_in_background(std::min(loop_.get_deadline(), read_boot_clock() + kMaxBackgroundSleep),
                          /*is_watching=*/true, lock);
    }
  }
}

void SharedLoop::sleep_in_background(Time deadline, bool is_watching,
                                     std::unique_lock<std::mutex>& lock) {
  background_deadline_ = deadline;
  is_background_watching_ = is_watching;
  std::array<pollfd, 2> descriptors = {{{.fd = background_event_.get(), .events = POLLIN},
                                        {.fd = loop_.get_descriptor(), .events = POLLIN}}};
  unlock_and_wake_waiters(lock);
  const timespec timeout = to_timespec(get_time_until(deadline));
  ppoll(descriptors.data(), is_watching ? 2 : 1, &timeout, nullptr);
  if (descriptors[0].revents != 0) {
    eventfd_t count = 0;
    eventfd_read(background_event_.get(), &count);
  }
  lock.lock();
  background_deadline_ = Time{};
}

}  // namespace ramvol
