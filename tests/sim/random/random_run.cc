#include "sim/random/random_run.h"

#include "sim/random/actor.h"
#include "sim/random/cache_workload.h"
#include "sim/random/fault_injector.h"
#include "sim/random/operator.h"

namespace ramvol::sim {
namespace {

constexpr Duration kFailoverBound = 10s;
constexpr std::uint64_t kHeavyVolumeBytes = 4400 * kKiB;  // Three fit into the smallest segment.

class RandomRun {
 public:
  explicit RandomRun(const RunOptions& options)
      : options_(options),
        random_(Random(options.cluster.seed).generate()),
        cluster_(options.cluster),
        workload_(cluster_, options_, random_.create_child()),
        faults_(cluster_, workload_, options_, random_.create_child()) {}

  RunSummary run_rounds() {
    get_scheduler().trace_event("run", "{}", format_run_options(options_));
    create_volumes();
    schedule_finalization();
    for (std::size_t round = 0; round < options_.round_count; ++round) {
      if (options_.fault_profile == FaultProfile::kBrokenPath) {
        run_broken_path_period();
      } else {
        run_fault_period();
        check_progress();
      }
    }
    stop_workload();
    if (options_.has_faulty_memory) {
      expose_corruption();
    }
    operator_->check_final_state();
    if (options_.has_caches) {
      caches_.check_final_state();
    }
    check_final_contents();
    RunSummary summary{get_scheduler().get_fingerprint(), 0, cluster_.get_time()};
    for (const auto& [volume_id, volume] : cluster_.get_volumes()) {
      summary.operation_count += volume.history.writes.size() + volume.history.reads.size();
    }
    return summary;
  }

 private:
  Scheduler& get_scheduler() { return cluster_.get_scheduler(); }

  template <typename T>
  T require_success(Result<T> result, std::string_view action) {
    if (!result) {
      get_scheduler().report_violation("{}: {}", action, format_error(result.error()));
    }
    if constexpr (!std::is_void_v<T>) {
      return std::move(*result);
    }
  }

  void create_volumes() {
    for (std::size_t index = 0; index < options_.volume_count; ++index) {
      VolumeOptions options = draw_volume_options(random_, options_.cluster);
      if (options_.is_heavy) {
        options.size_bytes = kHeavyVolumeBytes;
        options.kind =
            random_.draw_choice({VolumeKind::kFiles, VolumeKind::kBlock, VolumeKind::kBlock});
      }
      last_initial_volume_id_ = require_success(cluster_.create_volume(options), "create");
      workload_.add_volume(last_initial_volume_id_);
    }
    operator_ = options_.cluster.has_root
                    ? create_root_operator(cluster_, workload_, options_, random_.create_child())
                    : create_direct_operator(cluster_, random_.create_child());
  }

  void schedule_finalization() {
    if (options_.finalization_period == Duration::zero()) {
      return;
    }
    for (SimulatedNode& node : cluster_.get_nodes()) {
      const auto delay = std::chrono::duration_cast<Duration>(options_.finalization_period *
                                                              random_.draw_fraction());
      get_scheduler().schedule_after(delay, [this, &node] { finalize_upgrade(node); });
    }
  }

  // Without a root each node learns the level by itself. With one, the first request marks the
  // segments, and a later one raises the level unless a fault prevents that.
  void finalize_upgrade(SimulatedNode& node) {
    if (options_.cluster.has_root) {
      std::ignore = cluster_.get_operator_client().call_root(&RootClient::finalize_upgrade);
    } else {
      node.raise_feature_level();
    }
  }

  void run_fault_period() {
    const bool can_act = options_.cluster.has_root || !options_.forbids_errors();
    const double action_probability = can_act ? random_.draw_choice({0.0, 0.1, 0.4}) : 0;
    workload_.set_cooperative(false);
    faults_.start_faults();
    for (const auto end = cluster_.get_time() + options_.fault_period; cluster_.get_time() < end;) {
      cluster_.advance_time(options_.scale_duration(random_.draw_duration(100ms, 1s)));
      if (random_.draw_boolean(action_probability)) {
        operator_->start_action();
      }
      if (options_.has_caches) {
        caches_.start_action();
      }
      if (random_.draw_boolean(0.3)) {
        cluster_.check_replicas();
      }
      if (random_.draw_boolean(0.02)) {
        start_volume_action(random_.draw_element(workload_.get_volumes()));
      }
    }
    // The check of progress should often start from an unusual state.
    if (const std::uint64_t event_count = faults_.get_rare_event_count();
        random_.draw_boolean(0.7)) {
      std::ignore =
          cluster_.wait_until([&] { return faults_.get_rare_event_count() > event_count; },
                              options_.scale_duration(5s));
    }
    faults_.stop_faults();
    operator_->restore_root();
  }

