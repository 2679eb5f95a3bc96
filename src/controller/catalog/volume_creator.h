// Creates volumes. A creation succeeds once all three replicas exist. The initial members of a
// group are immutable, so if a node fails meanwhile, the plan is deleted and a new one takes a new
// volume id. Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/controller_context.h"
#include "controller/membership/membership.h"

namespace ramvol {

class VolumeCreator {
 public:
  VolumeCreator(ControllerContext& context, Membership& membership)
      : context_(context), state_(context.state), membership_(membership) {}

  // Responds before `timeout`, unless the plan's nodes are up and only slow. An error response
  // means that this request created nothing. The request's label has the tenant and the creator.
  void create_volume(const RequestOrigin& origin, const control::CreateVolumeRequest& request,
                     Duration timeout);

  // Continues the creation of the volume `name`, which an earlier leader may have begun.
  void advance_creation(const QualifiedName& name);

 private:
  static constexpr Duration kRetryInterval = 25ms;
  // A creation that waits for space visits every node in each retry, and thousands may wait. They
  // must leave time for the deletions that free the space.
  static constexpr Duration kRetryTimeSlice = 5ms;
  // A creation at its tenant's quota waits this long for sealed volumes to shrink, and then evicts.
  static constexpr Duration kMaxShrinkWait = 500ms;

  struct Waiter {
    RequestOrigin origin;
    control::CreateVolumeRequest request;
    Time deadline;
    Time shrink_deadline;
    bool lacks_space_for_version = false;  // Of a cache, so its clone starts empty.
  };

  // Everything that concerns one name. The first waiter decides the parameters of a new plan.
  struct Creation {
    std::vector<Waiter> waiters;
    Time plan_time;
    Time next_check_time{};  // Until then, only reports and changes of its nodes advance it.
    // On clock_. A node of the plan that has not reported its replica by then is suspect.
    std::optional<Duration> report_deadline;
  };

  void check_plan(Creation& creation, Volume& volume);
  // Returns whether the next waiter should be tried.
  bool start_plan(Creation& creation);
  // Like place_volume(). Evicts the keys that the request names last, if it may at all.
  Result<void> place_with_fewest_evictions(Creation& creation, const control::Lineage& lineage);
  // Adds a plan for the first waiter, unless it has to wait for space or nodes.
  Result<void> place_volume(Creation& creation, const control::Lineage& lineage,
                            std::vector<VolumeId> spared_ids);
  std::uint64_t compute_added_quota_bytes(const VolumeParameters& parameters,
                                          const std::vector<VolumeId>& layer_ids);
  [[nodiscard]] PlacementRequest make_placement_request(
      const control::CreateVolumeRequest& request);
  [[nodiscard]] Placement choose_initial_nodes(const control::CreateVolumeRequest& request);
  void add_plan(Creation& creation, const std::vector<Node*>& nodes,
                const control::Lineage& lineage);
  void answer_waiters(Creation& creation, const Volume& volume);
  void expire_waiters(Creation& creation, const QualifiedName& name);
  [[nodiscard]] Error describe_placement_failure(const control::CreateVolumeRequest& request);
  void advance_all_creations();
  void schedule_retry();

  ControllerContext& context_;
  ClusterState& state_;
  Membership& membership_;
  std::map<QualifiedName, Creation> creations_;
  TimerId retry_timer_;
  QualifiedName next_retry_name_;  // Where the last time slice has ended.
  // A slow leader has unread reports, so its own delays must not count against a node.
  RunningClock clock_{2 * kRetryInterval};
};

}  // namespace ramvol
