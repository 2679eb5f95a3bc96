#include "controller/recovery/recovery_tracker.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/recovery/inherited_keys.h"

namespace ramvol {
namespace {

constexpr Duration kRecoveryUpdateInterval = 100ms;

}  // namespace

RecoveryTracker::RecoveryTracker(ControllerContext& context, control::ClusterView view)
    : context_(context),
      state_(context.state),
      view_(std::move(view)),
      clock_(5 * kRecoveryUpdateInterval) {
  clock_.advance(context_.runtime.get_time());
  start_time_ = clock_.get_elapsed();
  // The count is in the set of grantors. A recovery restores keys only if it has the latest set.
  state_.set_previous_node_count_proven(view_.restores_keys());
  update_recovery();
}

void RecoveryTracker::handle_registration(Node& node) {
  if (state_.has_complete_inventory()) {
    return;
  }
  const control::Registration& registration = node.registration;
  control::RecoveryRecord recovery = state_.get_recovery();
  recovery.set_previous_node_count(
      std::max(recovery.previous_node_count(), registration.previous_node_count()));
  state_.set_recovery(recovery);
  const Configuration configuration = decode_configuration(registration.previous_configuration());
  for (const Member& member : configuration.get_members()) {
    Node& voter = state_.find_or_add_node(member.incarnation, member.address);
    if (!voter.record.was_root_voter()) {
      state_.update_node(voter, [&] { voter.record.set_was_root_voter(true); });
    }
  }
  state_.update_node(node, [&] {
    node.record.set_is_inventoried(true);
    node.record.set_is_newcomer(registration.has_previous_node_count() &&
                                registration.previous_node_count() == 0);
  });
}

void RecoveryTracker::remove_unknown_nodes() {
  if (!state_.knows_all_clones()) {
    control::RecoveryRecord recovery = state_.get_recovery();
    recovery.set_ignores_unknown_nodes(true);
    state_.set_recovery(recovery);
    update_recovery();
  }
}

void RecoveryTracker::release_names() {
  if (!state_.has_complete_inventory()) {
    control::RecoveryRecord recovery = state_.get_recovery();
    recovery.set_frees_unknown_names(true);
    state_.set_recovery(recovery);
  }
}

RecoveryTracker::Survey RecoveryTracker::survey_nodes() const {
  Survey survey;
  if (state_.has_complete_inventory()) {
    return survey;
  }
  std::set<Address> previous_addresses;
  for (const auto& [incarnation, node] : state_.get_nodes()) {
    if (!node.record.is_newcomer()) {
      previous_addresses.insert(node.address);
    }
    if (!node.is_gone() && !node.record.is_inventoried()) {
      ++survey.unreported_count;
      survey.refusing_count += node.is_refusing ? 1 : 0;
      survey.voter_count += node.record.was_root_voter() ? 1 : 0;
      survey.refusing_voter_count += node.record.was_root_voter() && node.is_refusing ? 1 : 0;
      survey.has_inventory_in_transit |= node.is_reporting();
    }
  }
  const control::RecoveryRecord& recovery = state_.get_recovery();
  if (!recovery.ignores_unknown_nodes() &&
      recovery.previous_node_count() > previous_addresses.size()) {
    survey.unknown_count = recovery.previous_node_count() - previous_addresses.size();
    survey.unreported_count += survey.unknown_count;
  }
  return survey;
}

void RecoveryTracker::update_recovery() {
  if (state_.has_complete_inventory()) {
    state_.set_may_hide_majority(false);
    return;
  }
  const Survey survey = survey_nodes();
  control::RecoveryRecord recovery = state_.get_recovery();
  // The root group's time starts at the recovery, and continues across its failovers.
  const Duration age = context_.store.get_group_time().time_since_epoch();
  const Duration timeout = context_.tuning.dead_timeout;
  const bool has_waited = age >= (survey.has_inventory_in_transit ? 2 * timeout : timeout);
  const bool knows_node_count = recovery.previous_node_count() > 0 || has_waited;
  clock_.advance(context_.runtime.get_time());
  const bool has_outwaited_lease =
      clock_.get_elapsed() - start_time_ >= ControlTuning::kNameLeaseWait;
  if (!recovery.serves_names() && has_outwaited_lease &&
      (has_waited || (knows_node_count && survey.unreported_count == survey.refusing_count))) {
    settle_inherited_keys(state_, view_);
    recovery.set_serves_names(true);
  }
  // The previous root's records can lack only its latest volumes. Such a volume needs two nodes
  // besides the voters whose loss the operator has asserted. A refused connection of any other node
  // may be a firewall's.
  const std::size_t max_unreported_count = recovery.has_previous_records()
                                               ? survey.voter_count + kReplicaCount / 2
                                               : survey.refusing_voter_count;
  recovery.set_frees_unknown_names(
      recovery.frees_unknown_names() ||
      (recovery.serves_names() && survey.unreported_count <= max_unreported_count));
  recovery.set_is_complete(recovery.serves_names() && knows_node_count &&
                           survey.unreported_count == 0);
  state_.set_may_hide_majority(!knows_node_count || survey.unreported_count > kReplicaCount / 2);
  state_.set_recovery(recovery);
  context_.timers.reschedule(update_timer_, kRecoveryUpdateInterval, [this] { update_recovery(); });
}

void RecoveryTracker::describe_recovery(control::ClusterStatus& status) const {
  const Survey survey = survey_nodes();
  status.set_is_awaiting_inventories(!state_.serves_names());
  status.set_unreported_node_count(survey.unreported_count);
  status.set_unknown_node_count(survey.unknown_count);
  status.set_refuses_unknown_names(!state_.frees_unknown_names());
}

tl::unexpected<Error> make_unknown_volume_error(const ClusterState& state,
                                                const std::string& name) {
  if (state.frees_unknown_names()) {
    return make_error(ErrorCode::kNotFound, "volume={} does not exist; see `ramvol volume list`",
                      name);
  }
  return make_error(
      ErrorCode::kNoQuorum,
      "volume={} may exist on nodes that have not reported since the root group was recovered; "
      "bring them back, remove them, or run `ramvol cluster recover-root --release-names`",
      name);
}

}  // namespace ramvol
