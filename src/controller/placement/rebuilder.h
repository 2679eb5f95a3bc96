// Gives new intents to the volumes that need them: in parallel, the most urgent first, and with
// bounded work per step. Not thread-safe.
#pragma once

#include <map>
#include <string>

#include "controller/placement/rebuild_planner.h"

namespace ramvol {

class Rebuilder {
 public:
  explicit Rebuilder(ControllerContext& context) : context_(context), state_(context.state) {}

  // Call whenever anything about `volume` has changed, also after its deletion.
  void update_volume(const Volume& volume);

  // Makes the volumes that found no space try again.
  void retry_blocked_volumes();

  // Takes time in proportion to the volumes that are being rebuilt or wait for it.
  [[nodiscard]] control::RebuildStatus get_status() const;

  // Says what happens to the missing replica of `volume`. Empty if nothing does.
  [[nodiscard]] std::string describe_rebuild(const Volume& volume) const;

  [[nodiscard]] bool is_mass_silence() const;

 private:
  using QueueKey = std::pair<RebuildPriority, VolumeId>;

  struct QueueEntry {
    bool is_caused_by_silence = false;
    bool is_blocked = false;
    Time enqueue_time;
  };

  void update_queue(const Volume& volume);
  void schedule_step(Duration delay);
  void run_step();
  void start_rebuild(Volume& volume, const RebuildPlan& plan);
  // Returns whether space for a new replica of `volume` is being freed.
  bool reclaim_space(const Volume& volume, SpaceLimit space_limit);
  [[nodiscard]] std::string describe_blockage(const Volume& volume, const QueueEntry& entry) const;

  ControllerContext& context_;
  ClusterState& state_;
  std::map<QueueKey, QueueEntry> queue_;
  std::map<VolumeId, RebuildPriority> priorities_;  // Of the volumes in queue_.
  QueueKey cursor_;                                 // Where the current pass continues.
  bool has_pass_waited_ = false;
  TimerId step_timer_;
  Time rate_limit_time_{};  // When the next rebuild may start during a mass silence.

  // Progress, since the last time at which no volume needed a change.
  std::map<VolumeId, std::uint64_t> active_bytes_;
  std::uint64_t completed_bytes_ = 0;
  Time start_time_{};
};

}  // namespace ramvol
