// Brings each dirty volume one step closer to its record. Every step is idempotent and starts from
// the current state, so lost, repeated and reordered commands only cost time. Not thread-safe.
#pragma once

#include <array>
#include <deque>
#include <set>

#include "controller/catalog/volume_creator.h"
#include "controller/controller_context.h"
#include "controller/placement/rebuilder.h"
#include "controller/state/deleted_records.h"

namespace ramvol {

class Reconciler {
 public:
  Reconciler(ControllerContext& context, VolumeCreator& creator, Rebuilder& rebuilder)
      : context_(context), state_(context.state), creator_(creator), rebuilder_(rebuilder) {}

  // Reconciles a bounded number of volumes, and stops at `deadline`. Some may stay dirty.
  void reconcile_dirty_volumes(WorkClass work_class, Time deadline);

  // The active volumes in `state` as of their last reconciliation, without the root group.
  [[nodiscard]] const absl::btree_set<VolumeId>& get_volume_ids(control::VolumeState state) const {
    return volume_ids_by_state_[state];
  }
  [[nodiscard]] const std::set<VolumeId>& get_nearly_full_ids() const { return nearly_full_ids_; }

 private:
  void reconcile_volume(Volume& volume);
  void erase_outdated_record(Volume& volume);
  void release_removed_replicas(Volume& volume);
  void update_state(Volume& volume);
  void set_counted_state(Volume& volume, std::optional<control::VolumeState> state);
  void drive_intent(Volume& volume);
  void schedule_revisit();
  void mark_dirty(VolumeId volume_id);
  void revisit_volumes();

  ControllerContext& context_;
  ClusterState& state_;
  VolumeCreator& creator_;
  Rebuilder& rebuilder_;
  DeletedRecords deleted_records_{context_};
  std::array<absl::btree_set<VolumeId>, control::VolumeState_ARRAYSIZE> volume_ids_by_state_;
  std::set<VolumeId> nearly_full_ids_;
  std::set<VolumeId> revisited_ids_;  // Volumes whose command may have to be repeated.
  std::deque<std::pair<Time, VolumeId>> grace_deadlines_;  // Of volumes without a leader.
  TimerId revisit_timer_;
};

}  // namespace ramvol
