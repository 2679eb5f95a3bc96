#include "api/shared_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>

#include "net/boot_clock.h"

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
  return std::unique_ptr<SharedLoop>(new SharedLoop(loop, std::move(event)));
}

SharedLoop::SharedLoop(EventLoop& loop, FileDescriptor background_event)
    : loop_(loop), background_event_(std::move(background_event)) {
  // The thread inherits a full mask, so it never receives a signal meant for the application.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  background_thread_ = std::thread([this] { run_background_thread(); });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

SharedLoop::~SharedLoop() {
  run_locked([this] { is_stopping_ = true; });
  eventfd_write(background_event_.get(), 1);
  background_thread_.join();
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
                      leader_waiter_->is_complete)) {
    leader_deadline_ = Time{};
    loop_.wake();
  }
}

void SharedLoop::wait_for_completion(Waiter& waiter, std::unique_lock<std::mutex>& lock) {
  send_submission();
  if (has_leader_) {
    followers_.push_back(&waiter);
    waiter.condition.wait(lock, [&] { return waiter.is_complete || !has_leader_; });
    std::erase(followers_, &waiter);
  }
  if (!waiter.is_complete) {
    has_leader_ = true;
    leader_waiter_ = &waiter;
    for (run_deferred_callbacks(); !waiter.is_complete; run_deferred_callbacks()) {
      leader_deadline_ = loop_.get_deadline();
      loop_.run_once(Duration::max(), lock);
      ++caller_iteration_count_;
    }
    leader_waiter_ = nullptr;
    has_leader_ = false;
  }
  promote_successor();
}

void SharedLoop::promote_successor() {
  if (has_leader_) {
    return;
  }
  // A follower that is complete promotes its own successor when it wakes.
  const auto follower = std::ranges::find(followers_, false, &Waiter::is_complete);
  if (follower != followers_.end()) {
    (*follower)->condition.notify_one();
  } else {
    wake_background_if_needed();
  }
}

void SharedLoop::wake_background_if_needed() {
  if (has_leader_ || background_deadline_ == Time{}) {
    return;
  }
  if (!deferred_callbacks_.empty() || (async_operation_count_ > 0 && !is_background_watching_) ||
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
    if (has_leader_ || (are_callers_active && async_operation_count_ == 0)) {
      sleep_in_background(read_boot_clock() + kCallerActivityInterval, /*is_watching=*/false, lock);
      continue;
    }
    has_leader_ = true;
    run_deferred_callbacks();
    loop_.run_once(Duration::zero());
    has_leader_ = false;
    promote_successor();
    if (!is_stopping_ || async_operation_count_ > 0) {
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
  lock.unlock();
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
