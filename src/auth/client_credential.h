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
  void store_credential(Credential credential) {
    const std::scoped_lock lock(mutex_);
    credential_ = std::move(credential);
  }

  [[nodiscard]] std::optional<Credential> load_credential() const {
    const std::scoped_lock lock(mutex_);
    return credential_;
  }

 private:
  mutable std::mutex mutex_;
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

  // Takes the body of a kInterimCredential frame.
  void store_interim_credential(Bytes body);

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
