// The follower that a quorum does not need gets small entries late, at a bounded cost.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class Standby : public GroupTest {
 protected:
  Standby() { cluster.advance_time(1s); }

  [[nodiscard]] LogIndex get_lag_entries(const SimulatedNode& node) const {
    return node_a.get_data_plane()->inspect_replica(volume_id)->last_index -
           node.get_data_plane()->inspect_replica(volume_id)->last_index;
  }

  // Writes until one follower lacks entries, and returns that one.
  SimulatedNode& create_lagging_standby() {
    while (get_lag_entries(node_b) + get_lag_entries(node_c) < 3) {
      EXPECT_OK(writer.write_bytes(0, "data"));
    }
    return get_lag_entries(node_b) > get_lag_entries(node_c) ? node_b : node_c;
  }

  SimulatedNode& get_other_follower(const SimulatedNode& node) {
    return &node == &node_b ? node_c : node_b;
  }

  const Tuning tuning;
};

TEST_F(Standby, SavesMostOfOneFollowersAcknowledgements) {
  constexpr int kWriteCount = 200;
  int acknowledgement_count = 0;
  filter_frames(FrameAction::kDeliver, [&](const Host&, const Host&, const Frame& frame) {
    acknowledgement_count += is_raft_message(frame, RaftMessageType::kAppendResponse) ? 1 : 0;
    return false;
  });

  for (int write_index = 0; write_index < kWriteCount; ++write_index) {
    ASSERT_OK(writer.write_bytes(0, "data"));
    ASSERT_LE(get_lag_entries(node_b) + get_lag_entries(node_c), tuning.max_standby_lag_pages + 2);
  }
  clear_frame_filter();

  EXPECT_LT(acknowledgement_count, kWriteCount * 5 / 4);
}

TEST_F(Standby, GetsItsEntriesWithTheNextHeartbeat) {
  const SimulatedNode& standby = create_lagging_standby();

  EXPECT_TRUE(cluster.wait_until([&] { return get_lag_entries(standby) == 0; },
                                 tuning.heartbeat_interval * 6 / 5));
}

TEST_F(Standby, GetsALargeEntryAsSoonAsItIsCommitted) {
  const SimulatedNode& standby = create_lagging_standby();
  const LogIndex index = node_a.get_data_plane()->inspect_replica(volume_id)->last_index + 1;
  std::vector<LogIndex> commit_indexes;
  filter_frames(FrameAction::kDeliver, [&](const Host&, const Host& receiver, const Frame& frame) {
    if (&receiver == &standby && frame.payload.size() == 256 * kKiB) {
      commit_indexes.push_back(parse_raft_message(frame)->get_body<Append>().commit_index);
    }
    return false;
  });

  ASSERT_OK(writer.write_bytes(0, std::string(256 * kKiB, 'x')));
  cluster.advance_time(tuning.min_hedge_delay / 2);
  clear_frame_filter();

  EXPECT_EQ(commit_indexes, std::vector{index});
  EXPECT_EQ(get_lag_entries(standby), 0);
}

TEST_F(Standby, ReplacesASilentFollowerAfterOneHedgeDelay) {
  get_other_follower(create_lagging_standby()).pause_host();
  const SimulatedTime start_time = cluster.get_time();
  ASSERT_OK(writer.write_bytes(0, "hedged"));
  const SimulatedTime hedged_time = cluster.get_time();
  ASSERT_OK(writer.write_bytes(0, "prompt"));

  EXPECT_GE(hedged_time - start_time, tuning.min_hedge_delay);
  EXPECT_LT(hedged_time - start_time, 2 * tuning.min_hedge_delay);
  EXPECT_LT(cluster.get_time() - hedged_time, tuning.min_hedge_delay);
}

TEST_F(Standby, ServesAReadWithoutWaitingForAHeartbeat) {
  std::vector<Attachment> readers;  // Each prefers the follower on its machine.
  for (SimulatedNode* node : {&node_b, &node_c}) {
    SimulatedClient& client = cluster.add_client({.colocated_node = node});
    readers.push_back(
        client.start_attach(volume_id, /*is_writer=*/false, {}).wait_for_result().value());
  }
  create_lagging_standby();
  ASSERT_OK(writer.write_bytes(0, "late"));
  const SimulatedTime start_time = cluster.get_time();

  // A witness shows that the standby is behind, so the first read is repeated on the leader.
  for (const Attachment& reader : readers) {
    EXPECT_EQ(reader.read_bytes(0, 4), "late");
    EXPECT_EQ(reader.read_bytes(0, 4), "late");
  }
  EXPECT_EQ(get_lag_entries(node_b) + get_lag_entries(node_c), 0);
  EXPECT_LT(cluster.get_time() - start_time, 10ms);
}

TEST_F(Standby, CannotWinAnElectionThatWouldLoseAWrite) {
  SimulatedNode& follower = get_other_follower(create_lagging_standby());
  ASSERT_OK(writer.write_bytes(0, "last"));
  node_a.kill_anchor();

  EXPECT_EQ(&cluster.get_leader(volume_id), &follower);
  EXPECT_EQ(read_text(4), "last");
}

}  // namespace
}  // namespace ramvol::sim
