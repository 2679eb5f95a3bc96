// The limits on accepted connections, and the listeners across daemon restarts.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <thread>

#include "auth/credential_frames.h"
#include "net/admission.h"
#include "net/connection_protocol.h"
#include "net/socket.h"
#include "unit/net/loop_fixture.h"

namespace ramvol::net {
namespace {

using ::testing::HasSubstr;

FileDescriptor connect_silently(const Address& address) {
  return connect_socket(to_tcp_socket_address(address), /*is_peer_local=*/true).value();
}

bool is_closed_by_peer(const FileDescriptor& socket) {
  char byte = 0;
  const ssize_t byte_count = recv(socket.get(), &byte, 1, 0);
  return byte_count == 0 || (byte_count < 0 && errno != EAGAIN);
}

class AdmissionTest : public ::testing::Test {
 protected:
  Credential credential_{.key = generate_key()};
  Endpoint client_{{.credential = credential_}};
};

TEST_F(AdmissionTest, ConnectionWaitsForNextDaemon) {
  FileDescriptor listener = bind_tcp_listener(resolve_address("127.0.0.1:0").value()).value();
  const Address address = get_bound_address(listener.get()).value();
  EXPECT_EQ(bind_tcp_listener(address).error().code, ErrorCode::kAlreadyExists);
  client_.send_frame(client_.connect(address), "request");
  EXPECT_FALSE(run_until({&client_}, [&] { return !client_.closed.empty(); }, 50ms));

  Endpoint server({.credential = credential_});
  server.loop->add_listener(std::move(listener), address);
  EXPECT_FALSE(run_until({&client_, &server}, [&] { return !server.accepted.empty(); }, 50ms));
  server.loop->set_accept_handler(server);
  EXPECT_TRUE(run_until({&client_, &server}, [&] { return !server.frames.empty(); }));
}

TEST_F(AdmissionTest, LocalClientUsesUnixSocketAndFallsBackToTcp) {
  FileDescriptor listener = bind_tcp_listener(resolve_address("127.3.4.1:0").value()).value();
  const Address address = get_bound_address(listener.get()).value();
  Endpoint tcp_server({.credential = credential_});
  tcp_server.loop->add_listener(std::move(listener), address);
  tcp_server.loop->set_accept_handler(tcp_server);
  Endpoint client({.credential = credential_, .prefers_unix_socket = true});
  client.connect(address);
  ASSERT_TRUE(run_until({&client, &tcp_server}, [&] { return !tcp_server.accepted.empty(); }));

  Endpoint unix_server({.credential = credential_});
  unix_server.loop->add_listener(bind_unix_listener(address).value(), address);
  unix_server.loop->set_accept_handler(unix_server);
  client.connect(address);
  EXPECT_TRUE(run_until({&client, &unix_server}, [&] { return !unix_server.accepted.empty(); }));
}

TEST_F(AdmissionTest, ClosesSilentPeerAfterHandshakeTimeout) {
  Endpoint server({.credential = credential_, .handshake_timeout = 300ms});
  const FileDescriptor socket = connect_silently(server.start_listening());
  EXPECT_TRUE(run_until({&server}, [&] { return is_closed_by_peer(socket); }));
  EXPECT_THAT(server.warnings, HasSubstr("handshake_timeout=0.3s"));
}

TEST_F(AdmissionTest, AnswersNoHandshakeThatItsInitiatorHasAbandoned) {
  // The socket is only half closed, so that an answer would still arrive.
  BufferPool pool;
  Endpoint server({.credential = credential_});
  const Address address = server.start_listening();
  ConnectionProtocol initiator(
      pool, make_hello(credential_.principal, TransportKind::kTls, address), credential_);
  const FileDescriptor socket = connect_silently(address);
  const Bytes hello = initiator.get_output().get_front();
  ASSERT_EQ(send(socket.get(), hello.data(), hello.size(), 0), std::ssize(hello));
  ASSERT_EQ(shutdown(socket.get(), SHUT_WR), 0);

  char byte = 0;
  ssize_t byte_count = 0;
  ASSERT_TRUE(run_until({&server}, [&] {
    byte_count = recv(socket.get(), &byte, 1, 0);
    return byte_count >= 0 || errno != EAGAIN;
  }));

  EXPECT_LE(byte_count, 0);
}

TEST_F(AdmissionTest, RevokedClientOpensNoFurtherConnection) {
  Endpoint server({.credential = credential_});
  const Address address = server.start_listening();
  client_.connect(address);
  ASSERT_TRUE(run_until({&client_, &server}, [&] { return !server.accepted.empty(); }));
  send_denial(*server.loop, server.accepted.begin()->first, {DenialCause::kRevoked}, "revoked");
  ASSERT_TRUE(run_until({&client_, &server}, [&] { return !client_.closed.empty(); }));

  const ConnectionId connection_id = client_.connect(address);
  ASSERT_TRUE(run_until({&client_, &server}, [&] {
    return client_.closed.contains(connection_id) || server.accepted.size() > 1;
  }));

  EXPECT_EQ(server.accepted.size(), 1);
  EXPECT_EQ(client_.closed[connection_id], CloseReason::kUnauthenticated);
}

TEST_F(AdmissionTest, StallOfServerDoesNotCountAsHandshakeTimeout) {
  Endpoint server({.credential = credential_, .handshake_timeout = 1200ms});
  client_.send_frame(client_.connect(server.start_listening()), "request");
  server.loop->run_once(1s);  // Accepts.
  std::this_thread::sleep_for(1500ms);
  server.loop->run_once(1s);  // Answers the hello, and applies the timeouts.
  EXPECT_TRUE(run_until({&client_, &server}, [&] { return !server.frames.empty(); }, 10s));
}

TEST_F(AdmissionTest, ControlFramesAndStartedHandshakesPassABacklogOfKeyExchanges) {
  constexpr std::size_t kBacklogCount = 400;  // Several time slices.
  const TransportOptions options{.credential = credential_, .tls_policy = TlsPolicy::kAlways};
  Endpoint server(options);
  Endpoint client(options);
  const auto run_iterations = [](Endpoint& endpoint) {
    for (int count = 0; count < 16; ++count) {
      endpoint.loop->run_once(0s);
    }
  };
  const Address address = server.start_listening();
  const ConnectionId session_id = client.connect(address);
  client.send_frame(session_id, "registration");
  ASSERT_TRUE(run_until({&client, &server}, [&] { return !server.frames.empty(); }));
  for (std::size_t count = 0; count < kBacklogCount; ++count) {
    client.connect(address);
  }
  run_iterations(server);  // Accepts.
  run_iterations(client);  // Sends the hellos.

  client.send_frame(session_id, "heartbeat");
  server.loop->run_once(1s);
  EXPECT_EQ(server.frames.back().body, "heartbeat");
  run_iterations(client);
  server.loop->run_once(1s);
  EXPECT_GT(server.accepted.size(), 1);
}

TEST_F(AdmissionTest, NodePassesABacklogOfClientsKeyExchanges) {
  constexpr std::size_t kBacklogCount = 400;  // Several time slices.
  const TransportOptions options{.credential = credential_, .tls_policy = TlsPolicy::kAlways};
  Endpoint server(options);
  Endpoint client(options);
  Endpoint node(options);
  const Address address = server.start_listening();
  node.start_listening();
  for (std::size_t count = 0; count < kBacklogCount; ++count) {
    client.connect(address);
  }
  node.send_frame(node.connect(address), "heartbeat");
  for (int count = 0; count < 16; ++count) {  // Sends the hellos.
    client.loop->run_once(0s);
    node.loop->run_once(0s);
  }

  ASSERT_TRUE(run_until({&server, &node}, [&] { return !server.frames.empty(); }));

  std::size_t answered_count = 0;
  for (std::size_t index = 1; index <= kBacklogCount; ++index) {
    answered_count += client.loop->check_transfer_progress(ConnectionId{index}) ? 1 : 0;
  }
  EXPECT_LT(answered_count, kBacklogCount);
}

TEST_F(AdmissionTest, KeepsRoomForNodesBesideClientsWithTheSecret) {
  Endpoint server({.credential = credential_, .max_accepted_connections = 16});
  const Address address = server.start_listening();
  for (std::size_t count = 0; count < 16; ++count) {
    client_.connect(address);
  }
  ASSERT_TRUE(run_until({&client_, &server},
                        [&] { return server.accepted.size() + client_.closed.size() == 16; }));
  EXPECT_THAT(client_.warnings, HasSubstr("refused: clients have reached their share"));

  Endpoint node({.credential = credential_});
  node.start_listening();
  node.send_frame(node.connect(address), "heartbeat");

  ASSERT_TRUE(
      run_until({&node, &server}, [&] { return !server.frames.empty() || !node.closed.empty(); }));
  EXPECT_EQ(server.accepted.size(), 16);
  EXPECT_TRUE(node.closed.empty());
}

TEST(HandshakeAdmission, StartsNoKeyExchangeJustBeforeItsTimeout) {
  const TransportOptions options;
  Admission admission(options);
  Time now{1s};
  admission.start_handshake(ConnectionId{1}, now);
  const auto advance_clock = [&](Duration duration) {
    for (const Time end_time = now + duration; now < end_time;) {
      admission.advance_clock(now += Admission::kClockInterval);
    }
  };

  advance_clock(3750ms);
  EXPECT_FALSE(admission.is_handshake_late(ConnectionId{1}));
  advance_clock(500ms);
  EXPECT_TRUE(admission.is_handshake_late(ConnectionId{1}));
  EXPECT_EQ(admission.take_expired_handshake(), std::nullopt);
}

TEST_F(AdmissionTest, ClosesPeerThatUsesAnotherProtocol) {
  Endpoint server({.credential = credential_});
  const FileDescriptor socket = connect_silently(server.start_listening());
  const std::string request = "GET / HTTP/1.1\r\nUser-Agent: " + std::string(64, 'x');
  ASSERT_EQ(write(socket.get(), request.data(), request.size()), std::ssize(request));
  EXPECT_TRUE(run_until({&server}, [&] { return is_closed_by_peer(socket); }));
  EXPECT_THAT(server.warnings, HasSubstr("does not use the ramvol protocol"));
}

TEST_F(AdmissionTest, EvictsUnauthenticatedPeersAndThenRefusesAtLimit) {
  Endpoint server({.credential = credential_, .max_accepted_connections = 2});
  const Address address = server.start_listening();
  const std::array sockets = {connect_silently(address), connect_silently(address)};
  client_.connect(address);
  const ConnectionId second_id = client_.connect(address);
  ASSERT_TRUE(run_until({&client_, &server}, [&] { return server.accepted.size() == 2; }));
  EXPECT_TRUE(is_closed_by_peer(sockets[0]) && is_closed_by_peer(sockets[1]));

  const ConnectionId third_id = client_.connect(address);
  ASSERT_TRUE(run_until({&client_, &server}, [&] { return client_.closed.contains(third_id); }));
  EXPECT_THAT(server.warnings, HasSubstr("max_accepted_connections=2"));

  client_.loop->close(second_id);
  ASSERT_TRUE(run_until({&server}, [&] { return !server.closed.empty(); }));
  client_.connect(address);
  EXPECT_TRUE(run_until({&client_, &server}, [&] { return server.accepted.size() == 3; }));
}

TEST_F(AdmissionTest, LimitsConnectionsOfOneVolumesTokens) {
  Endpoint server({.credential = credential_, .max_connections_per_volume = 1});
  const Address address = server.start_listening();
  Endpoint job({.credential = derive_credential(credential_.key,
                                                Principal::make_volume_holder(VolumeId{1}))});
  Endpoint other_job({.credential = derive_credential(credential_.key,
                                                      Principal::make_volume_holder(VolumeId{2}))});
  job.connect(address);
  job.connect(address);
  other_job.connect(address);
  EXPECT_TRUE(run_until({&job, &other_job, &server},
                        [&] { return job.closed.size() == 1 && server.accepted.size() == 2; }));
  EXPECT_TRUE(other_job.closed.empty());
}

TEST_F(AdmissionTest, KeepsRoomForWritersAndPeersAndNamesTheLimit) {
  Endpoint server({.credential = credential_, .max_accepted_connections = 8});
  const Address address = server.start_listening();
  const auto connect_until_refused = [&](Endpoint& client) {
    while (client.closed.empty()) {
      const std::size_t count = server.accepted.size();
      client.connect(address);
      ASSERT_TRUE(run_until({&client, &server}, [&] {
        return server.accepted.size() > count || !client.closed.empty();
      }));
    }
  };
  Endpoint reader({.credential = derive_credential(
                       credential_.key, Principal::make_volume_holder(VolumeId{1}, true))});
  Endpoint writer({.credential = derive_credential(
                       credential_.key, Principal::make_volume_holder(VolumeId{1}, false))});

  connect_until_refused(reader);
  EXPECT_EQ(server.accepted.size(), 6);
  EXPECT_THAT(reader.warnings, HasSubstr("refused: tokens have reached their share"));
  connect_until_refused(writer);
  EXPECT_EQ(server.accepted.size(), 7);
  connect_until_refused(client_);
  EXPECT_EQ(server.accepted.size(), 8);
}

TEST_F(AdmissionTest, LimitsTheOutputOfAllTokensAndClosesTheLargestVolumesConnections) {
  Endpoint server({.credential = credential_, .max_token_queued_bytes = 64 * kMiB});
  const Address address = server.start_listening();
  Endpoint job({.credential = derive_credential(credential_.key,
                                                Principal::make_volume_holder(VolumeId{1}))});
  Endpoint other_job({.credential = derive_credential(credential_.key,
                                                      Principal::make_volume_holder(VolumeId{2}))});
  other_job.connect(address);
  ASSERT_TRUE(run_until({&other_job, &server}, [&] { return server.accepted.size() == 1; }));
  const ConnectionId other_id = server.accepted.begin()->first;
  for (int index = 0; index < 16; ++index) {
    job.connect(address);
  }
  ASSERT_TRUE(run_until({&job, &server}, [&] { return server.accepted.size() == 17; }));

  const std::string payload(kMaxFramePayloadBytes, 'x');
  std::size_t queued_bytes = 0;
  for (const auto& [connection_id, principal] : server.accepted) {
    for (int index = 0; index < (connection_id == other_id ? 12 : 8); ++index) {
      server.send_frame(connection_id, "", payload);
    }
  }
  for (const auto& [connection_id, principal] : server.accepted) {
    queued_bytes += server.loop->get_queued_bytes(connection_id);
  }

  EXPECT_LE(queued_bytes, 64 * kMiB);
  EXPECT_TRUE(run_until({&other_job, &server}, [&] { return other_job.frames.size() == 12; }));
  EXPECT_FALSE(server.closed.empty());
  EXPECT_FALSE(server.closed.contains(other_id));
}

TEST_F(AdmissionTest, SleepsWhileOutOfDescriptorsAndThenAccepts) {
  Endpoint server({.credential = credential_});
  client_.send_frame(client_.connect(server.start_listening()), "request");
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit exhausted_limit{0, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  int iteration_count = 0;
  for (const Time end = server.loop->get_time() + 600ms; server.loop->get_time() < end;) {
    server.loop->run_once(1s);
    ++iteration_count;
  }
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_LT(iteration_count, 20);
  EXPECT_THAT(server.warnings, HasSubstr("Too many open files"));
  EXPECT_TRUE(run_until({&client_, &server}, [&] { return !server.frames.empty(); }));
}

TEST(TenantAdmission, LeavesOtherTenantsTheirShareWhateverTokensOneTenantCreates) {
  const TransportOptions options{.max_accepted_connections = 16};
  net::Admission admission(options);
  const auto admit_job = [&](std::uint64_t index, TenantId tenant_id) {
    return admission.finish_handshake(ConnectionId{index},
                                      {{.role = index % 2 == 0 ? Role::kTenant : Role::kVolume,
                                        .tenant_id = tenant_id,
                                        .parent_ids = {TokenId{1}},
                                        .volume_id = VolumeId{100 + index}}});
  };
  for (std::uint64_t index = 1; index <= 8; ++index) {
    ASSERT_TRUE(admit_job(index, TenantId{7}));
  }

  EXPECT_FALSE(admit_job(9, TenantId{7}));
  EXPECT_FALSE(admit_job(10, TenantId{7}));
  EXPECT_TRUE(admit_job(11, TenantId{8}));
  admission.remove_connection(ConnectionId{1});
  EXPECT_TRUE(admit_job(12, TenantId{7}));
}

}  // namespace
}  // namespace ramvol::net
