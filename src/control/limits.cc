#include "control/limits.h"

#include <absl/strings/escaping.h>

#include <cmath>

#include "base/error.h"
#include "base/units.h"
#include "control/encoding.h"

namespace ramvol {

Result<void> validate_node_names(std::string_view name, std::string_view failure_domain) {
  RAMVOL_RETURN_IF_ERROR(validate_name("node name", name, kMaxNodeNameLength));
  return validate_name("failure domain", failure_domain, kMaxNodeNameLength);
}

Result<void> validate_volume_name(std::string_view name) {
  return validate_name("volume name", name, kMaxVolumeNameLength);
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
  if (parameters.ttl != Duration::zero() &&
      (parameters.ttl < kMinTtl || parameters.ttl > kMaxTtl)) {
    return make_error(ErrorCode::kInvalidArgument, "ttl={}s is outside the range {} to {}",
                      to_seconds(parameters.ttl), format_duration(kMinTtl),
                      format_duration(kMaxTtl));
  }
  return {};
}

Result<void> validate_create_request(const control::CreateVolumeRequest& request) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(request.label().name()));
  if (!request.near_node().empty()) {
    RAMVOL_RETURN_IF_ERROR(validate_name("near node", request.near_node(), kMaxNodeNameLength));
  }
  if (request.near_addresses_size() > kMaxNearAddressCount) {
    return make_error(ErrorCode::kInvalidArgument, "near_address_count={} exceeds {}",
                      request.near_addresses_size(), kMaxNearAddressCount);
  }
  return validate_volume_parameters(decode_record<VolumeParameters>(request.parameters()));
}

Result<void> validate_upgrade_request(const control::StartUpgradeRequest& request) {
  const std::string& path = request.daemon_path();
  if (!path.starts_with('/') || path.size() > kMaxDaemonPathLength ||
      path.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "daemon_path=\"{}\" is not an absolute path of at most {} bytes",
                      absl::CHexEscape(path.substr(0, kMaxDaemonPathLength)), kMaxDaemonPathLength);
  }
  if (!std::isfinite(request.nodes_per_second()) || request.nodes_per_second() < kMinUpgradeRate) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nodes_per_second={} is not a finite number of at least {}",
                      request.nodes_per_second(), kMinUpgradeRate);
  }
  return {};
}

}  // namespace ramvol
