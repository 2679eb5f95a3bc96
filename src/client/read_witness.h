// Confirms a read in one round trip instead of two (journal/design/read-path.md).
//
// The client sends the read to one voter, the server, which answers at once. At the same time it
// probes another, the witness. The server agrees only if the client's configuration is its own
// latest and is applied, and the client checks that the two are a quorum of it. Both answers are
// given after the read began, and every entry that was committed by then is in one of the two logs.
//
// - A leader has applied all that was committed up to its own term. If the witness has no later
//   term, then no later term had committed anything. That is the evidence of ReadIndex.
// - A follower answers at once only if it has applied its whole log. If the witness has no longer
//   log, then the follower has applied every committed entry.
#pragma once

#include "wire/client_messages.h"

namespace ramvol {

// Returns whether `response` still needs the answer of a witness.
inline bool needs_witness(const ClientResponse& response) {
  return response.has_flag(ClientResponse::kIsWitnessed);
}

inline bool is_confirmed_by(const ClientResponse& response, const ClientResponse& witness) {
  if (response.has_flag(ClientResponse::kIsLeader)) {
    return witness.raft_term <= response.raft_term;
  }
  return witness.last_log_index <= response.log_index;
}

}  // namespace ramvol
