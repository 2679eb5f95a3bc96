// The limits on names, sizes and counts that the root group accepts.
#pragma once

#include <cstdint>
#include <string_view>

#include "wire/configuration.h"

namespace ramvol {

inline constexpr std::size_t kReplicaCount = 3;
inline constexpr std::size_t kMaxVolumeNameLength = 128;
inline constexpr std::size_t kMaxNodeNameLength = 63;  // Also for a failure domain.
inline constexpr std::size_t kMaxDaemonPathLength = 1024;
inline constexpr std::size_t kMaxNodeCount = 2000;
inline constexpr std::size_t kMaxVolumeCount = 200'000;
inline constexpr std::uint64_t kMinBlockVolumeBytes = kPageSize;
inline constexpr std::uint64_t kMinFilesVolumeBytes = 1 * kMiB;
inline constexpr std::uint64_t kMaxVolumeBytes = std::uint64_t{1} << 40;
inline constexpr Duration kMinTtl = 1s;
inline constexpr Duration kMaxTtl = 24h * 36500;

// A name consists of ASCII letters, digits, '.', '_' and '-', and starts with a letter or a digit.
// `parameter` names the value in the error.
Result<void> validate_name(std::string_view parameter, std::string_view name,
                           std::size_t max_length);

Result<void> validate_volume_name(std::string_view name);

Result<void> validate_volume_parameters(const VolumeParameters& parameters);

}  // namespace ramvol
