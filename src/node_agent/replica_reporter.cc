#include "node_agent/replica_reporter.h"

#include <algorithm>
#include <utility>

#include "control/control_tuning.h"
#include "control/encoding.h"

namespace ramvol {
namespace {

constexpr Duration kUseTimeResolution = 1s;
// Exceeds the interval of a session's heartbeats, which report every change.
constexpr Duration kMaxReportDelay = 2s;

bool is_settled(const ReplicaStatus& status) {
  if (status.leader_id != status.replica_id) {
    return status.leader_id != kNoReplica;
  }
  return status.is_serving && std::ranges::all_of(status.members, &MemberStatus::is_current);
}

// The volume is degraded until the root knows that the learner has become a voter.
bool has_copying_learner(const ReplicaStatus& status) {
  return std::ranges::any_of(status.members, [&](const MemberStatus& member_status) {
    const Member* member = status.configuration.find_member(member_status.replica_id);
    return member_status.is_responsive && member != nullptr && !member->is_voter();
  });
}

// The root learns of a retirement from the leader. It may count a volume in its first term as
// leaderless for kElectionGracePeriod.
bool is_routine_change(const ReplicaStatus& previous, ReplicaStatus status) {
  const bool has_healthy_members = std::ranges::all_of(status.members, &MemberStatus::is_current);
  if (status.raft_term == RaftTerm{1} && !previous.is_serving) {
    status.is_serving = false;
    status.members = previous.members;
  } else if (status.raft_term == RaftTerm{1} && has_healthy_members) {
    status.members = previous.members;
  }
  if (status.leader_id != status.replica_id) {
    status.is_retired = previous.is_retired;
  }
  status.is_attached = previous.is_attached;
  status.writer_term = previous.writer_term;
  return status == previous;
}

control::ReplicaReport encode_status(const ReplicaStatus& status) {
  control::ReplicaReport report;
  report.set_volume_id(get_value(status.volume_id));
  report.set_replica_id(get_value(status.replica_id));
  report.set_raft_term(get_value(status.raft_term));
  report.set_leader_id(get_value(status.leader_id));
  report.set_is_serving(status.is_serving);
  report.set_is_complete(status.is_complete);
  report.set_is_corrupt(status.is_corrupt);
  report.set_has_unrepaired_page(status.has_unrepaired_page);
  report.set_is_sealed(status.is_sealed);
  report.set_is_retired(status.is_retired);
  report.set_is_attached(status.is_attached);
  report.set_writer_term(get_value(status.writer_term));
  report.set_joint_version(status.joint_version);
  report.set_has_dropped_layers(status.has_dropped_layers);
  report.set_is_nearly_full(status.is_nearly_full);
  for (const MemberStatus& member : status.members) {
    if (member.is_responsive) {
      report.add_responsive_ids(get_value(member.replica_id));
    }
    if (member.is_current) {
      report.add_current_ids(get_value(member.replica_id));
    }
  }
  return report;
}

void encode_usage(const ReplicaUsage& usage, control::ReplicaReport& report) {
  report.set_used_bytes(usage.used_bytes);
  report.set_current_parameters(encode_record(usage.parameters));
  control::VolumeLabel label;
  report.set_has_cache_key(label.ParseFromString(usage.label) && !label.cache_key().empty());
  if (report.is_complete()) {
    report.set_live_bytes(usage.live_bytes);
    report.set_idle_ns(usage.idle_time.count());
  }
}

}  // namespace

void ReplicaReporter::start_inventory(std::uint64_t epoch) {
  root_id_ = get_root_volume_id(epoch);
  reported_statuses_.clear();
  watch_deadlines_.clear();
  reported_usages_.clear();
  forced_ids_.clear();
  unlisted_ids_ = host_.list_volumes();
  std::ranges::sort(unlisted_ids_, std::greater());
}

ReplicaReporter::Reports ReplicaReporter::collect_inventory(Time now, std::size_t max_count) {
  Reports reports;
  for (; !unlisted_ids_.empty() && reports.size() < max_count; unlisted_ids_.pop_back()) {
    const VolumeId volume_id = unlisted_ids_.back();
    collect_volume(volume_id, now, true, reports);
    if (const std::optional<ReplicaUsage> usage = host_.get_usage(volume_id)) {
      reports.back().set_parameters(encode_record(usage->parameters));
      reports.back().set_label(usage->label);
    }
  }
  return reports;
}

ReplicaReporter::Reports ReplicaReporter::collect_changes(Time now, bool includes_progress) {
  Reports reports;
  const Duration scan_age = now - std::exchange(scan_time_, now).value_or(now);
  for (const VolumeId volume_id : host_.list_active_volumes(scan_age + kMaxReportDelay)) {
    if (const auto entry = reported_statuses_.find(volume_id); entry != reported_statuses_.end()) {
      const ReplicaStatus& status = entry->second;
      collect_volume(volume_id, now, includes_progress && !status.is_complete && !status.is_corrupt,
                     reports);
    }
  }
  return reports;
}

ReplicaReporter::Reports ReplicaReporter::collect_watched_changes(Time now) {
  Reports reports;
  std::erase_if(watch_deadlines_, [&](const auto& entry) {
    return entry.second <= now && !has_copying_learner(reported_statuses_[entry.first]);
  });
  for (auto entry = watch_deadlines_.begin(); entry != watch_deadlines_.end();) {
    collect_volume((entry++)->first, now, false, reports);
  }
  return reports;
}

void ReplicaReporter::collect_forced(Time now, Reports& reports) {
  if (forced_ids_.erase(kEveryVolume) != 0) {
    for (auto entry = reported_statuses_.begin(); entry != reported_statuses_.end();) {
      const auto& [volume_id, status] = *entry++;
      collect_volume(volume_id, now, has_usage_changed(status, now), reports);
    }
  }
  for (const VolumeId volume_id : std::exchange(forced_ids_, {})) {
    collect_volume(volume_id, now, true, reports);
  }
}

// Only the leader reports the bytes. Any replica may have served the last read.
bool ReplicaReporter::has_usage_changed(const ReplicaStatus& status, Time now) {
  const ReplicaUsage usage = host_.get_usage(status.volume_id).value_or(ReplicaUsage{});
  const ReportedUsage& reported = reported_usages_[status.volume_id];
  return (status.is_serving && usage.live_bytes != reported.live_bytes) ||
         (!status.is_attached && now - usage.idle_time >= reported.use_time + kUseTimeResolution);
}

std::optional<ReplicaStatus> ReplicaReporter::read_status(VolumeId volume_id) {
  std::optional<ReplicaStatus> status = host_.get_status(volume_id);
  if (!shrinks_sealed_replicas || !status || !status->is_sealed || !status->is_complete ||
      status->is_corrupt || status->parameters.sealed_page_count != 0) {
    return status;
  }
  if (std::optional<ReplicaUsage> usage = host_.get_usage(volume_id)) {
    usage->parameters.sealed_page_count =
        static_cast<std::uint32_t>(std::max<std::uint64_t>(usage->used_bytes / kPageSize, 1));
    host_.update_replica(volume_id, usage->parameters);
  }
  return host_.get_status(volume_id);
}

void ReplicaReporter::collect_volume(VolumeId volume_id, Time now, bool is_forced,
                                     Reports& reports) {
  std::optional<ReplicaStatus> status = read_status(volume_id);
  if (!status) {
    reported_statuses_.erase(volume_id);
    reported_usages_.erase(volume_id);
    watch_deadlines_.erase(volume_id);
    reports.emplace_back().set_volume_id(get_value(volume_id));
    return;
  }
  ReplicaStatus& reported_status = reported_statuses_[volume_id];
  const bool has_changed = *status != reported_status;
  if (has_changed && !is_forced && omits_routine_changes &&
      is_routine_change(reported_status, *status)) {
    watch_deadlines_.erase(volume_id);
    return;
  }
  if (has_changed || is_forced) {
    reports.push_back(encode_status(*status));
    const ReplicaUsage usage = host_.get_usage(volume_id).value_or(ReplicaUsage{});
    encode_usage(usage, reports.back());
    // The root that has created a volume knows its layers and its first configuration.
    if (volume_id <= root_id_ || status->configuration.version != 1) {
      reports.back().set_configuration(encode_configuration(status->configuration));
    }
    if (volume_id <= root_id_) {
      for (const VolumeId layer_id : usage.layer_ids) {
        reports.back().add_layer_ids(get_value(layer_id));
      }
    }
    reported_usages_[volume_id] = {usage.live_bytes, now - usage.idle_time};
  }
  if (has_changed) {
    if (is_settled(*status)) {
      watch_deadlines_.erase(volume_id);
    } else {
      watch_deadlines_[volume_id] = now + ControlTuning::kWatchDuration;
    }
    reported_status = std::move(*status);
  }
}

}  // namespace ramvol
