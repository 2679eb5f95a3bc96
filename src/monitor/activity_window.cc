#include "monitor/activity_window.h"

#include "volume/counters.h"

namespace ramvol {
namespace {

enum ActivityCounter : std::uint8_t {
  kWriteCount,
  kWrittenBytes,
  kReadCount,
  kReadBytes,
  kElectionCount,
  kNodeCacheHitCount,
  kNodeCacheMissCount,
  kCacheHitCount,
  kCacheFallbackCount,
  kCacheMissCount,
  kFirstLatencyBucket,
};

constexpr std::size_t kLatencyBucketCount = kLatencyBucketBounds.size() + 1;
constexpr std::size_t kActivityCounterCount = kFirstLatencyBucket + kLatencyBucketCount;

using Counters = std::valarray<std::uint64_t>;

Counters read_node_counters(const control::NodeCounters& node) {
  Counters counters(kActivityCounterCount);
  counters[kWriteCount] = node.write_count();
  counters[kWrittenBytes] = node.write_bytes();
  counters[kReadCount] = node.read_count();
  counters[kReadBytes] = node.read_bytes() + node.node_cache().client_bytes();
  counters[kElectionCount] = node.election_count();
  counters[kNodeCacheHitCount] = node.node_cache().hit_count();
  counters[kNodeCacheMissCount] = node.node_cache().miss_count();
  std::copy_n(node.write_latency_counts().begin(),
              std::min<std::size_t>(node.write_latency_counts_size(), kLatencyBucketCount),
              &counters[kFirstLatencyBucket]);
  return counters;
}

Counters read_root_counters(const control::TenantSummary& total) {
  Counters counters(kActivityCounterCount);
  counters[kCacheHitCount] = total.cache_hit_count();
  counters[kCacheFallbackCount] = total.cache_fallback_count();
  counters[kCacheMissCount] = total.cache_miss_count();
  return counters;
}

// If one counter has decreased, its process has restarted, and all have counted from zero.
Counters get_increase(const Counters& previous, const Counters& current) {
  return std::ranges::equal(previous, current, std::less_equal()) ? Counters(current - previous)
                                                                  : current;
}

// Returns the bounds of the bucket that has the percentile, or null without a write.
Json find_latency_bucket(const Counters& increase, std::uint64_t percentile) {
  const Counters counts = increase[std::slice(kFirstLatencyBucket, kLatencyBucketCount, 1)];
  const std::uint64_t total_count = counts.sum();
  if (total_count == 0) {
    return {};
  }
  std::size_t index = 0;
  for (std::uint64_t count = counts[0]; 100 * count < percentile * total_count;) {
    count += counts[++index];
  }
  const bool is_bounded = index < kLatencyBucketBounds.size();
  return {{"min_seconds", index == 0 ? 0.0 : to_seconds(kLatencyBucketBounds[index - 1])},
          {"max_seconds", is_bounded ? Json(to_seconds(kLatencyBucketBounds[index])) : Json()}};
}

}  // namespace

// A node's first counters cover an unknown time, so they add nothing. A node has none for a moment
// after a failover of the root, and keeps its previous ones meanwhile.
void ActivityWindow::add_sample(Time time, const ClusterSample& sample) {
  Counters totals = entries_.empty() ? Counters(kActivityCounterCount) : entries_.back().totals;
  std::map<std::string, Counters> current_counters;
  const auto add_counters = [&](const std::string& name, const Counters& counters) {
    if (const auto entry = previous_counters_.find(name); entry != previous_counters_.end()) {
      totals += get_increase(entry->second, counters);
    }
    current_counters.emplace(name, counters);
  };
  add_counters("", read_root_counters(sample.status.tenants().total()));
  for (const control::NodeSummary& node : sample.nodes) {
    if (node.has_counters()) {
      add_counters(node.name(), read_node_counters(node.counters()));
    } else {
      current_counters.insert(previous_counters_.extract(node.name()));
    }
  }
  previous_counters_ = std::move(current_counters);
  entries_.push_back({time, totals});
  while (entries_.size() > 2 && time - entries_[1].time >= kLength) {
    entries_.pop_front();
  }
}

Json ActivityWindow::summarize_activity() const {
  if (entries_.size() < 2) {
    return {};
  }
  const Counters increase = entries_.back().totals - entries_.front().totals;
  return {{"seconds", to_seconds(entries_.back().time - entries_.front().time)},
          {"write_count", increase[kWriteCount]},
          {"written_bytes", increase[kWrittenBytes]},
          {"read_count", increase[kReadCount]},
          {"read_bytes", increase[kReadBytes]},
          {"median_write_latency", find_latency_bucket(increase, 50)},
          {"p99_write_latency", find_latency_bucket(increase, 99)},
          {"election_count", increase[kElectionCount]},
          {"cache_hit_count", increase[kCacheHitCount]},
          {"cache_fallback_count", increase[kCacheFallbackCount]},
          {"cache_miss_count", increase[kCacheMissCount]},
          {"node_cache_hit_count", increase[kNodeCacheHitCount]},
          {"node_cache_miss_count", increase[kNodeCacheMissCount]}};
}

}  // namespace ramvol
