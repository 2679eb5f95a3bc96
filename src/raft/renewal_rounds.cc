#include "raft/renewal_rounds.h"

#include "raft/latest_renewal.h"

namespace ramvol {

void send_renewal(const RaftState& state, const Member& receiver, RaftMessage message) {
  const StoredRenewal renewal = get_latest_renewal(state.store);
  message.set_body(describe_renewal(renewal, state.context.runtime.get_time()));
  const Duration reportable_age = state.context.get_reportable_age(renewal.send_time);
  state.send_message(receiver, message, get_record_bytes(reportable_age));
}

bool RenewalRounds::is_confirmed(RenewalVersion version) const {
  return replicators_.has_quorum([&](const Replicator& replicator) {
    return replicator.get_progress().renewal_version >= version;
  });
}

// A standby gets the renewal in the packet of its next heartbeat, and answers only if the round is
// still unconfirmed by then. So a renewal usually wakes one follower, as an entry does.
void RenewalRounds::send_messages() {
  const RenewalVersion version = get_latest_version();
  const bool is_broadcast = std::exchange(is_broadcast_due_, false);
  const bool is_new = std::exchange(started_version_, version) != version;
  if (!is_new && !is_broadcast) {
    return;
  }
  const bool needs_answers = !is_confirmed(version);
  if (!needs_answers && broadcast_version_ == version) {
    return;
  }
  broadcast_version_ = is_broadcast ? version : broadcast_version_;
  for (const Replicator& replicator : replicators_) {
    const Member& member = replicator.get_member();
    if (replicator.get_progress().renewal_version < version &&
        (is_broadcast || !standbys_.is_standby(replicator))) {
      RaftMessage message = state_.create_message(RaftMessageType::kRenewal, member);
      message.flags = needs_answers ? 0 : RaftMessage::kIsIdle;
      send_renewal(state_, member, message);
    }
  }
}

}  // namespace ramvol
