// A leader's Replicator for each other member of its latest configuration, and their quorums.
#pragma once

#include <algorithm>
#include <vector>

#include "raft/replicator.h"

namespace ramvol {

class ReplicatorSet {
 public:
  explicit ReplicatorSet(const RaftState& state) : state_(state) { load_members(); }

  // Call it after each configuration entry.
  void load_members();

  auto begin() { return replicators_.begin(); }
  auto end() { return replicators_.end(); }
  [[nodiscard]] auto begin() const { return replicators_.begin(); }
  [[nodiscard]] auto end() const { return replicators_.end(); }

  // Returns null for this replica, and for one that is not a member.
  Replicator* find_replicator(ReplicaId replica_id);

  // This replica satisfies every predicate, but counts only while it is a voter.
  template <typename Predicate>
  [[nodiscard]] bool has_quorum(const Predicate& predicate) const {
    return state_.get_configuration().has_quorum([&](const Member& member) {
      return member.replica_id == state_.get_own_id() ||
             std::ranges::any_of(replicators_, [&](const Replicator& replicator) {
               return replicator.get_member().replica_id == member.replica_id &&
                      predicate(replicator);
             });
    });
  }

  // Returns the highest value that a quorum has reached. This replica's own is `own_value`.
  [[nodiscard]] std::uint64_t get_quorum_value(std::uint64_t Progress::* field,
                                               std::uint64_t own_value) const;

  [[nodiscard]] Replicator::CopySource select_copy_source(const Replicator& target) const;

 private:
  const RaftState& state_;
  std::vector<Replicator> replicators_;
  Member own_member_;  // Kept after its removal from the configuration.
};

}  // namespace ramvol
