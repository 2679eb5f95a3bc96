// The part of RaftNode that stops and resumes the heartbeats of an idle group. See
// docs/design/dormant-groups.md.
#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "base/feature_level.h"
#include "raft/raft_node.h"

namespace ramvol {
namespace {

// The timers of a dormant replica are set this far ahead, so that it reports its members as live.
constexpr Duration kSuspendedTimerOffset = 24h;

}  // namespace

RaftNode::~RaftNode() {
  for (const Incarnation node : dormant_peers_) {
    state_.context.node_heartbeats.remove_node(node);
  }
}

void RaftNode::update_dormancy(bool is_idle) {
  RaftContext& context = state_.context;
  const bool is_offered = std::exchange(is_dormancy_offered_, false);
  if (is_dormant() ? is_idle && (!leader_ || leader_->may_become_dormant())
                   : !is_offered && (!is_idle || !leader_)) {
    return;
  }
  if (is_dormant()) {
    end_dormancy();
  } else if (leader_) {
    // A member that has not answered since the last attempt is no longer current by then.
    if (context.get_running_time() - dormancy_end_time_ >= context.tuning.election_timeout &&
        state_.get_log_feature_level() >= kDormantGroupFeatureLevel && !context.flow.was_lossy() &&
        leader_->may_become_dormant()) {
      start_dormancy();
    }
  } else if (follower_ && is_idle && candidacy_ == Candidacy::kNone && !context.flow.was_lossy()) {
    start_dormancy();
  } else {
    mark_rare_branch("raft.refuse_dormancy");
    broadcast_message(RaftMessageType::kEndDormancy);
  }
}

void RaftNode::broadcast_message(RaftMessageType type) const {
  for (const Member& member : state_.get_configuration().get_members()) {
    if (member.replica_id != state_.get_own_id()) {
      state_.send_message(member, state_.create_message(type, member));
    }
  }
}

void RaftNode::start_dormancy() {
  mark_rare_branch("raft.start_dormancy");
  RaftContext& context = state_.context;
  const Duration suspended_time = context.get_running_time() + kSuspendedTimerOffset;
  if (leader_) {
    for (const Replicator& replicator : leader_->get_replicators()) {
      dormant_peers_.push_back(replicator.get_member().incarnation);
    }
    broadcast_message(RaftMessageType::kStartDormancy);
    leader_->set_response_times(suspended_time);
  } else {
    dormant_peers_.push_back(follower_->get_leader().incarnation);
    election_deadline_ = leader_live_deadline_ = suspended_time;
    state_.suspend_group_time();
  }
  for (const Incarnation node : dormant_peers_) {
    context.node_heartbeats.add_node(node, context.get_running_time());
  }
  // A daemon that restarts before the next refresh must not count the dormancy as silence.
  state_.store_contact_time(context.runtime.get_time() +
                            4 * context.tuning.dormancy_refresh_interval);
}

// The timers start as if the members had just exchanged heartbeats. All members wake together, so
// that the other follower's timeout has also passed when one asks for its vote.
void RaftNode::end_dormancy() {
  if (!is_dormant()) {
    return;
  }
  RaftContext& context = state_.context;
  for (const Incarnation node : dormant_peers_) {
    context.node_heartbeats.remove_node(node);
  }
  dormant_peers_.clear();
  dormancy_end_time_ = context.get_running_time();
  if (leader_) {
    leader_->set_response_times(dormancy_end_time_);
    leader_->schedule_heartbeats();
  } else {
    reset_election_timer();
    leader_live_deadline_ = dormancy_end_time_ + context.tuning.election_timeout;
  }
  state_.store_contact_time(context.runtime.get_time());
  broadcast_message(RaftMessageType::kEndDormancy);
}

void RaftNode::end_dormancy_with(Incarnation node) {
  if (std::ranges::count(dormant_peers_, node) != 0) {
    end_dormancy();
  }
}

// A follower answers idle heartbeats with a delay, so those answers can follow kStartDormancy.
bool RaftNode::is_late_idle_response(const RaftMessage& message) const {
  return is_dormant() && leader_ && message.type == RaftMessageType::kAppendResponse &&
         message.term == state_.get_term() && message.has_flag(RaftMessage::kIsComplete) &&
         !message.has_flag(RaftMessage::kIsRejected | RaftMessage::kHasTimeGap);
}

}  // namespace ramvol
