// The read requests of a leader's followers, which wait for a quorum. See ReadRounds.
#pragma once

#include <vector>

#include "raft/replicator_set.h"

namespace ramvol {

class FollowerReads {
 public:
  // A later request of the same follower replaces an earlier one.
  void add_request(ReplicaId follower_id, std::uint64_t follower_round);

  // Answers the confirmed requests with the commit index, which must include the leader's no-op.
  // Requests a round of `leader_rounds` for the others.
  void confirm_requests(const RaftState& state, ReplicatorSet& replicators,
                        ReadRounds& leader_rounds);

 private:
  struct Request {
    ReplicaId follower_id;
    std::uint64_t follower_round;
    std::uint64_t leader_round = 0;  // 0 until the leader has needed a round of its own.
  };

  std::vector<Request> requests_;
};

}  // namespace ramvol
