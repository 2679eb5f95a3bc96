#include "bench/volume_checker.h"

#include <fmt/format.h>

#include <algorithm>

namespace ramvol::bench {

VolumeChecker::VolumeChecker(std::uint64_t seed, std::size_t block_size, std::uint64_t block_count,
                             bool is_initially_zero)
    : pattern_(seed),
      block_size_(block_size),
      is_initially_zero_(is_initially_zero),
      blocks_(block_count) {}

Version VolumeChecker::begin_write(BlockRange range, MutableBytes data) {
  const Version version = ++last_version_;
  for (std::uint64_t index = 0; index < range.count; ++index) {
    const std::uint64_t block_index = range.first_index + index;
    pattern_.fill_block(data.subspan(index * block_size_, block_size_), block_index, version);
    blocks_[block_index].submitted_version.store(version, std::memory_order_release);
  }
  return version;
}

void VolumeChecker::record_write_success(BlockRange range, Version version) {
  for (std::uint64_t index = 0; index < range.count; ++index) {
    raise_minimum_version(range.first_index + index, version);
  }
}

std::optional<Violation> VolumeChecker::record_write_failure(BlockRange range, Version version,
                                                             ErrorCode code) {
  if (code == ErrorCode::kUnknownOutcome) {
    return std::nullopt;
  }
  {
    const std::scoped_lock lock(refused_mutex_);
    refused_versions_.insert(version);
    has_refused_writes_ = true;
  }
  for (std::uint64_t index = range.first_index; index < range.first_index + range.count; ++index) {
    if (blocks_[index].minimum_version == version) {
      return Violation{"refused_write_visible",
                       fmt::format("block_index={} version={} was read, and then refused as {}",
                                   index, version, get_error_name(code))};
    }
  }
  return std::nullopt;
}

void VolumeChecker::begin_read(BlockRange range, std::vector<Version>& minimum_versions) const {
  minimum_versions.resize(range.count);
  for (std::uint64_t index = 0; index < range.count; ++index) {
    minimum_versions[index] = blocks_[range.first_index + index].minimum_version;
  }
}

std::optional<Violation> VolumeChecker::check_read(BlockRange range,
                                                   const std::vector<Version>& minimum_versions,
                                                   Bytes data) {
  if (data.size() != range.count * block_size_) {
    return Violation{"corrupt_read", fmt::format("length={} differs from requested_length={}",
                                                 data.size(), range.count * block_size_)};
  }
  thread_local std::vector<Version> versions;
  versions.clear();
  for (std::uint64_t index = 0; index < range.count; ++index) {
    const std::uint64_t block_index = range.first_index + index;
    const auto version =
        decode_version(data.subspan(index * block_size_, block_size_), block_index);
    if (!version && (is_initially_zero_ || minimum_versions[index] != 0)) {
      return Violation{"corrupt_read",
                       fmt::format("block_index={} holds bytes that no write of this run produced, "
                                   "expected version>={}",
                                   block_index, minimum_versions[index])};
    }
    versions.push_back(version.value_or(0));
    if (auto violation = check_block(block_index, minimum_versions[index], versions.back())) {
      return violation;
    }
  }
  return check_atomicity(range, versions);
}

std::optional<Violation> VolumeChecker::check_block(std::uint64_t block_index,
                                                    Version minimum_version, Version version) {
  if (version < minimum_version) {
    return Violation{"stale_read",
                     fmt::format("block_index={} holds version={}, but version={} was acknowledged "
                                 "or read before the read began",
                                 block_index, version, minimum_version)};
  }
  raise_minimum_version(block_index, version);
  if (is_refused(version)) {
    return Violation{
        "refused_write_visible",
        fmt::format("block_index={} holds version={}, which was refused", block_index, version)};
  }
  return std::nullopt;
}

// Writes are atomic and apply in order. So a read that reflects `newest_version` also reflects each
// write up to it that is known to be applied.
std::optional<Violation> VolumeChecker::check_atomicity(
    BlockRange range, const std::vector<Version>& versions) const {
  const Version newest_version = *std::ranges::max_element(versions);
  for (std::uint64_t index = 0; index < range.count; ++index) {
    const BlockState& block = blocks_[range.first_index + index];
    const Version applied_version =
        block.submitted_version == newest_version ? newest_version : block.minimum_version.load();
    if (versions[index] < applied_version && applied_version <= newest_version) {
      return Violation{
          "torn_read",
          fmt::format("block_index={} holds version={} and lacks version={}, although "
                      "the same read reflects version={}",
                      range.first_index + index, versions[index], applied_version, newest_version)};
    }
  }
  return std::nullopt;
}

std::optional<Version> VolumeChecker::decode_version(Bytes block, std::uint64_t block_index) const {
  if (const auto version = pattern_.decode_block(block, block_index)) {
    return version;
  }
  const bool is_zero =
      std::ranges::all_of(block, [](std::byte byte) { return byte == std::byte{}; });
  return is_zero ? std::optional<Version>(0) : std::nullopt;
}

void VolumeChecker::raise_minimum_version(std::uint64_t block_index, Version version) {
  std::atomic<Version>& minimum_version = blocks_[block_index].minimum_version;
  Version previous_version = minimum_version;
  while (previous_version < version &&
         !minimum_version.compare_exchange_weak(previous_version, version)) {
  }
}

bool VolumeChecker::is_refused(Version version) {
  if (!has_refused_writes_) {
    return false;
  }
  const std::scoped_lock lock(refused_mutex_);
  return refused_versions_.contains(version);
}

}  // namespace ramvol::bench
