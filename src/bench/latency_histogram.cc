#include "bench/latency_histogram.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <bit>
#include <cmath>

namespace ramvol::bench {
namespace {

constexpr unsigned kFractionBits = 7;  // Each power of two has 128 buckets.

std::size_t get_bucket_index(std::uint64_t nanoseconds) {
  const unsigned shift = std::bit_width(nanoseconds >> (kFractionBits + 1));
  return (std::size_t{shift} << kFractionBits) + (nanoseconds >> shift);
}

Duration get_bucket_maximum(std::size_t bucket_index) {
  const std::size_t shift = std::max<std::size_t>(bucket_index >> kFractionBits, 1) - 1;
  return Duration(((bucket_index - (shift << kFractionBits) + 1) << shift) - 1);
}

}  // namespace

std::optional<LatencyHistogram> LatencyHistogram::parse_buckets(std::string_view text) {
  LatencyHistogram histogram;
  for (const absl::string_view bucket : absl::StrSplit(std::string(text), ' ', absl::SkipEmpty())) {
    const std::pair<absl::string_view, absl::string_view> fields = absl::StrSplit(bucket, ':');
    std::int64_t nanoseconds = 0;
    std::uint64_t count = 0;
    if (!absl::SimpleAtoi(fields.first, &nanoseconds) || !absl::SimpleAtoi(fields.second, &count)) {
      return std::nullopt;
    }
    histogram.record_latency(Duration(nanoseconds), count);
  }
  return histogram;
}

std::string LatencyHistogram::format_buckets() const {
  std::vector<std::string> parts;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    if (buckets_[index] != 0) {
      parts.push_back(fmt::format("{}:{}", std::min(get_bucket_maximum(index), maximum_).count(),
                                  buckets_[index]));
    }
  }
  return fmt::format("{}", fmt::join(parts, " "));
}

void LatencyHistogram::record_latency(Duration latency, std::uint64_t count) {
  const std::size_t index = get_bucket_index(std::max(latency, Duration::zero()).count());
  if (index >= buckets_.size()) {
    buckets_.resize(index + 1);
  }
  buckets_[index] += count;
  count_ += count;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::merge_histogram(const LatencyHistogram& other) {
  buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
  for (std::size_t index = 0; index < other.buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) {
      return std::min(get_bucket_maximum(index), maximum_);
    }
  }
  return maximum_;
}

}  // namespace ramvol::bench
