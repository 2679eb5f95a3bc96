#include <set>

#include "base/coverage.h"
#include "sim/cluster/request_replayer.h"
#include "sim/random/operator.h"

namespace ramvol::sim {
namespace {

constexpr Duration kRepairTimeout = 90s;
constexpr Duration kReplayDelay = 11s;  // Every root call has ended by then.
constexpr Duration kUnreachedTtl = 24h * 365;
constexpr std::size_t kMaxVolumeCount = 5;
constexpr std::size_t kMaxNodeCount = 8;

class RootOperator : public Operator {
 public:
  RootOperator(SimulatedCluster& cluster, Workload& workload, const RunOptions& options,
               Random random)
      : cluster_(cluster),
        workload_(workload),
        client_(cluster.get_operator_client()),
        forbids_errors_(options.forbids_errors()),
        has_broken_path_(options.fault_profile == FaultProfile::kBrokenPath),
        random_(random) {}

  void start_action() override {
    using Self = RootOperator;
    // Drains and new nodes move replicas, which changes terms. An upgrade may restart a proxy.
    const auto action =
        has_broken_path_ ? random_.draw_choice({&Self::create_volume, &Self::query_root})
        : forbids_errors_
            ? random_.draw_choice({&Self::create_volume, &Self::start_upgrade, &Self::query_root})
            : random_.draw_choice({&Self::create_volume, &Self::create_volume, &Self::delete_volume,
                                   &Self::drain_node, &Self::drain_node, &Self::add_node,
                                   &Self::start_upgrade, &Self::query_root, &Self::toggle_ttl,
                                   &Self::toggle_ttl});
    replayer_.replay_attempts(kReplayDelay);
    ++pending_count_;
    client_.post_task([this, action] { (this->*action)(); });
  }

  void restore_root() override {
    const auto is_restored = [this] {
      if (cluster_.count_lost_root_members() < 2 ||
          client_.call_root(&RootClient::get_status).wait_for_result()) {
        return true;
      }
      mark_rare_branch("sim.recover_root");
      const auto epoch = client_.call_root(&RootClient::recover_root).wait_for_result();
      cluster_.get_scheduler().trace_event("operator", "recover the root -> {}",
                                           epoch ? "success" : format_error(epoch.error()));
      return epoch.has_value();
    };
    require(cluster_.poll_until(is_restored, 60s), "cannot recover the root group");
  }

  void check_final_state() override {
    require(cluster_.wait_until([this] { return pending_count_ == 0; }, 11s),
            "a root call did not complete within 10 s");
    for (const std::string& name : drained_node_names_) {
      require(cluster_.poll_until(
                  [&] {
                    return client_.call_root(&RootClient::drain_node, name, false)
                        .wait_for_result()
                        .has_value();
                  },
                  20s),
              "cannot end the drain of " + name);
    }
    replayer_.replay_attempts(0s);
    cluster_.advance_time(1s);
    std::string difference;
    require(cluster_.poll_until([&] { return (difference = find_difference()).empty(); },
                                kRepairTimeout, 1s),
            difference);
  }

 private:
  void require(bool condition, const std::string& message) const {
    if (!condition) {
      cluster_.get_scheduler().report_violation("{}", message);
    }
  }

  // Returns a callback that ends the action, and checks that an error is one that can occur.
  template <typename T>
  Callback<T> create_callback(std::string action, std::set<ErrorCode> expected_codes = {},
                              const std::function<void(const T*)>& handler = {}) {
    if (!forbids_errors_) {
      expected_codes.insert({ErrorCode::kNoQuorum, ErrorCode::kUnknownOutcome});
    }
    cluster_.get_scheduler().trace_event("operator", "{}", action);
    return [=, this](const Result<T>& result) {
      --pending_count_;
      const std::string outcome =
          fmt::format("{} -> {}", action, result ? "success" : format_error(result.error()));
      cluster_.get_scheduler().trace_event("operator", "{}", outcome);
      require(result || expected_codes.contains(result.error().code) ||
                  (result.error().code == ErrorCode::kLost && cluster_.has_lost_root()),
              outcome);
      if (result && handler) {
        if constexpr (std::is_void_v<T>) {
          handler(nullptr);
        } else {
          handler(&*result);
        }
      }
    };
  }

