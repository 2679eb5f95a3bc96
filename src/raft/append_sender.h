// Sends log entries to a follower, for the leader or for the follower that relays them.
#pragma once

#include "raft/raft_state.h"

namespace ramvol {

// Sends `message` with the stored entry after its previous_index. Following entries up to
// `last_index` share the append while their payloads are small. Returns the last index sent.
// `current_member` is the receiver if it has all earlier entries. An entry without a payload is
// then a control message, and passes the payloads of other groups.
LogIndex send_append(const RaftState& state, ConnectionId connection_id, RaftMessage message,
                     LogIndex last_index, const Member* current_member = nullptr);

}  // namespace ramvol