  // The partition outlasts an attachment, and the time for which a leader retains its log.
  void run_broken_path_period() {
    workload_.set_cooperative(false);
    cluster_.advance_time(random_.draw_duration(1ms, 8s));
    faults_.break_path();
    const SimulatedTime end_time = cluster_.get_time() + random_.draw_duration(12s, 20s);
    while (options_.cluster.has_root && cluster_.get_time() < end_time - 5s) {
      cluster_.advance_time(random_.draw_duration(1ms, 5s));
      operator_->start_action();
      if (options_.has_caches) {
        caches_.start_action();
      }
    }
    cluster_.advance_time(end_time - cluster_.get_time());
    for (const VolumeWorkload& volume : workload_.get_volumes()) {
      check_catch_up(volume.volume_id);
    }
    check_progress();
    cluster_.advance_time(1s);  // Two paths must not be broken within one failure detection.
  }

  // Every follower must soon apply what its leader has applied now.
  void check_catch_up(VolumeId volume_id) {
    const auto inspect_replica = [&](const SimulatedNode& node) {
      return *node.get_data_plane()->inspect_replica(volume_id);
    };
    const LogIndex index = inspect_replica(cluster_.get_leader(volume_id)).applied_index;
    for (const SimulatedNode* follower : cluster_.get_followers(volume_id)) {
      const auto has_caught_up = [&] {
        const ReplicaInspection replica = inspect_replica(*follower);
        return replica.is_complete && replica.applied_index >= index;
      };
      if (!cluster_.poll_until(has_caught_up, kFailoverBound)) {
        get_scheduler().report_violation("{} does not reach applied_index={} of volume_id={}",
                                         follower->get_name(), index, volume_id);
      }
    }
  }

  void start_volume_action(VolumeWorkload& volume) {
    SimulatedClient& client = *random_.draw_element(workload_.get_clients());
    if (&volume != &workload_.get_volumes().front() && random_.draw_boolean(0.5)) {
      volume.may_be_sealed = true;
      client.start_seal(volume.volume_id, 12s);
    } else {
      client.start_verify(volume.volume_id);
    }
  }

  // With all faults ended, or all but those of one node, every reader must succeed within the
  // failover bound. A writer gets as long again, because an attachment may have to lapse first.
  void check_progress() {
    // A client with an outdated route needs the root.
    const bool has_disabled_node = !options_.forbids_errors() &&
                                   cluster_.count_lost_root_members() == 0 &&
                                   random_.draw_boolean(0.5);
    if (has_disabled_node && !options_.cluster.has_root && !options_.has_faulty_memory &&
        random_.draw_boolean(0.3)) {
      faults_.break_path();
    } else if (has_disabled_node) {
      faults_.disable_node();
    }
    workload_.set_cooperative(true);
    const SimulatedTime start_time = cluster_.get_time();
    const auto bound =
        std::chrono::ceil<Duration>(kFailoverBound / (1 - options_.cluster.max_clock_rate_error));
    // The bound assumes running clocks. A renewal that was sent before the nodes' clocks stopped
    // looks recent to them, and its retransmission can arrive after the faults have ended.
    const bool may_hide_delay =
        options_.cluster.network.has_retransmission_backoff &&
        std::ranges::any_of(cluster_.get_nodes(), [&](const SimulatedNode& node) {
          return node.get_freeze_end_time() > start_time - kFailoverBound;
        });
    for (const bool is_writer : {false, true}) {
      const VolumeWorkload* stalled_volume = nullptr;
      const auto has_progress = [&] {
        stalled_volume = find_stalled_volume(is_writer, start_time, has_disabled_node ? 0 : 1);
        return stalled_volume == nullptr;
      };
      if (!cluster_.poll_until(has_progress, is_writer && may_hide_delay ? 2 * bound : bound)) {
        get_scheduler().report_violation(
            "volume_id={} has no successful {} although a majority has been connected since "
            "time={:.6f}s",
            stalled_volume->volume_id, is_writer ? "write" : "read", to_seconds(start_time));
      }
    }
    faults_.stop_faults();
  }

