// The principals of the requests that gateways forward. The root leader has no connection to such a
// caller that a revocation could close, so it checks the credential itself. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/principal.h"
#include "controller/access/access_table.h"

namespace ramvol {

class ForwardedCallers {
 public:
  explicit ForwardedCallers(const AccessTable& table) : table_(table) {}

  // Returns a principal without any right if `caller` has no valid identity.
  Principal decode_caller(const control::Caller& caller);

  // Returns false if the token is revoked, or if its key or the secret has been replaced. The
  // gateway checks the expiry.
  bool is_credential_valid(const Claims& claims);

 private:
  void load_keys();

  const AccessTable& table_;
  std::optional<std::uint64_t> table_version_;  // Of the members below.
  std::optional<TokenKey> token_key_;
  std::optional<KeyId> secret_id_;
  std::optional<KeyId> next_secret_id_;
  // Opening a ticket costs more than the rest of a lookup.
  absl::flat_hash_map<std::string, Principal> principals_by_ticket_;
};

}  // namespace ramvol
