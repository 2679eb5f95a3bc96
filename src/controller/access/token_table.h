// The tokens that the root has issued, for `token list` and `token revoke`. No node needs them to
// check a token, and a record does not have its token's key. Not thread-safe.
#pragma once

#include <map>
#include <set>

#include "base/principal.h"
#include "control/records.pb.h"
#include "controller/state/record_store.h"

namespace ramvol {

class TokenTable {
 public:
  struct Entry {
    Claims claims;
    control::TokenRecord record;
    RecordLocation location;
  };

  explicit TokenTable(RecordStore& store) : store_(store) {}

  void load_record(RecordLocation location, const control::TokenRecord& record);
  // Does nothing if the token is known.
  void add_record(const control::TokenRecord& record);
  void erase_token(TokenId token_id);

  [[nodiscard]] const std::map<TokenId, Entry>& get_entries() const { return entries_; }
  [[nodiscard]] std::uint64_t get_record_bytes() const { return record_bytes_; }
  // These return null if there is none.
  [[nodiscard]] const Entry* find_token(TokenId token_id) const;
  [[nodiscard]] const Entry* find_by_request_key(std::uint64_t request_key) const;

  // Returns the tenant's tokens for `volume_id`, or with nothing all its tokens.
  [[nodiscard]] std::vector<const Entry*> list_tokens(
      TenantId tenant_id, std::optional<VolumeId> volume_id = std::nullopt) const;

  // Returns how many of the tenant's tokens were created with a token.
  [[nodiscard]] std::size_t count_derived_tokens(TenantId tenant_id) const;

 private:
  // Returns null if the record is malformed or its token is known.
  Entry* insert_entry(const control::TokenRecord& record);

  RecordStore& store_;
  std::map<TokenId, Entry> entries_;
  std::map<std::uint64_t, TokenId> ids_by_request_key_;
  std::set<std::tuple<TenantId, VolumeId, TokenId>> ids_by_scope_;
  std::map<TenantId, std::size_t> derived_counts_;  // Has no zeros.
  std::uint64_t record_bytes_ = 0;
};

}  // namespace ramvol
