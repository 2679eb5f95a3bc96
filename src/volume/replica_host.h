// What the control plane may do with the replicas of its node. The daemon implements it.
// Not thread-safe. No callback runs inside the call that registered it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/node_delay.h"
#include "ramvol/volume_io.h"
#include "volume/counters.h"
#include "wire/configuration.h"

namespace ramvol {

inline constexpr std::size_t kMaxReplicaLabelBytes = 256;

// The instruction to instantiate one replica.
struct ReplicaSpec {
  VolumeId volume_id{};
  ReplicaId replica_id{};
  VolumeParameters parameters;
  // For an initial member: version 1, the same on all of them, with kVoter | kTarget on each
  // member. For a replica that joins an existing group: empty.
  Configuration configuration;
  ReplicaId initial_leader{};       // Leads term 1 without an election. None when joining.
  std::string label;                // Opaque. Stored with the replica, and returned by get_usage().
  std::vector<VolumeId> layer_ids;  // parameters.layer_count of them.
  std::string initial_page;         // The start of stream 0 of an initial member.
};

// One member, as its leader sees it.
struct MemberStatus {
  ReplicaId replica_id{};
  bool is_responsive = false;  // Answered within the election timeout.
  bool is_current = false;     // Responsive, complete, and within the leader's log.

  bool operator==(const MemberStatus&) const = default;
};

// The slowly changing state of a replica. Reads, writes and renewals do not change it.
struct ReplicaStatus {
  VolumeId volume_id{};
  ReplicaId replica_id{};
  RaftTerm raft_term{};
  ReplicaId leader_id{};     // None while no leader is known.
  bool is_serving = false;   // Leads, has committed its no-op, and receives from a majority.
  bool is_complete = false;  // False until copy passes and the replay after them are complete.
  bool is_corrupt = false;   // Has bad metadata and takes no part in its group. Replace it.
  bool has_unrepaired_page = false;  // See PageGuard.
  bool is_sealed = false;
  bool has_dropped_layers = false;
  bool is_nearly_full = false;  // Only on a leader.
  VolumeParameters parameters;
  bool is_retired = false;  // The group has committed the end of its ttl. Delete the volume.
  WriterTerm writer_term{};
  bool is_attached = false;     // A write attachment is live.
  Configuration configuration;  // Committed, so it proves the removal of absent replicas.
  // The version of the latest configuration in the log if that is joint, committed or not. Else 0.
  std::uint64_t joint_version = 0;
  std::vector<MemberStatus> members;  // Only on a leader.

  bool operator==(const ReplicaStatus&) const = default;
};

struct ReplicaUsage {
  VolumeParameters parameters;
  std::uint64_t used_bytes = 0;  // Stored pages. On a replica that is not whole: copied so far.
  LogIndex applied_index = 0;
  std::string label;
  std::vector<VolumeId> layer_ids;
  std::uint64_t live_bytes = 0;  // used_bytes, corrected by the volume's UsageRecord.
  Duration idle_time{};          // Since the last attachment ended, or this replica served a read.
  std::uint32_t feature_level = 0;  // VolumeState::feature_level.
};

struct SegmentUsage {
  std::uint64_t segment_bytes = 0;
  std::uint64_t capacity_bytes = 0;  // What reservations may take: not metadata or the log pool.
  std::uint64_t reserved_bytes = 0;  // The sum of get_reservation_bytes() over the replicas.
  std::uint64_t used_bytes = 0;      // Allocated pages, those of the root group excluded.
  std::uint64_t replica_count = 0;
  std::uint64_t max_replica_count = 0;
  std::uint64_t generation = 0;       // Daemon starts on this segment, from 1.
  std::uint32_t feature_level = 0;    // With which the segment is marked.
  bool has_run_older_daemon = false;  // One that does not support kMaxFeatureLevel.
};

// Identifies one period of leadership in one daemon.
using LeadershipId = std::uint64_t;

inline constexpr std::size_t kMaxNodeRecordBytes = 16 * kKiB;

class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  [[nodiscard]] virtual SegmentUsage get_segment_usage() const = 0;
  [[nodiscard]] virtual const DataPlaneCounters& get_counters() const = 0;
  [[nodiscard]] virtual NodeDelay get_node_delay() const = 0;
  // A root leader whose delay may come from its own load hands over later.
  virtual void set_root_load(RootLoad load) = 0;

  // Marks the segment for good.
  virtual void store_feature_level(std::uint32_t feature_level) = 0;
  // Lets the groups that this node leads rise to `feature_level`, which every daemon of the cluster
  // must support for good. It is not stored, so each new daemon needs this call.
  virtual void set_cluster_feature_level(std::uint32_t feature_level) = 0;

