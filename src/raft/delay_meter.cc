#include "raft/delay_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace ramvol {
namespace {

constexpr std::size_t kSamplesPerLogLine = 40;  // 10 s.

}  // namespace

void DelayMeter::record_tick(Duration delay) { max_tick_delay_ = std::max(max_tick_delay_, delay); }

void DelayMeter::finish_sample(Duration queueing_delay) {
  // A message passes one of the two queues of a round trip.
  samples_[sample_count_++ % samples_.size()] =
      std::exchange(max_tick_delay_, {}) + queueing_delay / 2;
  auto samples = samples_;
  std::ranges::sort(samples);
  delay_ = {.median = samples[(samples.size() - 1) / 2],
            .upper_quartile = samples[samples.size() * 3 / 4]};
  if (delay_.median >= kMinSlowNodeDelay && sample_count_ % kSamplesPerLogLine == 0) {
    spdlog::info(
        "this node lacks CPU time, or its link is full or lossy: median_delay={}ms "
        "upper_quartile_delay={}ms queueing_delay={}ms",
        delay_.median / 1ms, delay_.upper_quartile / 1ms, queueing_delay / 1ms);
  }
}

}  // namespace ramvol
