#include "root_client/root_bootstrap.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/feature_level.h"
#include "control/control_tuning.h"
#include "control/encoding.h"
#include "control/limits.h"
#include "control/supported_releases.h"

namespace ramvol {
namespace {

// Besides the voters and the grantors. A plan fits into a node's record.
constexpr std::size_t kMaxClaimCount = 128;

// Takes nodes from the failure domains in turn. The first member leads term 1.
Configuration choose_root_voters(const std::map<Address, control::ProbeResponse>& nodes) {
  std::map<std::string, std::size_t> domain_sizes;
  std::multimap<std::size_t, const control::ProbeResponse*> nodes_by_rank;
  for (const auto& [address, node] : nodes) {
    nodes_by_rank.emplace(domain_sizes[node.failure_domain()]++, &node);
  }
  Configuration configuration{.version = 1};
  for (const auto& [rank, node] : nodes_by_rank) {
    if (configuration.member_count < get_root_voter_count(nodes.size())) {
      configuration.add_member(
          {.incarnation = decode_record<Incarnation>(node->incarnation()),
           .address = decode_record<Address>(node->address()),
           .flags = Member::kVoter | Member::kTarget,
           .replica_id = static_cast<ReplicaId>(configuration.member_count + 1)});
    }
  }
  return configuration;
}

}  // namespace

RootBootstrap::RootBootstrap(Runtime& runtime, LeaderChannel& channel, Duration step_timeout,
                             Callback<control::ClusterView> callback)
    : runtime_(runtime),
      channel_(channel),
      step_timeout_(step_timeout),
      callback_(std::move(callback)),
      timers_(runtime) {
  schedule_clock_step();
}

Duration RootBootstrap::get_running_time() {
  clock_.advance(runtime_.get_time());
  return clock_.get_elapsed();
}

void RootBootstrap::schedule_clock_step() {
  clock_.advance(runtime_.get_time());
  timers_.schedule(ControlTuning::kProgressInterval, [this] { schedule_clock_step(); });
}

void RootBootstrap::init_cluster(const std::vector<Address>& addresses, std::uint32_t cell_size,
                                 std::uint32_t max_feature_level) {
  plan_.mutable_view()->set_feature_level(max_feature_level);
  plan_.mutable_view()->set_cell_size(cell_size);
  probe_nodes(addresses, step_timeout_, &RootBootstrap::plan_first_root);
}

void RootBootstrap::recover_root(bool is_forced) {
  is_forced_ = is_forced;
  control::Request request;
  request.mutable_get_status();
  channel_.send_request(
      std::move(request), runtime_.get_time(), [this](const Result<control::Response>& response) {
        if (response && !response->status().has_fenced_grantors()) {
          fail({ErrorCode::kInvalidArgument,
                fmt::format("the root group has a leader, node={}, so it needs no recovery",
                            response->status().root().leader())});
        } else if (response || response.error().code == ErrorCode::kNoQuorum ||
                   response.error().code == ErrorCode::kLost) {
          survey_further_nodes();
        } else {
          fail(response.error());
        }
      });
}

void RootBootstrap::probe_nodes(std::vector<Address> addresses, Duration timeout, Step next_step) {
  probed_addresses_.insert(addresses.begin(), addresses.end());
  probe_queue_ = std::move(addresses);
  step_deadline_ = get_running_time() + timeout;
  next_step_ = next_step;
  timers_.schedule(0s, [this] { start_probes(); });
}

void RootBootstrap::start_probes() {
  for (; !probe_queue_.empty() && active_probe_count_ < ControlTuning::kMaxParallelProbeCount;
       probe_queue_.pop_back()) {
    ++active_probe_count_;
    send_probe(probe_queue_.back());
  }
  if (active_probe_count_ == 0) {
    (this->*next_step_)();
  }
}

void RootBootstrap::send_probe(const Address& address) {
  control::Request request;
  *request.mutable_probe()->mutable_view() = published_view_;
  request.mutable_probe()->set_is_recovery_survey(published_view_.epoch() == 0);
  const Duration timeout =
      std::max(step_deadline_ - get_running_time(), ControlTuning::kRecoverySurveyTimeout / 2);
  channel_.get_rpc_channel().send_request(
      {address}, std::move(request), timeout, [this, address](const RpcResult& result) {
        if (result && result->has_probe()) {
          const control::ProbeResponse& node = result->probe();
          if (node.address().empty()) {
            is_unauthenticated_ = true;  // The credential is a token.
          } else if (node.is_removed()) {
            survey_.nodes.erase(decode_record<Address>(node.address()));
            survey_.removed_addresses.insert(decode_record<Address>(node.address()));
          } else {
            survey_.nodes[decode_record<Address>(node.address())] = node;
          }
        } else if (!result && result.error() == RpcFailure::kUnauthenticated) {
          is_unauthenticated_ = true;
        } else if (get_running_time() < step_deadline_) {
          timers_.schedule(ControlTuning::kBootstrapRetryDelay,
                           [this, address] { send_probe(address); });
          return;
        } else {
          silent_addresses_.push_back(address);
        }
        --active_probe_count_;
        start_probes();
      });
}

void RootBootstrap::plan_first_root() {
  for (const auto& [address, node] : survey_.nodes) {
    if (!node.view().cluster_id().empty()) {
      // Completes a `cluster init` that was interrupted while it published its plan.
      publish_view(node.view(), &RootBootstrap::report_existing_cluster);
      return;
    }
  }
  if (is_unauthenticated_) {
    fail({ErrorCode::kPermissionDenied, "a seed node rejected the cluster secret"});
  } else if (!silent_addresses_.empty()) {
    fail({ErrorCode::kNoQuorum,
          fmt::format("{} of the {} seed nodes did not answer, among them {}; start their anchors",
                      silent_addresses_.size(), probed_addresses_.size(),
                      silent_addresses_.front())});
  } else if (survey_.nodes.size() < kReplicaCount || survey_.nodes.size() > kMaxNodeCount) {
    fail({ErrorCode::kInvalidArgument,
          fmt::format("a cluster needs {} to {} nodes with different advertised addresses, "
                      "but the seeds name node_count={}",
                      kReplicaCount, kMaxNodeCount, survey_.nodes.size())});
  } else {
    std::uint32_t feature_level = plan_.view().feature_level();
    for (const auto& [address, node] : survey_.nodes) {
      if (node.max_feature_level() < kMinFeatureLevel) {
        return fail({ErrorCode::kInvalidArgument,
                     fmt::format("the daemon at address={0} is older than release {1}; restart its "
                                 "anchor with a `--daemon` of {1} or later",
                                 address, kOldestSupportedRelease)});
      }
      feature_level = std::min(feature_level, node.max_feature_level());
    }
    plan_.mutable_view()->set_feature_level(feature_level);
    make_plan(encode_record(generate_random_id<ClusterId>(runtime_)), 1);
  }
}

void RootBootstrap::report_existing_cluster() {
  fail({ErrorCode::kAlreadyExists,
        fmt::format("the seed nodes already belong to cluster_id={}",
                    decode_record<ClusterId>(published_view_.cluster_id()))});
}

void RootBootstrap::survey_further_nodes() {
  for (const auto& [address, node] : survey_.nodes) {
    channel_.get_finder().add_view(node.view());
    for (const GrantorList& grantors :
         {node.grantor_set().grantors(), node.grantor_set().outgoing_grantors(),
          list_voters(decode_configuration(node.claimed_view().configuration()))}) {
      for (const control::Grantor& grantor : grantors) {
        channel_.get_finder().add_address(decode_record<Address>(grantor.address()));
      }
    }
  }
  std::vector<Address> addresses = channel_.get_finder().get_addresses();
  std::erase_if(addresses,
                [&](const auto& address) { return probed_addresses_.contains(address); });
  if (addresses.empty()) {
    plan_next_root();
  } else {
    probe_nodes(std::move(addresses), ControlTuning::kRecoverySurveyTimeout,
                &RootBootstrap::survey_further_nodes);
  }
}

void RootBootstrap::plan_next_root() {
  control::ClusterView view;
  std::uint64_t claimed_epoch = 0;
  for (const auto& [address, node] : survey_.nodes) {
    merge_view(view, node.view());
    claimed_epoch = std::max(claimed_epoch, node.claimed_epoch());
  }
  if (const Result<void> check = check_cluster_level(view); !check && !view.cluster_id().empty()) {
    return fail(check.error());
  }
  const RecoveryQuorum quorum =
      view.cluster_id().empty() ? RecoveryQuorum{} : assess_survey(survey_, view);
  grantor_addresses_ = quorum.grantor_addresses;
  std::erase_if(survey_.nodes, [&](const auto& entry) {
    return entry.second.max_feature_level() < view.feature_level();
  });
  if (view.cluster_id().empty() || survey_.nodes.size() < kReplicaCount) {
    fail({ErrorCode::kNoQuorum,
          fmt::format("a new root group needs {} nodes, one of them a member of the cluster, but "
                      "node_count={} answered{}; start more anchors",
                      kReplicaCount, survey_.nodes.size(),
                      view.cluster_id().empty() ? " and none is a member" : "")});
  } else if (!quorum.majority && !is_forced_) {
    fail(quorum.majority.error());
  } else {
    plan_.mutable_view()->set_cell_size(view.cell_size());
    plan_.mutable_view()->set_previous_epoch(view.epoch());
    plan_.mutable_view()->set_restores_keys(quorum.has_complete_key_history);
    plan_.mutable_view()->set_feature_level(view.feature_level());
    make_plan(view.cluster_id(), std::max(view.epoch(), claimed_epoch) + 1);
  }
}

void RootBootstrap::make_plan(const std::string& cluster_id, std::uint64_t epoch) {
  const Configuration configuration = choose_root_voters(survey_.nodes);
  control::ClusterView& view = *plan_.mutable_view();
  view.set_cluster_id(cluster_id);
  view.set_epoch(epoch);
  view.set_configuration(encode_configuration(configuration));
  view.set_leader_address(encode_record(configuration.members.front().address));
  view.set_raft_term(1);
  for (const auto& [address, node] : survey_.nodes) {
    const auto members = configuration.get_members();
    if (std::cmp_less(plan_.addresses_size(), kMaxClaimCount) ||
        grantor_addresses_.contains(address) ||
        std::ranges::find(members, address, &Member::address) != members.end()) {
      plan_.add_addresses(node.address());
    }
  }
  step_deadline_ = get_running_time() + step_timeout_;
  request_claim(0);
}

void RootBootstrap::request_claim(int address_index) {
  if (address_index == plan_.addresses_size()) {
    wait_deadline_ = get_running_time() + step_timeout_ + 2 * ControlTuning().dead_timeout;
    publish_view(plan_.view(), plan_.view().epoch() == 1 ? &RootBootstrap::start_waiting
                                                         : &RootBootstrap::wait_for_inventories);
    return;
  }
  control::Request request;
  *request.mutable_claim() = plan_;
  if (plan_.view().epoch() > 1) {
    const control::ProbeResponse& node =
        survey_.nodes.at(decode_record<Address>(plan_.addresses(address_index)));
    control::ClaimCondition& condition = *request.mutable_claim_condition();
    condition.set_epoch(node.view().epoch());
    condition.set_claimed_epoch(node.claimed_epoch());
    condition.set_grantor_set_version(node.grantor_set().version());
  }
  channel_.get_rpc_channel().send_request(
      {decode_record<Address>(plan_.addresses(address_index))}, std::move(request),
      step_deadline_ - get_running_time(),
      [=, this](const RpcResult& result) { handle_claim_result(address_index, result); });
}

void RootBootstrap::handle_claim_result(int address_index, const RpcResult& result) {
  const auto address = decode_record<Address>(plan_.addresses(address_index));
  if (!result && get_running_time() < step_deadline_) {
    timers_.schedule(ControlTuning::kBootstrapRetryDelay,
                     [=, this] { request_claim(address_index); });
  } else if (!result) {
    fail({ErrorCode::kNoQuorum,
          fmt::format("the node at {} did not answer, and no root group was created; start its "
                      "anchor and repeat the command",
                      address)});
  } else if (result->has_error()) {
    fail(decode_error(result->error()));
  } else if (result->claimed_plan().SerializeAsString() == plan_.SerializeAsString()) {
    request_claim(address_index + 1);
  } else if (plan_.view().epoch() == 1 && result->claimed_plan().view().epoch() == 1) {
    plan_ = result->claimed_plan();
    request_claim(0);
  } else {
    fail(
        {ErrorCode::kBusy, fmt::format("the node at {} takes part in another recovery, to epoch={}",
                                       address, result->claimed_plan().view().epoch())});
  }
}

void RootBootstrap::publish_view(const control::ClusterView& view, Step next_step) {
  published_view_ = view;
  channel_.get_finder().add_view(view);
  const auto addresses = std::views::keys(survey_.nodes);
  probe_nodes({addresses.begin(), addresses.end()}, step_timeout_, next_step);
}

void RootBootstrap::wait_for_inventories() {
  control::Request request;
  request.mutable_get_status();
  channel_.send_request(
      std::move(request), runtime_.get_time(), [this](const Result<control::Response>& response) {
        if (response && !response->status().is_awaiting_inventories()) {
          // The new root may have rejected a node that the previous one had removed.
          publish_view(plan_.view(), &RootBootstrap::start_waiting);
        } else if (get_running_time() < wait_deadline_) {
          timers_.schedule(ControlTuning::kProgressInterval, [this] { wait_for_inventories(); });
        } else {
          fail({ErrorCode::kUnknownOutcome, "the root group was created, but " +
                                                (response ? "it still waits for the nodes' reports"
                                                          : response.error().message)});
        }
      });
}

void RootBootstrap::start_waiting() {
  step_deadline_ = get_running_time() + step_timeout_;
  wait_for_nodes();
}

void RootBootstrap::wait_for_nodes() {
  control::Request request;
  request.mutable_list_nodes();
  channel_.send_request(
      std::move(request), runtime_.get_time() + step_timeout_,
      [this](const Result<control::Response>& response) {
        std::set<std::string> missing_addresses;
        for (const auto& [address, node] : survey_.nodes) {
          missing_addresses.insert(format_address(address));
        }
        if (response) {
          for (const control::NodeSummary& node : response->node_list().nodes()) {
            if (node.state() == control::NODE_UP || node.state() == control::NODE_DRAINING) {
              missing_addresses.erase(node.address());
            }
          }
        }
        if (missing_addresses.empty()) {
          finish_run(published_view_);
        } else if (get_running_time() < step_deadline_) {
          timers_.schedule(ControlTuning::kBootstrapRetryDelay, [this] { wait_for_nodes(); });
        } else {
          fail({ErrorCode::kUnknownOutcome,
                response ? fmt::format("the root group was created, but {} nodes have not joined, "
                                       "among them {}; see their logs",
                                       missing_addresses.size(), *missing_addresses.begin())
                         : "the root group was created, but " + response.error().message});
        }
      });
}

void RootBootstrap::fail(Error error) { finish_run(tl::unexpected(std::move(error))); }

void RootBootstrap::finish_run(Result<control::ClusterView> result) {
  timers_.cancel_all();
  callback_(std::move(result));
}

}  // namespace ramvol
