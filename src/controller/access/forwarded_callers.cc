#include "controller/access/forwarded_callers.h"

#include <utility>

#include "auth/ticket.h"

namespace ramvol {

void ForwardedCallers::load_keys() {
  if (std::exchange(table_version_, table_.get_version()) == table_.get_version()) {
    return;
  }
  const auto compute_id = [](const std::string& bytes) {
    const std::optional<Key> secret = decode_secret(bytes);
    return secret ? std::optional(compute_key_id(*secret)) : std::nullopt;
  };
  const control::ClusterSecrets& secrets = table_.get_entry(kSecretsEntryId).secrets();
  secret_id_ = compute_id(secrets.secret());
  next_secret_id_ = compute_id(secrets.next_secret());
  token_key_ = table_.find_token_key();
}

Principal ForwardedCallers::decode_caller(const control::Caller& caller) {
  constexpr std::size_t kMaxCachedTicketCount = 4096;
  if (!caller.has_ticket()) {
    Principal principal = caller.has_cluster_secret() ? Principal::make_node()
                          : caller.has_volume_id()
                              ? Principal::make_volume_holder(VolumeId{caller.volume_id()},
                                                              /*is_read_only=*/true)
                              : Principal{};
    principal.claims.key_id = KeyId{caller.key_id()};
    return principal;
  }
  if (const auto entry = principals_by_ticket_.find(caller.ticket());
      entry != principals_by_ticket_.end()) {
    return entry->second;
  }
  load_keys();
  const auto credential = token_key_ ? open_ticket(*token_key_, caller.ticket()) : std::nullopt;
  if (!credential) {
    return {};
  }
  if (principals_by_ticket_.size() >= kMaxCachedTicketCount) {
    principals_by_ticket_.clear();
  }
  return principals_by_ticket_[caller.ticket()] = credential->principal;
}

bool ForwardedCallers::is_credential_valid(const Claims& claims) {
  load_keys();
  if (claims.token_id == kNoToken) {
    return claims.role != Role::kNone &&
           (!secret_id_ || claims.key_id == secret_id_ || claims.key_id == next_secret_id_);
  }
  return token_key_ && token_key_->key_id == claims.key_id &&
         !find_revoked_id(claims, std::bind_front(&AccessTable::is_revoked, &table_));
}

}  // namespace ramvol
