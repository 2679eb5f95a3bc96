#include "sim/cluster/replica_checker.h"

#include <set>

#include "sim/runtime/frame_description.h"

namespace ramvol::sim {
namespace {

std::string format_status(const ReplicaStatus& status) {
  std::string text = fmt::format(
      "volume_id={} replica_id={} raft_term={} leader_id={} is_serving={} is_complete={} "
      "is_corrupt={} writer_term={} is_attached={} configuration_version={} members=",
      status.volume_id, status.replica_id, status.raft_term, status.leader_id, status.is_serving,
      status.is_complete, status.is_corrupt, status.writer_term, status.is_attached,
      status.configuration.version);
  for (const Member& member : status.configuration.get_members()) {
    text += fmt::format("{}/{} ", member.replica_id, member.flags);
  }
  return text;
}

// Returns whether every quorum of `next` intersects every quorum of `previous`.
bool is_safe_transition(const Configuration& previous, const Configuration& next) {
  const auto list_voters = [](const Configuration& configuration, std::uint16_t flag) {
    std::set<ReplicaId> voter_ids;
    for (const Member& member : configuration.get_members()) {
      if ((member.flags & flag) != 0) {
        voter_ids.insert(member.replica_id);
      }
    }
    return voter_ids;
  };
  return list_voters(previous, Member::kVoter) ==
         list_voters(next, next.is_joint() ? Member::kOutgoingVoter : Member::kVoter);
}

}  // namespace

void ReplicaChecker::check_statuses(SimulatedNode& node) {
  const DataPlane& data_plane = *node.get_data_plane();
  for (const VolumeId volume_id : data_plane.list_volumes()) {
    if (const auto status = data_plane.get_status(volume_id)) {
      check_status(node, *status);
      ReplicaRecord& replica = groups_[volume_id].replicas[status->replica_id];
      const ReplicaUsage usage = *data_plane.get_usage(volume_id);
      if (usage.feature_level > data_plane.get_segment_usage().feature_level) {
        node.get_scheduler().report_violation(
            "{} has not marked its segment with feature_level={} of volume_id={}", node.get_name(),
            usage.feature_level, volume_id);
      }
      const LogIndex applied_index = status->is_complete ? usage.applied_index : 0;
      if (applied_index != replica.compared_index ||
          node.get_crash_count() != replica.compared_crash_count) {
        replica.compared_index = applied_index;
        replica.compared_crash_count = node.get_crash_count();
        check_digest(node, volume_id);
      }
    }
  }
  if (node.has_flipped_bit()) {
    mark_missing_replicas(node);
  }
}

void ReplicaChecker::check_frame(const Host& source, const Frame& frame) {
  const auto message = parse_raft_message(frame);
  if (!message || (message->type != RaftMessageType::kVoteRequest &&
                   message->type != RaftMessageType::kVoteResponse)) {
    return;
  }
  const ReplicaId candidate_id =
      message->type == RaftMessageType::kVoteRequest ? message->sender_id : message->receiver_id;
  auto& votes = groups_[message->volume_id].votes;
  const ReplicaId first_id =
      votes.try_emplace({message->term, message->sender_id}, candidate_id).first->second;
  if (first_id != candidate_id) {
    source.get_scheduler().report_violation(
        "{} votes for replica_id={} and for replica_id={} in term={} of volume_id={}",
        source.get_name(), first_id, candidate_id, message->term, message->volume_id);
  }
}

void ReplicaChecker::check_digest(const SimulatedNode& node, VolumeId volume_id) {
  // A page that was merged with a corrupt one has a wrong checksum until it is repaired.
  if (node.has_flipped_bit()) {
    return;
  }
  const auto inspection = node.get_data_plane()->inspect_replica(volume_id);
  if (!inspection || !inspection->is_complete) {
    return;
  }
  const auto [index, digest] =
      *groups_[volume_id].digests.emplace(inspection->applied_index, inspection->digest).first;
  if (digest != inspection->digest) {
    node.get_scheduler().report_violation(
        "{} has digest={:x} for volume_id={} at applied_index={}, another replica digest={:x}",
        node.get_name(), inspection->digest, volume_id, index, digest);
  }
}

void ReplicaChecker::check_contents(SimulatedNode& node) {
  const Scheduler& scheduler = node.get_scheduler();
  node.call_data_plane([&](DataPlane& data_plane) {
    for (const VolumeId volume_id : data_plane.list_volumes()) {
      check_digest(node, volume_id);
    }
    if (const Result<void> result = data_plane.check_page_accounting(); !result) {
      scheduler.report_violation("{}: {}", node.get_name(), result.error().message);
    }
  });
}

std::vector<VolumeId> ReplicaChecker::list_groups() const {
  std::vector<VolumeId> volume_ids;
  volume_ids.reserve(groups_.size());
  for (const auto& [volume_id, group] : groups_) {
    volume_ids.push_back(volume_id);
  }
  return volume_ids;
}

const Configuration& ReplicaChecker::get_configuration(VolumeId volume_id) const {
  static const Configuration empty_configuration;
  const auto group = groups_.find(volume_id);
  return group == groups_.end() || group->second.configurations.empty()
             ? empty_configuration
             : group->second.configurations.rbegin()->second;
}

bool ReplicaChecker::is_corrupt(VolumeId volume_id, ReplicaId replica_id) const {
  const auto& replicas = groups_.at(volume_id).replicas;
  const auto replica = replicas.find(replica_id);
  return replica != replicas.end() && replica->second.status.is_corrupt;
}

// Recovery deletes a replica whose identity is corrupt, without ever reporting it.
void ReplicaChecker::mark_missing_replicas(const SimulatedNode& node) {
  for (auto& [volume_id, group] : groups_) {
    const ReplicaId present_id = node.get_status(volume_id).value_or(ReplicaStatus{}).replica_id;
    for (auto& [replica_id, replica] : group.replicas) {
      replica.status.is_corrupt |=
          replica.incarnation == node.get_incarnation() && replica_id != present_id;
    }
  }
}

void ReplicaChecker::check_status(const SimulatedNode& node, const ReplicaStatus& status) {
  GroupRecord& group = groups_[status.volume_id];
  ReplicaRecord& replica =
      group.replicas.try_emplace(status.replica_id, ReplicaRecord{node.get_incarnation()})
          .first->second;
  if (replica.status == status && replica.incarnation == node.get_incarnation()) {
    return;
  }
  const Scheduler& scheduler = node.get_scheduler();
  if (scheduler.is_tracing(TraceLevel::kEvents)) {
    scheduler.trace_event(node.get_name(), "status: {}", format_status(status));
  }
  const auto require = [&](bool condition, std::string_view invariant) {
    if (!condition) {
      scheduler.report_violation("{} violates \"{}\": {}; before: {}", node.get_name(), invariant,
                                 format_status(status), format_status(replica.status));
    }
  };
  require(replica.incarnation == node.get_incarnation(), "a replica id has one incarnation");
  if (!status.is_corrupt) {
    require(status.raft_term >= replica.status.raft_term, "a replica's term never decreases");
    require(status.writer_term >= replica.status.writer_term, "writer_term never decreases");
  }
  if (status.leader_id != kNoReplica) {
    require(
        group.leaders.emplace(status.raft_term, status.leader_id).first->second == status.leader_id,
        "a term has one leader");
  }
  const Configuration& configuration = status.configuration;
  require(group.configurations.emplace(configuration.version, configuration).first->second ==
              configuration,
          "a committed configuration version has one value");
  if (const auto previous = group.configurations.find(configuration.version - 1);
      previous != group.configurations.end() && previous->first > 0) {
    require(is_safe_transition(previous->second, configuration),
            "voters change only through a joint configuration");
  }
  replica.status = status;
  if (const auto volume = volumes_.find(status.volume_id);
      volume != volumes_.end() &&
      configuration.version > volume->second.route.configuration.version) {
    volume->second.route.configuration = configuration;
  }
}

}  // namespace ramvol::sim
