#include "raft/delay_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace ramvol {
namespace {

constexpr std::size_t kSamplesPerLogLine = 40;  // 10 s.
// No connection may ever show that a node without replicas is reachable again.
constexpr std::size_t kUnreachableSampleCount = 1200;
constexpr Duration kUnreachableDelay = 10s;

}  // namespace

void DelayMeter::record_tick(Duration delay) { max_tick_delay_ = std::max(max_tick_delay_, delay); }

NodeDelay DelayMeter::summarize_samples(Samples samples) {
  std::ranges::sort(samples);
  return {.median = samples[(samples.size() - 1) / 2],
          .upper_quartile = samples[samples.size() * 3 / 4]};
}

void DelayMeter::set_unreachable(bool is_unreachable) {
  unreachable_end_count_ = is_unreachable ? sample_count_ + kUnreachableSampleCount : 0;
}

void DelayMeter::finish_sample(Duration queueing_delay) {
  const std::size_t index = sample_count_++ % samples_.size();
  tick_samples_[index] = std::exchange(max_tick_delay_, {});
  // A message passes one of the two queues of a round trip.
  samples_[index] = tick_samples_[index] + queueing_delay / 2;
  tick_delay_ = summarize_samples(tick_samples_).median;
  delay_ = summarize_samples(samples_);
  if (delay_.median >= kMinSlowNodeDelay && sample_count_ % kSamplesPerLogLine == 0) {
    spdlog::info(
        "this node lacks CPU time, or its link is full or lossy: median_delay={}ms "
        "upper_quartile_delay={}ms median_tick_delay={}ms",
        delay_.median / 1ms, delay_.upper_quartile / 1ms, tick_delay_ / 1ms);
  }
  if (sample_count_ <= unreachable_end_count_) {
    delay_ = {kUnreachableDelay, kUnreachableDelay};
  }
}

}  // namespace ramvol
