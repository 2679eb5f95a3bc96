// Random faults. Each seed enables its own subset of the kinds, with its own weights, so that some
// seeds concentrate on a few. Half of the faults wait for a frame of a chosen type and then hit its
// sender or receiver, which puts them in the middle of an exchange. Further faults follow a rare
// branch or a crash at a store, while the group is in an unusual state.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "sim/random/workload.h"
#include "sim/runtime/rare_branches.h"

namespace ramvol::sim {

class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, Workload& workload, const RunOptions& options,
                Random random);

  void start_faults();
  // Injects no further fault, ends the present ones, and replaces every dead anchor.
  void stop_faults();

  // Makes one node useless in a random way, until stop_faults().
  void disable_node();
  // Blocks one or both directions between a node and another host, until stop_faults().
  void break_path();

  // Counts the rare branches that were followed by a fault, and the crashes at a store.
  [[nodiscard]] std::uint64_t get_rare_event_count() const { return rare_event_count_; }

 private:
  using Fault = void (FaultInjector::*)(SimulatedNode& node);

  struct Trigger {
    FrameType frame_type;
    std::uint64_t frame_count;
    Fault fault;
    // Counts only the root requests that a gateway receives or forwards, and hits that gateway.
    bool hits_gateway = false;
  };

  void schedule_fault();
  void observe_frame(const Host& source, const Host& destination, const Frame& frame);
  void observe_branch(std::string_view name);
  void schedule_further_fault();
  SimulatedNode& draw_node();
  Duration draw_fault_duration();
  // Runs `action` after `delay`, unless stop_faults() is called first.
  void schedule_action(Duration delay, std::function<void()> action);
  // Runs `undo` after `duration` or in stop_faults(), whichever is first.
  void schedule_undo(Duration duration, std::function<void()> undo);

  void crash_daemon(SimulatedNode& node);
  void crash_all_daemons(SimulatedNode& node);
  void crash_at_store(SimulatedNode& node);
  void stop_daemon(SimulatedNode& node);
  void pause_daemon(SimulatedNode& node);
  void depose_leader(SimulatedNode& node);
  void advance_clock(SimulatedNode& node);
  void kill_anchor(SimulatedNode& node);
  void flip_stored_bit(SimulatedNode& node);
  void isolate_node(SimulatedNode& node);
  void block_links(SimulatedNode& node);
  void split_network(SimulatedNode& node);
  void reset_connections(SimulatedNode& node);
  void corrupt_frames(SimulatedNode& node);
  void silence_client(SimulatedNode& node);
  void restart_client(SimulatedNode& node);

  // Blocks both directions between `near_hosts` and all other hosts.
  void separate_hosts(const std::vector<Host*>& near_hosts, Duration duration);
  void block_link(const Host& source, const Host& destination, Duration duration);
  [[nodiscard]] std::vector<Host*> list_hosts() const;
  [[nodiscard]] bool can_lose_node(const SimulatedNode& node) const;

  SimulatedCluster& cluster_;
  Workload& workload_;
  Network& network_;
  const RunOptions& options_;
  Random random_;
  std::vector<Fault> faults_;  // A fault appears as often as its weight.
  std::optional<Trigger> trigger_;
  bool is_active_ = false;
  double further_fault_probability_ = 0;
  std::map<std::string_view, std::uint64_t> branch_counts_;
  std::uint64_t rare_event_count_ = 0;
  RareBranchListener branch_listener_{[this](const char* name) { observe_branch(name); }};
  std::uint64_t stop_count_ = 0;
  std::uint64_t last_undo_id_ = 0;
  std::map<std::uint64_t, std::function<void()>> undo_actions_;
  std::vector<const Host*> silent_clients_;
};

}  // namespace ramvol::sim
