// The limits on names, sizes and counts that the root group accepts.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/names.h"
#include "control/control.pb.h"
#include "wire/configuration.h"

namespace ramvol {

inline constexpr std::size_t kReplicaCount = 3;
inline constexpr std::size_t kMaxVolumeNameLength = 128;
// With 16 random hexadecimal digits, these name a cache's clone and an unpublished output.
inline constexpr std::string_view kCloneNamePrefix = "cache.";
inline constexpr std::string_view kUnpublishedNamePrefix = "unpublished.";
// With its id in hexadecimal, these name a deleted volume that remains for its clones, and a
// replaced one that remains for its readers.
inline constexpr std::string_view kLayerNamePrefix = "layer.";
inline constexpr std::string_view kReplacedNamePrefix = "replaced.";
inline constexpr std::size_t kMaxDaemonPathLength = 1024;
inline constexpr int kMaxNearAddressCount = 64;
inline constexpr std::size_t kMaxNodeCount = 2000;
inline constexpr std::size_t kMaxVolumeCount = 200'000;
inline constexpr std::uint64_t kMinBlockVolumeBytes = kPageSize;
inline constexpr std::uint64_t kMinFilesVolumeBytes = 1 * kMiB;
inline constexpr std::uint64_t kMaxVolumeBytes = std::uint64_t{1} << 40;
inline constexpr Duration kMinTtl = 1s;
inline constexpr Duration kMaxTtl = 24h * 36500;
inline constexpr int kMaxCacheKeyCount = 16;     // Of one clone.
inline constexpr int kMaxJobCacheKeyCount = 64;  // In CreateVolumeRequest::job_caches.
inline constexpr Duration kDefaultCacheTtl = 24h * 7;
inline constexpr std::size_t kMaxTenantNameLength = 63;
inline constexpr std::size_t kMaxTenantCount = 20'000;
inline constexpr std::string_view kDefaultTenantName = "default";
// With a tenant's id in hexadecimal, it names a tenant whose own name is unknown.
inline constexpr std::string_view kUnnamedTenantPrefix = "tenant.";
// A replica's header and index take 32 KiB, whatever the size of its volume.
inline constexpr std::uint64_t kMinQuotaBytesPerVolume = 64 * kKiB;
inline constexpr double kMinUpgradeRate = 0.0001;  // Nodes per second.

constexpr std::size_t get_root_voter_count(std::size_t node_count) {
  return node_count >= 5 ? 5 : kReplicaCount;
}

Result<void> validate_node_names(std::string_view name, std::string_view failure_domain);

Result<void> validate_volume_name(std::string_view name);

// Returns whether `name` starts with one of the four prefixes above and 13 hexadecimal digits,
// which is the least that a volume id has.
bool is_generated_name(std::string_view name);
// Like validate_volume_name(), but also refuses a generated name.
Result<void> validate_new_volume_name(std::string_view name);

// Returns whether `request` creates an output or the clone of a cache.
bool has_random_name(const control::CreateVolumeRequest& request);

Result<void> validate_tenant_name(std::string_view name);

// A key follows the rule for volume names, and may also contain '/'.
Result<void> validate_cache_key(std::string_view key);
// A fallback key that ends in '*' stands for the keys that start with the rest of it.
inline bool is_key_prefix(std::string_view key) { return key.ends_with('*'); }
// Returns the key that the job of a cache's clone publishes. It is empty for any other source.
inline const std::string& get_first_key(const control::CloneSource& source) {
  return source.first_key().empty() && !source.cache_keys().empty() ? source.cache_keys(0)
                                                                    : source.first_key();
}
// Every key but the first may be a prefix.
Result<void> validate_cache_keys(const std::vector<std::string>& keys);

// Accepts zero, which means no ttl.
Result<void> validate_ttl(Duration ttl);

Result<void> validate_volume_parameters(const VolumeParameters& parameters);

Result<void> validate_create_request(const control::CreateVolumeRequest& request);

Result<void> validate_publish_request(const control::PublishCacheRequest& request);
// Of a create_output, which must also pass validate_create_request().
Result<void> validate_output_request(const control::CreateVolumeRequest& request);

Result<void> validate_upgrade_request(const control::StartUpgradeRequest& request);

[[nodiscard]] tl::unexpected<Error> make_feature_level_error(std::string_view feature,
                                                             std::uint32_t feature_level);

}  // namespace ramvol
