#include "controller/access/secret_rotator.h"

#include <spdlog/spdlog.h>

#include "auth/ticket.h"
#include "base/error.h"
#include "control/token_limits.h"
#include "controller/access/propagation.h"
#include "controller/access/token_catalog.h"

namespace ramvol {
namespace {

// A client that is between two connections still gets its interim token.
constexpr Duration kMinInterimStepTime = 1s;

}  // namespace

SecretRotator::SecretRotator(ControllerContext& context)
    : context_(context), step_time_(context.runtime.get_time()) {}

const control::ClusterSecrets& SecretRotator::get_secrets() const {
  return context_.state.get_access_table().get_entry(kSecretsEntryId).secrets();
}

void SecretRotator::store_secrets(const control::ClusterSecrets& secrets) {
  control::AccessEntry entry;
  entry.set_id(kSecretsEntryId);
  *entry.mutable_secrets() = secrets;
  context_.state.get_access_table().put_entry(std::move(entry));
  step_time_ = context_.runtime.get_time();
}

Result<void> SecretRotator::start_rotation(const Claims& caller,
                                           const control::RotateSecretRequest& request) {
  const std::string& new_secret = request.new_secret();
  if (new_secret.size() != sizeof(Key)) {
    return make_error(ErrorCode::kInvalidArgument, "the new secret has {} bytes instead of {}",
                      new_secret.size(), sizeof(Key));
  }
  control::ClusterSecrets secrets = get_secrets();
  const std::string& latest_secret =
      secrets.next_secret().empty() ? secrets.secret() : secrets.next_secret();
  if (latest_secret == new_secret) {
    if (request.revokes_tokens() && !secrets.revokes_tokens()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the rotation to this secret was started without --revoke-tokens; let it "
                        "end, and rotate to another secret");
    }
  } else if (!secrets.next_secret().empty()) {
    return make_error(ErrorCode::kBusy,
                      "a rotation to another secret has not ended; run `ramvol cluster "
                      "rotate-secret` with that secret to see the nodes that it waits for");
  } else if (caller.key_id == compute_key_id(decode_record<Key>(new_secret))) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the new secret equals the current one; `openssl rand -hex 32` generates one");
  } else {
    spdlog::info("the rotation of the cluster secret has started");
    acquire_token_key(context_);
    secrets.set_next_secret(new_secret);
    secrets.set_revokes_tokens(request.revokes_tokens());
    secrets.clear_interim_credential();
    store_secrets(secrets);
  }
  return {};
}

control::Propagation SecretRotator::get_progress() const {
  const control::ClusterSecrets& secrets = get_secrets();
  control::Propagation propagation =
      find_pending_nodes(context_.state, kSecretsEntryId, PendingNodes::kAll);
  propagation.set_has_further_step(!secrets.next_secret().empty());
  if (const auto interim = decode_credential(to_bytes(secrets.interim_credential()))) {
    propagation.set_interim_token_id(get_value(interim->principal.claims.token_id));
  }
  return propagation;
}

void SecretRotator::advance_rotation() {
  if (get_secrets().next_secret().empty() ||
      find_pending_nodes(context_.state, kSecretsEntryId, PendingNodes::kAll)
              .pending_node_count() != 0) {
    return;
  }
  control::ClusterSecrets secrets = get_secrets();
  if (!secrets.uses_next_secret()) {
    spdlog::info("the rotation of the cluster secret starts to use the new secret");
    secrets.set_uses_next_secret(true);
    if (!secrets.revokes_tokens()) {
      secrets.set_interim_credential(encode_credential(issue_token(
          context_, {.role = Role::kOperator,
                     .expiry_time = context_.runtime.get_wall_time() + kInterimTokenTtl})));
    }
    store_secrets(secrets);
  } else if (context_.runtime.get_time() >= step_time_ + kMinInterimStepTime) {
    spdlog::info("the rotation of the cluster secret ends the previous secret");
    secrets.set_secret(secrets.next_secret());
    secrets.clear_next_secret();
    secrets.clear_uses_next_secret();
    if (secrets.revokes_tokens()) {
      replace_token_key(context_);
    }
    store_secrets(secrets);
  }
}

}  // namespace ramvol
