#include "client/replica_selector.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/tuning.h"

namespace ramvol {
namespace {

// A link costs a handshake and about 20 packets, which fewer batches would not recover.
constexpr std::size_t kMinBatchesPerConnect = 16;

}  // namespace

ReplicaSelector::ReplicaSelector(Runtime& runtime, const LinkTable& links,
                                 const Configuration& configuration)
    : runtime_(runtime), links_(links), configuration_(configuration) {
  load_members();
}

void ReplicaSelector::load_members() {
  std::vector<Voter> voters;
  std::size_t local_count = 0;
  for (const Member& member : configuration_.get_members()) {
    if (!member.is_voter()) {
      continue;
    }
    const Voter* previous = find_voter(member.replica_id);
    voters.push_back(previous != nullptr ? *previous : Voter{member.replica_id});
    voters.back().member = &member;
    std::swap(voters.back(), voters[runtime_.generate_random() % voters.size()]);
    if (runtime_.is_local_address(member.address)) {
      only_local_id_ = member.replica_id;
      ++local_count;
    }
  }
  voters_ = std::move(voters);
  has_local_voter_ = local_count > 0;
  only_local_id_ = local_count == 1 ? only_local_id_ : kNoReplica;
}

ReplicaSelector::Voter* ReplicaSelector::find_voter(ReplicaId replica_id) {
  const auto voter = std::ranges::find(voters_, replica_id, &Voter::replica_id);
  return voter != voters_.end() ? &*voter : nullptr;
}

bool ReplicaSelector::is_usable(const Voter& voter) const {
  return !voter.has_failed && links_.find_connection(voter.member->incarnation) != kNoConnection;
}

const Member* ReplicaSelector::select_server(ReplicaId preferred_id) const {
  absl::InlinedVector<const Voter*, 3> candidates;
  Duration shortest_time = Duration::max();
  for (const Voter& voter : voters_) {
    if (!is_usable(voter)) {
      continue;
    }
    if (voter.replica_id == only_local_id_) {
      return voter.member;
    }
    candidates.push_back(&voter);
    if (voter.round_trip_time > Duration::zero()) {
      shortest_time = std::min(shortest_time, voter.round_trip_time);
    }
  }
  const auto best = std::ranges::min_element(candidates, {}, [&](const Voter* voter) {
    const bool is_far = (voter->round_trip_time - client_tuning::kNearMargin) / 2 > shortest_time;
    const bool is_penalized = preferred_id != kNoReplica && voter->replica_id != preferred_id;
    return std::pair(
        is_far, voter->open_page_count + (is_penalized ? client_tuning::kPreferredPageCount : 0));
  });
  return best != candidates.end() ? (*best)->member : nullptr;
}

const Member* ReplicaSelector::select_witness(ReplicaId server_id) const {
  const Voter* best = nullptr;
  for (const Voter& voter : voters_) {
    const auto is_server_or_voter = [&](const Member& member) {
      return member.replica_id == server_id || member.replica_id == voter.replica_id;
    };
    if (voter.replica_id != server_id &&
        (best == nullptr || voter.round_trip_time < best->round_trip_time) && is_usable(voter) &&
        configuration_.has_quorum(is_server_or_voter)) {
      best = &voter;
    }
  }
  return best != nullptr ? best->member : nullptr;
}

void ReplicaSelector::add_open_pages(ReplicaId replica_id, std::size_t page_count) {
  if (Voter* voter = find_voter(replica_id); voter != nullptr) {
    voter->open_page_count += page_count;
  }
}

void ReplicaSelector::remove_open_pages(ReplicaId replica_id, std::size_t page_count) {
  if (Voter* voter = find_voter(replica_id); voter != nullptr) {
    voter->open_page_count -= std::min(page_count, voter->open_page_count);
  }
}

void ReplicaSelector::record_answer(ReplicaId replica_id, Duration now) {
  if (Voter* voter = find_voter(replica_id); voter != nullptr) {
    voter->answer_time = now;
  }
}

Duration ReplicaSelector::get_answer_time(ReplicaId replica_id) {
  const Voter* voter = find_voter(replica_id);
  return voter != nullptr ? voter->answer_time : Duration::zero();
}

void ReplicaSelector::record_failure(ReplicaId replica_id) {
  if (Voter* voter = find_voter(replica_id); voter != nullptr) {
    voter->has_failed = true;
  }
}

void ReplicaSelector::record_round_trip(ReplicaId replica_id, Duration round_trip_time) {
  if (Voter* voter = find_voter(replica_id); voter != nullptr) {
    Duration& estimate = voter->round_trip_time;
    const bool is_longer = estimate > Duration::zero() && round_trip_time > estimate;
    estimate += (round_trip_time - estimate) / (is_longer ? client_tuning::kIncreaseDivisor : 1);
    voter->has_failed = false;
  }
}

bool ReplicaSelector::check_survey(Time now) {
  ++unsurveyed_batch_count_;
  if (now < survey_time_ || (unsurveyed_batch_count_ < client_tuning::kMinBatchesPerSurvey &&
                             std::ranges::none_of(
                                 voters_,
                                 [&](const Voter& voter) {
                                   return unsurveyed_batch_count_ >= kMinBatchesPerConnect
                                              ? !is_usable(voter)
                                              : voter.has_failed;
                                 }))) {
    return false;
  }
  survey_time_ = now + client_tuning::kSurveyInterval;
  unsurveyed_batch_count_ = 0;
  return true;
}

bool ReplicaSelector::has_usable_local_voter() const {
  const auto voter = std::ranges::find(voters_, only_local_id_, &Voter::replica_id);
  return voter != voters_.end() && is_usable(*voter);
}

const Member* ReplicaSelector::check_local_probe(Time now) {
  if (only_local_id_ == kNoReplica || now < local_probe_time_ || has_usable_local_voter()) {
    return nullptr;
  }
  local_probe_time_ = now + client_tuning::kSurveyInterval;
  return configuration_.find_member(only_local_id_);
}

}  // namespace ramvol
