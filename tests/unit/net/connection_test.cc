// Delivery, authentication and closing, over each kind of transport.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <csignal>
#include <random>
#include <set>
#include <thread>

#include "auth/hello.h"
#include "net/frame_codec.h"
#include "unit/net/loop_fixture.h"

namespace ramvol::net {
namespace {

using ::testing::HasSubstr;

class ConnectionTest : public ::testing::TestWithParam<TransportKind> {
 protected:
  static TransportOptions make_options(const Credential& credential) {
    return {.credential = credential,
            .prefers_unix_socket =
                GetParam() == TransportKind::kUnix || GetParam() == TransportKind::kSharedMemory,
            .uses_shared_memory = GetParam() == TransportKind::kSharedMemory,
            .tls_policy =
                GetParam() == TransportKind::kTls ? TlsPolicy::kAlways : TlsPolicy::kBetweenHosts};
  }

  ConnectionId open_connection() {
    const ConnectionId connection_id = client_.connect(address_);
    EXPECT_TRUE(run_until({&client_, &server_}, [&] { return !server_.accepted.empty(); }));
    return connection_id;
  }

  void expect_refusal(const Credential& credential) {
    Endpoint client(make_options(credential));
    const ConnectionId connection_id = client.connect(address_);
    client.send_frame(connection_id, "request");
    ASSERT_TRUE(run_until({&client, &server_}, [&] { return !client.closed.empty(); }));
    EXPECT_EQ(client.closed.at(connection_id), CloseReason::kUnauthenticated);
    EXPECT_THAT(client.warnings, HasSubstr("check secret_file or token"));
    server_.loop->run_once(10ms);
    EXPECT_TRUE(server_.accepted.empty() && server_.frames.empty() && server_.closed.empty());
  }

