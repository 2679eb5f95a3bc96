// Invariants across the replicas of each group. Each check reports a violation to the scheduler.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "sim/cluster/simulated_node.h"
#include "sim/cluster/volume_directory.h"

namespace ramvol::sim {

class ReplicaChecker {
 public:
  explicit ReplicaChecker(VolumeDirectory& volumes) : volumes_(volumes) {}

  // For every step: a term has one leader, a configuration version has one value, voters change
  // only through a joint configuration, a replica id has one incarnation, the term of a replica
  // never decreases, and complete replicas with the same applied index have the same digest.
  void check_statuses(SimulatedNode& node);

  // For every frame: a replica gives one vote in a term.
  void check_frame(const Host& source, const Frame& frame);

  // Compares the digests again, and checks that no page is leaked.
  void check_contents(SimulatedNode& node);

  // Returns the groups of which any replica was seen.
  [[nodiscard]] std::vector<VolumeId> list_groups() const;
  // Returns the latest committed configuration that any replica has shown, or an empty one.
  [[nodiscard]] const Configuration& get_configuration(VolumeId volume_id) const;
  [[nodiscard]] bool is_corrupt(VolumeId volume_id, ReplicaId replica_id) const;

 private:
  struct ReplicaRecord {
    Incarnation incarnation;
    ReplicaStatus status;
    LogIndex compared_index = 0;  // Of the latest digest.
    std::uint64_t compared_crash_count = 0;
  };

  struct GroupRecord {
    std::map<ReplicaId, ReplicaRecord> replicas;
    std::map<RaftTerm, ReplicaId> leaders;
    std::map<std::uint64_t, Configuration> configurations;
    std::map<std::pair<RaftTerm, ReplicaId>, ReplicaId> votes;
    std::map<LogIndex, std::uint64_t> digests;
  };

  void check_digest(const SimulatedNode& node, VolumeId volume_id);
  void mark_missing_replicas(const SimulatedNode& node);
  void check_status(const SimulatedNode& node, const ReplicaStatus& status);

  VolumeDirectory& volumes_;
  std::map<VolumeId, GroupRecord> groups_;
};

}  // namespace ramvol::sim
