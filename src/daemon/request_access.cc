#include "daemon/request_access.h"

#include "auth/authorization.h"

namespace ramvol {
namespace {

// A kind of request that is missing here needs the cluster secret.
Action get_action(RequestType type) {
  switch (type) {
    case RequestType::kProbe:
    case RequestType::kRead:
    case RequestType::kCachedRead:
    case RequestType::kRenewReader:
    case RequestType::kPollNodeRenewal:
    case RequestType::kWatch:
    case RequestType::kReportFiles:
    case RequestType::kPollSession:
    case RequestType::kPollLease:
      return Action::kReadContent;
    case RequestType::kWrite:
    case RequestType::kGrant:
    case RequestType::kRenew:
    case RequestType::kRelease:
    case RequestType::kAwaitReaders:
    case RequestType::kListRegisteredStreams:
    case RequestType::kListHolds:
      return Action::kWriteContent;
    case RequestType::kVerify:
    case RequestType::kGetVerifyReport:
    case RequestType::kSalvage:
      return Action::kRead;
    case RequestType::kSeal:
    case RequestType::kSealByHolder:
    case RequestType::kRetireByHolder:
      return Action::kWrite;
    default:
      return Action::kChangeCluster;
  }
}

// The comparison takes the same time wherever the keys differ.
bool is_valid_key(const Principal& principal, VolumeId volume_id, VolumeAccess access,
                  const VolumeKey& key) {
  if (!principal.derive_volume_key) {
    return false;
  }
  const VolumeKey expected_key = principal.derive_volume_key(volume_id, access);
  return ((expected_key.high ^ key.high) | (expected_key.low ^ key.low)) == 0;
}

std::optional<VolumeAccess> consume_volume_key(const Principal& principal, VolumeId volume_id,
                                               Bytes& trailer) {
  if (trailer.size() < sizeof(VolumeKey)) {
    return std::nullopt;
  }
  const auto key = load_record<VolumeKey>(trailer.last(sizeof(VolumeKey)));
  trailer = trailer.first(trailer.size() - sizeof(VolumeKey));
  for (const VolumeAccess access : {VolumeAccess::kWrite, VolumeAccess::kRead}) {
    if (is_valid_key(principal, volume_id, access, key)) {
      return access;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<VolumeAccess> authorize_request(const Principal& principal,
                                              const ClientRequest& request, Bytes& trailer) {
  const Claims& claims = principal.claims;
  const Action action = get_action(request.type);
  Resource resource{.volume_id = request.volume_id};
  VolumeAccess access = claims.is_read_only ? VolumeAccess::kRead : VolumeAccess::kWrite;
  if ((request.flags & ClientRequest::kIsLayerRead) != 0 &&
      (request.type == RequestType::kRead || request.type == RequestType::kCachedRead ||
       request.type == RequestType::kProbe)) {
    access = VolumeAccess::kLayerRead;
    resource = {.has_volume_key =
                    is_valid_key(principal, request.volume_id, access, request.attachment_id)};
  } else if (claims.role == Role::kTenant) {
    const auto key_access = consume_volume_key(principal, request.volume_id, trailer);
    const bool is_read = action == Action::kReadContent || action == Action::kRead;
    resource.has_volume_key = key_access == VolumeAccess::kWrite || (key_access && is_read);
    access = key_access.value_or(VolumeAccess::kRead);
  }
  return !is_root_volume(request.volume_id) && is_authorized(claims, action, resource)
             ? std::optional(access)
             : std::nullopt;
}

VolumeKey find_presented_key(const Principal& principal, const ClientRequest& request, Bytes body) {
  if ((request.flags & ClientRequest::kIsLayerRead) != 0) {
    return request.attachment_id;
  }
  return principal.claims.role == Role::kTenant
             ? load_record<VolumeKey>(body.last(sizeof(VolumeKey)))
             : VolumeKey{};
}

bool is_cache_request_authorized(const Principal& caller, const NodeCacheRequest& request) {
  const ClientRequest read{.volume_id = request.volume_id,
                           .attachment_id = request.volume_key,
                           .type = RequestType::kRead,
                           .flags = request.has_flag(NodeCacheRequest::kIsLayerRead)
                                        ? ClientRequest::kIsLayerRead
                                        : std::uint8_t{}};
  Bytes trailer = get_record_bytes(request.volume_key);
  return authorize_request(caller, read, trailer).has_value();
}

}  // namespace ramvol
