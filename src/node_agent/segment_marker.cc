#include "node_agent/segment_marker.h"

#include <spdlog/spdlog.h>

#include "base/feature_level.h"
#include "control/control_tuning.h"

namespace ramvol {
namespace {

// The anchor does not count a pause. Counting short steps leaves pauses out here too.
constexpr Duration kRollbackStep = 250ms;

}  // namespace

SegmentMarker::SegmentMarker(Runtime& runtime, ReplicaHost& host) : host_(host), timers_(runtime) {
  const SegmentUsage usage = host.get_segment_usage();
  if (usage.has_run_older_daemon && usage.feature_level < kMaxFeatureLevel) {
    remaining_step_count_ = ControlTuning::kRollbackPeriod / kRollbackStep;
    count_down();
  }
}

void SegmentMarker::count_down() {
  if (--remaining_step_count_ > 0) {
    timers_.schedule(kRollbackStep, [this] { count_down(); });
  }
}

void SegmentMarker::mark_segment(std::uint32_t feature_level) {
  if (remaining_step_count_ == 0 && feature_level <= kMaxFeatureLevel &&
      feature_level > host_.get_segment_usage().feature_level) {
    host_.store_feature_level(feature_level);
    spdlog::info("the segment has feature_level={}; no older daemon can recover it", feature_level);
  }
}

}  // namespace ramvol
