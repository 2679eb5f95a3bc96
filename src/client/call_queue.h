// The open calls of one channel, in submission order, and which of them are still to be sent.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <utility>

#include "base/tuning.h"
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

  void add_call(Call&& call) {
    if (get_lane(call) == Lane::kRead) {
      call.has_waited = ++read_count_ > client_tuning::kMaxInFlightReads;
    }
    calls_.push_back(std::move(call));
  }
  // Call it for each transmission.
  void record_send(Call& call, Time now) {
    if (!call.first_send_time) {
      call.first_send_time = now;
      sent_read_count_ += get_lane(call) == Lane::kRead ? 1 : 0;
    }
  }
  [[nodiscard]] bool has_waiting_reads() const { return sent_read_count_ < read_count_; }

  // The call must be open.
  Call remove_call(std::uint64_t call_id) {
    Call& stored_call = calls_[call_id - first_id_];
    auto callback = std::exchange(stored_call.callback, nullptr);
    Call call = std::move(stored_call);
    call.callback = std::move(callback);
    if (get_lane(call) == Lane::kRead) {
      --read_count_;
      sent_read_count_ -= call.first_send_time ? 1 : 0;
    }
    while (!calls_.empty() && !calls_.front().callback) {
      calls_.pop_front();
      ++first_id_;
    }
    return call;
  }

  // Destroys the calls without running their callbacks.
  void drop_calls() { std::exchange(calls_, {}); }

  // Returns null if all calls of `lane` have been sent in this attempt, or the window of reads is
  // full.
  [[nodiscard]] Call* find_unsent_call(Lane lane) {
    std::uint64_t& call_id = unsent_ids_[static_cast<std::size_t>(lane)];
    for (call_id = std::max(call_id, first_id_); call_id < get_end_id(); ++call_id) {
      if (Call* call = find_call(call_id); call != nullptr && get_lane(*call) == lane) {
        const bool must_wait = lane == Lane::kRead && !call->first_send_time &&
                               sent_read_count_ >= client_tuning::kMaxInFlightReads;
        return must_wait ? nullptr : call;
      }
    }
    return nullptr;
  }

  // These two refer to the latest result of find_unsent_call().
  [[nodiscard]] std::uint64_t get_unsent_id(Lane lane) const {
    return unsent_ids_[static_cast<std::size_t>(lane)];
  }
  void mark_sent(Lane lane) { ++unsent_ids_[static_cast<std::size_t>(lane)]; }

  // Increases with each rewind, to tell old requests to retry apart.
  [[nodiscard]] std::uint64_t get_attempt() const { return attempt_; }
  // Returns whether `tag` is that of the latest copy of `call`, and no further one is due.
  [[nodiscard]] bool is_latest_copy(const Call& call, const CallTag& tag) const {
    return tag.attempt == call.attempt && tag.attempt >= rewind_attempt_ &&
           tag.call_id < get_unsent_id(get_lane(call));
  }
  // A control call can be sent, and so refused, on two connections. This outdates the other copy,
  // whose refusal would otherwise double the copies in every round.
  void start_next_attempt(Call& call) { call.attempt = ++attempt_; }
  // Makes a write and all later ones unsent. The leader refuses those that follow a refused one.
  void rewind_writes(std::uint64_t call_id) {
    ++attempt_;
    unsent_ids_[static_cast<std::size_t>(Lane::kWrite)] = call_id;
  }

  // Makes every open call unsent.
  void rewind_calls() {
    rewind_attempt_ = ++attempt_;
    unsent_ids_ = {};
  }

 private:
  std::deque<Call> calls_;  // A finished call has no callback. The first is never finished.
  std::uint64_t first_id_ = 1;
  std::array<std::uint64_t, 3> unsent_ids_{};  // By lane.
  std::uint64_t attempt_ = 0;
  std::uint64_t rewind_attempt_ = 0;  // Of the latest rewind_calls().
  std::size_t read_count_ = 0;        // Of the open calls.
  std::size_t sent_read_count_ = 0;
};

}  // namespace ramvol
