// The connections that clients and nodes open, in ordinary use and while others are slow.
#include <gmock/gmock.h>

#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class ConnectionCounts : public GroupTest {
 protected:
  ConnectionCounts() {
    EXPECT_OK(writer.write_bytes(0, "x"));  // Opens the control connection.
    cluster.advance_time(1s);
    network.set_connect_observer([this](const Host& source, const Host& destination) {
      destinations[&source].push_back(&destination);
    });
  }

  ~ConnectionCounts() override { network.set_connect_observer({}); }

  void pause_replicas(Duration duration) {
    for (SimulatedNode* node : {&node_a, &node_b, &node_c}) {
      node->pause_host();
    }
    cluster.advance_time(duration);
    for (SimulatedNode* node : {&node_a, &node_b, &node_c}) {
      node->resume_host();
    }
  }

  // Of each attempt to connect, by its source.
  std::map<const Host*, std::vector<const Host*>> destinations;
};

TEST_F(ConnectionCounts, WriterOnTheLeadersMachineConnectsToNoOther) {
  ASSERT_OK(writer.release_attachment());
  const Attachment local_writer =
      cluster.attach_writer(volume_id, {}, {.colocated_node = &node_a}).value();

  const LogIndex log_index = local_writer.write_bytes(0, "data").value().log_index;
  EXPECT_EQ(local_writer.read_bytes(0, 4), "data");
  for (int read_count = 0; read_count < 100; ++read_count) {
    ASSERT_OK(local_writer.start_read(0, 4, log_index).wait_for_result());
  }
  cluster.advance_time(3s);

  EXPECT_THAT(destinations[&local_writer.get_client()], ElementsAre(&node_a));
}

TEST_F(ConnectionCounts, ReaderOnAFollowersMachineConnectsToNoOther) {
  ASSERT_OK(writer.write_bytes(0, "data"));
  SimulatedClient& client = cluster.add_client({.colocated_node = &node_b});
  const Attachment reader = client.start_attach(volume_id, false).wait_for_result().value();

  for (int read_count = 0; read_count < 100; ++read_count) {
    ASSERT_EQ(reader.start_read(0, 4, LogIndex{1}).wait_for_result(), "data");
  }

  EXPECT_THAT(destinations[&client], ElementsAre(&node_b));
}

TEST_F(ConnectionCounts, AttachOpensOneAndOnlyManyReadsOpenMore) {
  const Attachment reader = cluster.attach_reader(volume_id).value();
  cluster.advance_time(1s);
  EXPECT_THAT(destinations[&reader.get_client()], ElementsAre(&node_a));

  open_all_links(reader);

  EXPECT_THAT(destinations[&reader.get_client()], testing::IsSupersetOf({&node_b, &node_c}));
}

TEST_F(ConnectionCounts, SlowCommitOpensNone) {
  node_b.pause_host();
  node_c.pause_host();
  const auto write = writer.start_write(0, "data");
  cluster.advance_time(800ms);
  node_b.resume_host();
  node_c.resume_host();

  ASSERT_OK(write.wait_for_result());
  EXPECT_THAT(destinations, IsEmpty());
}

TEST_F(ConnectionCounts, RestartOfTheLeaderMakesAWriterConnectOnlyToIt) {
  const auto write = writer.start_write(0, "data");
  node_a.crash_daemon();

  ASSERT_OK(write.wait_for_result());
  cluster.advance_time(1s);
  EXPECT_THAT(destinations[&writer.get_client()], ElementsAre(&node_a, &node_a));
}

TEST_F(ConnectionCounts, PausedReplicasGetOneConnectionFromAWriterAndNoProbe) {
  const auto write = writer.start_write(0, "data");

  pause_replicas(3500ms);

  EXPECT_THAT(destinations[&writer.get_client()], UnorderedElementsAre(&node_b, &node_c));
  EXPECT_OK(write.wait_for_result());
}

TEST_F(ConnectionCounts, PausedFollowerGetsNoneFromItsPeers) {
  node_c.pause_host();
  cluster.advance_time(3500ms);
  node_c.resume_host();

  EXPECT_THAT(destinations, IsEmpty());
}

TEST_F(ConnectionCounts, IsolatedWriterAsksNoProxy) {
  network.isolate_host(writer.get_client());
  const auto write = writer.start_write(0, "data");
  cluster.advance_time(2500ms);
  network.heal_partitions();

  EXPECT_THAT(destinations[&writer.get_client()], Contains(&node_b).Times(1));
  EXPECT_OK(write.wait_for_result());
}

// A second client stands in for the thread of the standby.
class StandbyRenewals : public ConnectionCounts {
 protected:
  void SetUp() override {
    ASSERT_OK(writer.release_attachment());
    const AttachRequest request{cluster.get_volumes().at(volume_id).route, /*is_writer=*/true};
    attachment = client
                     .start_operation<std::shared_ptr<VolumeIo>>([&](const auto& callback) {
                       client.get_data_client().attach(request, callback);
                     })
                     .wait_for_result()
                     .value();
    standby.get_clock().reset_time(client.get_clock().read_time());
    standby.post_task([this] { standby.get_data_client().start_standby_renewal(*attachment); });
    cluster.advance_time(3s);
  }

  void TearDown() override {
    client.post_task([this] { attachment.reset(); });
    cluster.advance_time(1ms);
    ConnectionCounts::TearDown();
  }

  Result<void> check_attachment() {
    return client
        .start_operation<void>([this](const auto& callback) {
          callback(dynamic_cast<ClockedVolumeIo&>(*attachment).check_attachment());
        })
        .wait_for_result();
  }

  SimulatedClient& client = cluster.add_client();
  SimulatedClient& standby = cluster.add_client();
  std::shared_ptr<VolumeIo> attachment;
};

TEST_F(StandbyRenewals, DoNotStartForASlowGroup) {
  pause_replicas(3s);
  cluster.advance_time(3s);

  EXPECT_THAT(destinations[&standby], IsEmpty());
  EXPECT_OK(check_attachment());
}

TEST_F(StandbyRenewals, KeepTheAttachmentOfAThreadThatBlocksDuringAnOutage) {
  pause_replicas(3s);
  client.pause_host();
  cluster.advance_time(20s);
  client.resume_host();

  EXPECT_OK(check_attachment());
}

}  // namespace
}  // namespace ramvol::sim
