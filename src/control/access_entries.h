// The access table holds what every node needs to check a credential without the root: the key ring
// and the revocations. It also keeps the tenants for `cluster recover-root`. The root changes it,
// and each node has a copy in its segment. docs/design/credentials.md describes the protocol.
#pragma once

#include <algorithm>
#include <optional>

#include "base/key_ring.h"
#include "base/principal.h"
#include "control/encoding.h"

namespace ramvol {

// Every other entry has the id of a token or a tenant.
inline constexpr std::uint64_t kSecretsEntryId = 1;
inline constexpr std::uint64_t kTokenKeyEntryId = 2;
inline constexpr std::uint64_t kVersionEntryId = 3;  // Only in the root's records. Has no body.

// Returns the first of the ids that `claims` depend on for which is_revoked(id) is true.
template <typename Predicate>
std::optional<std::uint64_t> find_revoked_id(const Claims& claims, const Predicate& is_revoked) {
  for (const std::uint64_t id : {get_value(claims.tenant_id), get_value(claims.token_id)}) {
    if (id != 0 && is_revoked(id)) {
      return id;
    }
  }
  const auto parent = std::ranges::find_if(
      claims.parent_ids, [&](TokenId parent_id) { return is_revoked(get_value(parent_id)); });
  return parent != claims.parent_ids.end() ? std::optional(get_value(*parent)) : std::nullopt;
}

inline std::optional<Key> decode_secret(const std::string& bytes) {
  return bytes.empty() ? std::nullopt : std::optional(decode_record<Key>(bytes));
}

inline std::int64_t encode_wall_time(WallTime time) { return time.time_since_epoch().count(); }
inline WallTime decode_wall_time(std::int64_t seconds) {
  return WallTime(std::chrono::seconds(seconds));
}

}  // namespace ramvol
