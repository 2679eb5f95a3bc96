#include "net/flush_thread.h"

#include <pthread.h>

#include "net/boot_clock.h"

namespace ramvol::net {
namespace {

// The second thread starts one wake-up late, so it usually finishes within this time.
constexpr Duration kMaxSpin = 100us;

}  // namespace

FlushThread::~FlushThread() {
  if (thread_.joinable()) {
    state_ = State::kStopped;
    state_.notify_one();
    thread_.join();
  }
}

void FlushThread::run_tasks(std::size_t task_count, absl::FunctionRef<void(std::size_t)> task) {
  task_ = &task;
  task_count_ = task_count;
  next_task_index_ = 0;
  if (!thread_.joinable()) {
    thread_ = std::thread(&FlushThread::run_thread, this);
  }
  state_ = State::kOffered;
  state_.notify_one();
  run_remaining_tasks();
  if (State state = State::kOffered; !state_.compare_exchange_strong(state, State::kIdle)) {
    wait_until_idle();
  }
}

void FlushThread::wait_until_idle() {
  const Time deadline = read_boot_clock() + kMaxSpin;
  while (state_ == State::kRunning && read_boot_clock() < deadline) {
  }
  state_.wait(State::kRunning);
}

void FlushThread::run_thread() {
  pthread_setname_np(pthread_self(), "flusher");
  while (state_ != State::kStopped) {
    state_.wait(State::kIdle);
    if (State state = State::kOffered; state_.compare_exchange_strong(state, State::kRunning)) {
      run_remaining_tasks();
      state_ = State::kIdle;
      state_.notify_one();
    }
  }
}

void FlushThread::run_remaining_tasks() {
  for (std::size_t index = next_task_index_++; index < task_count_; index = next_task_index_++) {
    (*task_)(index);
  }
}

}  // namespace ramvol::net
