#include "root/limits.h"

#include "base/error.h"
#include "base/units.h"

namespace ramvol {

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

}  // namespace ramvol