  // An opaque record in the segment, replaced crash-atomically. Empty on a new segment.
  [[nodiscard]] virtual std::string load_node_record() const = 0;
  virtual void store_node_record(std::string_view record) = 0;

  // A larger opaque byte string in the segment. The first returns it as it was at this daemon's
  // start, and only once. The others are crash-atomic, and return false if no pages are free.
  virtual std::string take_access_log() = 0;
  virtual bool append_access_log(std::string_view bytes) = 0;
  virtual bool replace_access_log(std::string_view bytes) = 0;

  // The highest command sequence that this segment has executed or skipped.
  [[nodiscard]] virtual std::uint64_t get_command_watermark() const = 0;
  virtual void advance_command_watermark(std::uint64_t command_sequence) = 0;

  // Creates the replica and sets the watermark to command_sequence in one atomic step, so a replica
  // id is instantiated at most once. Changes nothing and returns kAlreadyExists if command_sequence
  // is not above the watermark or the node has a replica of the volume, or kNoSpace if the
  // reservation exceeds the capacity.
  virtual Result<void> create_replica(const ReplicaSpec& spec, std::uint64_t command_sequence) = 0;

  // The replica stops at once, and its pages are freed in the background. Does nothing if the node
  // has no such replica.
  virtual void delete_replica(VolumeId volume_id, ReplicaId replica_id) = 0;

  // Stores merge_parameters(), and changes the reservation, which the caller has checked. Does
  // nothing if the node has no intact replica of the volume.
  virtual void update_replica(VolumeId volume_id, const VolumeParameters& parameters) = 0;
  // The same for the label, of at most kMaxReplicaLabelBytes.
  virtual void update_label(VolumeId volume_id, std::string_view label) = 0;

  [[nodiscard]] virtual std::vector<VolumeId> list_volumes() const = 0;
  // Leaves out the replicas that have been dormant for `duration`, whose status has not changed in
  // that time.
  [[nodiscard]] virtual std::vector<VolumeId> list_active_volumes(Duration duration) const = 0;
  [[nodiscard]] virtual std::optional<ReplicaStatus> get_status(VolumeId volume_id) const = 0;
  [[nodiscard]] virtual std::optional<ReplicaUsage> get_usage(VolumeId volume_id) const = 0;

  // Asks the group to make exactly `target` its voters (the flags are ignored). Ignored unless this
  // replica leads, intent_id exceeds that of the latest configuration, and no configuration entry
  // is uncommitted or joint; so repeat it until a status shows intent_id. From then on any leader
  // continues by itself: it adds the new members as learners, drops the learners of older intents,
  // waits until every learner is current, and passes through joint consensus.
  virtual void reconfigure(VolumeId volume_id, std::uint64_t intent_id,
                           std::span<const Member> target) = 0;

  // Asks a leader to hand over to `successor`, or to any current voter if that is kNoReplica.
  virtual void transfer_leadership(VolumeId volume_id, ReplicaId successor) = 0;
  // If this node leads the group, sends its entries and its commit index to every member now.
  virtual void send_heartbeats(VolumeId volume_id) = 0;

  // The rest serves the root group, which has no attachment.

  // Returns an id while this replica leads and has applied its no-op. The pages then hold every
  // committed write. The id changes whenever leadership was interrupted.
  [[nodiscard]] virtual std::optional<LeadershipId> get_leadership(VolumeId volume_id) const = 0;

  // Returns the group's own time, which does not decrease when its leader changes.
  [[nodiscard]] virtual GroupTime get_group_time(VolumeId volume_id) const = 0;

  // Appends the batch if `leadership_id` is current, with no quota check. Batches commit in call
  // order. After an error the batch and all later ones may or may not commit, and the id has
  // changed: reload from the pages under the next one.
  virtual void propose_write(VolumeId volume_id, LeadershipId leadership_id, WriteBatch batch,
                             Callback<void> callback) = 0;

  // Succeeds if a majority confirms, after this call, that `leadership_id` is still current.
  virtual void confirm_leadership(VolumeId volume_id, LeadershipId leadership_id,
                                  Callback<void> callback) = 0;

  // Visits the stored pages of the applied state in key order. Fails, and starts a repair, if one
  // is corrupt: try again later.
  using PageVisitor = std::function<void(std::uint64_t stream_id, std::uint64_t offset, Bytes)>;
  virtual Result<void> scan_pages(VolumeId volume_id, const PageVisitor& visitor) = 0;
};

}  // namespace ramvol
