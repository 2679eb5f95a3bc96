// A lasting partition of one pair of hosts causes no error, expiry or election.
#include "sim/cluster/raw_connection.h"
#include "sim/runtime/frame_description.h"
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

constexpr Duration kMaxBrokenPathStall = 3s;

enum class CutDirection : std::uint8_t { kForward, kBackward, kBoth };

class BrokenPath : public testing::TestWithParam<CutDirection>, protected GroupScenario {
 protected:
  BrokenPath()
      : GroupScenario({.node_count = 4,
                       .tuning = {.max_retained_pages = 8},
                       .network = {.has_retransmission_backoff = true}}) {}
  ~BrokenPath() override { EXPECT_EQ(cluster.get_raft_term(volume_id), RaftTerm{1}); }

  void cut_path(const Host& first, const Host& second) {
    if (GetParam() != CutDirection::kBackward) {
      network.block_link(first, second);
    }
    if (GetParam() != CutDirection::kForward) {
      network.block_link(second, first);
    }
  }

  // Runs for longer than an attachment lasts without a renewal.
  void write_and_read(const Attachment& attached_writer, const Attachment& reader) {
    for (char letter = 'a'; letter <= 'z'; ++letter) {
      const std::string data(100 * kKiB, letter);
      ASSERT_OK(attached_writer.start_write(0, data).wait_for_result(kMaxBrokenPathStall));
      for (const Attachment* attachment : {&attached_writer, &reader}) {
        const auto text =
            attachment->start_read(0, data.size()).wait_for_result(kMaxBrokenPathStall);
        ASSERT_OK(text);
        ASSERT_EQ(*text, data);
      }
      cluster.advance_time(500ms);
    }
  }

  Attachment attach_client(SimulatedClient& client, bool is_writer) {
    return client.start_attach(volume_id, is_writer).wait_for_result(kMaxBrokenPathStall).value();
  }

  bool wait_until_converged() {
    return cluster.poll_until([&] { return cluster.is_converged(volume_id); }, 10s);
  }
};

TEST_P(BrokenPath, BetweenClientAndLeaderKeepsTheAttachment) {
  const Attachment reader = attach_client(writer.get_client(), /*is_writer=*/false);
  cut_path(writer.get_client(), node_a);
  write_and_read(writer, reader);
  EXPECT_OK(writer.release_attachment());
}

TEST_P(BrokenPath, BetweenClientAndLeaderLetsATokenHolderAttach) {
  ASSERT_OK(writer.release_attachment());
  SimulatedClient& client =
      cluster.add_client({.principal = Principal::make_volume_holder(volume_id)});
  cut_path(client, node_a);
  const Attachment reader = attach_client(client, /*is_writer=*/false);
  write_and_read(attach_client(client, /*is_writer=*/true), reader);
}

// The client has no unacknowledged byte by then, so the leader looks like a busy daemon.
TEST_P(BrokenPath, BetweenClientAndLeaderIsBypassedIfItBreaksInTheHandshake) {
  ASSERT_OK(writer.release_attachment());
  SimulatedClient& client = cluster.add_client();
  network.set_latency(1ms);
  network.set_connect_observer([&](const Host& source, const Host& destination) {
    if (&source == &client && &destination == &node_a) {
      cluster.get_scheduler().schedule_after(1500us, [&] { cut_path(client, node_a); });
    }
  });

  EXPECT_OK(client.start_attach(volume_id, true).wait_for_result(kMaxBrokenPathStall));
  network.set_connect_observer({});
}

TEST_P(BrokenPath, BetweenClientAndLeaderKeepsATokenReadOnly) {
  ASSERT_OK(writer.release_attachment());
  SimulatedClient& client = cluster.add_client(
      {.principal = Principal::make_volume_holder(volume_id, /*is_read_only=*/true)});
  cut_path(client, node_a);
  EXPECT_ERROR(client.start_attach(volume_id, /*is_writer=*/true).wait_for_result(),
               ErrorCode::kPermissionDenied);
}

TEST_P(BrokenPath, BetweenClientAndLeaderToleratesARestartOfEachDaemon) {
  cut_path(writer.get_client(), node_a);
  for (SimulatedNode* node : {&node_a, &node_b, &node_c, &node_a}) {
    node->crash_daemon();
    ASSERT_OK(writer.start_write(0, node->get_name()).wait_for_result(kMaxBrokenPathStall));
    cluster.advance_time(1s);
  }
}

TEST_P(BrokenPath, BetweenTheMachinesOfLeaderAndFollowerKeepsThatFollowerCurrent) {
  SimulatedClient& client = cluster.add_client({.colocated_node = &node_b});
  const Attachment reader = attach_client(client, /*is_writer=*/false);
  cut_path(node_b, node_a);
  cut_path(client, node_a);
  write_and_read(writer, reader);
  EXPECT_TRUE(wait_until_converged());
}

TEST_P(BrokenPath, BetweenFollowersLetsOneCatchUpByACopy) {
  node_c.stop_daemon();
  ASSERT_OK(writer.write_bytes(0, std::string(1 * kMiB, 'x')));
  cut_path(node_c, node_b);
  node_c.start_daemon();
  EXPECT_TRUE(wait_until_converged());
}

