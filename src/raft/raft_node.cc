#include "raft/raft_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "raft/latest_renewal.h"
#include "raft/renewal_rounds.h"

namespace ramvol {
namespace {

constexpr int kMaxFastCampaigns = 8;
constexpr Duration kCampaignStagger = 10ms;  // Between the voters that got the same hint.

}  // namespace

RaftNode::RaftNode(RaftContext& context, ReplicaStore& store) : state_(context, store) {
  if (state_.get_time_since_contact() < Duration::zero()) {  // The replica was dormant.
    state_.store_contact_time(context.runtime.get_time());
  }
  const ReplicaId leader_id = store.hard_state->leader_id;
  if (leader_id == state_.get_own_id()) {
    leader_.emplace(state_);
    return;
  }
  // A candidate that restarts may have deposed the leader, as in a transfer, so it does not wait.
  if (leader_id == kNoReplica && store.hard_state->voted_for == state_.get_own_id()) {
    fast_campaign_count_ = kMaxFastCampaigns;
  }
  reset_election_timer();
  const Duration timeout = context.tuning.election_timeout;
  if (const Member* leader = state_.get_configuration().find_member(leader_id)) {
    follower_.emplace(state_, *leader);
    leader_live_deadline_ = context.get_running_time() + timeout;
    if (context.generation > 1) {
      extend_timeout(state_.context.tuning.election_timeout);
    }
  }
  // The silence before the restart counts, except for the time that reconnecting may need.
  const Duration silence = state_.get_time_since_contact();
  election_deadline_ -= std::min(silence, has_extended_timeout_ ? timeout * 3 / 2 : timeout / 2);
  leader_live_deadline_ -= silence;
  // Daemons that each run for less than that would never campaign. A live leader's followers
  // refuse.
  if (silence > 3 * timeout) {
    election_deadline_ = context.get_running_time() +
                         context.generate_duration(2 * kCampaignStagger, 6 * kCampaignStagger);
  }
}

// A restart has closed the link to the leader, or that link drops packets. A heartbeat takes one
// message, a reconnection five.
void RaftNode::extend_timeout(Duration extension) {
  mark_rare_branch("raft.extend_timeout_for_restart");
  has_extended_timeout_ = true;
  leader_live_deadline_ += extension;
  election_deadline_ += extension;
}

ReplicaId RaftNode::get_live_leader_id() const {
  if (leader_) {
    return state_.get_own_id();
  }
  return follower_ && state_.context.get_running_time() < leader_live_deadline_
             ? follower_->get_leader().replica_id
             : kNoReplica;
}

// A sender outside the configuration is answered over the connection that it has opened.
Member RaftNode::find_sender(Incarnation node, ReplicaId replica_id) const {
  const Member* member = state_.get_configuration().find_member(replica_id);
  return member != nullptr ? *member : Member{.incarnation = node, .replica_id = replica_id};
}

// A voter whose removal is not yet committed may hold the only log that can win. So may a learner
// that a candidate with a shorter log counts as a voter. Neither counts its own vote. A copy log
// may have committed entries that the only complete voter lacks, so its replica leads to send them.
bool RaftNode::can_campaign() const {
  const auto is_voter = [&](const Configuration& configuration) {
    const Member* member = configuration.find_member(state_.get_own_id());
    return member != nullptr && member->is_voter();
  };
  if (state_.store.has_copy_log()) {
    return has_refused_shorter_log_;
  }
  return state_.store.is_complete() &&
         (has_refused_shorter_log_ || is_voter(state_.get_configuration()) ||
          is_voter(*state_.store.configuration));
}

bool RaftNode::is_log_current(const RaftMessage& request) const {
  const LogStore& log = state_.store.log;
  const auto candidate = request.get_body<VoteRequest>();
  return std::pair(candidate.last_term, candidate.last_index) >=
         std::pair(log.get_term(log.get_last_index()), log.get_last_index());
}

void RaftNode::reset_election_timer() {
  RaftContext& context = state_.context;
  const Duration timeout = context.tuning.election_timeout;
  election_deadline_ = context.get_running_time() +
                       (fast_campaign_count_ > 0
                            ? context.generate_duration(2 * kCampaignStagger, 6 * kCampaignStagger)
                            : context.generate_duration(timeout, timeout * 3 / 2));
}

// The vote is kept while the term is unchanged.
void RaftNode::step_down(RaftTerm term) {
  const HardState& hard_state = *state_.store.hard_state;
  state_.store_election_state(term, term == hard_state.term ? hard_state.voted_for : kNoReplica,
                              kNoReplica);
  if (leader_) {
    spdlog::info("volume_id={} replica_id={} stopped leading in raft_term={}",
                 state_.store.identity->volume_id, state_.get_own_id(), term);
    reset_election_timer();
  }
  leader_.reset();
  follower_.reset();
  candidacy_ = Candidacy::kNone;
}

void RaftNode::follow_leader(const Member& leader, const RaftMessage& message) {
  RAMVOL_CHECK(!leader_ && (!follower_ || follower_->get_leader().replica_id == leader.replica_id),
               "two leaders in raft_term={}", message.term);
  const bool is_new_leader = state_.store.hard_state->leader_id != leader.replica_id;
  if (is_new_leader) {
    state_.store_election_state(message.term, state_.store.hard_state->voted_for,
                                leader.replica_id);
  }
  if (!follower_) {
    follower_.emplace(state_, leader);
  }
  state_.resume_group_time(message.group_time);
  if (message.has_flag(RaftMessage::kRefutesTimeGap)) {
    state_.clear_time_gap(message.group_time);
  }
  leader_base_index_ = message.get_body<Append>().base_index;
  has_refused_shorter_log_ = false;
  if (is_new_leader || message.has_flag(RaftMessage::kHasQuorum)) {
    RaftContext& context = state_.context;
    const Duration live_deadline = context.get_running_time() + context.tuning.election_timeout;
    if (std::exchange(leader_live_deadline_, live_deadline) != live_deadline ||
        candidacy_ != Candidacy::kNone) {
      candidacy_ = Candidacy::kNone;
      fast_campaign_count_ = 0;
      has_extended_timeout_ = false;
      reset_election_timer();
      state_.record_contact();
      if (message.has_flag(RaftMessage::kIsLossy)) {
        context.peers.forward_loss_warning(leader.incarnation);
        extend_timeout(context.get_lossy_timeout() - context.tuning.election_timeout);
      }
    }
  }
}

void RaftNode::start_campaign(Candidacy candidacy, std::uint16_t flags) {
  leader_live_deadline_ = {};
  if (candidacy == Candidacy::kVote) {
    state_.store_election_state(get_next(state_.get_term()), state_.get_own_id(), kNoReplica);
    follower_.reset();
    state_.resume_group_time(state_.get_group_time());
    ++state_.context.election_count;
  }
  candidacy_ = candidacy;
  request_flags_ = flags;
  voter_ids_.clear();
  reset_election_timer();
  for (const Member& member : state_.get_configuration().get_members()) {
    request_vote(member);
  }
  count_vote(state_.get_own_id());
}

void RaftNode::request_vote(const Member& voter) {
  if (!voter.is_voter() || voter.replica_id == state_.get_own_id()) {
    return;
  }
  const bool is_pre_vote = candidacy_ == Candidacy::kPreVote;
  RaftMessage request = state_.create_message(
      is_pre_vote ? RaftMessageType::kPreVoteRequest : RaftMessageType::kVoteRequest, voter);
  request.term = is_pre_vote ? get_next(request.term) : request.term;
  const LogStore& log = state_.store.log;
  request.set_body(VoteRequest{log.get_last_index(), log.get_term(log.get_last_index())});
  request.flags = request_flags_;
  state_.send_message(voter, request);
}

void RaftNode::count_vote(ReplicaId voter_id) {
  voter_ids_.push_back(voter_id);
  if (!can_campaign() || !state_.get_configuration().has_quorum([&](const Member& member) {
        return std::ranges::find(voter_ids_, member.replica_id) != voter_ids_.end();
      })) {
    return;
  }
  if (candidacy_ == Candidacy::kPreVote) {
    start_campaign(Candidacy::kVote);
    return;
  }
  state_.store_election_state(state_.get_term(), state_.get_own_id(), state_.get_own_id());
  state_.record_contact();
  candidacy_ = Candidacy::kNone;
  fast_campaign_count_ = 0;
  leader_.emplace(state_);
  spdlog::info("volume_id={} replica_id={} leads raft_term={}", state_.store.identity->volume_id,
               state_.get_own_id(), state_.get_term());
}

// A refusal carries this replica's term, so that a candidate with an older term learns it.
void RaftNode::handle_pre_vote_request(const Member& sender, const RaftMessage& message) {
  RaftMessage response = state_.create_message(RaftMessageType::kPreVoteResponse, sender);
  if (message.term > state_.get_term() && get_live_leader_id() == kNoReplica &&
      is_log_current(message)) {
    response.term = message.term;
  } else {
    response.flags = RaftMessage::kIsRejected;
    has_refused_shorter_log_ |= !is_log_current(message) && get_live_leader_id() == kNoReplica;
  }
  state_.send_message(sender, response);
}

void RaftNode::send_stored_renewal(RaftMessageType type, const Member& receiver) const {
  send_renewal(state_, receiver, state_.create_message(type, receiver));
}

void RaftNode::store_received_renewal(const RaftMessage& message, Bytes trailer) {
  store_renewal(state_.store, message.get_body<RenewalMessage>(), state_.context.runtime.get_time(),
                consume_record<Duration>(trailer).value_or(Duration::zero()));
}

void RaftNode::handle_vote_request(const Member& sender, const RaftMessage& message) {
  const HardState& hard_state = *state_.store.hard_state;
  const bool is_vote_available =
      hard_state.voted_for == sender.replica_id ||
      (hard_state.voted_for == kNoReplica && hard_state.leader_id == kNoReplica);
  if (is_vote_available && is_log_current(message)) {
    state_.store_election_state(message.term, sender.replica_id, hard_state.leader_id);
    candidacy_ = Candidacy::kNone;
    reset_election_timer();
    send_stored_renewal(RaftMessageType::kVoteResponse, sender);
  } else if (candidacy_ == Candidacy::kVote &&
             (!is_log_current(message) || state_.get_own_id() < sender.replica_id)) {
    // Two survivors may have split the vote. One that can win retries without a whole timeout.
    mark_rare_branch("raft.split_vote");
    const RaftContext& context = state_.context;
    election_deadline_ = std::min(election_deadline_,
                                  context.get_running_time() + context.tuning.election_timeout / 4);
  }
}

void RaftNode::observe_peer(RaftTerm term, GroupTime group_time) {
  state_.advance_group_time(group_time);
  if (term > state_.get_term()) {
    end_dormancy();
    step_down(term);
  }
}

void RaftNode::handle_message(Incarnation node, const RaftMessage& message, Bytes trailer,
                              Bytes payload) {
  const Member sender = find_sender(node, message.sender_id);
  // A relayed append comes from a node other than its sender's, so the sender must be known.
  if ((sender.incarnation != node) != message.has_flag(RaftMessage::kIsRelayed) ||
      is_late_idle_response(message)) {
    return;
  }
  end_dormancy();
  is_dormancy_offered_ = false;
  // The term of a pre-vote request, or of its grant, is only a proposal.
  if (message.type == RaftMessageType::kPreVoteRequest) {
    handle_pre_vote_request(sender, message);
    return;
  }
  if (message.type == RaftMessageType::kPreVoteResponse &&
      !message.has_flag(RaftMessage::kIsRejected)) {
    if (candidacy_ == Candidacy::kPreVote && message.term == get_next(state_.get_term())) {
      count_vote(sender.replica_id);
    }
    return;
  }
  if (message.type == RaftMessageType::kVoteRequest && get_live_leader_id() != kNoReplica &&
      !message.has_flag(RaftMessage::kIsTransfer)) {
    mark_rare_branch("raft.refuse_vote_while_leader_known");
    return;
  }
  // The leader knew too little of its followers' logs. It would win again after a timeout.
  const bool takes_over_transfer =
      message.type == RaftMessageType::kVoteRequest && message.has_flag(RaftMessage::kIsTransfer) &&
      message.term > state_.get_term() && follower_ && !is_log_current(message) && can_campaign();
  observe_peer(message.term, message.group_time);
  if (takes_over_transfer) {
    mark_rare_branch("raft.take_over_transfer");
    campaign_by_transfer(/*is_resignation=*/true);
  } else if (message.term == state_.get_term()) {
    handle_current_message(sender, message, trailer, payload);
  } else if (message.type == RaftMessageType::kAppend) {
    // Only the term matters: it deposes the sender. An append response would be read as current if
    // the sender had meanwhile won this term.
    RaftMessage response = state_.create_message(RaftMessageType::kPreVoteResponse, sender);
    response.flags = RaftMessage::kIsRejected;
    state_.send_message(sender, response);
  }
}

void RaftNode::handle_current_message(const Member& sender, const RaftMessage& message,
                                      Bytes trailer, Bytes payload) {
  const RaftMessageType type = message.type;
  if (type == RaftMessageType::kAppend) {
    follow_leader(sender, message);
    follower_->handle_append(message, trailer, payload);
    if (auto& lowest = state_.context.heartbeat_sender; message.has_flag(RaftMessage::kIsIdle)) {
      lowest = std::ranges::min(lowest.value_or(sender), sender, {}, &Member::incarnation);
    }
  } else if (type == RaftMessageType::kStartDormancy && follower_) {
    is_dormancy_offered_ = true;
  } else if (type == RaftMessageType::kAppendResponse && leader_) {
    leader_->handle_append_response(message);
  } else if (type == RaftMessageType::kStartCopyLog && follower_) {
    follower_->handle_copy_log_start(message, trailer);
  } else if (type == RaftMessageType::kRelayRequest && follower_) {
    follower_->handle_relay_request(message, trailer);
  } else if (type == RaftMessageType::kRelayRefusal && leader_) {
    leader_->handle_relay_refusal();
  } else if (type == RaftMessageType::kReadIndexRequest && leader_) {
    leader_->handle_read_request(message);
  } else if (type == RaftMessageType::kReadIndexResponse && follower_) {
    follower_->handle_read_index(message);
  } else if (type == RaftMessageType::kVoteRequest) {
    handle_vote_request(sender, message);
  } else if (type == RaftMessageType::kVoteResponse && candidacy_ == Candidacy::kVote) {
    store_received_renewal(message, trailer);
    count_vote(sender.replica_id);
  } else if (type == RaftMessageType::kRenewal && !leader_) {
    store_received_renewal(message, trailer);
    if (!message.has_flag(RaftMessage::kIsIdle)) {
      send_stored_renewal(RaftMessageType::kRenewalResponse, sender);
    }
  } else if (type == RaftMessageType::kRenewalResponse && leader_) {
    leader_->handle_renewal_response(message);
  } else if (type == RaftMessageType::kTimeoutNow && follower_ && can_campaign()) {
    campaign_by_transfer(message.has_flag(RaftMessage::kIsResignation));
  }
}

void RaftNode::campaign_by_transfer(bool is_resignation) {
  spdlog::info("volume_id={} replica_id={} campaigns by transfer in raft_term={}",
               state_.store.identity->volume_id, state_.get_own_id(), get_next(state_.get_term()));
  if (is_resignation) {
    state_.min_resignation_time =
        state_.context.get_running_time() + RaftState::kMinResignationInterval;
  }
  start_campaign(Candidacy::kVote, RaftMessage::kIsTransfer);
}

void RaftNode::handle_link_event(Incarnation node, LinkEvent event) {
  end_dormancy_with(node);
  if (leader_) {
    leader_->handle_link_event(node, event);
    return;
  }
  const auto members = state_.get_configuration().get_members();
  if (event == LinkEvent::kOpened && candidacy_ != Candidacy::kNone) {
    for (const Member& member : members) {
      if (member.incarnation == node) {
        request_vote(member);
      }
    }
  }
  if (!follower_ || follower_->get_leader().incarnation != node) {
    return;
  }
  if (event == LinkEvent::kOpened) {
    follower_->schedule_response();
    follower_->schedule_read_retry();
  } else if (event == LinkEvent::kClosed && get_live_leader_id() != kNoReplica &&
             !has_extended_timeout_) {
    extend_timeout(state_.context.tuning.election_timeout);
  } else if (event == LinkEvent::kRefused) {
    // A hint, not evidence: it only starts a pre-vote, which a live leader's followers refuse.
    mark_rare_branch("raft.fast_campaign");
    const auto rank = std::ranges::count_if(members, [&](const Member& member) {
      return member.replica_id < state_.get_own_id() && member.incarnation != node;
    });
    leader_live_deadline_ = {};
    fast_campaign_count_ = kMaxFastCampaigns;
    election_deadline_ = state_.context.get_running_time() + rank * kCampaignStagger;
  }
}

void RaftNode::tick(bool is_heartbeat_due) {
  if (is_dormant()) {
    return;
  }
  if (leader_) {
    leader_->tick(is_heartbeat_due);
    if (leader_->must_step_down()) {
      mark_rare_branch("raft.check_quorum_failed");
      const LogIndex last_kept_index = leader_->get_last_kept_index();
      step_down(state_.get_term());  // First, so that no restart appends in this term again.
      if (last_kept_index < state_.store.log.get_last_index()) {
        mark_rare_branch("raft.drop_uncommitted_entries");
        state_.truncate_after(last_kept_index);
      }
      election_deadline_ += state_.context.tuning.election_timeout / 2;  // Let the others go first.
    }
    return;
  }
  if (follower_ && is_heartbeat_due) {
    follower_->handle_heartbeat_tick();
  }
  const RaftContext& context = state_.context;
  const Duration now = context.get_running_time();
  // A sudden cap can drop all warnings to some nodes, but hardly those to a whole cell.
  if (now >= election_deadline_ && follower_ && candidacy_ == Candidacy::kNone &&
      fast_campaign_count_ == 0 && !has_extended_timeout_ && context.peers.has_loss_warning()) {
    extend_timeout(state_.context.tuning.election_timeout);
  }
  if (now >= election_deadline_ && can_campaign()) {
    fast_campaign_count_ = std::max(fast_campaign_count_ - 1, 0);
    start_campaign(Candidacy::kPreVote);
  }
}

bool RaftNode::is_quiet() const {
  const RaftContext& context = state_.context;
  return leader_ ? leader_->is_quiet()
                 : election_deadline_ - context.get_running_time() >
                       2 * context.tuning.heartbeat_interval;
}

// The ticks of a cell are in phase. Elections that waited for one would often split their votes.
Time RaftNode::get_deadline() const {
  if (leader_) {
    return leader_->get_hedge_time();
  }
  const RaftContext& context = state_.context;
  const Duration remaining_time = election_deadline_ - context.get_running_time();
  return remaining_time <= context.tuning.tick_interval && can_campaign()
             ? context.runtime.get_time() + remaining_time
             : kNever;
}

bool RaftNode::send_messages(bool is_memory_short) {
  if (follower_) {
    follower_->send_messages();
  }
  return !leader_ || leader_->send_messages(is_memory_short);
}

}  // namespace ramvol
