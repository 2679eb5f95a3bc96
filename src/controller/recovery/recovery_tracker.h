// Follows how many nodes of the previous epoch a recovered root has yet to hear from. Until they
// have reported, the absence of a name, a clone or a later configuration proves nothing. Not
// thread-safe.
#pragma once

#include "controller/controller_context.h"

namespace ramvol {

class RecoveryTracker {
 public:
  // Updates the RecoveryRecord from now on, until the recovery is complete.
  RecoveryTracker(ControllerContext& context, control::ClusterView view);

  // Call once the node has sent its inventory.
  void handle_registration(Node& node);

  // Declares that the nodes which only the previous root knew are gone for good.
  void remove_unknown_nodes();

  // Lets new volumes take the names that volumes on silent nodes may have.
  void release_names();

  void describe_recovery(control::ClusterStatus& status) const;

 private:
  struct Survey {
    std::size_t unknown_count = 0;
    std::size_t unreported_count = 0;  // With the unknown ones.
    std::size_t refusing_count = 0;    // Of those: nothing listens at their addresses.
    std::size_t voter_count = 0;       // Of those: voters of the previous root.
    std::size_t refusing_voter_count = 0;
    bool has_inventory_in_transit = false;
  };

  [[nodiscard]] Survey survey_nodes() const;
  void update_recovery();

  ControllerContext& context_;
  ClusterState& state_;
  control::ClusterView view_;
  // Since this leader started, which was after the previous root's grantors were fenced.
  RunningClock clock_;
  Duration start_time_{};
  TimerId update_timer_;
};

// Returns kNotFound, or kNoQuorum while a volume on silent nodes may have `name`.
[[nodiscard]] tl::unexpected<Error> make_unknown_volume_error(const ClusterState& state,
                                                              const std::string& name);

}  // namespace ramvol