  const VolumeWorkload* find_stalled_volume(bool is_writer, SimulatedTime start_time,
                                            std::size_t max_lost_member_count) {
    for (const VolumeWorkload& volume : workload_.get_volumes()) {
      if (volume.may_be_deleted || (is_writer && volume.may_be_sealed) ||
          cluster_.count_lost_members(volume.volume_id) > max_lost_member_count) {
        continue;
      }
      std::size_t stalled_count = 0;
      std::size_t actor_count = 0;
      for (const Actor* actor : volume.actors) {
        if (actor->is_writer() == is_writer) {
          ++actor_count;
          stalled_count += actor->get_last_success_time() <= start_time ? 1 : 0;
        }
      }
      if (is_writer ? stalled_count == actor_count : stalled_count > 0) {
        return &volume;
      }
    }
    return nullptr;
  }

  void stop_workload() {
    workload_.stop_actors();
    if (!cluster_.poll_until([this] { return !workload_.has_running_actor(); }, 60s)) {
      get_scheduler().report_violation("an operation of the workload never completed");
    }
  }

  // A recovery checks the headers and logs, and an inspection checks the indexes.
  void expose_corruption() {
    cluster_.get_node(0).crash_daemon();
    for (std::size_t count = 0; count <= cluster_.list_groups().size(); ++count) {
      cluster_.advance_time(100ms);
      cluster_.check_replicas();
    }
  }

  // The first verification may have to repair pages.
  void verify_volume(VolumeId volume_id) {
    std::string difference;
    const auto is_verified = [&] {
      const VerifyResult result = require_success(
          cluster_.get_operator_client().start_verify(volume_id).wait_for_result(), "verify");
      difference.clear();
      for (const ReplicaDigest& replica : result.replicas) {
        if (!replica.has_answered || replica.corrupt_page_count > 0 ||
            replica.digest != result.replicas.front().digest) {
          difference = fmt::format("replica_id={} has_answered={} corrupt_page_count={}",
                                   replica.member.replica_id, replica.has_answered,
                                   replica.corrupt_page_count);
        }
      }
      return difference.empty();
    };
    if (!cluster_.poll_until(is_verified, 10s, 1s)) {
      get_scheduler().report_violation("volume_id={} fails its verification: {}", volume_id,
                                       difference);
    }
  }

  void check_final_contents() {
    for (const VolumeWorkload& volume : workload_.get_volumes()) {
      if (!volume.may_be_deleted && cluster_.count_lost_members(volume.volume_id) == 0) {
        read_volume(volume);
        verify_volume(volume.volume_id);
      }
      // A broken path to the root can delay the creation of a volume's first leader.
      const bool is_created_during_cut = options_.fault_profile == FaultProfile::kBrokenPath &&
                                         volume.volume_id > last_initial_volume_id_;
      const RaftTerm max_term{is_created_during_cut ? 2U : 1U};
      if (const RaftTerm term = cluster_.get_raft_term(volume.volume_id);
          options_.forbids_errors() && term > max_term) {
        get_scheduler().report_violation("volume_id={} has raft_term={}, expected at most {}",
                                         volume.volume_id, term, max_term);
      }
    }
    require_success(cluster_.check_consistency(), "history");
  }

  void read_volume(const VolumeWorkload& volume) {
    SimulatedClient& client = cluster_.get_operator_client();
    const Attachment reader = require_success(
        client.start_attach(volume.volume_id, /*is_writer=*/false).wait_for_result(), "attach");
    for (const Extent& region : volume.generator.get_regions()) {
      const auto start_read = [&](Callback<ReadResult> callback) {
        reader.get_volume_io()->read_async({.extents = {region}}, std::move(callback));
      };
      require_success(client.start_operation<ReadResult>(start_read).wait_for_result(), "read");
    }
  }

  RunOptions options_;
  Random random_;
  SimulatedCluster cluster_;
  Workload workload_;
  FaultInjector faults_;
  CacheWorkload caches_{cluster_, workload_, options_, Random(options_.cluster.seed + 1)};
  std::unique_ptr<Operator> operator_;
  VolumeId last_initial_volume_id_{};
};

}  // namespace

RunSummary run_seed(std::uint64_t seed, TraceLevel trace_level) {
  RunOptions options = draw_run_options(seed);
  options.cluster.trace_level = trace_level;
  return RandomRun(options).run_rounds();
}

}  // namespace ramvol::sim
