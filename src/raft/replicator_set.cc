#include "raft/replicator_set.h"

namespace ramvol {

void ReplicatorSet::load_members() {
  const Configuration& configuration = state_.get_configuration();
  std::erase_if(replicators_, [&](const Replicator& replicator) {
    return configuration.find_member(replicator.get_member().replica_id) == nullptr;
  });
  for (const Member& member : configuration.get_members()) {
    if (member.replica_id == state_.get_own_id()) {
      own_member_ = member;
    } else if (Replicator* replicator = find_replicator(member.replica_id)) {
      replicator->set_member(member);
    } else {
      replicators_.emplace_back(state_, member);
    }
  }
}

Replicator* ReplicatorSet::find_replicator(ReplicaId replica_id) {
  const auto replicator = std::ranges::find(replicators_, replica_id, [](const Replicator& other) {
    return other.get_member().replica_id;
  });
  return replicator == replicators_.end() ? nullptr : &*replicator;
}

std::uint64_t ReplicatorSet::get_quorum_value(std::uint64_t Progress::* field,
                                              std::uint64_t own_value) const {
  std::uint64_t quorum_value = 0;
  const auto consider_value = [&](std::uint64_t value) {
    if (value > quorum_value && has_quorum([&](const Replicator& replicator) {
          return replicator.get_progress().*field >= value;
        })) {
      quorum_value = value;
    }
  };
  consider_value(own_value);
  for (const Replicator& replicator : replicators_) {
    consider_value(std::min(replicator.get_progress().*field, own_value));
  }
  return quorum_value;
}

// A follower is preferred, because the leader also serves the writer.
Replicator::CopySource ReplicatorSet::select_copy_source(const Replicator& target) const {
  for (const Replicator& replicator : replicators_) {
    if (&replicator != &target && replicator.get_progress().is_current(state_) &&
        !replicator.is_throttling()) {
      return {replicator.get_member(), own_member_.address};
    }
  }
  return {own_member_, own_member_.address};
}

}  // namespace ramvol
