// The replicas of one node: their lifetime, their timers, and the order in which they run.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "daemon/heartbeat_timer.h"
#include "segment/slot_table.h"
#include "volume/replica.h"

namespace ramvol {

class ReplicaSet {
 public:
  // Recovers every replica of the segment.
  explicit ReplicaSet(VolumeContext& context);

  // Returns null for an unknown or corrupt replica.
  [[nodiscard]] Replica* find_replica(VolumeId volume_id) const;

  // Like find_replica(), and also schedules the replica's process() for the next poll.
  Replica* activate_replica(VolumeId volume_id);

  // Includes corrupt replicas.
  [[nodiscard]] const ReplicaIdentity* find_identity(VolumeId volume_id) const;
  [[nodiscard]] std::vector<VolumeId> list_volumes() const;
  // See ReplicaHost.
  [[nodiscard]] std::vector<VolumeId> list_active_volumes(Duration duration) const;
  [[nodiscard]] SegmentUsage get_segment_usage() const;

  // Commits the segment's open transaction with the new replica. Changes nothing on failure.
  Result<void> create_replica(const ReplicaSpec& spec, std::uint64_t command_sequence);
  void update_replica(VolumeId volume_id, const VolumeParameters& parameters);
  void update_label(VolumeId volume_id, std::string_view label);
  void delete_replica(VolumeId volume_id);

  void handle_peer_event(Incarnation node, LinkEvent event);
  void handle_copy_link_event(Incarnation node);
  void handle_node_heartbeat(Incarnation node);

  // Runs the timers that are due and every scheduled replica. Returns the time of the next timer.
  Time process_replicas(Time now);

  // Frees some pages of deleted replicas. Returns whether another poll should follow at once.
  bool reclaim_pages();

  [[nodiscard]] Result<void> check_page_accounting() const;

 private:
  struct Slot {
    std::unique_ptr<ReplicaIdentity> identity;  // Null if the slot is free or deleted.
    std::unique_ptr<Replica> replica;           // Null if the replica is corrupt.
    const ReplicaHeader* header = nullptr;
    bool is_scheduled = false;
    bool is_quiet = false;  // Cached here, so that skipping a replica touches none of its memory.
    bool has_deadline = false;  // It is in deadline_slots_.
    Time deadline = kNever;     // Of an additional tick.
    // In running time. Both are Duration::max() unless the replica is dormant.
    Duration dormancy_start_time = Duration::max();
    Duration refresh_time = Duration::max();

    [[nodiscard]] bool is_dormant() const { return refresh_time != Duration::max(); }
  };

  void open_slot(SlotIndex slot_index);
  static void prefetch_slot(const Slot& slot);
  void schedule_slot(SlotIndex slot_index);
  template <typename Visitor>
  void activate_all(const Visitor& visitor);
  bool check_heartbeat_timer(Time now);
  void tick_replicas(Time now, bool is_heartbeat_due);
  void exchange_node_heartbeats();
  void update_dormancy(Slot& slot);
  void process_slot(SlotIndex slot_index);
  // Forgets the deadlines that were cancelled, and returns the earliest of the others.
  Time update_deadlines();
  void scrub_pages(Duration elapsed);

  VolumeContext& context_;
  SlotTable slot_table_;
  std::vector<Slot> slots_;
  absl::flat_hash_map<VolumeId, SlotIndex> slot_indexes_;
  std::uint64_t reserved_bytes_ = 0;
  std::vector<SlotIndex> root_slot_indexes_;

  std::vector<SlotIndex> scheduled_slots_;
  std::vector<SlotIndex> running_slots_;
  std::vector<SlotIndex> deadline_slots_;
  std::uint64_t previous_available_count_ = 0;
  std::uint64_t previous_log_pages_ = 0;

  Time tick_time_{};
  bool is_mostly_dormant_ = false;
  HeartbeatTimer heartbeat_timer_;
  std::uint64_t previous_write_count_ = 0;
  Time idle_time_{};
  std::size_t scrub_slot_index_ = 0;
};

}  // namespace ramvol
