// The handshakes in memory, where a test can replay, redirect and change their bytes.
#include "net/connection_protocol.h"

#include <gmock/gmock.h>

#include <map>

#include "base/error.h"

namespace ramvol::net {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

std::string take_output(ConnectionProtocol& protocol) {
  std::string output(to_string_view(protocol.get_output().get_front()));
  protocol.get_output().consume_front(output.size());
  return output;
}

// Returns the frame bytes that `wire_bytes` carry. They are passed one at a time.
Result<std::string> deliver_bytes(ConnectionProtocol& protocol, std::string_view wire_bytes) {
  std::string frames;
  for (const char& byte : wire_bytes) {
    Bytes input = to_bytes({&byte, 1});
    if (!protocol.get_principal()) {
      RAMVOL_RETURN_IF_ERROR(protocol.advance_handshake(input));
      continue;
    }
    std::array<std::byte, 256> output{};
    const Result<std::size_t> byte_count = protocol.decode_input(input, output);
    RAMVOL_RETURN_IF_ERROR(byte_count);
    frames += to_string_view(output).substr(0, *byte_count);
  }
  return frames;
}

class ProtocolTest : public ::testing::TestWithParam<TransportKind> {
 protected:
  ProtocolTest() {
    const iovec part = to_iovec(to_bytes("confidential"));
    EXPECT_TRUE(initiator_.encode_output({&part, 1}));
  }

  // Returns the initiator's two flights, after it has authenticated `acceptor`.
  std::pair<std::string, std::string> exchange_flights(ConnectionProtocol& acceptor) {
    std::string first_flight = take_output(initiator_);
    EXPECT_TRUE(deliver_bytes(acceptor, first_flight));
    EXPECT_TRUE(deliver_bytes(initiator_, take_output(acceptor)));
    EXPECT_TRUE(initiator_.get_principal());
    EXPECT_FALSE(acceptor.get_principal());
    return {first_flight, take_output(initiator_)};
  }

  std::string get_refusal() {
    ConnectionProtocol acceptor(pool_, policy_);
    const std::string message = deliver_bytes(acceptor, take_output(initiator_)).error().message;
    EXPECT_EQ(deliver_bytes(initiator_, take_output(acceptor)).error().code,
              ErrorCode::kPermissionDenied);
    return message;
  }

