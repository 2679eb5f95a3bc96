#include "node_agent/local_state.h"

#include <spdlog/spdlog.h>

#include <map>
#include <ranges>

#include <algorithm>

#include "base/check.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "control/encoding.h"
#include "controller/record_page.h"

namespace ramvol {
namespace {

// A record holds one view and one plan.
constexpr std::size_t kMaxMessageBytes = kMaxNodeRecordBytes / 3;

}  // namespace

LocalState::LocalState(ReplicaHost& host, const NodeInfo& node) : host_(host), node_(node) {
  RAMVOL_CHECK(record_.ParseFromString(host.load_node_record()));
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
  const std::uint32_t previous_node_count = is_newcomer() ? 0 : record_.view().node_count();
  std::string previous_configuration = record_.view().configuration();
  // Only release 0.1.0 omits the level, and a root group that it has created would free layers.
  const bool is_from_older_root = view.epoch() > previous_epoch && view.feature_level() == 0 &&
                                  record_.view().feature_level() > kInitialFeatureLevel;
  if (view.ByteSizeLong() > kMaxMessageBytes || is_from_older_root ||
      !merge_view(*record_.mutable_view(), view)) {
    return false;
  }
  if (get_epoch() != previous_epoch) {
    record_.set_is_newcomer(record_.is_newcomer() || previous_epoch == 0);
    record_.set_previous_node_count(previous_node_count);
    record_.set_previous_configuration(std::move(previous_configuration));
  }
  store_record();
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
  for (std::uint64_t epoch = 1; epoch < get_epoch(); ++epoch) {
    const std::optional<ReplicaStatus> status = host_.get_status(get_root_volume_id(epoch));
    if (status && status->is_complete && !status->is_corrupt) {
      // The records before a corrupt page are still of use.
      std::ignore = host_.scan_pages(status->volume_id, [&](auto, auto, Bytes page) {
        RecordPage(std::string(to_string_view(page))).visit_records(add_record);
      });
    }
  }
  std::vector<std::string> ordered_records;
  std::ranges::move(std::views::values(records), std::back_inserter(ordered_records));
  return ordered_records;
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

Result<control::RootPlan> LocalState::grant_claim(const control::RootPlan& plan) {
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
  if (std::max(plan.view().feature_level(), kInitialFeatureLevel) <
      record_.view().feature_level()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} is in a cluster with feature_level={}, which this `ramvol` does not "
                      "support; use that of the daemons' release",
                      node_.name, record_.view().feature_level());
  }
  if (plan.view().epoch() > get_claimed_epoch()) {
    *record_.mutable_claim() = plan;
    store_record();
  }
  return record_.claim();
}

void LocalState::store_rejection(const std::string& reason) {
  record_.set_rejection_reason(reason.substr(0, kMaxMessageBytes));
  store_record();
}

void LocalState::store_record() { host_.store_node_record(record_.SerializeAsString()); }

}  // namespace ramvol
