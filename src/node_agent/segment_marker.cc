#include "node_agent/segment_marker.h"

#include <spdlog/spdlog.h>

#include "base/feature_level.h"
#include "control/control_tuning.h"

namespace ramvol {
namespace {

// The anchor counts neither its own pause nor one of the daemon. Short steps leave both out here.
constexpr Duration kRollbackStep = 250ms;

}  // namespace

SegmentMarker::SegmentMarker(Runtime& runtime, ReplicaHost& host,
                             std::function<bool()> is_anchor_late)
    : host_(host), is_anchor_late_(std::move(is_anchor_late)), timers_(runtime) {
  const SegmentUsage usage = host.get_segment_usage();
  if (usage.has_run_older_daemon && usage.feature_level < kMaxFeatureLevel) {
    remaining_step_count_ = ControlTuning::kRollbackPeriod / kRollbackStep;
    count_down();
  }
}

void SegmentMarker::count_down() {
  remaining_step_count_ -= is_anchor_late_() ? 0 : 1;
  if (remaining_step_count_ > 0) {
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
