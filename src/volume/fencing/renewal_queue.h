// The writer's renewals that wait on a leader for their quorum round (docs/design/renewals.md).
//
// Only a success is answered here. Every other renewal becomes a log entry, so that apply decides
// its refusal, as it decides every renewal below kRenewalRoundFeatureLevel.
#pragma once

#include <vector>

#include "volume/proposer.h"

namespace ramvol {

class RenewalQueue {
 public:
  RenewalQueue(RaftNode& raft, const Responder& responder, Proposer& proposer)
      : raft_(raft), store_(raft.get_state().store), responder_(responder), proposer_(proposer) {}

  // `header` is that of a valid kRenewal entry, whose body would be `attachment_age`.
  void add_renewal(const Requester& requester, const EntryHeader& header, Duration attachment_age);

  // Starts the rounds that are due, and answers the confirmed renewals. Call it after apply.
  void process_renewals();

  void abort_requests(Verdict verdict);

 private:
  struct PendingRenewal {
    Requester requester;
    EntryHeader header;
    Duration attachment_age;
  };

  // Returns whether `renewal` was answered or proposed.
  bool process_renewal(const Leader& leader, const PendingRenewal& renewal);
  void propose_renewal(const PendingRenewal& renewal);

  RaftNode& raft_;
  ReplicaStore& store_;
  const Responder& responder_;
  Proposer& proposer_;
  std::vector<PendingRenewal> renewals_;  // In arrival order.
};

}  // namespace ramvol
