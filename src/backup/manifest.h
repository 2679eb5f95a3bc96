// What a backup contains. docs/design/backups.md has the format.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "backup/page_image.h"
#include "base/time.h"

namespace ramvol {

inline constexpr std::uint32_t kBackupFormatVersion = 1;
inline constexpr std::size_t kMaxManifestBytes = 256 * kMiB;

struct BackupVolume {
  std::uint64_t id = 0;  // In the original cluster. It names the image.
  std::string name;      // Empty if it was deleted, and remains as a layer or a version.
  bool is_block = false;
  bool is_sealed = false;
  bool is_possibly_incomplete = false;
  std::uint64_t size_bytes = 0;
  std::int64_t ttl_ns = 0;
  std::vector<std::uint64_t> layer_ids;
  ImageSummary image;
};

struct BackupKey {
  std::string key;
  std::uint64_t volume_id = 0;
  std::int64_t ttl_ns = 0;
  // For prefix fallbacks. See control::CachePublisher.
  bool has_unrestricted_publisher = false;
  std::vector<std::string> publisher_patterns;
};

struct BackupTenant {
  std::string name;
  bool has_quota = false;
  std::uint64_t quota_bytes = 0;
  std::vector<BackupVolume> volumes;  // A layer precedes its clones.
  std::vector<BackupKey> keys;        // In the order of their publication.
};

struct BackupManifest {
  std::uint64_t backup_id = 0;  // Random.
  std::vector<BackupTenant> tenants;
};

std::string encode_manifest(const BackupManifest& manifest);

// `text` is untrusted. Every name and limit of the result is valid, and every id of a layer or a
// version is that of an earlier sealed files volume of the same tenant.
Result<BackupManifest> decode_manifest(std::string_view text);

// Returns `body` with the first line of a manifest.
std::string add_manifest_header(std::string_view body);

}  // namespace ramvol