TEST_P(BrokenPath, BetweenLeaderAndFollowerLetsItCatchUpByACopy) {
  node_c.stop_daemon();
  ASSERT_OK(writer.write_bytes(0, std::string(1 * kMiB, 'x')));
  cut_path(node_c, node_a);
  node_c.start_daemon();
  EXPECT_TRUE(wait_until_converged());
}

TEST_P(BrokenPath, BetweenLearnerAndItsSourceLetsItBecomeAVoter) {
  ASSERT_OK(writer.write_bytes(0, std::string(1 * kMiB, 'x')));
  const Member learner = cluster.create_joining_replica(volume_id, cluster.get_node(3)).value();
  cut_path(cluster.get_node(3), node_b);
  request_replacement(node_a, 1, ReplicaId{3}, learner);
  EXPECT_TRUE(cluster.poll_until(
      [&] { return cluster.get_configuration(volume_id).find_member(ReplicaId{3}) == nullptr; },
      10s));
}

TEST_P(BrokenPath, IsUsedAgainOnceItWorks) {
  cut_path(writer.get_client(), node_a);
  ASSERT_OK(writer.write_bytes(0, "proxied"));
  network.heal_partitions();
  for (int count = 0; count < 14; ++count) {
    ASSERT_OK(writer.write_bytes(0, "either"));
    cluster.advance_time(500ms);
  }

  int proxied_count = 0;
  filter_frames(FrameAction::kDeliver, [&](const Host& source, const Host&, const Frame& frame) {
    proxied_count += &source != &writer.get_client() && parse_client_request(frame) ? 1 : 0;
    return false;
  });
  ASSERT_OK(writer.write_bytes(0, "direct"));
  clear_frame_filter();
  EXPECT_EQ(proxied_count, 0);
}

// The leader's link to one follower still goes through the other when that path is cut too.
TEST_P(BrokenPath, ThatFollowsTheRepairOfAnotherCausesNoElection) {
  cluster.advance_time(1s);
  for (int count = 0; count < 8; ++count) {
    cut_path(node_a, node_c);
    cluster.advance_time(2500ms + count * 130ms);
    network.heal_partitions();
    cluster.advance_time(200ms);
    cut_path(node_a, node_b);
    ASSERT_OK(writer.start_write(0, "data").wait_for_result(kMaxBrokenPathStall));
    cluster.advance_time(3s);
    network.heal_partitions();
    cluster.advance_time(8s);
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, BrokenPath,
                         testing::Values(CutDirection::kForward, CutDirection::kBackward,
                                         CutDirection::kBoth));

class Proxy : public GroupTest {
 protected:
  SimulatedClient& token_holder =
      cluster.add_client({.principal = Principal::make_volume_holder(volume_id)});
};

TEST_F(Proxy, ForwardsOnlyWhatTheTokenAllows) {
  const VolumeId other_volume_id = cluster.create_volume().value();
  std::vector<FrameType> forwarded_types;
  filter_frames(
      FrameAction::kDeliver, [&](const Host& source, const Host& receiver, const Frame& frame) {
        if (&source == &node_b && &receiver == &node_a && frame.type != FrameType::kRaftMessage &&
            frame.type != FrameType::kFlowStatus) {
          forwarded_types.push_back(frame.type);
        }
        return false;
      });
  RawConnection connection(token_holder, node_a, &node_b);
  std::map<VolumeId, Verdict> verdicts;
  connection.response_observer = [&](const ClientResponse& response, Bytes) {
    verdicts[VolumeId{response.tag.channel_id}] = response.verdict;
  };

  const Hello peer_hello{.role = Hello::Role::kPeer, .receiver = node_a.get_incarnation()};
  connection.send_frame(FrameType::kHello,
                        std::string(to_string_view(get_record_bytes(peer_hello))));
  connection.send_frame(FrameType::kCopyRequest, std::string(sizeof(CopyRequest), 0));
  connection.send_frame(FrameType::kProxyRequest, std::string(sizeof(Address), 0));
  for (const VolumeId id : {volume_id, other_volume_id}) {
    connection.send_request({.tag = {get_value(id)}, .volume_id = id, .replica_id = ReplicaId{1}});
  }
  cluster.advance_time(10ms);
  clear_frame_filter();

  EXPECT_EQ(forwarded_types, (std::vector{FrameType::kHello, FrameType::kClientRequest}));
  EXPECT_EQ(verdicts, (std::map<VolumeId, Verdict>{{volume_id, Verdict::kOk},
                                                   {other_volume_id, Verdict::kDenied}}));
}

TEST_F(Proxy, ConnectsATokenHolderOnlyToMembersOfItsVolume) {
  const RawConnection connection(token_holder, cluster.get_node(3), &node_b);
  cluster.advance_time(10ms);

  EXPECT_TRUE(Network::list_connected_hosts(cluster.get_node(3)).empty());
}

}  // namespace
}  // namespace ramvol::sim
