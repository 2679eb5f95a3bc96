#include "control/leader_finder.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"
#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "control/supported_releases.h"

namespace ramvol {
namespace {

// How long a client waits for a node that has answered the handshake. Its daemon runs, and it may
// hold the probe for kMaxFirstProbeDelay.
constexpr Duration kRunningNodeAnswerWait = 1s;
constexpr std::ptrdiff_t kMaxAnswerWaitDoublings = 2;
// After a finalization, the leader's own node learns the new level with its next heartbeat.
constexpr Duration kFeatureLevelTimeout = 2s;

Error make_late_answer_error() {
  return {ErrorCode::kNoQuorum, "the root leader did not answer in time; try again"};
}

}  // namespace

LeaderFinder::LeaderFinder(Runtime& runtime, RpcChannel& channel, Options options)
    : runtime_(runtime),
      channel_(channel),
      options_(std::move(options)),
      timers_(runtime),
      backoff_(ControlTuning::kMinSearchBackoff, ControlTuning::kMaxNodeBackoff),
      alternative_backoff_(ControlTuning::kMinAlternativeBackoff,
                           ControlTuning::kMaxAlternativeBackoff),
      address_cursor_(runtime.generate_random() % kMaxNodeCount) {}

void LeaderFinder::add_address(const Address& address) {
  if (address.port != 0 && !std::exchange(candidates_[address].is_listed, true)) {
    addresses_.push_back(address);
  }
}

void LeaderFinder::set_local_node(const Address& address) {
  local_address_ = address;
  if (!candidates_[address].is_listed) {
    local_seed_addresses_ = addresses_;
    local_seed_addresses_.resize(std::min(addresses_.size(), ControlTuning::kAddressSampleSize));
  }
}

bool LeaderFinder::is_unlisted_local_node(const Address& address) const {
  return address == local_address_ && !candidates_.at(address).is_listed;
}

control::Request LeaderFinder::make_local_probe() const {
  control::Request request;
  control::ProbeRequest& probe = *request.mutable_probe();
  probe.set_accepts_gateway(true);
  if (is_unlisted_local_node(*local_address_)) {
    for (const Address& address : local_seed_addresses_) {
      probe.add_seed_addresses(encode_record(address));
    }
  }
  return request;
}

void LeaderFinder::add_view(const control::ClusterView& view) {
  // A node starts a search with its own view, and passes that sample on to new anchors.
  if (options_.is_node && !is_searching_) {
    view_.clear_other_addresses();
  }
  merge_view(view_, view);
  if (view.cluster_id() != view_.cluster_id()) {
    return;
  }
  add_address(decode_record<Address>(view.leader_address()));
  const Configuration configuration = decode_configuration(view.configuration());
  for (const Member& member : configuration.get_members()) {
    add_address(member.address);
  }
  // A node keeps few addresses, so that its probes reuse their connections.
  if (!options_.is_node || !is_searching_) {
    for (const std::string& address : view.other_addresses()) {
      add_address(decode_record<Address>(address));
    }
  }
}

void LeaderFinder::start_search() {
  if (!std::exchange(is_searching_, true)) {
    first_round_ = round_ + 1;
    release_check_ = {};
    gateway_wait_end_time_ = alternative_time_ = {};
    gateway_search_.reset();
    start_time_ = gateway_search_time_ = runtime_.get_time();
    backoff_.reset_delay();
    alternative_backoff_.reset_delay();
    alternative_backoff_.take_delay();  // The first delay is zero.
    start_round();
  }
}

void LeaderFinder::stop_search() {
  is_searching_ = false;
  timers_.cancel(timer_);
}

void LeaderFinder::expedite_search() {
  const Time now = runtime_.get_time();
  const bool was_expedited = now < expedited_end_time_;
  expedited_end_time_ = now + ControlTuning::kExpeditedSearchDuration;
  if (is_searching_ && is_backing_off_ && !was_expedited) {
    start_round();
  }
}

void LeaderFinder::exclude_pause(Duration pause_time) {
  start_time_ = std::min(start_time_ + pause_time, runtime_.get_time());
}

bool LeaderFinder::uses_gateways() const {
  return !options_.is_node && view_.feature_level() >= kMinFeatureLevel;
}

bool LeaderFinder::is_awaiting_gateway() const {
  return runtime_.get_time() < gateway_wait_end_time_;
}

void LeaderFinder::start_round() {
  ++round_;
  is_backing_off_ = false;
  round_queue_.clear();
  if (is_awaiting_gateway()) {
    round_queue_.push_back(*gateway_address_);
    enqueue_alternative_gateway();
    return probe_next_candidate();
  }
  const Time now = runtime_.get_time();
  if (now >= other_node_time_ || !has_answering_member()) {
    other_node_time_ = now + ControlTuning::kOtherNodeInterval;
    for (std::size_t count = 0;
         count < std::min(ControlTuning::kOtherNodesPerRound, addresses_.size()); ++count) {
      round_queue_.push_back(addresses_[address_cursor_++ % addresses_.size()]);
    }
  }
  enqueue_root_members();
  for (const std::optional<Address>& address : {gateway_address_, local_address_}) {
    if (address) {
      round_queue_.push_front(*address);
    }
  }
  probe_next_candidate();
}

bool LeaderFinder::has_answering_member() const {
  const Configuration configuration = decode_configuration(view_.configuration());
  return std::ranges::any_of(configuration.get_members(), [this](const Member& member) {
    const Candidate* candidate = find_result(member.address);
    return candidate != nullptr && !candidate->failure &&
           candidate->incarnation == member.incarnation;
  });
}

bool LeaderFinder::is_root_member(const Address& address) const {
  const Configuration configuration = decode_configuration(view_.configuration());
  return std::ranges::count(configuration.get_members(), address, &Member::address) > 0;
}

// Takes the nodes in turn: the gateway's peers, then other nodes, and the root's members last.
void LeaderFinder::enqueue_alternative_gateway() {
  const Time now = runtime_.get_time();
  if (!gateway_search_ || now < alternative_time_ ||
      (!is_gateway_disconnected_ &&
       now - gateway_search_time_ < ControlTuning::kMaxGatewaySearchWait)) {
    return;
  }
  std::vector<Address> addresses;
  for (const std::string& bytes : gateway_search_->peer_addresses()) {
    addresses.push_back(decode_record<Address>(bytes));
    std::swap(addresses.back(), addresses[runtime_.generate_random() % addresses.size()]);
  }
  for (std::size_t offset = 0; offset < addresses_.size(); ++offset) {
    addresses.push_back(addresses_[(address_cursor_ + offset) % addresses_.size()]);
  }
  std::erase_if(addresses, [this](const Address& address) {
    return address == gateway_address_ || candidates_[address].is_probing;
  });
  const auto best = std::ranges::min_element(addresses, {}, [this](const Address& address) {
    const std::uint64_t round = candidates_[address].probed_round;
    return std::pair(round >= first_round_ ? round : 0, is_root_member(address));
  });
  if (best != addresses.end()) {
    mark_rare_branch("root.try_other_gateway");
    const Duration delay = alternative_backoff_.take_delay();
    alternative_time_ = now + delay + generate_random_delay(runtime_, delay / 2);
    round_queue_.push_back(*best);
  }
}

// Any gateway serves a client, and the root's members have the least time for its handshake.
void LeaderFinder::enqueue_root_members() {
  std::deque<Address> addresses;
  const Configuration configuration = decode_configuration(view_.configuration());
  for (const Member& member : configuration.get_members()) {
    addresses.push_front(member.address);
  }
  if (!view_.leader_address().empty()) {
    addresses.push_front(decode_record<Address>(view_.leader_address()));
  }
  round_queue_.insert(uses_gateways() ? round_queue_.end() : round_queue_.begin(),
                      addresses.begin(), addresses.end());
}

void LeaderFinder::probe_next_candidate() {
  for (; !round_queue_.empty(); round_queue_.pop_front()) {
    const Address address = round_queue_.front();
    Candidate& candidate = candidates_[address];
    if (candidate.is_probing || candidate.probed_round == round_ ||
        (options_.should_skip_node && options_.should_skip_node(address))) {
      continue;
    }
    candidate.is_probing = true;
    candidate.probed_round = round_;
    const bool is_silent_gateway = uses_gateways() && candidate.silence_time != kNever;
    candidate.silence_time = std::min(candidate.silence_time, runtime_.get_time());
    control::Request request = address == local_address_ ? make_local_probe() : control::Request();
    control::ProbeRequest& probe = *request.mutable_probe();
    probe.set_accepts_gateway(!options_.is_node);
    if (options_.is_node) {
      *probe.mutable_view() = view_;
    }
    const bool has_answered = find_result(address) != nullptr && !candidate.failure;
    probe.set_awaits_leader(has_answered && !view_.cluster_id().empty());
    channel_.send_request(
        {address}, std::move(request), ControlTuning::kProbeTimeout,
        [this, address](const RpcResult& result) { handle_probe_result(address, result); },
        /*awaits_handshake=*/true);
    if (!has_answered && !is_silent_gateway) {
      return schedule_hedge(address, get_answer_wait());
    }
  }
  is_backing_off_ = true;
  timers_.reschedule(timer_, take_round_delay(), [this] { start_round(); });
}

// If several nodes have accepted a client's connection and stay silent, they are more likely to
// have a backlog than to be paused, and each further connection adds to that.
Duration LeaderFinder::get_answer_wait() const {
  if (options_.is_node) {
    return ControlTuning::kAnswerHedgeDelay;
  }
  const std::ptrdiff_t waiting_count =
      std::ranges::count_if(candidates_, [this](const auto& entry) {
        return entry.second.is_probing && entry.first != local_address_ &&
               channel_.is_awaiting_handshake({entry.first});
      });
  return ControlTuning::kAnswerHedgeDelay * (1 << std::min(waiting_count, kMaxAnswerWaitDoublings));
}

// The wait has steps, so that a stall of this process does not count as the candidate's silence.
void LeaderFinder::schedule_hedge(const Address& address, Duration answer_wait) {
  timers_.reschedule(timer_, ControlTuning::kConnectHedgeDelay, [=, this] {
    if (!options_.is_node && channel_.check_handshake_progress({address})) {
      schedule_hedge(address, std::max(answer_wait, kRunningNodeAnswerWait));
    } else if (answer_wait > 0s && channel_.is_established({address})) {
      schedule_hedge(address, answer_wait - ControlTuning::kConnectHedgeDelay);
    } else {
      probe_next_candidate();
    }
  });
}

Duration LeaderFinder::take_round_delay() {
  const std::uint64_t round_count = round_ - first_round_ + 1;
  if (view_.cluster_id().empty() &&
      round_count * ControlTuning::kOtherNodesPerRound < addresses_.size()) {
    return 0s;  // Some seeds have not been tried yet.
  }
  const bool is_urgent = !options_.is_node || runtime_.get_time() < expedited_end_time_;
  const Duration backoff =
      std::min(backoff_.take_delay(),
               is_urgent ? ControlTuning::kMaxClientBackoff : ControlTuning::kMaxNodeBackoff);
  const Duration spread = is_urgent ? 0s : ControlTuning::kSearchSpreadPerNode * view_.node_count();
  return backoff + generate_random_delay(runtime_, backoff + spread);
}

void LeaderFinder::handle_probe_result(const Address& address, const RpcResult& result) {
  Candidate& candidate = candidates_[address];
  candidate.is_probing = false;
  candidate.result_round = round_;
  candidate.failure = result ? std::nullopt : std::optional(result.error());
  if (candidate.failure != RpcFailure::kUnanswered) {
    candidate.silence_time = kNever;
  }
  if (address == gateway_address_) {
    gateway_wait_end_time_ = {};
  }
  if (candidate.failure == RpcFailure::kRefused) {  // That attempt has cost no daemon anything.
    alternative_time_ = {};
  }
  if (result && result->has_probe() &&
      (result->probe().gateway_state() != control::GATEWAY_UNSUPPORTED ||
       !is_unlisted_local_node(address))) {
    const control::ProbeResponse& probe = result->probe();
    const auto incarnation = decode_record<Incarnation>(probe.incarnation());
    if (std::exchange(candidate.incarnation, incarnation) != incarnation) {
      candidate.incarnation_time = runtime_.get_time();
    }
    add_view(probe.view());
    if (options_.handle_view) {
      options_.handle_view(probe.view());
    }
    if (accept_leader({address}, *result)) {
      return;
    }
    // Another connection would cost an overloaded leader another handshake, and wait behind this.
    const Path leader_path{decode_record<Address>(view_.leader_address())};
    if (probe.is_leader_overloaded()) {
      overload_time_ = runtime_.get_time();
      other_node_time_ = overload_time_ + ControlTuning::kOtherNodeInterval;
      channel_.extend_timeouts(leader_path);
    }
    if (await_gateway(address, probe)) {
      return;
    }
    if (!probe.is_leader_overloaded() || channel_.is_connecting(leader_path)) {
      probe_through_node(address, probe);
    }
    enqueue_root_members();
  }
  if (is_searching_ && !is_backing_off_) {
    probe_next_candidate();
  }
}

bool LeaderFinder::accept_leader(const Path& path, const control::Response& response) {
  const control::ProbeResponse& probe = response.probe();
  if (!is_searching_ || !(probe.is_leader() || response.has_leader_clock()) ||
      !is_current_view(probe.view())) {
    return false;
  }
  release_check_ = check_cluster_level(view_);
  if (!release_check_) {
    return false;
  }
  if (uses_gateways() && !path.proxy_address) {
    gateway_address_ = path.node_address;
  }
  success_time_ = runtime_.get_time();
  stop_search();
  options_.handle_leader(path, response);
  return true;
}

bool LeaderFinder::is_current_view(const control::ClusterView& view) const {
  return view.cluster_id() == view_.cluster_id() && view.epoch() == view_.epoch();
}

bool LeaderFinder::await_gateway(const Address& address, const control::ProbeResponse& probe) {
  const bool is_available = probe.gateway_state() == control::GATEWAY_AVAILABLE;
  // With an outdated view, the gateway could take the root for lost.
  const bool reports_search =
      probe.has_gateway_search() && probe.view().configuration() == view_.configuration();
  const bool is_usable =
      is_searching_ && uses_gateways() && is_current_view(probe.view()) &&
      (reports_search ||
       (is_available && get_search_duration() < ControlTuning::kMaxGatewaySearchWait));
  if (!is_usable || (is_awaiting_gateway() && !(is_gateway_disconnected_ && is_available))) {
    return is_awaiting_gateway();
  }
  gateway_address_ = address;
  gateway_search_ = reports_search ? std::optional(probe.gateway_search()) : std::nullopt;
  is_gateway_disconnected_ = !is_available;
  if (probe.gateway_search().is_running()) {
    gateway_search_time_ = runtime_.get_time();
  }
  // The gateway delays its next answer for at most max_probe_delay, which is half of this.
  gateway_wait_end_time_ = runtime_.get_time() + 1s;
  is_backing_off_ = true;
  timers_.reschedule(timer_, ControlTuning::kMinSearchBackoff, [this] { start_round(); });
  return true;
}

// A leader that is only busy gets no second connection, or answers the direct probe first. A node
// tells its address only to a holder of the cluster secret, and forwards only for one. A node on
// this machine or on the leader's has the same path. Each such probe costs the leader a handshake,
// so they take turns.
void LeaderFinder::probe_through_node(const Address& proxy_address,
                                      const control::ProbeResponse& probe) {
  const Path path{decode_record<Address>(view_.leader_address()), proxy_address};
  const auto leader = candidates_.find(path.node_address);
  if (!is_searching_ || probe.address().empty() ||
      probe.view().leader_address() != view_.leader_address() || leader == candidates_.end() ||
      leader->second.silence_time > runtime_.get_time() - ControlTuning::kProxyDelay ||
      (channel_.is_awaiting_handshake({path.node_address}) &&
       leader->second.silence_time > runtime_.get_time() - ControlTuning::kMaxHandshakeWait) ||
      proxy_address.ip == path.node_address.ip || runtime_.is_local_address(proxy_address) ||
      std::exchange(leader->second.is_probed_through_node, true)) {
    return;
  }
  mark_rare_branch("root.probe_through_node");
  control::Request request;
  request.mutable_probe();
  channel_.send_request(path, std::move(request), ControlTuning::kProbeTimeout,
                        [this, path](const RpcResult& result) {
                          candidates_[path.node_address].is_probed_through_node = false;
                          if (result && result->has_probe()) {
                            accept_leader(path, *result);
                          }
                        });
}

const LeaderFinder::Candidate* LeaderFinder::find_result(const Address& address) const {
  const auto entry = candidates_.find(address);
  const bool has_result = entry != candidates_.end() && entry->second.result_round >= first_round_;
  return has_result ? &entry->second : nullptr;
}

LeaderFinder::ProbeCounts LeaderFinder::count_results() const {
  ProbeCounts counts;
  for (const Address& address : addresses_) {
    if (const Candidate* candidate = find_result(address)) {
      counts.answered_count += candidate->failure ? 0 : 1;
      counts.refused_count += candidate->failure == RpcFailure::kRefused ? 1 : 0;
      counts.unauthenticated_count += candidate->failure == RpcFailure::kUnauthenticated ? 1 : 0;
    }
  }
  return counts;
}

bool LeaderFinder::has_failed() const {
  if (!is_searching_) {
    return false;
  }
  if (runtime_.find_credential_error() != nullptr) {
    return true;
  }
  if (!release_check_) {
    return get_search_duration() >= kFeatureLevelTimeout;
  }
  const ProbeCounts counts = count_results();
  const bool have_all_failed =
      counts.refused_count + counts.unauthenticated_count == addresses_.size();
  if (counts.answered_count == 0 && counts.unauthenticated_count > 0) {
    return have_all_failed || counts.unauthenticated_count >= ControlTuning::kOtherNodesPerRound;
  }
  if (have_all_failed) {
    return get_search_duration() >= ControlTuning::kRefusalTimeout;
  }
  return get_search_duration() >= ControlTuning::kLossTimeout &&
         describe_failure().code == ErrorCode::kLost;
}

bool LeaderFinder::may_reach_quorum() const {
  if (!is_searching_) {
    return true;
  }
  const Time max_silence_time = runtime_.get_time() - ControlTuning::kProxyDelay;
  return decode_configuration(view_.configuration()).has_quorum([&](const Member& member) {
    if (const Candidate* candidate = find_result(member.address)) {
      return !candidate->failure && candidate->incarnation == member.incarnation;
    }
    const auto entry = candidates_.find(member.address);
    return entry == candidates_.end() || entry->second.silence_time > max_silence_time ||
           channel_.is_awaiting_handshake({member.address});
  });
}

Error LeaderFinder::describe_failure() const {
  if (const Error* error = runtime_.find_credential_error()) {
    return *error;
  }
  const ProbeCounts counts = count_results();
  if (addresses_.empty()) {
    return {ErrorCode::kInvalidArgument, "the client configuration has no seed address"};
  }
  if (!is_searching_) {
    return describe_root_state();
  }
  if (!release_check_) {
    return release_check_.error();
  }
  // A node that has missed a rotation, or has started with the old secret, still answers.
  const bool has_gateway_failure = is_awaiting_gateway() && gateway_search_;
  if (counts.unauthenticated_count > 0 &&
      ((counts.answered_count == 0 && !has_gateway_failure) || view_.cluster_id().empty() ||
       is_rejected_by_root_majority())) {
    return {ErrorCode::kPermissionDenied,
            fmt::format("{} nodes rejected the credential; check the secret file or the token",
                        counts.unauthenticated_count)};
  }
  if (has_gateway_failure) {
    return decode_error(gateway_search_->failure());
  }
  // A late request starts one search after another, and the latest may have had no time yet.
  if (counts.answered_count == 0 && counts.refused_count == 0 &&
      runtime_.get_time() - ControlTuning::kProbeTimeout < success_time_) {
    return make_late_answer_error();
  }
  if (counts.answered_count == 0) {
    return {ErrorCode::kNoQuorum,
            fmt::format("none of the {} known nodes answered ({} refused the connection; the first "
                        "is {}); check that the cluster is running",
                        addresses_.size(), counts.refused_count, addresses_.front())};
  }
  if (view_.cluster_id().empty()) {
    return {ErrorCode::kNoQuorum,
            fmt::format("the {} nodes that answered belong to no cluster; if it is new, run "
                        "`ramvol cluster init`",
                        counts.answered_count)};
  }
  return describe_missing_leader();
}

Error LeaderFinder::describe_root_state() const {
  return is_searching_ ? describe_missing_leader() : make_late_answer_error();
}

bool LeaderFinder::is_rejected_by_root_majority() const {
  return decode_configuration(view_.configuration()).has_quorum([this](const Member& member) {
    const Candidate* candidate = find_result(member.address);
    return candidate != nullptr && candidate->failure == RpcFailure::kUnauthenticated;
  });
}

Error LeaderFinder::describe_missing_leader() const {
  if (is_rejected_by_root_majority()) {
    return {ErrorCode::kNoQuorum,
            "the root voters reject the secret of the node that answered; check the secret files "
            "of this client and that node"};
  }
  const auto is_replaced = [this](const Member& member) {
    const Candidate* candidate = find_result(member.address);
    return candidate != nullptr && !candidate->failure && candidate->incarnation != Incarnation{} &&
           candidate->incarnation != member.incarnation;
  };
  const Configuration configuration = decode_configuration(view_.configuration());
  std::vector<std::string> descriptions;
  for (const Member& member : configuration.get_members()) {
    const Candidate* candidate = find_result(member.address);
    if (member.is_voter()) {
      descriptions.push_back(fmt::format("{} {}", member.address,
                                         is_replaced(member) ? "has a new anchor"
                                         : candidate == nullptr || candidate->failure ? "is silent"
                                                                                      : "answers"));
    }
  }
  // The view may be outdated, and a node with a newer one may answer later than the new anchors.
  if (!configuration.has_quorum([&](const Member& member) {
        return !is_replaced(member) ||
               runtime_.get_time() - find_result(member.address)->incarnation_time <
                   ControlTuning::kLossTimeout;
      })) {
    return {ErrorCode::kLost,
            fmt::format("the root group has lost the majority of its voters for good ({}); run "
                        "`ramvol cluster recover-root`",
                        fmt::join(descriptions, ", "))};
  }
  return {ErrorCode::kNoQuorum,
          fmt::format("the root group has no leader with a majority of its voters ({}); attached "
                      "volumes keep working; restore the voters, or run `ramvol cluster "
                      "recover-root` if they are gone for good",
                      fmt::join(descriptions, ", "))};
}

}  // namespace ramvol
