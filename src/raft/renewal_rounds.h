// Replicates a leader's stored renewal to the other members, outside the log
// (docs/design/renewals.md).
//
// A member stores a renewal before it acknowledges it, and does so only in the leader's term. It
// returns the renewal with each later vote, so every later leader knows a confirmed renewal.
#pragma once

#include "raft/standby_selector.h"
#include "wire/renewal.h"

namespace ramvol {

// Sends `message` with the stored renewal as its body, and that renewal's
// RaftContext::get_reportable_age() as its trailer. Release 0.4.0 omits and ignores the trailer.
void send_renewal(const RaftState& state, const Member& receiver, RaftMessage message);

class RenewalRounds {
 public:
  RenewalRounds(const RaftState& state, const ReplicatorSet& replicators,
                const StandbySelector& standbys)
      : state_(state), replicators_(replicators), standbys_(standbys) {}

  // Returns whether a quorum of the latest configuration has stored `version` or a later one. The
  // leader itself must have stored it.
  [[nodiscard]] bool is_confirmed(RenewalVersion version) const;

  // Call it after each configuration entry.
  void record_configuration_change() { inherited_version_ = get_latest_version(); }
  // Returns whether a quorum of the latest configuration has every renewal that an earlier
  // configuration or leader can have confirmed. Only then may the outgoing voters leave.
  [[nodiscard]] bool has_informed_voters() const { return is_confirmed(inherited_version_); }

  // Makes the next send_messages() reach every member that may lack the latest renewal.
  void schedule_broadcast() { is_broadcast_due_ = true; }
  void send_messages();

 private:
  [[nodiscard]] RenewalVersion get_latest_version() const { return state_.store.renewal->version; }

  const RaftState& state_;
  const ReplicatorSet& replicators_;
  const StandbySelector& standbys_;
  RenewalVersion inherited_version_ = get_latest_version();
  RenewalVersion started_version_;    // The latest that was sent to the members not on standby.
  RenewalVersion broadcast_version_;  // The latest that was sent to all members.
  bool is_broadcast_due_ = true;
};

}  // namespace ramvol
