// Answers the keepalives of a leader of version 0.1.0, which has no credits and sends them on its
// second connection while its heartbeats wait behind entries. Delete it with the support for that
// version.
#pragma once

#include "raft/follower.h"

namespace ramvol {

inline void answer_keepalive(const RaftState& state, const Follower& follower,
                             const RaftMessage& keepalive) {
  RaftMessage response =
      state.create_message(RaftMessageType::kKeepaliveResponse, follower.get_leader());
  response.read_round = keepalive.read_round;
  response.set_body(AppendMatch{state.store.is_copying() ? 0 : follower.get_matched_index()});
  RaftContext& context = state.context;
  context.runtime.send(context.peers.find_control_connection(follower.get_leader().incarnation),
                       FrameType::kRaftMessage, {get_record_bytes(response)}, {});
}

}  // namespace ramvol
