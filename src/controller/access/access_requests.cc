// The Controller's handling of the requests about tokens and the cluster secret.
#include "auth/authorization.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "control/limits.h"
#include "controller/access/propagation.h"
#include "controller/controller.h"

namespace ramvol {
namespace {

// The client repeats its request after this time, and so learns which nodes are pending.
constexpr Duration kMaxPropagationWait = 1s;

// This node closes the connections of an ended credential only once it has the change itself. Until
// then, such a credential must not obtain a token that outlives it.
Result<void> check_creator(const AccessTable& table, const Claims& caller) {
  const control::ClusterSecrets& secrets = table.get_entry(kSecretsEntryId).secrets();
  const std::optional<TokenKey> token_key = table.find_token_key();
  const bool has_ended =
      caller.token_id != kNoToken
          ? !token_key || token_key->key_id != caller.key_id
          : secrets.revokes_tokens() && secrets.next_secret().empty() &&
                compute_key_id(decode_record<Key>(secrets.secret())) != caller.key_id;
  if (has_ended) {
    return make_error(ErrorCode::kPermissionDenied,
                      "this credential was revoked by `cluster rotate-secret --revoke-tokens`");
  }
  return {};
}

}  // namespace

void Controller::start_access_request(const RequestOrigin& origin,
                                      const control::Request& request) {
  const Claims caller = context_.get_principal(origin).claims;
  control::Response response;
  if (request.has_list_tokens_after()) {
    *response.mutable_token_page() =
        list_tokens_after(context_, caller, TokenId{request.list_tokens_after()});
    return context_.respond(origin, std::move(response));
  }
  Result<void> result;
  std::function<control::Propagation()> get_progress;
  if (request.has_rotate_secret()) {
    result = parts_->rotator.start_rotation(caller, request.rotate_secret());
    get_progress = [this] { return parts_->rotator.get_progress(); };
  } else if (request.has_revoke_token_id()) {
    result = revoke_token(context_, caller, TokenId{request.revoke_token_id()});
    get_progress = [this, id = request.revoke_token_id()] {
      return find_pending_nodes(state_, id, PendingNodes::kServing);
    };
  } else {
    result = check_creator(state_.get_access_table(), caller).and_then([&] {
      return create_token(context_, caller, TenantId{request.tenant_id()}, request.create_token())
          .map([&](const control::IssuedToken& token) { *response.mutable_token() = token; });
    });
    // Only the cluster's first token has to wait for this.
    get_progress = [this] {
      return find_pending_nodes(state_, kTokenKeyEntryId, PendingNodes::kReachable);
    };
  }
  if (!result) {
    return context_.respond_done(origin, result);
  }
  pending_answers_.add_long_step(kMaxPropagationWait, [=, this](bool is_overdue) mutable {
    const control::Propagation propagation = get_progress();
    if ((propagation.pending_node_count() != 0 || propagation.has_further_step()) && !is_overdue) {
      return false;
    }
    if (!response.has_token()) {
      *response.mutable_propagation() = propagation;
    }
    context_.respond(origin, std::move(response));
    return true;
  });
}

}  // namespace ramvol
