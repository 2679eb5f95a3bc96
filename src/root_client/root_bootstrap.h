// Creates a root group: the first one of a cluster, or the successor of one that has lost its
// majority. It surveys the nodes, obtains their claims for one plan in address order, publishes
// the plan as a view, and waits until the nodes are up. Not thread-safe.
//
// A node never releases its claim, and a plan is published only with all its claims. So of two
// plans for one epoch that share a node, at most one is published. A client that meets the claim of
// another `cluster init` completes that plan instead of its own. The claim of a recovery also
// fences its node: that node grants the previous root no further lease.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/control_tuning.h"
#include "root_client/leader_channel.h"
#include "root_client/recovery_quorum.h"

namespace ramvol {

// One run. Must live until its callback has run or its channel is destroyed.
class RootBootstrap {
 public:
  // Each step has step_timeout. `callback` gets the view that was published.
  RootBootstrap(Runtime& runtime, LeaderChannel& channel, Duration step_timeout,
                Callback<control::ClusterView> callback);

  void init_cluster(const std::vector<Address>& addresses, std::uint32_t cell_size,
                    std::uint32_t max_feature_level);
  // Unless `is_forced`, needs most grantors of the previous root's lease (recovery_quorum.h).
  void recover_root(bool is_forced);

 private:
  using Step = void (RootBootstrap::*)();

  // Probes `addresses`, stores the answers in nodes_, and continues with next_step. Each probe is
  // repeated until it is answered or `timeout` has passed.
  void probe_nodes(std::vector<Address> addresses, Duration timeout, Step next_step);
  void start_probes();
  void send_probe(const Address& address);
  void plan_first_root();
  void report_existing_cluster();
  void survey_further_nodes();
  void plan_next_root();
  void make_plan(const std::string& cluster_id, std::uint64_t epoch);
  void request_claim(int address_index);
  void handle_claim_result(int address_index, const RpcResult& result);
  void publish_view(const control::ClusterView& view, Step next_step);
  void wait_for_inventories();
  void start_waiting();
  void wait_for_nodes();
  void fail(Error error);
  void finish_run(Result<control::ClusterView> result);
  // Leaves out the pauses of this process, in which no node can be heard.
  Duration get_running_time();
  void schedule_clock_step();

  Runtime& runtime_;
  LeaderChannel& channel_;
  Duration step_timeout_;
  Callback<control::ClusterView> callback_;
  TimerQueue timers_;
  RunningClock clock_{2 * ControlTuning::kProgressInterval};
  Duration step_deadline_{};  // Both in running time.
  Duration wait_deadline_{};  // For the inventories.

  std::vector<Address> probe_queue_;
  std::size_t active_probe_count_ = 0;
  Step next_step_ = nullptr;
  std::set<Address> probed_addresses_;
  std::vector<Address> silent_addresses_;
  std::set<Address> grantor_addresses_;
  bool is_forced_ = false;
  bool is_unauthenticated_ = false;
  RecoverySurvey survey_;

  control::RootPlan plan_;
  control::ClusterView published_view_;
};

}  // namespace ramvol
