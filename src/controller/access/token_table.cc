#include "controller/access/token_table.h"

#include "auth/claims_codec.h"

namespace ramvol {

TokenTable::Entry* TokenTable::insert_entry(const control::TokenRecord& record) {
  const std::optional<Claims> claims = decode_claims(to_bytes(record.claims()));
  if (!claims || entries_.contains(claims->token_id)) {
    return nullptr;
  }
  record_bytes_ += record.ByteSizeLong();
  ids_by_request_key_[record.request_key()] = claims->token_id;
  ids_by_scope_.emplace(claims->tenant_id, claims->volume_id, claims->token_id);
  if (!claims->parent_ids.empty()) {
    ++derived_counts_[claims->tenant_id];
  }
  return &(entries_[claims->token_id] = {*claims, record});
}

void TokenTable::load_record(RecordLocation location, const control::TokenRecord& record) {
  if (Entry* entry = insert_entry(record)) {
    entry->location = location;
  }
}

void TokenTable::add_record(const control::TokenRecord& record) {
  if (Entry* entry = insert_entry(record)) {
    control::RootRecord root_record;
    *root_record.mutable_token() = record;
    store_.put_record(entry->location, root_record.SerializeAsString());
  }
}

void TokenTable::erase_token(TokenId token_id) {
  Entry entry = std::move(entries_.extract(token_id).mapped());
  const Claims& claims = entry.claims;
  record_bytes_ -= entry.record.ByteSizeLong();
  ids_by_request_key_.erase(entry.record.request_key());
  ids_by_scope_.erase({claims.tenant_id, claims.volume_id, token_id});
  if (!claims.parent_ids.empty() && --derived_counts_[claims.tenant_id] == 0) {
    derived_counts_.erase(claims.tenant_id);
  }
  store_.erase_record(entry.location);
}

const TokenTable::Entry* TokenTable::find_token(TokenId token_id) const {
  const auto entry = entries_.find(token_id);
  return entry != entries_.end() ? &entry->second : nullptr;
}

const TokenTable::Entry* TokenTable::find_by_request_key(std::uint64_t request_key) const {
  const auto entry = ids_by_request_key_.find(request_key);
  return entry != ids_by_request_key_.end() ? find_token(entry->second) : nullptr;
}

std::vector<const TokenTable::Entry*> TokenTable::list_tokens(
    TenantId tenant_id, std::optional<VolumeId> volume_id) const {
  std::vector<const Entry*> tokens;
  const auto end = ids_by_scope_.upper_bound(
      {tenant_id, volume_id.value_or(VolumeId{UINT64_MAX}), TokenId{UINT64_MAX}});
  for (auto scope =
           ids_by_scope_.lower_bound({tenant_id, volume_id.value_or(VolumeId{}), kNoToken});
       scope != end; ++scope) {
    tokens.push_back(find_token(std::get<TokenId>(*scope)));
  }
  return tokens;
}

std::size_t TokenTable::count_derived_tokens(TenantId tenant_id) const {
  const auto count = derived_counts_.find(tenant_id);
  return count != derived_counts_.end() ? count->second : 0;
}

}  // namespace ramvol
