// Produces the data of one volume's writes, and checks each read against the versions that a
// linearizable volume may return.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_set>
#include <vector>

#include "bench/block_pattern.h"
#include "ramvol/error.h"

namespace ramvol::bench {

struct BlockRange {
  std::uint64_t first_index = 0;
  std::uint64_t count = 0;
};

struct Violation {
  std::string_view name;  // "stale_read", "corrupt_read", "torn_read" or "refused_write_visible".
  std::string message;
};

// One thread calls the write methods. Any thread may call the read methods.
class VolumeChecker {
 public:
  // If `is_initially_zero` is false, a block that this run has not yet written may hold anything.
  VolumeChecker(std::uint64_t seed, std::size_t block_size, std::uint64_t block_count,
                bool is_initially_zero);

  // Fills `data` with the next version of `range`. Writes must be submitted in this order.
  Version begin_write(BlockRange range, MutableBytes data);

  void record_write_success(BlockRange range, Version version);

  // Returns a violation if the error is a refusal, and a read has already returned the write.
  std::optional<Violation> record_write_failure(BlockRange range, Version version, ErrorCode code);

  // Call before submitting the read. Sets `minimum_versions` to the latest version of each block
  // that was acknowledged, or returned by another read.
  void begin_read(BlockRange range, std::vector<Version>& minimum_versions) const;

  // `minimum_versions` is the result of begin_read().
  std::optional<Violation> check_read(BlockRange range,
                                      const std::vector<Version>& minimum_versions, Bytes data);

 private:
  struct BlockState {
    std::atomic<Version> minimum_version;    // The latest that was acknowledged or read.
    std::atomic<Version> submitted_version;  // The latest that was submitted.
  };

  std::optional<Violation> check_block(std::uint64_t block_index, Version minimum_version,
                                       Version version);
  [[nodiscard]] std::optional<Violation> check_atomicity(
      BlockRange range, const std::vector<Version>& versions) const;
  [[nodiscard]] std::optional<Version> decode_version(Bytes block, std::uint64_t block_index) const;
  void raise_minimum_version(std::uint64_t block_index, Version version);
  bool is_refused(Version version);

  BlockPattern pattern_;
  std::size_t block_size_;
  bool is_initially_zero_;
  std::vector<BlockState> blocks_;
  Version last_version_ = 0;

  std::atomic<bool> has_refused_writes_ = false;
  std::mutex refused_mutex_;
  std::unordered_set<Version> refused_versions_;
};

}  // namespace ramvol::bench