  Key secret_ = generate_key();
  Endpoint server_{make_options({.key = secret_})};
  Endpoint client_{make_options({.key = secret_})};
  Address address_ = server_.start_listening();
};

// The handler of a control frame takes 1 ms, so one iteration has time for one batch of 16.
TEST(ControlConnections, TakeTurnsAndDoNotDelayADataConnection) {
  const Key secret = generate_key();
  Endpoint server({.credential = {.key = secret}});
  Endpoint client({.credential = {.key = secret}});
  const Address address = server.start_listening();
  std::vector<ConnectionId> control_ids(48);
  std::ranges::generate(control_ids, [&] { return client.connect(address); });
  const ConnectionId data_id = client.connect(address);
  client.loop->send(data_id, FrameType::kHello, {}, {});
  ASSERT_TRUE(run_until({&client, &server}, [&] {
    return server.accepted.size() == control_ids.size() + 1 && server.frames.size() == 1;
  }));

  std::set<ConnectionId> served_ids;
  server.frame_observer = [&](ConnectionId connection_id) {
    served_ids.insert(connection_id);
    std::this_thread::sleep_for(1ms);
  };
  for (int iteration = 0; iteration < 3; ++iteration) {
    server.frames.clear();
    for (const ConnectionId connection_id : control_ids) {
      client.send_frame(connection_id, "heartbeat");
    }
    client.loop->send(data_id, FrameType::kRaftMessage, {}, {});
    client.loop->flush();
    ASSERT_TRUE(run_until({&server}, [&] {
      return std::ranges::count(server.frames, FrameType::kRaftMessage, &ReceivedFrame::type) == 1;
    }));
    EXPECT_LE(served_ids.size(), 1 + 16 * (iteration + 1));
  }
  EXPECT_TRUE(run_until({&server}, [&] { return served_ids.size() == control_ids.size() + 1; }));
}

// A page beyond the end of a file fails like a poisoned one: EFAULT in sendmsg, SIGBUS in a load.
TEST_P(ConnectionTest, RaisesSigbusIfThePayloadHasAnUnreadablePage) {
  const ConnectionId connection_id = open_connection();
  const FileDescriptor empty_file(memfd_create("empty", MFD_CLOEXEC));
  void* payload = mmap(nullptr, kMiB, PROT_READ, MAP_SHARED, empty_file.get(), 0);
  const auto send_payload = [&] {
    std::ignore = std::signal(SIGBUS, [](int /*signal_number*/) { _exit(SIGBUS); });
    client_.send_frame(connection_id, "body", {static_cast<const char*>(payload), kMiB});
    std::ignore = run_until({&client_, &server_}, [&] { return !client_.closed.empty(); });
  };
  EXPECT_EXIT(send_payload(), ::testing::ExitedWithCode(SIGBUS), "");
  munmap(payload, kMiB);
}

TEST_P(ConnectionTest, HasABacklogDeadlineOnlyDuringAHandshake) {
  client_.connect(address_);
  ASSERT_TRUE(
      run_until({&server_}, [&] { return server_.loop->get_backlog_deadline() != Time{}; }));
  EXPECT_LE(server_.loop->get_backlog_deadline(), server_.loop->get_time() + 50ms);
  ASSERT_TRUE(run_until({&client_, &server_}, [&] { return !server_.accepted.empty(); }));
  EXPECT_EQ(server_.loop->get_backlog_deadline(), Time{});
}

// A listener with a full backlog drops the SYN, which the kernel would repeat after 1 s.
TEST(TcpConnection, RepeatsALostSynWithANewSocket) {
  const Key secret = generate_key();
  FileDescriptor listener = bind_tcp_listener(resolve_address("127.0.0.1:0").value()).value();
  ASSERT_EQ(listen(listener.get(), 0), 0);
  const Address address = get_bound_address(listener.get()).value();
  Endpoint client({.credential = {.key = secret}});
  client.connect(address);
  client.send_frame(client.connect(address), "second");
  ASSERT_TRUE(FileDescriptor(accept(listener.get(), nullptr, nullptr)).is_valid());

  std::this_thread::sleep_for(260ms);
  client.loop->run_once(0s);
  pollfd readiness{.fd = listener.get(), .events = POLLIN};
  EXPECT_EQ(poll(&readiness, 1, 400), 1);

  Endpoint server({.credential = {.key = secret}});
  server.loop->add_listener(std::move(listener), address);
  server.loop->set_accept_handler(server);
  ASSERT_TRUE(run_until({&client, &server}, [&] { return !server.frames.empty(); }));
  EXPECT_EQ(server.frames.front().body, "second");
}

// The other end is a bare socket, whose filter stands for a broken path.
class FilteredConnection : public testing::Test {
 protected:
  // Drops the incoming segments that have at least `min_bytes`, with their TCP header.
  void drop_segments(std::uint32_t min_bytes) const {
    std::array<sock_filter, 4> code{{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                     BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, min_bytes, 0, 1),
                                     BPF_STMT(BPF_RET | BPF_K, 0),
                                     BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
    const sock_fprog program{code.size(), code.data()};
    ASSERT_EQ(setsockopt(peer.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
  }

  static FileDescriptor accept_connection(const FileDescriptor& listener) {
    pollfd readiness{.fd = listener.get(), .events = POLLIN};
    EXPECT_EQ(poll(&readiness, 1, 10'000), 1);
    return FileDescriptor(accept(listener.get(), nullptr, nullptr));
  }

  [[nodiscard]] bool has_peer_events(short events) const {
    pollfd readiness{.fd = peer.get(), .events = events};
    return poll(&readiness, 1, 0) == 1;
  }

  [[nodiscard]] bool wait_for_retransmission() {
    return run_until({&client}, [&] { return client.loop->is_retransmitting(connection_id); }, 10s);
  }

  FileDescriptor listener = bind_tcp_listener(resolve_address("127.0.0.1:0").value()).value();
  Endpoint client{{.credential = {.key = generate_key()}}};
  ConnectionId connection_id = client.connect(get_bound_address(listener.get()).value());
  FileDescriptor peer = accept_connection(listener);
};

TEST_F(FilteredConnection, ShowsACutAfterItsFirstBytesWereAcknowledged) {
  ASSERT_TRUE(run_until({&client}, [&] { return has_peer_events(POLLIN); }));
  drop_segments(0);

  EXPECT_TRUE(wait_for_retransmission());
}

// A FIN would wait behind the dropped bytes.
TEST_F(FilteredConnection, IsResetIfItClosesDuringARetransmission) {
  drop_segments(61);
  ASSERT_TRUE(wait_for_retransmission());

  client.loop->close(connection_id);

  EXPECT_TRUE(run_until({&client}, [&] { return has_peer_events(POLLRDHUP); }, 10s));
}

TEST_P(ConnectionTest, DeliversFramesSentBeforeHandshakeAndReplies) {
  server_.frame_observer = [&](ConnectionId id) {
    EXPECT_TRUE(server_.accepted.at(id).has_cluster_secret());
    server_.send_frame(id, "reply");
  };
  const ConnectionId connection_id = client_.connect(address_);
  client_.loop->send(connection_id, FrameType::kHello, {to_bytes("a"), {}, to_bytes("b")},
                     std::array{to_bytes("c"), Bytes(), to_bytes("d")});
  client_.loop->send(connection_id, FrameType::kControl, {}, {});

  ASSERT_TRUE(run_until({&client_, &server_}, [&] { return client_.frames.size() == 2; }));
  EXPECT_EQ(server_.frames,
            (std::vector<ReceivedFrame>{{FrameType::kHello, "ab", "cd"}, {FrameType::kControl}}));
  EXPECT_EQ(client_.frames[1].body, "reply");
  EXPECT_TRUE(client_.accepted.empty());
}

TEST_P(ConnectionTest, PreservesFramesOfAllSizesThroughFullSocket) {
  const ConnectionId connection_id = open_connection();
  std::mt19937_64 random(1);
  const auto draw_size = [&](std::size_t limit) { return (random() % limit) >> (random() % 20); };
  std::vector<ReceivedFrame> expected;
  for (int round = 0; round < 3; ++round) {
    for (int index = 0; index < 150; ++index) {
      const bool is_largest = index % 40 == 7;
      expected.push_back(
          {FrameType::kControl,
           make_pattern(is_largest ? kMaxFrameBodyBytes : draw_size(kMaxFrameBodyBytes), random()),
           make_pattern(is_largest ? kMaxFramePayloadBytes : draw_size(kMaxFramePayloadBytes),
                        random())});
      // The copy is freed after the flush, as the contract of send() allows.
      client_.send_frame(connection_id, expected.back().body, std::string(expected.back().payload));
    }
    EXPECT_GT(client_.loop->get_queued_bytes(connection_id), 0);
    ASSERT_TRUE(
        run_until({&client_, &server_}, [&] { return server_.frames.size() == expected.size(); }));
  }
  EXPECT_TRUE(server_.frames == expected);
  EXPECT_EQ(client_.loop->get_queued_bytes(connection_id), 0);
}

TEST_P(ConnectionTest, SendsMoreScatteredPartsThanOneSystemCallTakes) {
  const ConnectionId connection_id = open_connection();
  const std::string source = make_pattern(10000, 2);
  std::vector<Bytes> parts;
  std::string expected;
  for (std::size_t offset = 0; offset < source.size(); offset += 2) {
    parts.push_back(to_bytes(source).subspan(offset, 1));
    expected += source[offset];
  }
  client_.loop->send(connection_id, FrameType::kControl, {}, parts);
  ASSERT_TRUE(run_until({&client_, &server_}, [&] { return !server_.frames.empty(); }));
  EXPECT_EQ(server_.frames[0].payload, expected);
}

struct RecordingObserver final : PayloadObserver {
  void handle_payload_prefix(ConnectionId /*connection_id*/, const PartialFrame& frame) override {
    EXPECT_EQ(to_string_view(frame.body), "large");
    EXPECT_EQ(frame.payload_bytes, payload.size());
    EXPECT_TRUE(payload.starts_with(to_string_view(frame.payload_prefix)));
    prefix_sizes.push_back(frame.payload_prefix.size());
  }
  void handle_frame_end(ConnectionId /*connection_id*/) override { ++end_count; }

  const std::string payload = make_pattern(kMaxFramePayloadBytes, 5);
  std::vector<std::size_t> prefix_sizes;
  int end_count = 0;
};

TEST_P(ConnectionTest, ReportsGrowingPrefixesOfALargePayload) {
  RecordingObserver observer;
  server_.loop->set_payload_observer(&observer);
  const ConnectionId connection_id = open_connection();
  client_.send_frame(connection_id, "large", observer.payload);
  client_.send_frame(connection_id, "small", "payload");

  ASSERT_TRUE(run_until({&client_, &server_}, [&] { return server_.frames.size() == 2; }));
  ASSERT_GE(observer.prefix_sizes.size(), kMaxFramePayloadBytes / FrameDecoder::kWindowBytes);
  EXPECT_TRUE(std::ranges::is_sorted(observer.prefix_sizes));
  EXPECT_EQ(observer.prefix_sizes.back(), observer.payload.size());
  EXPECT_EQ(observer.end_count, 1);
}

TEST_P(ConnectionTest, FlushesLargePayloadsToSeveralPeersOfWhichOneHasClosed) {
  constexpr std::size_t kConnectionCount = 4;
  constexpr std::size_t kRoundCount = 8;
  const ConnectionId closed_id = open_connection();
  for (std::size_t count = 1; count < kConnectionCount; ++count) {
    client_.connect(address_);
  }
  ASSERT_TRUE(
      run_until({&client_, &server_}, [&] { return server_.accepted.size() == kConnectionCount; }));
  client_.loop->close(closed_id);

  const std::string payload = make_pattern(kMiB, 6);
  for (std::size_t round = 0; round < kRoundCount; ++round) {
    for (const auto& [connection_id, principal] : server_.accepted) {
      server_.loop->send(connection_id, FrameType::kControl, {}, std::array{to_bytes(payload)});
    }
    server_.loop->flush();
  }

  constexpr std::size_t kFrameCount = (kConnectionCount - 1) * kRoundCount;
  ASSERT_TRUE(run_until({&client_, &server_}, [&] {
    return client_.frames.size() == kFrameCount && server_.closed.size() == 1;
  }));
  EXPECT_EQ(std::ranges::count(client_.frames, payload, &ReceivedFrame::payload), kFrameCount);
}

TEST_P(ConnectionTest, ReportsTokenPrincipal) {
  for (const bool is_read_only : {false, true}) {
    Endpoint client(make_options(
        derive_credential(secret_, Principal::make_volume_holder(VolumeId{7}, is_read_only))));
    server_.accepted.clear();
    client.connect(address_);
    ASSERT_TRUE(run_until({&client, &server_}, [&] { return !server_.accepted.empty(); }));
    EXPECT_EQ(server_.accepted.begin()->second.claims.volume_id, VolumeId{7});
    EXPECT_EQ(server_.accepted.begin()->second.claims.is_read_only, is_read_only);
  }
}

TEST_P(ConnectionTest, RefusesWrongSecret) { expect_refusal({.key = generate_key()}); }

TEST_P(ConnectionTest, RefusesTokenWithChangedClaims) {
  const Key token_key =
      derive_credential(secret_, Principal::make_volume_holder(VolumeId{7}, /*is_read_only=*/true))
          .key;
  expect_refusal({Principal::make_volume_holder(VolumeId{7}, /*is_read_only=*/false), token_key});
  expect_refusal({Principal::make_volume_holder(VolumeId{8}, /*is_read_only=*/true), token_key});
  expect_refusal({.key = token_key});
}

TEST_P(ConnectionTest, ReportsRefusedConnectionFromLoopOnly) {
  server_.loop.reset();
  const ConnectionId connection_id = client_.connect(address_);
  client_.send_frame(connection_id, "request");
  EXPECT_TRUE(client_.closed.empty());
  ASSERT_TRUE(run_until({&client_}, [&] { return !client_.closed.empty(); }));
  EXPECT_EQ(client_.closed.at(connection_id), CloseReason::kRefused);
}

TEST_P(ConnectionTest, StopsDeliveringAfterCloseInsideHandler) {
  const ConnectionId connection_id = open_connection();
  server_.frame_observer = [&](ConnectionId id) { server_.loop->close(id); };
  client_.loop->send(connection_id, FrameType::kControl, {to_bytes("first")}, {});
  client_.send_frame(connection_id, "second");
  ASSERT_TRUE(run_until({&client_, &server_}, [&] { return !client_.closed.empty(); }));
  EXPECT_EQ(client_.closed.at(connection_id), CloseReason::kBroken);
  EXPECT_EQ(server_.frames.size(), 1);
  EXPECT_TRUE(server_.closed.empty());
}

TEST_P(ConnectionTest, ClosesConnectionWhosePeerDoesNotRead) {
  const ConnectionId connection_id = open_connection();
  const std::string payload(kMaxFramePayloadBytes, 'x');
  for (int index = 0; index < 64; ++index) {
    client_.send_frame(connection_id, "", payload);
    EXPECT_LE(client_.loop->get_queued_bytes(connection_id), TransportOptions().max_queued_bytes);
  }
  ASSERT_TRUE(run_until({&client_}, [&] { return !client_.closed.empty(); }));
  EXPECT_THAT(client_.warnings, HasSubstr("the peer does not read"));
}

TEST_P(ConnectionTest, BusyConnectionDoesNotStarveAnother) {
  const ConnectionId busy_id = open_connection();
  const ConnectionId quiet_id = client_.connect(address_);
  ASSERT_TRUE(run_until({&client_, &server_}, [&] { return server_.accepted.size() == 2; }));
  client_.loop->run_once(Duration::zero());  // Receives the rings.
  // The busy connection is refilled whenever the server takes a frame from it.
  const std::string payload(64 * kKiB, 'x');
  server_.frame_observer = [&](ConnectionId) { client_.send_frame(busy_id, "busy", payload); };
  for (int index = 0; index < 16; ++index) {
    client_.send_frame(busy_id, "busy", payload);
  }
  client_.send_frame(quiet_id, "quiet");
  server_.loop->run_once(1s);
  EXPECT_THAT(server_.frames, testing::Contains(ReceivedFrame{FrameType::kControl, "quiet"}));
  EXPECT_LT(server_.frames.size(), 32);
}

std::string get_transport_name(const ::testing::TestParamInfo<TransportKind>& test) {
  return std::array{"Unix", "Tcp", "Tls", "SharedMemory"}.at(test.index);
}

INSTANTIATE_TEST_SUITE_P(Transports, ConnectionTest,
                         ::testing::Values(TransportKind::kUnix, TransportKind::kTcp,
                                           TransportKind::kTls, TransportKind::kSharedMemory),
                         get_transport_name);

}  // namespace
}  // namespace ramvol::net
