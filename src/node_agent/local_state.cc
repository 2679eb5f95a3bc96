#include "node_agent/local_state.h"

#include <spdlog/spdlog.h>

#include <map>
#include <ranges>

#include <algorithm>

#include "base/check.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "control/encoding.h"
#include "control/grantors.h"
#include "controller/state/record_page.h"

namespace ramvol {
namespace {

// One third of a record each holds the view with the grantors, one plan, and the tombstones with
// the smaller fields.
constexpr std::size_t kMaxMessageBytes = kMaxNodeRecordBytes / 3;
constexpr std::size_t kMaxViewBytes = kMaxMessageBytes - kMaxGrantorSetBytes;
constexpr std::size_t kMaxRejectionBytes = 256;
static_assert(ControlTuning::kMaxTombstoneBytes + kMaxRejectionBytes + kKiB <= kMaxMessageBytes);

std::vector<control::RootRecord> decode_tombstones(const control::TombstoneRecord& tombstones) {
  std::vector<control::RootRecord> records;
  for (const control::Tombstones::RemovedNode& removed_node : tombstones.assigned().nodes()) {
    control::NodeRecord& node = *records.emplace_back().mutable_node();
    node.set_incarnation(removed_node.incarnation());
    node.set_address(removed_node.address());
    node.set_name(removed_node.name());
    node.set_is_draining(removed_node.is_superseded());
    node.set_is_removed(!removed_node.is_superseded());
    node.set_is_newcomer(node.is_removed());
  }
  for (const control::Tombstones::DeletedLayer& layer : tombstones.assigned().layers()) {
    control::VolumeRecord& volume = *records.emplace_back().mutable_volume();
    volume.set_volume_id(layer.volume_id());
    volume.set_parameters(layer.parameters());
    volume.mutable_label()->set_tenant_id(layer.tenant_id());
  }
  const auto add_deletion = [&](std::uint64_t volume_id) {
    control::VolumeRecord& volume = *records.emplace_back().mutable_volume();
    volume.set_volume_id(volume_id);
    volume.set_phase(control::PHASE_DELETED);
  };
  for (std::uint64_t volume_id = 0;
       const std::uint64_t delta : tombstones.assigned().volume_id_deltas()) {
    volume_id += delta;
    add_deletion(volume_id);
  }
  std::ranges::for_each(tombstones.recent_volume_ids(), add_deletion);
  return records;
}

}  // namespace

LocalState::LocalState(ReplicaHost& host, const NodeInfo& node) : host_(host), node_(node) {
  RAMVOL_CHECK(record_.ParseFromString(host.load_node_record()));
  host_.set_cluster_feature_level(record_.view().feature_level());
  create_initial_root_replica();  // The previous daemon may have died just before it did.
}

const control::ClusterView& LocalState::get_view() {
  const std::optional<ReplicaStatus> status = host_.get_status(get_root_volume_id(get_epoch()));
  if (has_joined() && status && !status->is_corrupt) {
    control::ClusterView view;
    view.set_cluster_id(record_.view().cluster_id());
    view.set_epoch(get_epoch());
    view.set_configuration(encode_configuration(status->configuration));
    if (const Member* leader = status->configuration.find_member(status->leader_id)) {
      view.set_leader_address(encode_record(leader->address));
      view.set_raft_term(get_value(status->raft_term));
    }
    learn_view(view);
  }
  return record_.view();
}

bool LocalState::learn_view(const control::ClusterView& view) {
  const std::uint64_t previous_epoch = get_epoch();
  const std::uint32_t previous_node_count =
      is_newcomer() ? 0 : std::max(record_.view().node_count(), get_grantor_set().node_count());
  std::string previous_configuration = record_.view().configuration();
  // The next daemon would refuse a segment with such a view. See check_stored_cluster().
  if (!has_joined() && view.feature_level() < kMinFeatureLevel) {
    return false;
  }
  if (view.ByteSizeLong() > kMaxViewBytes || !merge_view(*record_.mutable_view(), view)) {
    return false;
  }
  if (get_epoch() != previous_epoch) {
    record_.set_is_newcomer(record_.is_newcomer() || previous_epoch == 0);
    record_.set_previous_node_count(previous_node_count);
    record_.set_previous_configuration(std::move(previous_configuration));
    record_.clear_grantor_set();
  }
  store_record();
  host_.set_cluster_feature_level(record_.view().feature_level());
  if (get_epoch() == previous_epoch) {
    return false;
  }
  spdlog::info("this node is in cluster_id={} with root epoch={}",
               decode_record<ClusterId>(view.cluster_id()), get_epoch());
  create_initial_root_replica();
  return true;
}

void LocalState::learn_leader_view(const control::ClusterView& view) {
  record_.mutable_view()->clear_other_addresses();
  learn_view(view);
  record_.set_is_newcomer(false);
  get_current_tombstones();
  store_record();
  for (std::uint64_t epoch = 1; epoch < view.epoch(); ++epoch) {
    if (const std::optional<ReplicaStatus> status = host_.get_status(get_root_volume_id(epoch))) {
      host_.delete_replica(status->volume_id, status->replica_id);
    }
  }
}

void LocalState::describe_previous_root(control::Registration& registration) const {
  registration.set_previous_node_count(record_.previous_node_count());
  registration.set_previous_configuration(record_.previous_configuration());
}

std::vector<std::string> LocalState::read_previous_records() {
  std::multimap<control::RootRecord::BodyCase, std::string> records;
  const auto add_record = [&](std::size_t /*offset*/, std::string_view bytes) {
    if (control::RootRecord record;
        record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      records.emplace(record.body_case(), bytes);
    }
  };
  // An even earlier root may have run on behind a partition, and deleted what its successor used.
  const std::uint64_t previous_epoch = record_.view().previous_epoch();
  std::string cluster_record;
  for (std::uint64_t epoch = previous_epoch != 0 ? previous_epoch : get_epoch() - 1;
       epoch < get_epoch(); ++epoch) {
    const std::optional<ReplicaStatus> status = host_.get_status(get_root_volume_id(epoch));
    if (status && status->is_complete && !status->is_corrupt) {
      // The records before a corrupt page are still of use.
      const Result<void> scan = host_.scan_pages(status->volume_id, [&](auto, auto, Bytes page) {
        RecordPage(std::string(to_string_view(page))).visit_records(add_record);
      });
      if (auto entry = records.extract(control::RootRecord::kCluster); entry && scan) {
        cluster_record = std::move(entry.mapped());
      }
    }
    if (record_.tombstones().epoch() == epoch) {
      for (const control::RootRecord& record : decode_tombstones(record_.tombstones())) {
        records.emplace(record.body_case(), record.SerializeAsString());
      }
    }
  }
  std::vector<std::string> ordered_records;
  std::ranges::move(std::views::values(records), std::back_inserter(ordered_records));
  if (!cluster_record.empty()) {
    ordered_records.push_back(std::move(cluster_record));
  }
  return ordered_records;
}

control::TombstoneRecord& LocalState::get_current_tombstones() {
  control::TombstoneRecord& tombstones = *record_.mutable_tombstones();
  if (tombstones.epoch() != get_epoch()) {
    tombstones.Clear();
    tombstones.set_epoch(get_epoch());
  }
  return tombstones;
}

void LocalState::store_tombstones(const control::Tombstones& tombstones) {
  if (tombstones.ByteSizeLong() <= ControlTuning::kMaxTombstoneBytes) {
    *get_current_tombstones().mutable_assigned() = tombstones;
    store_record();
  }
}

void LocalState::store_grantor_set(const control::GrantorSet& set) {
  if (set.version() > get_grantor_set().version() && set.ByteSizeLong() <= kMaxGrantorSetBytes) {
    *record_.mutable_grantor_set() = set;
    store_record();
  }
}

void LocalState::store_deletion(VolumeId volume_id) {
  auto& volume_ids = *get_current_tombstones().mutable_recent_volume_ids();
  if (volume_ids.size() >= ControlTuning::kMaxRecentDeletionCount) {
    volume_ids.erase(volume_ids.begin());
  }
  volume_ids.Add(get_value(volume_id));
  store_record();
}

void LocalState::create_initial_root_replica() {
  const Configuration configuration = decode_configuration(record_.view().configuration());
  const auto members = configuration.get_members();
  const auto member = std::ranges::find(members, node_.incarnation, &Member::incarnation);
  const std::uint64_t command_sequence = get_epoch_base(get_epoch()) + 1;
  if (configuration.version != 1 || member == members.end() ||
      host_.get_command_watermark() >= command_sequence) {
    return;
  }
  const Result<void> result = host_.create_replica({.volume_id = get_root_volume_id(get_epoch()),
                                                    .replica_id = member->replica_id,
                                                    .configuration = configuration,
                                                    .initial_leader = members.front().replica_id},
                                                   command_sequence);
  if (!result) {
    // The root leader will take the replica for lost, so it must never be created later.
    host_.advance_command_watermark(command_sequence);
    spdlog::error("cannot create the root replica: {}", format_error(result.error()));
  }
}

Result<control::RootPlan> LocalState::grant_claim(const control::Request& request) {
  const control::RootPlan& plan = request.claim();
  if (plan.ByteSizeLong() > kMaxMessageBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the plan has {} bytes, above the limit of {}",
                      plan.ByteSizeLong(), kMaxMessageBytes);
  }
  if (has_joined() && (plan.view().epoch() <= get_epoch() ||
                       plan.view().cluster_id() != record_.view().cluster_id())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "node={} already belongs to cluster_id={} with root epoch={}", node_.name,
                      decode_record<ClusterId>(record_.view().cluster_id()), get_epoch());
  }
  const std::uint32_t feature_level = std::max(record_.view().feature_level(), kMinFeatureLevel);
  // A recovery without a condition is from before release 0.4.0, and would not fence the old root.
  if (plan.view().feature_level() < feature_level ||
      (has_joined() && !request.has_claim_condition())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} needs a cluster with feature_level={}, which this `ramvol` or "
                      "another node does not support; use the same release for all of them",
                      node_.name, feature_level);
  }
  if (plan.view().epoch() > get_claimed_epoch()) {
    if (const control::ClaimCondition& condition = request.claim_condition();
        request.has_claim_condition() &&
        (get_epoch() > condition.epoch() || get_claimed_epoch() > condition.claimed_epoch() ||
         get_grantor_set().version() > condition.grantor_set_version())) {
      return make_error(ErrorCode::kBusy,
                        "a root group or another recovery has reached node={} since the survey; "
                        "check `ramvol status`, and repeat the command if it still needs one",
                        node_.name);
    }
    *record_.mutable_claim() = plan;
    store_record();
  }
  return record_.claim();
}

void LocalState::store_rejection(const std::string& reason) {
  record_.set_rejection_reason(reason.substr(0, kMaxRejectionBytes));
  store_record();
}

void LocalState::store_record() { host_.store_node_record(record_.SerializeAsString()); }

}  // namespace ramvol
