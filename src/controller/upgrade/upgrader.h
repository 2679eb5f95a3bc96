// Restarts the daemons with another binary, at a given rate. The progress is in the nodes'
// records and registrations, so a new root leader continues where the previous one stopped. Not
// thread-safe.
#pragma once

#include <optional>
#include <string>

#include "controller/controller_context.h"
#include "controller/membership/membership.h"

namespace ramvol {

class Upgrader {
 public:
  Upgrader(ControllerContext& context, Membership& membership);

  Result<void> start_upgrade(const control::StartUpgradeRequest& request);
  void cancel_upgrade();

  // Asks each node to mark its segment with the highest feature level, and raises the cluster's
  // level if all have. Stores nothing before that, so the caller repeats it.
  Result<control::Finalization> finalize_upgrade();

  // Stops the upgrade if the node's anchor has rolled it back.
  void handle_registration(Node& node);

  [[nodiscard]] control::UpgradeStatus get_status() const;

 private:
  struct Survey {
    std::vector<Node*> candidates;  // Neither upgraded, nor restarting, nor dead.
    const Node* restarting_node = nullptr;
    std::vector<Node*> missing_nodes;  // Were told to restart, and are now dead.
    std::size_t upgraded_count = 0;
  };

  [[nodiscard]] Survey survey_nodes() const;
  [[nodiscard]] std::uint64_t get_upgrade_id() const;
  [[nodiscard]] bool is_upgraded(const Node& node) const;
  [[nodiscard]] bool is_restarting(const Node& node) const;
  [[nodiscard]] Duration get_time() const;
  [[nodiscard]] Duration get_next_restart_time() const;
  void set_next_restart_time(Duration time);
  void schedule_step();
  void run_step();
  // Returns why the daemon of `node` must not restart now, if anything.
  [[nodiscard]] std::optional<std::string> find_wait_reason(const Node& node) const;
  void restart_node(Node& node);
  void finish_upgrade(control::UpgradeState state, const std::string& failure = {});

  ControllerContext& context_;
  ClusterState& state_;
  Membership& membership_;
  TimerId step_timer_;
  bool has_started_trial_ = false;
  std::size_t candidate_cursor_ = 0;
  std::string wait_reason_;
  Duration wait_time_{};  // For which this upgrade has had a wait_reason_, under this leader.
};

}  // namespace ramvol
