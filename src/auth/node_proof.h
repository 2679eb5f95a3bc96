// Lets a token holder tell a node from another holder of the same token, who could otherwise serve
// it forged data. Nodes derive one Ed25519 key from the cluster secret, and a token has the digest
// of its public half. If the Hello asks for it, the node's first bytes after the handshake are a
// NodeProof.
#pragma once

#include <array>

#include "auth/credential.h"

namespace ramvol::net {

struct NodeProof {
  Key public_key{};
  std::array<std::byte, 64> signature{};
};

NodeKeyDigest derive_node_key_digest(const Key& secret);

// `binding` is the value that identifies one session. See Handshake.
NodeProof create_node_proof(const Key& secret, const Key& binding);
Result<void> verify_node_proof(const NodeProof& proof, const NodeKeyDigest& digest,
                               const Key& binding);

}  // namespace ramvol::net