  void create_volume() {
    if (workload_.get_volumes().size() >= kMaxVolumeCount) {
      return query_root();
    }
    const VolumeOptions options = draw_volume_options(random_, cluster_.get_options());
    const Duration ttl = random_.draw_choice<Duration>({0s, 0s, 1s, 5s});
    const CreateVolumeOptions request{
        .name = fmt::format("created-{}", ++creation_count_),
        .parameters = {options.size_bytes, forbids_errors_ ? 0s : ttl, options.kind}};
    client_.get_root_client().create_volume(
        request, create_callback<VolumeRoute>(
                     "create " + request.name, {ErrorCode::kNoSpace}, [this](const auto* route) {
                       require(!cluster_.get_volumes().contains(route->volume_id),
                               fmt::format("volume_id={} is reused", route->volume_id));
                       register_volume(cluster_.get_volumes(), *route);
                       workload_.add_volume(route->volume_id);
                     }));
  }

  void delete_volume() {
    VolumeWorkload& volume = random_.draw_element(workload_.get_volumes());
    if (&volume == &workload_.get_volumes().front()) {
      return query_root();
    }
    std::set<ErrorCode> expected_codes;
    if (workload_.may_be_missing(volume) || cluster_.has_lost_root()) {
      expected_codes.insert(ErrorCode::kNotFound);
    }
    volume.may_be_deleted = true;
    const std::string& name = cluster_.get_volumes().at(volume.volume_id).route.name;
    client_.get_root_client().delete_volume(
        name, create_callback<void>("delete " + name, expected_codes,
                                    [this, volume_id = volume.volume_id](const void* /*result*/) {
                                      deleted_volume_ids_.insert(volume_id);
                                    }));
  }

  // Sets a ttl, or removes the one that it has set. A confirmed removal must last.
  void toggle_ttl() {
    const VolumeWorkload& volume = random_.draw_element(workload_.get_volumes());
    const VolumeId volume_id = volume.volume_id;
    if (volume.may_be_deleted || !updated_volume_ids_.insert(volume_id).second) {
      return query_root();
    }
    const Duration ttl = volume_ids_with_ttl_.insert(volume_id).second ? kUnreachedTtl : 0s;
    const Callback<void> callback = create_callback<void>(
        fmt::format("set ttl={}s of volume_id={}", to_seconds(ttl), volume_id),
        {ErrorCode::kNotFound});
    const auto handle_result = [=, this, &volume](Result<void> result) {
      updated_volume_ids_.erase(volume_id);
      if (result && ttl == 0s) {
        volume_ids_with_ttl_.erase(volume_id);
      }
      // A recovered root keeps a volume that was deleted meanwhile as a layer of unknown clones.
      if (!result && result.error().code == ErrorCode::kInvalidArgument && volume.may_be_deleted &&
          cluster_.has_lost_root() && result.error().message.starts_with("volume=layer.")) {
        result.error().code = ErrorCode::kNotFound;
      }
      callback(result);
    };
    client_.get_root_client().update_volume(volume_id, {.ttl = ttl}, handle_result);
  }

  void drain_node() {
    const std::string& name = random_.draw_element(cluster_.get_nodes()).get_name();
    const bool is_draining = drained_node_names_.insert(name).second || random_.draw_boolean(0.3);
    client_.get_root_client().drain_node(
        name, is_draining,
        create_callback<void>(fmt::format("drain {} is_draining={}", name, is_draining),
                              {ErrorCode::kNotFound}));
  }

  void add_node() {
    if (cluster_.get_nodes().size() < kMaxNodeCount) {
      cluster_.add_node();
    }
    --pending_count_;
  }

  void start_upgrade() {
    const std::string path = random_.draw_boolean(0.2)
                                 ? std::string(kBrokenDaemonPath)
                                 : fmt::format("/opt/{}/ramvold", random_.draw_index(1000));
    client_.get_root_client().start_upgrade(
        path, random_.draw_choice({0.5, 5.0}),
        create_callback<std::uint64_t>("upgrade to " + path, {ErrorCode::kBusy}));
  }

