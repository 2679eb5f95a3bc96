#include "volume/readers/legacy/watch_list.h"

#include <algorithm>

#include "base/coverage.h"
#include "base/tuning.h"

namespace ramvol {
namespace {

constexpr std::size_t kWatchHeapBytes = 128;  // With the node of the map.

}  // namespace

LogIndex WatchList::get_last_write_index() const {
  return raft_.get_state().store.get_volume_state().last_write_index;
}

void WatchList::add_watch(const Requester& requester, LogIndex log_index) {
  if (watches_.erase(requester.connection_id) > 0) {
    context_.remove_waiting_bytes(waiting_bytes_, kWatchHeapBytes);
  }
  if (get_last_write_index() > log_index) {
    send_notice(requester);
    return;
  }
  if (watches_.size() >= kMaxWatchCount ||
      !context_.can_hold_request(waiting_bytes_, kWatchHeapBytes)) {
    responder_.send_response(requester, Verdict::kRetry);
    return;
  }
  min_log_index_ = watches_.empty() ? log_index : std::min(min_log_index_, log_index);
  has_leader_watch_ |= raft_.get_leader() != nullptr;
  watches_[requester.connection_id] = {requester, log_index,
                                       context_.raft.get_running_time() + 2 * kMaxWatchTime};
  context_.add_waiting_bytes(waiting_bytes_, kWatchHeapBytes);
  responder_.send_response(requester, Verdict::kOk, {}, {}, ClientResponse::kIsUnchanged);
}

void WatchList::send_notice(const Requester& requester) {
  const Time now = context_.raft.runtime.get_time();
  next_watch_time_ = std::clamp(next_watch_time_ + volume_tuning::kWatchInterval,
                                now - volume_tuning::kMaxWatchBurst * volume_tuning::kWatchInterval,
                                now + kMaxWatchDelay);
  const Duration delay = std::max(next_watch_time_ - now, Duration::zero());
  responder_.send_response(requester, Verdict::kOk, get_record_bytes(delay));
}

template <typename Predicate>
void WatchList::remove_watches(const Predicate& predicate) {
  min_log_index_ = std::numeric_limits<LogIndex>::max();
  const std::size_t removed_count = std::erase_if(watches_, [&](const auto& entry) {
    if (predicate(entry.second)) {
      return true;
    }
    min_log_index_ = std::min(min_log_index_, entry.second.log_index);
    return false;
  });
  context_.remove_waiting_bytes(waiting_bytes_, removed_count * kWatchHeapBytes);
  has_leader_watch_ &= !watches_.empty();
}

// The clients of a former leader get a notice too, which makes them look for its successor.
bool WatchList::send_notices() {
  if (watches_.empty()) {
    return false;
  }
  const bool is_leader = raft_.get_leader() != nullptr;
  const bool has_stepped_down = std::exchange(has_leader_watch_, is_leader) && !is_leader;
  const LogIndex write_index = get_last_write_index();
  if (has_stepped_down || write_index > min_log_index_) {
    int notice_count = 0;
    remove_watches([&](const Watch& watch) {
      const bool is_due = has_stepped_down || (write_index > watch.log_index &&
                                               ++notice_count <= volume_tuning::kMaxNoticesPerPoll);
      if (is_due) {
        send_notice(watch.requester);
      }
      return is_due;
    });
  }
  const bool has_more_work =
      !watches_.empty() && (write_index > min_log_index_ || (!is_leader && request_commit_index()));
  if (has_more_work) {
    context_.raft.runtime.request_poll();
  }
  return has_more_work;
}

// A follower would otherwise learn that its last entry is committed only from the next heartbeat.
// A standby lacks even the entry, but a client that watches one follower watches both.
bool WatchList::request_commit_index() {
  RaftState& state = raft_.get_state();
  const LogIndex last_index = state.store.log.get_last_index();
  if (last_index <= state.get_commit_index() ||
      std::exchange(requested_index_, last_index) == last_index) {
    return false;
  }
  mark_rare_branch("volume.watch_requests_round");
  state.read_rounds.request_round();
  return true;
}

void WatchList::expire_watches() {
  const Duration now = context_.raft.get_running_time();
  remove_watches([&](const Watch& watch) { return watch.expiry_time <= now; });
}

void WatchList::abort_watches() {
  remove_watches([&](const Watch& watch) {
    responder_.send_response(watch.requester, Verdict::kNoReplica);
    return true;
  });
}

}  // namespace ramvol
