// The connections that a client keeps and opens while it has nothing to send.
#include <gmock/gmock.h>

#include "sim/scenarios/group_scenario.h"
#include "wire/frame_type.h"

namespace ramvol::sim {
namespace {

class IdleLinks : public GroupTest {
 protected:
  // A paused node gets the hello of a connection only when it resumes.
  void count_connections() {
    network.set_frame_filter([this](const Host& source, const Host& target, const Frame& frame) {
      if (&source == &client && frame.type == FrameType::kHello) {
        targets.push_back(&target);
      }
      return FrameAction::kDeliver;
    });
  }

  void TearDown() override {
    network.set_frame_filter({});
    GroupTest::TearDown();
  }

  SimulatedClient& client = cluster.add_client();
  Attachment idle_reader =
      client.start_attach(volume_id, /*is_writer=*/false).wait_for_result().value();
  std::vector<const Host*> targets;  // Of each new connection.
};

TEST_F(IdleLinks, ReconnectOnlyForTheNextRenewalAndOnlyToTheLeader) {
  cluster.advance_time(10500ms);
  count_connections();

  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash_daemon();
  }
  cluster.advance_time(1s);
  EXPECT_THAT(targets, testing::IsEmpty());
  cluster.advance_time(5s);

  EXPECT_THAT(targets, testing::ElementsAre(&node_a, &node_a)) << "data and control connection";
}

TEST_F(IdleLinks, ToFollowersClose) {
  open_all_links(idle_reader);
  cluster.advance_time(1s);
  ASSERT_THAT(Network::list_connected_hosts(client), testing::Contains(&node_b));

  cluster.advance_time(5s);

  EXPECT_THAT(Network::list_connected_hosts(client), testing::Each(&node_a));
}

TEST_F(IdleLinks, OfAWriterOpenToFollowersOnlyForRepeatedConfirmedReads) {
  for (int read_index = 0; read_index < 10; ++read_index) {
    ASSERT_OK(writer.start_read(0, 1, /*min_log_index=*/0).wait_for_result());
  }
  ASSERT_OK(writer.read_bytes(0, 1));
  ASSERT_OK(writer.read_bytes(0, 1));
  cluster.advance_time(100ms);
  EXPECT_THAT(Network::list_connected_hosts(writer.get_client()), testing::Each(&node_a));

  open_all_links(writer);

  EXPECT_THAT(Network::list_connected_hosts(writer.get_client()), testing::Contains(&node_b));
}

TEST_F(IdleLinks, RarelyCloseForAClientThatReadsAtLongIntervals) {
  count_connections();
  for (int read_index = 0; read_index < 50; ++read_index) {
    ASSERT_OK(idle_reader.read_bytes(0, 1));
    cluster.advance_time(7s);
  }

  EXPECT_LE(targets.size(), 20) << "without a growing timeout, each read opens four connections";
}

}  // namespace
}  // namespace ramvol::sim