  void query_root() {
    client_.get_root_client().list_nodes(create_callback<std::vector<control::NodeSummary>>(
        "list nodes", {}, [this](const auto* nodes) {
          for (const control::NodeSummary& node : *nodes) {
            require(!forbids_errors_ || node.state() != control::NODE_DEAD,
                    node.name() + " is declared dead");
            // A recovered root knows a silent node only from the configurations of its volumes.
            const bool is_capacity_unknown =
                node.name().starts_with("unknown.") && node.capacity_bytes() == 0;
            require(is_capacity_unknown || node.reserved_bytes() <= node.capacity_bytes(),
                    fmt::format("{} has reserved_bytes={} above capacity_bytes={}", node.name(),
                                node.reserved_bytes(), node.capacity_bytes()));
          }
        }));
  }

  // Returns how the root's records or the replicas differ from the final state, or nothing.
  std::string find_difference() {
    const auto status = client_.call_root(&RootClient::get_status).wait_for_result();
    const auto summaries = client_.call_root(&RootClient::list_volumes).wait_for_result();
    if (!status || !summaries) {
      return format_error(status ? summaries.error() : status.error());
    }
    if (status->up_node_count() != cluster_.get_nodes().size() ||
        status->root().state() != control::VOLUME_HEALTHY ||
        status->upgrade().state() == control::UPGRADE_RUNNING) {
      return fmt::format("up_node_count={} root_state={} ({}) upgrade_state={} ({})",
                         status->up_node_count(), static_cast<int>(status->root().state()),
                         status->root().reason(), static_cast<int>(status->upgrade().state()),
                         status->upgrade().reason());
    }
    std::set<VolumeId> listed_ids;
    for (const control::VolumeSummary& summary : *summaries) {
      listed_ids.insert(VolumeId{summary.volume_id()});
      if (!is_final(summary)) {
        return fmt::format("{} is listed with state={} ttl_ns={} ({}) blocked_reason=\"{}\"",
                           summary.name(), static_cast<int>(summary.state()), summary.ttl_ns(),
                           summary.reason(), status->rebuild().blocked_reason());
      }
    }
    for (const VolumeWorkload& volume : workload_.get_volumes()) {
      if (!workload_.may_be_missing(volume) && !listed_ids.contains(volume.volume_id)) {
        return fmt::format("volume_id={} was never deleted, but is not listed", volume.volume_id);
      }
    }
    return find_unlisted_replica(cluster_, listed_ids).value_or("");
  }

  bool is_final(const control::VolumeSummary& summary) {
    const VolumeId volume_id{summary.volume_id()};
    const bool may_be_lost = cluster_.count_lost_members(volume_id) > 1;
    // A recovered root adopts the remains of deleted and of unfinished volumes, and cannot tell
    // that a volume is lost if only a learner is left.
    if (cluster_.has_lost_root()) {
      const auto& volumes = workload_.get_volumes();
      const auto volume = std::ranges::find(volumes, volume_id, &VolumeWorkload::volume_id);
      if (volume == volumes.end() || workload_.may_be_missing(*volume)) {
        return true;
      }
    }
    if (deleted_volume_ids_.contains(volume_id)) {
      return false;
    }
    if (summary.state() == control::VOLUME_LOST) {
      return may_be_lost || summary.reason().starts_with("its layer");
    }
    return (summary.ttl_ns() == 0 || volume_ids_with_ttl_.contains(volume_id)) &&
           summary.state() == control::VOLUME_HEALTHY && is_fully_replicated(cluster_, volume_id);
  }

  SimulatedCluster& cluster_;
  Workload& workload_;
  SimulatedClient& client_;
  bool forbids_errors_;
  bool has_broken_path_;
  Random random_;
  std::size_t pending_count_ = 0;
  std::size_t creation_count_ = 0;
  std::set<std::string> drained_node_names_;
  std::set<VolumeId> deleted_volume_ids_;
  std::set<VolumeId> volume_ids_with_ttl_;  // Possibly.
  std::set<VolumeId> updated_volume_ids_;   // By a call in progress.
  RequestReplayer replayer_{cluster_, client_};
};

}  // namespace

std::unique_ptr<Operator> create_root_operator(SimulatedCluster& cluster, Workload& workload,
                                               const RunOptions& options, Random random) {
  return std::make_unique<RootOperator>(cluster, workload, options, random);
}

}  // namespace ramvol::sim
