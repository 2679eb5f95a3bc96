#include "auth/node_proof.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "net/connection_protocol.h"

namespace ramvol::net {
namespace {

TEST(NodeProof, IsValidOnlyForItsSecretAndSession) {
  const Key secret = generate_key();
  const Key binding = generate_key();
  const NodeKeyDigest digest = derive_node_key_digest(secret);
  NodeProof forged_proof = create_node_proof(generate_key(), binding);

  EXPECT_TRUE(verify_node_proof(create_node_proof(secret, binding), digest, binding));
  EXPECT_FALSE(verify_node_proof(create_node_proof(secret, generate_key()), digest, binding));
  EXPECT_FALSE(verify_node_proof(forged_proof, digest, binding));
  forged_proof.public_key = create_node_proof(secret, binding).public_key;
  EXPECT_FALSE(verify_node_proof(forged_proof, digest, binding));
}

// Passes the output of `source` in single bytes, and appends the decoded ones to `frames`.
Result<void> pass_single_bytes(ConnectionProtocol& source, ConnectionProtocol& target,
                               std::string& frames) {
  for (; !source.get_output().is_empty(); source.get_output().consume_front(1)) {
    Bytes input = source.get_output().get_front().first(1);
    if (!target.get_principal()) {
      RAMVOL_RETURN_IF_ERROR(target.advance_handshake(input));
    }
    std::array<std::byte, 64> output{};
    const Result<std::size_t> byte_count =
        target.get_principal() ? target.decode_input(input, output) : 0;
    RAMVOL_RETURN_IF_ERROR(byte_count);
    frames += to_string_view(Bytes(output).first(*byte_count));
  }
  return {};
}

class NodeProofTransport : public testing::TestWithParam<TransportKind> {
 protected:
  // Returns what a token holder that expects the key of `expected_secret` gets from the node.
  Result<std::string> receive_first_frame(const Key& expected_secret) {
    const Address address{.port = 1};
    Credential credential = derive_credential(
        secret_, Principal::make_volume_holder(VolumeId{7}, /*is_read_only=*/true));
    credential.node_key_digest = derive_node_key_digest(expected_secret);
    BufferPool pool;
    ConnectionProtocol holder(pool, make_hello(credential.principal, GetParam(), address),
                              credential);
    ConnectionProtocol node(pool, AcceptPolicy{.secret = secret_, .node_address = address});
    const iovec frame = to_iovec(to_bytes(std::string_view("frame")));
    node.encode_output({&frame, 1});
    std::string frames;
    while (!holder.get_output().is_empty()) {
      RAMVOL_RETURN_IF_ERROR(pass_single_bytes(holder, node, frames));
      RAMVOL_RETURN_IF_ERROR(pass_single_bytes(node, holder, frames));
    }
    return frames;
  }

  const Key secret_ = generate_key();
};

TEST_P(NodeProofTransport, DeliversFramesOnlyAfterAValidProof) {
  EXPECT_EQ(receive_first_frame(secret_).value(), "frame");
  EXPECT_EQ(receive_first_frame(generate_key()).error().code, ErrorCode::kPermissionDenied);
}

INSTANTIATE_TEST_SUITE_P(Kinds, NodeProofTransport,
                         testing::Values(TransportKind::kTcp, TransportKind::kTls));

}  // namespace
}  // namespace ramvol::net
