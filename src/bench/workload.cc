#include "bench/workload.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "base/error.h"
#include "base/units.h"
#include "ramvol/volume_io.h"

namespace ramvol::bench {
namespace {

constexpr std::size_t kMinSize = 64;
constexpr std::size_t kMixMaxPageCount = kMiB / kPageSize;
constexpr std::int64_t kMaxIntervalCount = 10'000;

}  // namespace

Result<void> check_range(std::string_view option, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is {}; it must be from {} to {}", option,
                    value, minimum, maximum);
}

Result<SizeDistribution> SizeDistribution::parse_sizes(std::string_view text) {
  SizeDistribution sizes;
  if (text == "mix") {
    sizes.fixed_size_ = 0;
    return sizes;
  }
  const std::uint64_t size = parse_size(text).value_or(0);
  if (size < kMinSize || size > kMaxBatchBytes ||
      (size % kPageSize != 0 && !std::has_single_bit(size))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--size must be mix, a power of two from {}, or a multiple of {}, up to {}",
                      format_size(kMinSize), format_size(kPageSize), format_size(kMaxBatchBytes));
  }
  sizes.fixed_size_ = size;
  return sizes;
}

std::size_t SizeDistribution::get_block_size() const { return std::min(get_max_size(), kPageSize); }

std::size_t SizeDistribution::get_max_size() const {
  return is_mix() ? kMixMaxPageCount * kPageSize : fixed_size_;
}

std::size_t SizeDistribution::draw_size(RandomGenerator& generator) const {
  if (!is_mix()) {
    return fixed_size_;
  }
  const double exponent = std::uniform_real_distribution<>()(generator);
  return std::lround(std::pow(kMixMaxPageCount, exponent)) * kPageSize;
}

Result<void> validate_workload(const Workload& workload) {
  RAMVOL_RETURN_IF_ERROR(check_range("--read-ratio", workload.read_ratio, 0, 1));
  if (workload.rate != 0) {
    RAMVOL_RETURN_IF_ERROR(check_range("--rate", workload.rate, 0.01, 1e8));
  }
  RAMVOL_RETURN_IF_ERROR(check_range("--zipf", workload.zipf_exponent, 0, 10));
  RAMVOL_RETURN_IF_ERROR(check_range("--threads", workload.thread_count, 1, 256));
  RAMVOL_RETURN_IF_ERROR(check_range("--depth", workload.depth, 1, 65536));
  RAMVOL_RETURN_IF_ERROR(check_range("--max-in-flight", workload.max_in_flight, 1, 65536));
  RAMVOL_RETURN_IF_ERROR(check_range("--readers", workload.readers_per_volume, 0, 4096));
  RAMVOL_RETURN_IF_ERROR(check_range("--hot-readers", workload.hot_reader_count, 0, 4096));
  if (workload.duration <= 0s) {
    return make_error(ErrorCode::kInvalidArgument, "--duration must be positive");
  }
  if (workload.series_interval > 0s &&
      workload.duration / workload.series_interval > kMaxIntervalCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--series {} divides --duration {} into more than {} intervals",
                      format_duration(workload.series_interval), format_duration(workload.duration),
                      kMaxIntervalCount);
  }
  return {};
}

std::vector<double> compute_zipf_shares(std::size_t volume_count, double exponent) {
  std::vector<double> shares(volume_count);
  for (std::size_t index = 0; index < volume_count; ++index) {
    shares[index] = std::pow(static_cast<double>(index + 1), -exponent);
  }
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) {
    share /= total;
  }
  return shares;
}

}  // namespace ramvol::bench
