#include "control/limits.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/error.h"
#include "base/units.h"
#include "control/encoding.h"
#include "wire/layers.h"

namespace ramvol {
namespace {

bool has_hexadecimal_digits(std::string_view name, std::string_view prefix,
                            std::size_t digit_count) {
  return name.starts_with(prefix) && name.size() >= prefix.size() + digit_count &&
         std::ranges::all_of(name.substr(prefix.size(), digit_count), absl::ascii_isxdigit);
}

Result<void> validate_random_name(const control::VolumeLabel& label) {
  constexpr std::size_t kDigitCount = 16;
  const std::string_view prefix =
      label.output_name().empty() ? kCloneNamePrefix : kUnpublishedNamePrefix;
  if (label.name().size() != prefix.size() + kDigitCount ||
      !has_hexadecimal_digits(label.name(), prefix, kDigitCount)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume={} must be named \"{}\" and {} hexadecimal digits", label.name(),
                      prefix, kDigitCount);
  }
  return {};
}

Result<void> validate_clone_source(const control::CloneSource& source) {
  if (source.cache_keys_size() > kMaxCacheKeyCount) {
    return make_error(ErrorCode::kInvalidArgument, "cache_key_count={} exceeds the limit of {}",
                      source.cache_keys_size(), kMaxCacheKeyCount);
  }
  RAMVOL_RETURN_IF_ERROR(
      validate_cache_keys({source.cache_keys().begin(), source.cache_keys().end()}));
  if (!source.first_key().empty()) {
    RAMVOL_RETURN_IF_ERROR(validate_cache_key(source.first_key()));
  }
  if (!source.layer_ids().empty() &&
      (source.size_bytes() == 0 || source.layer_ids_size() > static_cast<int>(kMaxLayerCount))) {
    return make_error(ErrorCode::kInvalidArgument, "layer_count={} exceeds {}, or size_bytes is 0",
                      source.layer_ids_size(), kMaxLayerCount);
  }
  if (!source.parent_name().empty()) {
    RAMVOL_RETURN_IF_ERROR(validate_volume_name(source.parent_name()));
  }
  return source.size_bytes() == 0 ? Result<void>()
                                  : validate_volume_parameters({.size_bytes = source.size_bytes()});
}

}  // namespace

Result<void> validate_node_names(std::string_view name, std::string_view failure_domain) {
  RAMVOL_RETURN_IF_ERROR(validate_name("node name", name, kMaxNodeNameLength));
  return validate_name("failure domain", failure_domain, kMaxNodeNameLength);
}

Result<void> validate_volume_name(std::string_view name) {
  return validate_name("volume name", name, kMaxVolumeNameLength);
}

bool is_generated_name(std::string_view name) {
  constexpr std::size_t kMinDigitCount = 13;
  return std::ranges::any_of(
      std::array{kCloneNamePrefix, kUnpublishedNamePrefix, kLayerNamePrefix, kReplacedNamePrefix},
      [&](std::string_view prefix) {
        return has_hexadecimal_digits(name, prefix, kMinDigitCount);
      });
}

Result<void> validate_new_volume_name(std::string_view name) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(name));
  if (is_generated_name(name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume name={} has the form of a name that ramvol generates, which is "
                      "reserved; choose another name",
                      name);
  }
  return {};
}

bool has_random_name(const control::CreateVolumeRequest& request) {
  return !request.label().output_name().empty() ||
         (request.has_source() && request.source().parent_name().empty() &&
          request.source().layer_ids().empty());
}

Result<void> validate_tenant_name(std::string_view name) {
  return validate_name("tenant name", name, kMaxTenantNameLength);
}

Result<void> validate_cache_key(std::string_view key) {
  return validate_name("cache key", key, kMaxVolumeNameLength, /*allows_slash=*/true);
}

Result<void> validate_cache_keys(const std::vector<std::string>& keys) {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const std::string_view key = keys[index];
    if (index == 0 && is_key_prefix(key)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "cache key \"{}\" is the key to publish, so only a later one may end in '*'",
          absl::CHexEscape(keys[index]));
    }
    if (key == "*") {
      return make_error(ErrorCode::kInvalidArgument,
                        "fallback key \"*\" needs a prefix before '*', as in \"deps/*\"");
    }
    RAMVOL_RETURN_IF_ERROR(
        validate_cache_key(is_key_prefix(key) ? key.substr(0, key.size() - 1) : key));
  }
  return {};
}

Result<void> validate_ttl(Duration ttl) {
  if (ttl != Duration::zero() && (ttl < kMinTtl || ttl > kMaxTtl)) {
    return make_error(ErrorCode::kInvalidArgument, "ttl={}s is outside the range {} to {}",
                      to_seconds(ttl), format_duration(kMinTtl), format_duration(kMaxTtl));
  }
  return {};
}

