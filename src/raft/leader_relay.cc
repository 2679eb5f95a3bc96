// When a Leader lets a follower relay entries to the standby (journal/write-throughput.md).
//
// Sending is most of a leader's work for a large write, and its one thread bounds the volume. So it
// sends a large backlog only to the follower in its quorum, which passes it on from its own log.
// The standby still answers the leader. To the standby, a relayed append is a delayed one, so
// safety does not depend on the relay. After any trouble the leader sends the entries itself.
#include <algorithm>

#include "base/coverage.h"
#include "raft/leader.h"

namespace ramvol {
namespace {

constexpr Duration kRelayBackoff = 1s;

}  // namespace

void Leader::suspend_relay() {
  relay_resume_time_ = state_.context.get_running_time() + kRelayBackoff;
}

void Leader::update_relay(Progress& progress, bool may_defer) {
  const RaftContext& context = state_.context;
  const Duration now = context.get_running_time();
  const bool has_failed =
      progress.has_relayed_entries() &&
      (progress.mode != Progress::Mode::kStream ||
       now - std::max(progress.relay_start_time, progress.advance_time.value_or(Duration::zero())) >
           context.tuning.heartbeat_interval);
  if (has_failed || (progress.may_use_relay && progress.is_far_behind(state_))) {
    mark_rare_branch("raft.suspend_relay");
    suspend_relay();
  }
  // On a congested network a relay would time out, and its entries would be sent twice.
  progress.may_use_relay = may_defer && progress.is_standby && now >= relay_resume_time_ &&
                           context.mean_quorum_time < context.tuning.max_hedge_delay / 2;
  if (!progress.may_use_relay && progress.has_relayed_entries()) {
    mark_rare_branch("raft.resend_relayed_entries");
    progress.relayed_index = 0;
    progress.next_index = progress.match_index + 1;
  }
}

// Entries on the two routes could overtake each other, so only one route has any in flight.
bool Leader::relay_entries(Progress& progress) {
  const LogStore& log = state_.store.log;
  const LogIndex previous_index = progress.next_index - 1;
  const auto relay = std::ranges::find(progresses_, false, &Progress::is_standby);
  if (!progress.may_use_relay || relay == progresses_.end()) {
    return false;
  }
  if (!progress.has_relayed_entries()) {
    if (log.count_pages(previous_index, log.get_last_index()) <
        state_.context.tuning.min_relay_pages) {
      return false;
    }
    if (progress.match_index < previous_index) {
      return true;
    }
    progress.relay_start_time = state_.context.get_running_time();
  }
  if (relay->next_index > progress.next_index) {
    request_relay(relay->member, progress, relay->next_index - 1);
  }
  return true;
}

void Leader::request_relay(const Member& relay, Progress& progress, LogIndex last_index) {
  mark_rare_branch("raft.request_relay");
  RelayTarget target{progress.member,
                     create_leader_message(RaftMessageType::kAppend, progress.member)};
  target.append.index = progress.next_index - 1;
  target.append.commit_index = state_.get_commit_index();
  RaftMessage request = state_.create_message(RaftMessageType::kRelayRequest, relay);
  request.index = last_index;
  RaftContext& context = state_.context;
  context.flow.send_frame(context.peers.acquire_connection(relay), FrameType::kRaftMessage,
                          {get_record_bytes(request), get_record_bytes(target)});
  progress.relayed_index = last_index;
  progress.next_index = last_index + 1;
}

}  // namespace ramvol
