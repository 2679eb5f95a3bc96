// Confirms a read in one round trip instead of two (journal/read-path.md).
//
// ReadIndex needs a majority that was in the leader's term, or an earlier one, after the read
// began. It does not matter who collects that evidence. So the client sends the read to the leader,
// which answers at once, and at the same time asks one other voter for its term. The leader agrees
// only if the client's configuration is its own latest, and two voters are a quorum of it.
#pragma once

#include <optional>
#include <vector>

#include "client/call.h"

namespace ramvol {

// Tracks one read at a time.
class ReadWitness {
 public:
  enum class State : std::uint8_t { kWaiting, kConfirmed, kFailed };

  // Returns whether a witness would shorten `call`. A large reply is not worth holding.
  static bool is_suitable(const Call& call);

  // Returns the voter to ask, or null if the leader and one voter are not a quorum.
  [[nodiscard]] const Member* select_witness(const Configuration& configuration,
                                             ReplicaId leader_id) const;

  void start_read(const CallTag& tag, ReplicaId witness_id);

  // Returns whether `response` is one of the two halves, of this read or of an abandoned one.
  static bool is_half(const ClientResponse& response) {
    return response.has_flag(ClientResponse::kIsWitnessed);
  }

  // On kConfirmed, `reply` is the leader's, and is valid until the next call of this method.
  State handle_half(Reply& reply);

  // Call it on each tick. Returns true if the leader's reply has waited since the previous one.
  bool check_timeout();

  // Makes the next read use another voter.
  void abandon_read();

 private:
  [[nodiscard]] State compare_terms(RaftTerm leader_term);

  std::optional<CallTag> tag_;
  ReplicaId witness_id_{};
  std::size_t rotation_ = 0;
  std::optional<RaftTerm> witness_term_;
  std::optional<Reply> held_reply_;  // Its spans refer to held_bytes_.
  std::vector<std::byte> held_bytes_;
  bool has_waited_ = false;
};

}  // namespace ramvol
