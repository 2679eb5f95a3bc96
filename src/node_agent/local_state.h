// A node's membership in its cluster, kept in its segment. Not thread-safe.
#pragma once

#include <string>
#include <vector>

#include "base/node_info.h"
#include "control/records.pb.h"
#include "volume/replica_host.h"

namespace ramvol {

class LocalState {
 public:
  LocalState(ReplicaHost& host, const NodeInfo& node);

  // Includes what this node's root replica knows now.
  const control::ClusterView& get_view();

  [[nodiscard]] bool has_joined() const { return !record_.view().cluster_id().empty(); }
  [[nodiscard]] std::uint64_t get_epoch() const { return record_.view().epoch(); }
  [[nodiscard]] std::uint64_t get_claimed_epoch() const { return record_.claim().view().epoch(); }
  [[nodiscard]] const control::ClusterView& get_claimed_view() const {
    return record_.claim().view();
  }
  // A node that has granted its claim to a later epoch never again grants this epoch a lease.
  [[nodiscard]] bool is_fenced() const { return get_claimed_epoch() > get_epoch(); }
  [[nodiscard]] const control::GrantorSet& get_grantor_set() const { return record_.grantor_set(); }
  // Does nothing unless `set` is later than the stored one.
  void store_grantor_set(const control::GrantorSet& set);
  [[nodiscard]] bool is_newcomer() const { return !has_joined() || record_.is_newcomer(); }
  void describe_previous_root(control::Registration& registration) const;

  // Returns the records in this node's replica and tombstones of the previous root group: those of
  // nodes, then of volumes, then of caches. That of the cluster follows if the replica was read
  // completely.
  std::vector<std::string> read_previous_records();

  void store_tombstones(const control::Tombstones& tombstones);
  void store_deletion(VolumeId volume_id);

  // A node joins the cluster of the first view that it learns, and never another. Returns whether
  // the epoch changed.
  bool learn_view(const control::ClusterView& view);

  // The same for a view from the root leader, whose sample of nodes replaces the stored one.
  // Deletes the replica and the tombstones of any root group that this leader's has superseded.
  void learn_leader_view(const control::ClusterView& view);

  // Returns the plan that holds this node's claim, which is that of `request` if no other has it.
  Result<control::RootPlan> grant_claim(const control::Request& request);

  // A rejected node never registers again. Its replicas stay.
  [[nodiscard]] const std::string& get_rejection() const { return record_.rejection_reason(); }
  void store_rejection(const std::string& reason);

 private:
  // Discards those of an earlier epoch. Its successor has stored them before it sends a command.
  control::TombstoneRecord& get_current_tombstones();
  void store_record();
  void create_initial_root_replica();

  ReplicaHost& host_;
  const NodeInfo& node_;
  control::LocalRecord record_;
};

}  // namespace ramvol
