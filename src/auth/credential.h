// The keys that authenticate connections: the cluster secret, and token keys derived from it.
#pragma once

#include <initializer_list>
#include <optional>
#include <string_view>

#include "base/runtime.h"
#include "base/secret_file.h"

namespace ramvol {

using NodeKeyDigest = RandomId<struct NodeKeyDigestTag>;

// What one side of a connection can prove.
struct Credential {
  Principal principal = Principal::make_node();
  Key key{};  // The cluster secret, or the token key of `principal`.
  std::optional<NodeKeyDigest> node_key_digest;  // Of a token. See node_proof.h.
};

// Fails if OpenSSL's configuration does not provide what compute_hmac() needs. A program calls it
// before it uses any credential.
Result<void> check_hmac_support();

// Returns the HMAC-SHA256 of `label`, a zero byte and the concatenated `parts`.
Key compute_hmac(const Key& key, std::string_view label, std::initializer_list<Bytes> parts);

KeyId compute_key_id(const Key& secret);

// These two serve the cluster secret, and the volume tokens without an id that release 0.3.0
// creates. ticket.h has all other tokens.

// Returns the credential of `principal`. A token key reveals neither `secret` nor another key.
Credential derive_credential(const Key& secret, const Principal& principal);

// Returns the key with which a token for `clone_id` reads its layer `layer_id`.
LayerKey derive_layer_key(const Key& secret, VolumeId clone_id, VolumeId layer_id);

}  // namespace ramvol