Result<void> validate_volume_parameters(const VolumeParameters& parameters) {
  if (parameters.kind != VolumeKind::kFiles && parameters.kind != VolumeKind::kBlock) {
    return make_error(ErrorCode::kInvalidArgument, "kind={} is neither files nor block",
                      get_value(parameters.kind));
  }
  const bool is_block = parameters.kind == VolumeKind::kBlock;
  const std::uint64_t min_bytes = is_block ? kMinBlockVolumeBytes : kMinFilesVolumeBytes;
  if (parameters.size_bytes < min_bytes || parameters.size_bytes > kMaxVolumeBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes={} is outside the range of a {} volume, {} to {}",
                      parameters.size_bytes, is_block ? "block" : "files", format_size(min_bytes),
                      format_size(kMaxVolumeBytes));
  }
  return validate_ttl(parameters.ttl);
}

Result<void> validate_create_request(const control::CreateVolumeRequest& request) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(request.label().name()));
  if (has_random_name(request)) {
    RAMVOL_RETURN_IF_ERROR(validate_random_name(request.label()));
  }
  if (!request.near_node().empty()) {
    RAMVOL_RETURN_IF_ERROR(validate_name("near node", request.near_node(), kMaxNodeNameLength));
  }
  if (request.near_addresses_size() > kMaxNearAddressCount) {
    return make_error(ErrorCode::kInvalidArgument, "near_address_count={} exceeds {}",
                      request.near_addresses_size(), kMaxNearAddressCount);
  }
  int job_key_count = 0;
  for (const control::CacheKeyList& list : request.job_caches()) {
    job_key_count += list.keys_size();
  }
  if (job_key_count > kMaxJobCacheKeyCount) {
    return make_error(ErrorCode::kInvalidArgument, "job_key_count={} exceeds {}", job_key_count,
                      kMaxJobCacheKeyCount);
  }
  const auto parameters = decode_record<VolumeParameters>(request.parameters());
  if (parameters != VolumeParameters{parameters.size_bytes, parameters.ttl, parameters.kind}) {
    return make_error(ErrorCode::kInvalidArgument, "only the size, ttl and kind may be requested");
  }
  RAMVOL_RETURN_IF_ERROR(validate_volume_parameters(parameters));
  return request.has_source() ? validate_clone_source(request.source()) : Result<void>();
}

Result<void> validate_publish_request(const control::PublishCacheRequest& request) {
  RAMVOL_RETURN_IF_ERROR(validate_cache_key(request.key()));
  if (request.ttl_ns() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "cache key={} needs a ttl", request.key());
  }
  return validate_ttl(Duration(request.ttl_ns()));
}

Result<void> validate_output_request(const control::CreateVolumeRequest& request) {
  const std::string& name = request.label().output_name();
  RAMVOL_RETURN_IF_ERROR(validate_new_volume_name(name));
  if (request.has_source() || request.accepts_existing() ||
      decode_record<VolumeParameters>(request.parameters()).ttl == 0s) {
    return make_error(ErrorCode::kInvalidArgument,
                      "output={} must be a new, empty volume with a ttl", name);
  }
  return {};
}

Result<void> validate_upgrade_request(const control::StartUpgradeRequest& request) {
  const std::string& path = request.daemon_path();
  if (!path.starts_with('/') || path.size() > kMaxDaemonPathLength ||
      path.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "daemon_path=\"{}\" is not an absolute path of at most {} bytes",
                      absl::CHexEscape(path.substr(0, kMaxDaemonPathLength)), kMaxDaemonPathLength);
  }
  // The path is stored, logged and shown by the monitor. A directory may be named after a digest.
  if (const std::string name = path.substr(path.rfind('/'));
      redact_tokens(path) != path || redact_credentials(name) != name) {
    return make_error(ErrorCode::kInvalidArgument,
                      "daemon_path=\"{}\" looks like a token or a secret; give the path of ramvold",
                      absl::CHexEscape(path));
  }
  if (!std::isfinite(request.nodes_per_second()) || request.nodes_per_second() < kMinUpgradeRate) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nodes_per_second={} is not a finite number of at least {}",
                      request.nodes_per_second(), kMinUpgradeRate);
  }
  return {};
}

tl::unexpected<Error> make_feature_level_error(std::string_view feature,
                                               std::uint32_t feature_level) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{} needs a cluster with feature_level={}; upgrade every daemon, and run "
                    "`ramvol cluster upgrade --finalize`",
                    feature, feature_level);
}

}  // namespace ramvol
