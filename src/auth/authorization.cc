#include "auth/authorization.h"

#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.h"

namespace ramvol {
namespace {

bool is_write(Action action) { return action == Action::kWriteContent || action == Action::kWrite; }

bool matches_any_pattern(const std::vector<std::string>& patterns, std::string_view name) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return matches_pattern(pattern, name); });
}

bool is_name_authorized(const Claims& claims, Action action, const Resource& resource) {
  if (resource.has_volume_key) {
    return true;
  }
  if (resource.tenant_id != claims.tenant_id || resource.name.empty()) {
    return false;
  }
  if (!claims.has_patterns()) {
    return true;
  }
  if (resource.owner_id) {
    return resource.owner_id == claims.token_id;
  }
  return matches_any_pattern(claims.write_patterns, resource.name) ||
         (!is_write(action) && matches_any_pattern(claims.read_patterns, resource.name));
}

bool is_tenant_token_authorized(const Claims& claims, Action action, const Resource& resource) {
  switch (action) {
    case Action::kReadContent:
    case Action::kWriteContent:
    case Action::kLookUp:
    case Action::kRead:
    case Action::kWrite:
      return is_name_authorized(claims, action, resource);
    case Action::kUseTenant:
      return resource.tenant_id == claims.tenant_id;
    case Action::kAccessAllNames:
      return resource.tenant_id == claims.tenant_id && !claims.has_patterns();
    default:
      return false;
  }
}

bool is_volume_token_authorized(const Claims& claims, Action action, const Resource& resource) {
  const bool is_own_volume = resource.volume_id == claims.volume_id;
  switch (action) {
    case Action::kReadContent:
      return is_own_volume || resource.has_volume_key;
    case Action::kWriteContent:
      return is_own_volume && !claims.is_read_only;
    case Action::kLookUp:
      return is_own_volume;
    default:
      return false;
  }
}

std::string describe_refusal(const Claims& claims, Action action, const Resource& resource) {
  if (claims.role == Role::kVolume) {
    return "a token gives access only to the content of its own volume; this request needs the "
           "cluster secret or the token of a tenant";
  }
  if (claims.role != Role::kTenant || action == Action::kInspectCluster ||
      action == Action::kChangeCluster) {
    return "this request needs the cluster secret, not a token";
  }
  const std::string token = "token=" + format_token_id(claims.token_id);
  if (resource.tenant_id != claims.tenant_id) {
    return token + " gives access only to its own tenant";
  }
  if (action == Action::kAccessAllNames) {
    return token + " has patterns, and this request needs a token without any";
  }
  const std::string name = absl::CHexEscape(std::string(resource.name));
  if (resource.owner_id) {
    return fmt::format("volume={} is private to another credential than {}", name, token);
  }
  return fmt::format("{} may not {} name={}; it has read_patterns=[{}] and write_patterns=[{}]",
                     token, is_write(action) ? "write" : "read", name,
                     fmt::join(claims.read_patterns, ", "), fmt::join(claims.write_patterns, ", "));
}

}  // namespace

bool is_authorized(const Claims& claims, Action action, const Resource& resource) {
  switch (claims.role) {
    case Role::kNode:
      return true;
    case Role::kOperator:
      return action != Action::kChangeCluster;
    case Role::kTenant:
      return is_tenant_token_authorized(claims, action, resource);
    case Role::kVolume:
      return is_volume_token_authorized(claims, action, resource);
    default:
      return false;
  }
}

Result<void> authorize(const Claims& claims, Action action, const Resource& resource) {
  if (is_authorized(claims, action, resource)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "{}", describe_refusal(claims, action, resource));
}

// The leftmost match of each literal part leaves the longest rest, so no backtracking is needed.
bool matches_pattern(std::string_view pattern, std::string_view name) {
  const std::size_t first_star = pattern.find('*');
  if (first_star == std::string_view::npos) {
    return pattern == name;
  }
  if (!name.starts_with(pattern.substr(0, first_star))) {
    return false;
  }
  name.remove_prefix(first_star);
  pattern.remove_prefix(first_star + 1);
  for (std::size_t star = pattern.find('*'); star != std::string_view::npos;
       star = pattern.find('*')) {
    const std::size_t position = name.find(pattern.substr(0, star));
    if (position == std::string_view::npos) {
      return false;
    }
    name.remove_prefix(position + star);
    pattern.remove_prefix(star + 1);
  }
  return name.ends_with(pattern);
}

std::string format_token_id(TokenId token_id) { return fmt::format("{:016x}", token_id); }

std::string format_expiry(WallTime time) {
  std::tm fields{};
  const std::time_t seconds = time.time_since_epoch().count();
  return time == kNoExpiry || gmtime_r(&seconds, &fields) == nullptr
             ? "never"
             : fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fields);
}

std::string format_claims(const Claims& claims) {
  if (claims.role == Role::kNode) {
    return "cluster-secret";
  }
  return claims.token_id != kNoToken ? "token:" + format_token_id(claims.token_id)
                                     : fmt::format("volume-token:{}", claims.volume_id);
}

}  // namespace ramvol
