// Creates, lists, revokes and forgets tokens. Each change is idempotent. Not thread-safe.
#pragma once

#include "auth/credential.h"
#include "controller/controller_context.h"

namespace ramvol {

// Generates the key if the cluster has none yet.
TokenKey acquire_token_key(ControllerContext& context);
// Ends every token.
TokenKey replace_token_key(ControllerContext& context);

// Records a token with `claims`, after it has set their id and key id.
Credential issue_token(ControllerContext& context, Claims claims, control::TokenRecord record = {});

// The new token has no right that `caller` lacks, and does not outlive the caller's token.
Result<control::IssuedToken> create_token(ControllerContext& context, const Claims& caller,
                                          TenantId tenant_id,
                                          const control::CreateTokenRequest& request);

// The holder of a token sees that token and those that were created with it. Leaves out expired
// tokens.
control::TokenPage list_tokens_after(ControllerContext& context, const Claims& caller,
                                     TokenId previous_id);

// The holder of a token can revoke only those that were created with it. An operator can also name
// the id of a deleted tenant, which changes nothing.
Result<void> revoke_token(ControllerContext& context, const Claims& caller, TokenId token_id);

// Erases the tokens and revocations that have no effect any more, a bounded number in each second.
class TokenCollector {
 public:
  explicit TokenCollector(ControllerContext& context) : context_(context) {}

  // Call it in every poll.
  void collect_if_due();

 private:
  ControllerContext& context_;
  Time next_time_{};
  TokenId next_token_id_ = kNoToken;
  std::uint64_t next_entry_id_ = 0;
};

}  // namespace ramvol
