#include "raft/follower_reads.h"

namespace ramvol {

void FollowerReads::add_request(ReplicaId follower_id, std::uint64_t follower_round) {
  const auto request = std::ranges::find(requests_, follower_id, &Request::follower_id);
  if (request == requests_.end()) {
    requests_.push_back({follower_id, follower_round});
  } else if (request->follower_round < follower_round) {
    *request = {follower_id, follower_round};
  }
}

void FollowerReads::confirm_requests(const RaftState& state, ReplicatorSet& replicators,
                                     ReadRounds& leader_rounds) {
  for (auto request = requests_.begin(); request != requests_.end();) {
    Replicator* requester = replicators.find_replicator(request->follower_id);
    // The request itself shows that its sender was in this term after the read began.
    const auto has_confirmed = [&](const Replicator& replicator) {
      return &replicator == requester ||
             (request->leader_round != 0 &&
              replicator.get_progress().acknowledged_round >= request->leader_round);
    };
    if (requester == nullptr) {
      request = requests_.erase(request);
    } else if (replicators.has_quorum(has_confirmed)) {
      RaftMessage response =
          state.create_message(RaftMessageType::kReadIndexResponse, requester->get_member());
      response.read_round = request->follower_round;
      response.set_body(ReadIndex{.read_index = state.get_commit_index()});
      state.send_message(requester->get_member(), response);
      requester->record_read(state.get_commit_index());
      request = requests_.erase(request);
    } else {
      if (request->leader_round == 0) {
        request->leader_round = leader_rounds.request_round();
      }
      ++request;
    }
  }
}

}  // namespace ramvol
