// The open calls of one channel, in submission order, and which of them are still to be sent.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "client/call.h"

namespace ramvol {

class CallQueue {
 public:
  [[nodiscard]] bool is_empty() const { return calls_.empty(); }

  // Ids increase from 1. The first is that of the oldest open call.
  [[nodiscard]] std::uint64_t get_first_id() const { return first_id_; }
  [[nodiscard]] std::uint64_t get_end_id() const { return first_id_ + calls_.size(); }

  // Returns null unless the call is open.
  [[nodiscard]] Call* find_call(std::uint64_t call_id) {
    const std::uint64_t index = call_id - first_id_;
    return index < calls_.size() && calls_[index].callback ? &calls_[index] : nullptr;
  }

  void add_call(Call&& call) { calls_.push_back(std::move(call)); }

  // The call must be open.
  Call remove_call(std::uint64_t call_id) {
    Call& stored_call = calls_[call_id - first_id_];
    auto callback = std::exchange(stored_call.callback, nullptr);
    Call call = std::move(stored_call);
    call.callback = std::move(callback);
    while (!calls_.empty() && !calls_.front().callback) {
      calls_.pop_front();
      ++first_id_;
    }
    next_unsent_id_ = std::max(next_unsent_id_, first_id_);
    return call;
  }

  // Destroys the calls without running their callbacks.
  void drop_calls() { std::exchange(calls_, {}); }

  // Returns get_end_id() if all calls have been sent in this attempt.
  [[nodiscard]] std::uint64_t get_next_unsent_id() const { return next_unsent_id_; }
  void advance_unsent_id() { ++next_unsent_id_; }

  // The same for the control calls, which overtake the others.
  [[nodiscard]] std::uint64_t find_unsent_control_id() {
    for (; next_control_id_ < get_end_id(); ++next_control_id_) {
      if (const Call* call = find_call(next_control_id_);
          call != nullptr && is_control_call(*call)) {
        break;
      }
    }
    return next_control_id_;
  }
  void advance_control_id() { ++next_control_id_; }

  // Increases with each rewind, to tell old requests to retry apart.
  [[nodiscard]] std::uint64_t get_attempt() const { return attempt_; }

  // Makes every open call unsent.
  void rewind_calls() {
    ++attempt_;
    next_unsent_id_ = next_control_id_ = first_id_;
  }

 private:
  std::deque<Call> calls_;  // A finished call has no callback. The first is never finished.
  std::uint64_t first_id_ = 1;
  std::uint64_t next_unsent_id_ = 1;
  std::uint64_t next_control_id_ = 1;
  std::uint64_t attempt_ = 0;
};

}  // namespace ramvol
