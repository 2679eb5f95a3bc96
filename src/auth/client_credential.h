// The credential with which a client connects, and what the client does when a node refuses it.
// Not thread-safe.
#pragma once

#include <functional>
#include <optional>

#include <memory>
#include <mutex>
#include "auth/credential.h"

namespace ramvol {

// What the nodes give a connected client while its secret is being replaced. The event loops of one
// program share it, because some of them may have no connection at that time. Thread-safe.
class InterimCredential {
 public:
  void store_credential(const Key& replaced_secret, Credential credential) {
    const std::scoped_lock lock(mutex_);
    replaced_secret_ = replaced_secret;
    credential_ = std::move(credential);
  }

  // Returns nothing for any other secret. A node that still has the previous secret refuses the
  // current one, and by then the interim token may have ended.
  [[nodiscard]] std::optional<Credential> load_credential(const Key& refused_secret) const {
    const std::scoped_lock lock(mutex_);
    return refused_secret == replaced_secret_ ? credential_ : std::nullopt;
  }

 private:
  mutable std::mutex mutex_;
  Key replaced_secret_{};
  std::optional<Credential> credential_;
};

// Where a client finds a replacement for a secret that a node has refused, in this order.
struct CredentialSources {
  // Returns the secret that the client's configuration names now, if it can be read.
  std::function<std::optional<Key>()> load_secret;
  std::shared_ptr<InterimCredential> interim = std::make_shared<InterimCredential>();
};

class ClientCredential {
 public:
  explicit ClientCredential(Credential credential, CredentialSources sources = {})
      : credential_(std::move(credential)),
        loaded_secret_(credential_.key),
        sources_(std::move(sources)) {}

  [[nodiscard]] const Credential& get_credential() const { return credential_; }

  // See Runtime::find_credential_error().
  [[nodiscard]] const Error* find_error() const { return error_ ? &*error_ : nullptr; }

  // Takes the body of a kInterimCredential frame, from a connection that has `replaced_secret`.
  void store_interim_credential(const Key& replaced_secret, Bytes body);

  // These two return the reason with which the connection closes. It is kBroken, so that the
  // caller connects again, if another credential has replaced the one with `refused_key`.
  CloseReason handle_failed_handshake(const Key& refused_key);
  // Takes the body of a kCredentialDenial frame.
  CloseReason handle_denial(const Key& refused_key, Bytes body, WallTime now);

 private:
  // Returns whether the next connection uses another key than `refused_key`.
  bool replace_credential(const Key& refused_key);

  Credential credential_;
  Key loaded_secret_;
  CredentialSources sources_;
  std::optional<Error> error_;
};

}  // namespace ramvol
