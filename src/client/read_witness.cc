#include "client/read_witness.h"

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMaxWitnessedBytes = 256 * kKiB;

}  // namespace

bool ReadWitness::is_suitable(const Call& call) {
  if (call.request.type != RequestType::kRead || call.first_send_time) {
    return false;
  }
  std::uint64_t total_bytes = 0;
  for (std::size_t index = 0; index < call.request.extent_count; ++index) {
    total_bytes += load_record<Extent>(call.trailer, index).length;
  }
  return total_bytes <= kMaxWitnessedBytes;
}

const Member* ReadWitness::select_witness(const Configuration& configuration,
                                          ReplicaId leader_id) const {
  const auto members = configuration.get_members();
  for (std::size_t offset = 0; offset < members.size(); ++offset) {
    const Member& witness = members[(rotation_ + offset) % members.size()];
    if (witness.replica_id != leader_id && configuration.has_quorum([&](const Member& member) {
          return member.replica_id == leader_id || member.replica_id == witness.replica_id;
        })) {
      return &witness;
    }
  }
  return nullptr;
}

void ReadWitness::start_read(const CallTag& tag, ReplicaId witness_id) {
  tag_ = tag;
  witness_id_ = witness_id;
  witness_term_.reset();
  held_reply_.reset();
  has_waited_ = false;
}

ReadWitness::State ReadWitness::handle_half(Reply& reply) {
  const ClientResponse& response = reply.response;
  if (tag_ != response.tag) {
    return State::kWaiting;
  }
  if (response.replica_id == witness_id_) {
    witness_term_ = response.raft_term;
    if (!held_reply_) {
      return State::kWaiting;
    }
    reply = *held_reply_;
  } else if (!witness_term_) {
    held_bytes_.assign(reply.trailer.begin(), reply.trailer.end());
    held_bytes_.insert(held_bytes_.end(), reply.payload.begin(), reply.payload.end());
    held_reply_ = {response, Bytes(held_bytes_).first(reply.trailer.size()),
                   Bytes(held_bytes_).last(reply.payload.size())};
    return State::kWaiting;
  }
  return compare_terms(reply.response.raft_term);
}

ReadWitness::State ReadWitness::compare_terms(RaftTerm leader_term) {
  tag_.reset();
  held_reply_.reset();
  if (*witness_term_ > leader_term) {
    mark_rare_branch("client.witness_has_later_term");
    return State::kFailed;
  }
  return State::kConfirmed;
}

bool ReadWitness::check_timeout() { return held_reply_ && std::exchange(has_waited_, true); }

void ReadWitness::abandon_read() {
  ++rotation_;
  tag_.reset();
  held_reply_.reset();
}

}  // namespace ramvol
