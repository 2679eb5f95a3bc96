#include "scenario/cluster_audit.h"

#include <algorithm>

#include "base/error.h"

namespace ramvol::scenario {
namespace {

constexpr std::size_t kMaxConcurrentChecks = 512;

// Passes an error that describes the disagreement, if there is one, to the callback.
using VolumeCheck =
    std::function<void(const control::VolumeSummary&, const VolumeRoute&, const Callback<void>&)>;

AuditResult check_volumes(bench::Worker& worker, std::vector<const control::VolumeSummary*> volumes,
                          const VolumeCheck& check_volume) {
  std::erase_if(volumes,
                [](const auto* volume) { return volume->state() >= control::VOLUME_UNAVAILABLE; });
  AuditResult audit{.checked_count = volumes.size()};
  const auto start_check = [&](std::size_t index, const auto& done) {
    const control::VolumeSummary& volume = *volumes[index];
    const auto record_result = [&](const Result<void>& result) {
      if (!result && result.error().code != ErrorCode::kNotFound) {
        audit.disagreements[volume.name()] = result.error().message;
      }
      done({});
    };
    worker.get_stack().get_root_client().locate_volume(
        VolumeId{volume.volume_id()}, [&, record_result](const Result<VolumeRoute>& route) {
          route ? check_volume(volume, *route, record_result)
                : record_result(tl::unexpected(route.error()));
        });
  };
  std::ignore = worker.run_requests(volumes.size(), start_check, kMaxConcurrentChecks);
  return audit;
}

std::string describe_group(const GroupState& group) {
  return fmt::format("configuration_version={} leader_id={} raft_term={} writer_term={}",
                     group.configuration.version, group.leader_id, group.raft_term,
                     group.writer_term);
}

std::vector<Member> get_sorted_members(const Configuration& configuration) {
  std::vector members(configuration.get_members().begin(), configuration.get_members().end());
  std::ranges::sort(members, {}, &Member::replica_id);
  return members;
}

}  // namespace

Result<void> compare_record(const GroupState& record, const GroupState& group) {
  if (describe_group(record) != describe_group(group)) {
    return make_error(ErrorCode::kSystem, "the root has {}, and the group has {}",
                      describe_group(record), describe_group(group));
  }
  if (get_sorted_members(record.configuration) != get_sorted_members(group.configuration)) {
    return make_error(ErrorCode::kSystem, "the root and the group have different members at {}",
                      describe_group(group));
  }
  return {};
}

Result<void> compare_digests(const VerifyResult& result) {
  for (const ReplicaDigest& replica : result.replicas) {
    if (!replica.has_answered || replica.corrupt_page_count + replica.repaired_page_count != 0 ||
        replica.digest != result.replicas.front().digest) {
      return make_error(ErrorCode::kSystem, "replica_id={} {} at log_index={}",
                        replica.member.replica_id,
                        replica.has_answered ? "has different or corrupt pages" : "sent no digest",
                        result.log_index);
    }
  }
  return {};
}

Result<ClusterSnapshot> take_snapshot(bench::Worker& worker) {
  auto status = call_root<control::ClusterStatus>(worker, &RootClient::get_status);
  RAMVOL_RETURN_IF_ERROR(status);
  auto nodes = call_root<Nodes>(worker, &RootClient::list_node_counters);
  RAMVOL_RETURN_IF_ERROR(nodes);
  auto volumes = call_root<std::vector<control::VolumeSummary>>(worker, &RootClient::list_volumes);
  RAMVOL_RETURN_IF_ERROR(volumes);
  ClusterSnapshot snapshot{std::move(*status), std::move(*nodes)};
  for (control::VolumeSummary& volume : *volumes) {
    snapshot.volumes[volume.name()].Swap(&volume);
  }
  return snapshot;
}

const control::NodeSummary* find_incarnation(const Nodes& nodes, const control::NodeSummary& node) {
  const auto match =
      std::ranges::find(nodes, node.incarnation(), &control::NodeSummary::incarnation);
  return match == nodes.end() ? nullptr : &*match;
}

bool is_up(const control::NodeSummary& node) {
  return node.state() == control::NODE_UP || node.state() == control::NODE_DRAINING;
}

AuditResult compare_records(bench::Worker& worker,
                            const std::vector<const control::VolumeSummary*>& volumes) {
  return check_volumes(
      worker, volumes, [&](const auto& volume, const auto& route, const auto& done) {
        const GroupState record{route.configuration, route.leader_hint,
                                RaftTerm{volume.raft_term()}, WriterTerm{volume.writer_term()}};
        worker.get_stack().get_data_client().inspect_group(
            route, [record, done](const auto& group) {
              done(group.and_then(
                  [&](const GroupState& state) { return compare_record(record, state); }));
            });
      });
}

AuditResult compare_replicas(bench::Worker& worker,
                             const std::vector<const control::VolumeSummary*>& volumes) {
  return check_volumes(
      worker, volumes, [&](const auto& /*volume*/, const auto& route, const auto& done) {
        worker.get_stack().get_data_client().verify_volume(
            route, [done](const auto& result) { done(result.and_then(compare_digests)); });
      });
}

}  // namespace ramvol::scenario
