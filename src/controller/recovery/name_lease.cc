#include "controller/recovery/name_lease.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/coverage.h"
#include "base/feature_level.h"
#include "control/grantors.h"
#include "controller/recovery/grantor_selection.h"

namespace ramvol {
namespace {

// A selection visits every node, so this bounds its share of the leader's time to about 1%.
constexpr Duration kSelectionDelayPerNode = 50us;
constexpr std::size_t kMaxNamedGrantorCount = 5;  // In a message.
// Then a round asks all grantors. It exceeds a round through a busy leader's relays.
constexpr Duration kGrantHedgeDelay = 50ms;

Incarnation get_incarnation(const control::Grantor& grantor) {
  return decode_record<Incarnation>(grantor.incarnation());
}

// Returns null if the grantor's memory is gone.
Node* find_grantor(ClusterState& state, const Incarnation& incarnation) {
  Node* node = state.find_node(incarnation);
  return node != nullptr && !node->is_gone() ? node : nullptr;
}

std::vector<Incarnation> list_incarnations(const control::GrantorSet& set) {
  std::vector<Incarnation> incarnations;
  std::ranges::transform(set.grantors(), std::back_inserter(incarnations), get_incarnation);
  std::ranges::transform(set.outgoing_grantors(), std::back_inserter(incarnations),
                         get_incarnation);
  return incarnations;
}

// The next recovery then trusts neither its keys nor its count of nodes.
bool has_incomplete_history(const ClusterState& state) {
  return state.has_missed_key_change() || state.may_have_uncounted_nodes();
}

}  // namespace

NameLease::NameLease(ControllerContext& context) : context_(context), state_(context.state) {
  for (const Incarnation& incarnation : list_incarnations(get_set())) {
    grants_[incarnation] = {};
  }
}

template <typename T>
T NameLease::get_quorum_value(T Grant::* field) const {
  std::optional<T> quorum_value;
  for (const GrantorList* grantors : {&get_set().grantors(), &get_set().outgoing_grantors()}) {
    std::vector<T> values;
    std::size_t replaced_count = 0;
    for (const control::Grantor& grantor : *grantors) {
      const Node* node = state_.find_node(get_incarnation(grantor));
      if (node != nullptr && !node->is_gone()) {
        values.push_back(grants_.at(node->incarnation).*field);
      } else if (node == nullptr || !node->record.is_removed()) {
        ++replaced_count;
      }
    }
    if (!values.empty()) {
      std::ranges::sort(values, std::greater());
      const std::size_t half_count = (values.size() + replaced_count + 1) / 2;
      const T value = values[std::min(half_count, values.size()) - 1];
      quorum_value = std::min(quorum_value.value_or(value), value);
    }
  }
  return quorum_value.value_or(Grant{}.*field);
}

bool NameLease::is_set_confirmed() const {
  return get_quorum_value(&Grant::version) >= get_set().version();
}

bool NameLease::has_announced_missed_key_change() const {
  return get_set().has_missed_key_change() && is_set_confirmed();
}

void NameLease::extend_lease() {
  const Time request_time = get_quorum_value(&Grant::request_time);
  context_.lease_end_time =
      std::max(context_.lease_end_time, request_time + ControlTuning::kNameLeaseDuration);
  context_.grant_waiter.record_grants(request_time);
}

Time NameLease::allocate_request_time() {
  return context_.grant_waiter.allocate_request_time(context_.runtime.get_time());
}

void NameLease::record_grant(Grant& grant, const control::LeaseGrant& message) {
  const bool was_pending = grant.is_pending();
  grant.request_time = std::max(grant.request_time, Time(Duration(message.request_time_ns())));
  grant.version = message.grantor_set_version();
  if (was_pending && !grant.is_pending()) {
    grant.round_trip_time = context_.runtime.get_time() - grant.round_time;
  }
  extend_lease();
}

void NameLease::advance_round() {
  GrantWaiter& waiter = context_.grant_waiter;
  if (!context_.holds_lease()) {
    waiter.release_all();
  }
  if (waiter.is_granted(round_time_)) {
    context_.timers.cancel(hedge_timer_);
  }
  if (!waiter.needs_round()) {
    return;
  }
  const bool is_new_round = waiter.is_granted(round_time_);
  if (is_new_round) {
    round_time_ = allocate_request_time();
    hedge_timer_ =
        context_.timers.schedule(kGrantHedgeDelay, [this] { context_.runtime.request_poll(); });
  }
  // The round needs half. With the spare ones, a grantor that has just become slow delays nothing.
  const std::size_t half_count = (grants_.size() + 1) / 2;
  const std::size_t grantor_count =
      context_.timers.is_pending(hedge_timer_) ? half_count + 1 + half_count / 8 : grants_.size();
  if (!send_round_requests(grantor_count) && is_new_round) {
    expedite_grantors();
  }
}

bool NameLease::send_round_requests(std::size_t grantor_count) {
  const std::size_t asked_count =
      std::ranges::count(grants_ | std::views::values, round_time_, &Grant::round_time);
  if (asked_count >= grantor_count) {
    return true;
  }
  std::vector<std::pair<Grant*, const Node*>> candidates;
  for (auto& [incarnation, grant] : grants_) {
    const Node* node = find_grantor(state_, incarnation);
    if (node != nullptr && node->accepts_commands() && !grant.is_pending() &&
        grant.round_time != round_time_) {
      candidates.emplace_back(&grant, node);
    }
  }
  std::ranges::stable_sort(candidates, {},
                           [](const auto& candidate) { return candidate.first->round_trip_time; });
  candidates.resize(std::min(candidates.size(), grantor_count - asked_count));
  control::NodeCommand command;
  command.mutable_request_lease()->set_request_time_ns(round_time_.time_since_epoch().count());
  for (const auto& [grant, node] : candidates) {
    grant->round_time = round_time_;
    context_.streams.send_command(node->session_id, command);
  }
  return asked_count + candidates.size() == grantor_count;
}

void NameLease::handle_report(Node& node, const control::NodeReport& report, bool is_first_report,
                              control::NodeCommand& answer) {
  const auto entry = grants_.find(node.incarnation);
  if (is_first_report) {
    node.grantor_set_version = node.registration.grantor_set_version();
    if (entry != grants_.end()) {
      entry->second.round_time = Time::min();
    }
  }
  if (const control::LeaseGrant& grant = report.lease_grant(); grant.is_fenced()) {
    if (!node.record.is_fenced()) {
      mark_rare_branch("root.fenced_grantor");
      state_.update_node(node, [&] { node.record.set_is_fenced(true); });
    }
  } else if (report.has_lease_grant() && entry != grants_.end()) {
    record_grant(entry->second, grant);
  }
  if (!is_first_report && !report.is_heartbeat()) {
    return;
  }
  const Time now = context_.runtime.get_time();
  const bool is_grantor = entry != grants_.end();
  // A grant that waits for the next heartbeat would be late if the node has just been silent.
  const bool is_grant_old =
      is_grantor && entry->second.request_time < now - ControlTuning::kNameLeaseDuration / 2;
  if (node.grantor_set_version < get_set().version() || is_grant_old) {
    send_request(node);
  }
  if (is_grantor && report.is_heartbeat()) {
    control::LeaseRequest& request = *answer.mutable_lease_renewal();
    request.set_request_time_ns(allocate_request_time().time_since_epoch().count());
    // The node has read its clock before `now`, so this end is not later than the true one.
    if (now < context_.lease_end_time) {
      request.set_lease_end_time_ns(report.node_time_ns() +
                                    (context_.lease_end_time - now).count());
    }
  }
}

// Only a committed set may reach a node, and the answer to a heartbeat does not wait for a commit.
void NameLease::send_request(Node& node) {
  control::NodeCommand command;
  control::LeaseRequest& request = *command.mutable_request_lease();
  if (grants_.contains(node.incarnation)) {
    request.set_request_time_ns(allocate_request_time().time_since_epoch().count());
  }
  if (std::exchange(node.grantor_set_version, get_set().version()) < get_set().version()) {
    *request.mutable_grantor_set() = get_set();
  }
  context_.send_command(node, std::move(command));
}

void NameLease::store_set(control::GrantorSet set) {
  set.set_version(state_.allocate_sequence());
  set.set_has_missed_key_change(has_incomplete_history(state_));
  set.set_node_count(state_.get_recovery_node_count());
  std::map<Incarnation, Grant> grants;
  for (const Incarnation& incarnation : list_incarnations(set)) {
    grants[incarnation] = grants_[incarnation];
  }
  grants_ = std::move(grants);
  state_.set_grantor_set(std::move(set));
  extend_lease();
  // The other nodes get the set with the answer to their next heartbeat.
  for (const auto& [incarnation, grant] : grants_) {
    if (Node* node = find_grantor(state_, incarnation); node && node->accepts_commands()) {
      send_request(*node);
    }
  }
}

void NameLease::update_grantors() {
  if (get_set().version() == 0) {
    // A node that has no set of this epoch takes the root's voters for the grantors.
    control::GrantorSet set;
    *set.mutable_grantors() = list_voters(state_.get_root_volume().get_configuration());
    store_set(std::move(set));
  }
  if (std::exchange(node_version_, state_.get_node_version()) != node_version_) {
    extend_lease();
  }
  if (get_set().has_missed_key_change() != has_incomplete_history(state_)) {
    store_set(get_set());
  }
  const bool has_pending_change =
      !get_set().outgoing_grantors().empty() ||
      (selected_node_version_ != node_version_ && !context_.timers.is_pending(selection_timer_));
  if (has_pending_change && is_set_confirmed()) {
    start_next_change();
  }
  update_node_count();
}

// A recovery hears from most grantors, so it learns a count that half of them have stored. It does
// not count the root's voters, whose loss the operator asserts, so the others must have it too.
void NameLease::update_node_count() {
  if (get_set().node_count() != state_.get_recovery_node_count()) {
    if (is_set_confirmed()) {  // Otherwise many joining nodes would each cause a version.
      store_set(get_set());
    }
    return;
  }
  const auto lacks_set = [&](const auto& entry) {
    const Node* node = find_grantor(state_, entry.first);
    return node != nullptr && node->is_connected() && !node->record.is_fenced() &&
           entry.second.version < get_set().version();
  };
  if (state_.get_node_counts().uncounted_count == 0 || !is_set_confirmed() ||
      std::ranges::any_of(grants_, lacks_set)) {
    return;
  }
  for (Node& node : std::views::values(state_.get_nodes())) {
    if (node.record.is_uncounted()) {
      state_.update_node(node, [&] { node.record.set_is_uncounted(false); });
    }
  }
}

// Consecutive versions share a list, and the next one follows only once half of each list has
// stored the last one. So most grantors of any version include one that knows of its successor.
void NameLease::start_next_change() {
  control::GrantorSet set;
  if (!get_set().outgoing_grantors().empty()) {
    *set.mutable_grantors() = get_set().grantors();
    return store_set(std::move(set));
  }
  selected_node_version_ = node_version_;
  selection_timer_ = context_.timers.schedule(
      kSelectionDelayPerNode * static_cast<std::int64_t>(state_.get_node_counts().total_count),
      [this] { context_.runtime.request_poll(); });
  *set.mutable_grantors() =
      select_grantors(state_, [&](const Node& node) { return grants_.contains(node.incarnation); });
  if (!set.grantors().empty() && !std::ranges::equal(set.grantors(), get_set().grantors(), {},
                                                     get_incarnation, get_incarnation)) {
    *set.mutable_outgoing_grantors() = get_set().grantors();
    store_set(std::move(set));
  }
}

std::vector<Node*> NameLease::list_grantors() const {
  std::vector<Node*> nodes;
  for (const auto& [incarnation, grant] : grants_) {
    if (Node* node = find_grantor(state_, incarnation)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

void NameLease::expedite_grantors() {
  for (Node* node : list_grantors()) {
    if (node->liveness == Liveness::kReconnecting) {
      context_.expedite_session(*node);
    }
  }
}

bool NameLease::has_fenced_grantor() const {
  return std::ranges::any_of(grants_, [&](const auto& entry) {
    const Node* node = find_grantor(state_, entry.first);
    return node != nullptr && node->record.is_fenced();
  });
}

// A new leader has no lease until its first invitations are answered, which is no fault.
void NameLease::describe_lease(control::ClusterStatus& status) const {
  const bool expects_grant = std::ranges::any_of(grants_, [&](const auto& entry) {
    const Node* node = find_grantor(state_, entry.first);
    return node != nullptr && node->liveness <= Liveness::kReconnecting &&
           !node->record.is_fenced() && entry.second.request_time == Time::min();
  });
  if (!context_.holds_lease() && !expects_grant) {
    status.set_lease_lapse_reason(describe_lapse());
    status.set_has_fenced_grantors(has_fenced_grantor());
  }
}

std::string NameLease::describe_lapse() const {
  const Time min_request_time = context_.runtime.get_time() - ControlTuning::kNameLeaseDuration;
  std::size_t grantor_count = 0;
  std::vector<std::string> node_names;
  for (const auto& [incarnation, grant] : grants_) {
    if (const Node* node = find_grantor(state_, incarnation)) {
      ++grantor_count;
      if (grant.request_time <= min_request_time) {
        node_names.push_back(node->get_name());
      }
    }
  }
  const std::size_t missing_count = node_names.size();
  std::ranges::sort(node_names);
  if (missing_count > kMaxNamedGrantorCount) {
    node_names.resize(kMaxNamedGrantorCount);
    node_names.emplace_back("...");
  }
  return fmt::format(
      "the root group serves no names or keys, because {} of the {} nodes that grant its lease do "
      "not renew it ({}); {}",
      missing_count, grantor_count, fmt::join(node_names, ", "),
      has_fenced_grantor()
          ? "an unfinished `ramvol cluster recover-root` has fenced some, so run it again"
          : "bring them back, or run `ramvol node remove` for those that are gone for good");
}

}  // namespace ramvol
