#include "backup/manifest.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>
#include <set>

#include "auth/claims_codec.h"
#include "base/error.h"
#include "control/limits.h"
#include "wire/layers.h"

namespace ramvol {

// The names of these fields are part of the format.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ImageSummary, page_count, file_bytes, digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupVolume, id, name, is_block, is_sealed,
                                   is_possibly_incomplete, size_bytes, ttl_ns, layer_ids, image)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupKey, key, volume_id, ttl_ns, has_unrestricted_publisher,
                                   publisher_patterns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupTenant, name, has_quota, quota_bytes, volumes, keys)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackupManifest, backup_id, tenants)

namespace {

constexpr std::string_view kManifestMagic = "ramvol-backup";

Result<void> check_manifest(bool is_valid, std::string_view problem, std::uint64_t volume_id) {
  return is_valid ? Result<void>()
                  : make_error(ErrorCode::kInvalidArgument, "volume_id={} {}", volume_id, problem);
}

Result<void> check_unique_name(std::set<std::string>& names, const std::string& name) {
  return names.insert(name).second
             ? Result<void>()
             : make_error(ErrorCode::kInvalidArgument, "name={} occurs twice", name);
}

Result<void> validate_backup_volume(const BackupVolume& volume,
                                    const std::set<std::uint64_t>& layer_ids) {
  RAMVOL_RETURN_IF_ERROR(
      validate_volume_parameters({volume.size_bytes, Duration(volume.ttl_ns),
                                  volume.is_block ? VolumeKind::kBlock : VolumeKind::kFiles}));
  RAMVOL_RETURN_IF_ERROR(
      check_manifest(volume.image.page_count <= divide_rounding_up(volume.size_bytes, kPageSize),
                     "has more pages than its size allows", volume.id));
  return check_manifest(
      volume.layer_ids.size() <= (volume.is_block ? 0 : kMaxLayerCount) &&
          std::ranges::all_of(volume.layer_ids,
                              [&](std::uint64_t id) { return layer_ids.contains(id); }),
      "has too many layers, or one that is no earlier sealed files volume", volume.id);
}

// `volume_ids` has those of the earlier tenants.
Result<void> validate_backup_tenant(const BackupTenant& tenant,
                                    std::set<std::uint64_t>& volume_ids) {
  std::set<std::string> names;
  std::set<std::uint64_t> layer_ids;
  for (const BackupVolume& volume : tenant.volumes) {
    RAMVOL_RETURN_IF_ERROR(
        check_manifest(volume_ids.insert(volume.id).second, "occurs twice", volume.id));
    RAMVOL_RETURN_IF_ERROR(validate_backup_volume(volume, layer_ids));
    if (!volume.name.empty()) {
      RAMVOL_RETURN_IF_ERROR(validate_volume_name(volume.name));
      RAMVOL_RETURN_IF_ERROR(check_unique_name(names, volume.name));
    }
    if (volume.is_sealed && !volume.is_block) {
      layer_ids.insert(volume.id);
    }
  }
  names.clear();
  for (const BackupKey& key : tenant.keys) {
    control::PublishCacheRequest publication;
    publication.set_key(key.key);
    publication.set_ttl_ns(key.ttl_ns);
    RAMVOL_RETURN_IF_ERROR(validate_publish_request(publication));
    RAMVOL_RETURN_IF_ERROR(check_unique_name(names, key.key));
    RAMVOL_RETURN_IF_ERROR(validate_patterns({.write_patterns = key.publisher_patterns}));
    RAMVOL_RETURN_IF_ERROR(check_manifest(layer_ids.erase(key.volume_id) == 1,
                                          "has two keys, or is no sealed files volume",
                                          key.volume_id));
  }
  return {};
}

// Returns the body.
Result<std::string_view> check_manifest_header(std::string_view text) {
  const std::string_view line = text.substr(0, std::min<std::size_t>(text.find('\n'), 100));
  const std::vector<std::string> fields = absl::StrSplit(std::string(line), ' ');
  std::uint32_t version = 0;
  if (fields.size() < 2 || fields[0] != kManifestMagic || !absl::SimpleAtoi(fields[1], &version)) {
    return make_error(ErrorCode::kInvalidArgument, "it does not start with \"{}\" and a version",
                      kManifestMagic);
  }
  if (version != kBackupFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has format_version={}, and this release reads only version {}", version,
                      kBackupFormatVersion);
  }
  const std::string_view body = text.substr(std::min(text.size(), line.size() + 1));
  if (std::uint64_t length = 0;
      fields.size() < 3 || (absl::SimpleAtoi(fields[2], &length) && body.size() < length)) {
    return make_error(ErrorCode::kInvalidArgument, "it is truncated after {} bytes", text.size());
  }
  if (text != add_manifest_header(body)) {
    return make_error(ErrorCode::kInvalidArgument, "it is damaged: its checksum does not match");
  }
  return body;
}

// The conversion of a floating-point number that is out of range would be undefined.
bool has_only_integers(const nlohmann::json& document) {
  for (std::vector<const nlohmann::json*> stack = {&document}; !stack.empty();) {
    const nlohmann::json& value = *stack.back();
    stack.pop_back();
    if (value.is_number_float()) {
      return false;
    }
    if (value.is_structured()) {
      for (const nlohmann::json& element : value) {
        stack.push_back(&element);
      }
    }
  }
  return true;
}

}  // namespace

std::string add_manifest_header(std::string_view body) {
  return fmt::format("{} {} {} {:08x}\n{}", kManifestMagic, kBackupFormatVersion, body.size(),
                     compute_crc32c(to_bytes(body)), body);
}

std::string encode_manifest(const BackupManifest& manifest) {
  return add_manifest_header(nlohmann::json(manifest).dump(1) + "\n");
}

Result<BackupManifest> decode_manifest(std::string_view text) {
  const Result<std::string_view> body = check_manifest_header(text);
  RAMVOL_RETURN_IF_ERROR(body);
  BackupManifest manifest;
  try {
    const nlohmann::json document = nlohmann::json::parse(*body);
    if (!has_only_integers(document)) {
      return make_error(ErrorCode::kInvalidArgument, "it has a number that is no integer");
    }
    document.get_to(manifest);
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "it is malformed: {}", exception.what());
  }
  std::set<std::string> tenant_names;
  std::set<std::uint64_t> volume_ids;
  for (const BackupTenant& tenant : manifest.tenants) {
    RAMVOL_RETURN_IF_ERROR(validate_tenant_name(tenant.name));
    RAMVOL_RETURN_IF_ERROR(check_unique_name(tenant_names, tenant.name));
    RAMVOL_RETURN_IF_ERROR(validate_backup_tenant(tenant, volume_ids));
  }
  return manifest;
}

}  // namespace ramvol
