// What a benchmark sends, and the random distributions that it draws from.
#pragma once

#include <cstdint>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "ramvol/error.h"

namespace ramvol::bench {

using RandomGenerator = std::mt19937_64;

// One fixed operation size, or the log-uniform distribution on 4 KiB to 1 MiB in whole pages.
class SizeDistribution {
 public:
  // Accepts "mix", a power of two from 64 B, or a multiple of 4 KiB, up to kMaxBatchBytes.
  static Result<SizeDistribution> parse_sizes(std::string_view text);

  // The unit of offsets and lengths, and of the checks.
  [[nodiscard]] std::size_t get_block_size() const;
  [[nodiscard]] std::size_t get_max_size() const;
  [[nodiscard]] bool is_mix() const { return fixed_size_ == 0; }
  [[nodiscard]] std::size_t draw_size(RandomGenerator& generator) const;

 private:
  std::size_t fixed_size_ = 4 * kKiB;  // 0 for the mix.
};

struct Workload {
  SizeDistribution sizes;
  double read_ratio = 0;  // The fraction of operations that are reads.
  double rate = 0;        // Operations per second in all, with Poisson arrivals. 0: closed loop.
  double zipf_exponent = 0.99;  // Volume i, from 0, has the weight (i + 1)^-zipf_exponent.
  std::uint32_t thread_count = 1;
  std::uint32_t depth = 1;               // Closed loop: operations in flight per thread.
  std::uint32_t max_in_flight = 4096;    // Open loop: later operations of the thread wait.
  std::uint32_t readers_per_volume = 0;  // 0: the write attachment also reads.
  std::uint32_t hot_reader_count = 0;    // If not 0, replaces readers_per_volume for volume 0.
  Duration warm_up = 1s;
  Duration duration = 10s;
  Duration series_interval{};  // 0: no time series.
  bool keeps_samples = false;
};

// Returns kInvalidArgument, naming `option`, if `value` is outside the range or NaN.
Result<void> check_range(std::string_view option, double value, double minimum, double maximum);

// Returns kInvalidArgument, naming the command-line option, for a value outside its range.
Result<void> validate_workload(const Workload& workload);

// Returns the share of each volume. The shares sum to 1.
std::vector<double> compute_zipf_shares(std::size_t volume_count, double exponent);

}  // namespace ramvol::bench
