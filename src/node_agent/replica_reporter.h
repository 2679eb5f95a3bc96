// Finds what has changed in a node's replicas since its last report. Not thread-safe.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/control.pb.h"
#include "volume/replica_host.h"

namespace ramvol {

class ReplicaReporter {
 public:
  using Reports = std::vector<control::ReplicaReport>;

  explicit ReplicaReporter(ReplicaHost& host) : host_(host) {}

  // Forgets all earlier reports. The changes of a replica are collected once it has been reported.
  // `epoch` is that of the root which gets the reports.
  void start_inventory(std::uint64_t epoch);
  // Returns up to `max_count` further replicas, with their parameters and labels.
  Reports collect_inventory(Time now, std::size_t max_count);
  [[nodiscard]] bool has_unlisted_replicas() const { return !unlisted_ids_.empty(); }

  // Returns the replicas that changed. With `includes_progress`, also those being copied.
  Reports collect_changes(Time now, bool includes_progress);

  // The same for the watched replicas only. A replica is watched for a short time after it was seen
  // without a leader or with a member that is not current, since that usually ends within a round
  // trip, and while it leads a responsive learner.
  Reports collect_watched_changes(Time now);
  [[nodiscard]] bool has_watched_replicas() const { return !watch_deadlines_.empty(); }

  // While this is set, collect_changes() and collect_watched_changes() leave out the changes that
  // every job makes, and on which the root does not act: the first leader, and the attachment.
  bool omits_routine_changes = false;

  // While this is set, a replica gives back its unused reservation before it reports its seal. That
  // saves the root's command, and the report of its result. Needs kLocalShrinkFeatureLevel.
  bool shrinks_sealed_replicas = false;

  // Makes the next collect_forced() include the volume, even if it has no replica here.
  void force_report(VolumeId volume_id) { forced_ids_.insert(volume_id); }
  void collect_forced(Time now, Reports& reports);

 private:
  void collect_volume(VolumeId volume_id, Time now, bool is_forced, Reports& reports);
  std::optional<ReplicaStatus> read_status(VolumeId volume_id);
  bool has_usage_changed(const ReplicaStatus& status, Time now);

  struct ReportedUsage {
    std::uint64_t live_bytes = 0;
    Time use_time{};
  };

  ReplicaHost& host_;
  VolumeId root_id_{};  // The root has created every volume with a higher id.
  std::map<VolumeId, ReplicaStatus> reported_statuses_;
  std::map<VolumeId, ReportedUsage> reported_usages_;
  std::map<VolumeId, Time> watch_deadlines_;
  std::optional<Time> scan_time_;  // Of the latest collect_changes().
  std::set<VolumeId> forced_ids_;
  std::vector<VolumeId> unlisted_ids_;  // In descending order.
};

}  // namespace ramvol