  BufferPool pool_;
  Address address_ = resolve_address("127.0.0.1:7000").value();
  AcceptPolicy policy_{.secret = generate_key(), .node_address = address_};
  ConnectionProtocol initiator_{
      pool_, make_hello(Principal::make_node(), GetParam(), address_), {.key = policy_.secret}};
};

TEST_P(ProtocolTest, SendsFramesAfterOneRoundTripAndNotBefore) {
  ConnectionProtocol acceptor(pool_, policy_);
  const auto [first_flight, second_flight] = exchange_flights(acceptor);
  EXPECT_THAT(first_flight, Not(HasSubstr("confidential")));
  EXPECT_EQ(second_flight.find("confidential") == std::string::npos,
            GetParam() == TransportKind::kTls);
  EXPECT_EQ(deliver_bytes(acceptor, second_flight).value(), "confidential");
}

TEST_P(ProtocolTest, RefusesReplayedSession) {
  ConnectionProtocol acceptor(pool_, policy_);
  const auto [first_flight, second_flight] = exchange_flights(acceptor);
  ConnectionProtocol second_acceptor(pool_, policy_);
  EXPECT_EQ(deliver_bytes(second_acceptor, first_flight + second_flight).error().code,
            ErrorCode::kPermissionDenied);
  EXPECT_FALSE(second_acceptor.get_principal());
}

TEST_P(ProtocolTest, RefusesHandshakeAddressedToAnotherNode) {
  policy_.node_address.port = 7001;
  EXPECT_THAT(get_refusal(), HasSubstr("address=127.0.0.1:7000 is not an address of the node"));
}

TEST_P(ProtocolTest, AcceptsAnotherAddressOfSameNode) {
  policy_.bound_address = std::exchange(policy_.node_address, {});
  ConnectionProtocol acceptor(pool_, policy_);
  EXPECT_EQ(deliver_bytes(acceptor, exchange_flights(acceptor).second).value(), "confidential");
}

INSTANTIATE_TEST_SUITE_P(Transports, ProtocolTest,
                         ::testing::Values(TransportKind::kTcp, TransportKind::kTls));

using PlaintextProtocolTest = ProtocolTest;

TEST_P(PlaintextProtocolTest, RefusesHandshakeFromAnotherKindOfSocket) {
  policy_.is_unix_socket = true;
  EXPECT_THAT(get_refusal(), HasSubstr("another kind of socket"));
}

TEST_P(PlaintextProtocolTest, IsRefusedWhereTlsIsRequired) {
  policy_.requires_tls = true;
  EXPECT_THAT(get_refusal(), HasSubstr("requires TLS"));
}

TEST_P(PlaintextProtocolTest, ProofCoversEveryByteOfHello) {
  const std::string hello = take_output(initiator_);
  Hello original;
  std::memcpy(static_cast<void*>(&original), hello.data(), sizeof(original));
  for (std::size_t index = 0; index < hello.size(); ++index) {
    std::string changed = hello;
    changed[index] ^= 3;
    ConnectionProtocol initiator(pool_, original, {.key = policy_.secret});
    ConnectionProtocol acceptor(pool_, policy_);
    EXPECT_FALSE(deliver_bytes(acceptor, changed) &&
                 deliver_bytes(initiator, take_output(acceptor)))
        << "index=" << index;
  }
}

TEST_P(PlaintextProtocolTest, RefusesReflectedProof) {
  ConnectionProtocol acceptor(pool_, policy_);
  ASSERT_TRUE(deliver_bytes(acceptor, take_output(initiator_)));
  const std::string challenge = take_output(acceptor);
  EXPECT_FALSE(deliver_bytes(acceptor, challenge.substr(challenge.size() - sizeof(Key))));
}

INSTANTIATE_TEST_SUITE_P(Tcp, PlaintextProtocolTest, ::testing::Values(TransportKind::kTcp));

using TlsProtocolTest = ProtocolTest;

TEST_P(TlsProtocolTest, RefusesChangedRecord) {
  ConnectionProtocol acceptor(pool_, policy_);
  std::string second_flight = exchange_flights(acceptor).second;
  second_flight[second_flight.size() - 20] ^= 1;
  EXPECT_THAT(deliver_bytes(acceptor, second_flight).error().message, HasSubstr("TLS read failed"));
}

TEST_P(TlsProtocolTest, UpdatesItsKeyAfterTheRecordLimit) {
  ConnectionProtocol acceptor(pool_, policy_);
  ASSERT_TRUE(deliver_bytes(acceptor, exchange_flights(acceptor).second));
  const iovec part = to_iovec(to_bytes("x"));
  std::map<std::size_t, std::size_t> write_counts;  // By the size of the output.
  for (std::size_t index = 0; index < TlsRecordLayer::kMaxRecordsPerKey + 1; ++index) {
    ASSERT_TRUE(initiator_.encode_output({&part, 1}));
    const std::string output = take_output(initiator_);
    ++write_counts[output.size()];
    Bytes input = to_bytes(output);
    std::array<std::byte, 2> plaintext{};
    ASSERT_EQ(acceptor.decode_input(input, plaintext).value_or(0), 1) << "index=" << index;
    ASSERT_EQ(plaintext[0], std::byte{'x'});
  }
  ASSERT_EQ(write_counts.size(), 2);
  EXPECT_EQ(write_counts.rbegin()->second, 1);  // The write that a KeyUpdate record precedes.
}

TEST_P(TlsProtocolTest, LimitsBytesBeforeAuthentication) {
  ConnectionProtocol acceptor(pool_, policy_);
  const std::string record_header("\x16\x03\x01\x40\x00", 5);
  EXPECT_THAT(deliver_bytes(acceptor, record_header + std::string(5000, '\1')).error().message,
              HasSubstr("handshake_bytes=4097"));
}

INSTANTIATE_TEST_SUITE_P(Tls, TlsProtocolTest, ::testing::Values(TransportKind::kTls));

}  // namespace
}  // namespace ramvol::net
