// The size and the ttl are not in the log, so replicas and clients learn them at different times.
#include "sim/scenarios/group_scenario.h"

namespace ramvol::sim {
namespace {

class ParameterUpdate : public testing::Test, protected GroupScenario {
 protected:
  ParameterUpdate() : GroupScenario({}, {.kind = VolumeKind::kBlock}) {
    EXPECT_OK(writer.write_bytes(0, "saved"));
    EXPECT_OK(writer.release_attachment());
  }

  void update_replica(SimulatedNode& node, std::uint64_t size_bytes, Duration ttl = {}) {
    node.call_data_plane([&](DataPlane& data_plane) {
      data_plane.update_replica(volume_id, {size_bytes, ttl, VolumeKind::kBlock});
    });
  }

  void grow_route(std::uint64_t size_bytes) {
    cluster.get_volumes().at(volume_id).route.parameters.size_bytes = size_bytes;
  }

  void set_ttl(Duration ttl) {
    for (SimulatedNode& node : cluster.get_nodes()) {
      update_replica(node, kMiB, ttl);
    }
  }

  Attachment attach_reader_near(const SimulatedNode& node) {
    return cluster.add_client({.colocated_node = &node})
        .start_attach(volume_id, /*is_writer=*/false)
        .wait_for_result()
        .value();
  }

  // Reads without ever renewing.
  void check_ttl_under_reader_without_renewals(const SimulatedNode& server) {
    filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
      return parse_client_request(frame).value_or(ClientRequest{}).type ==
             RequestType::kRenewReader;
    });
    const Attachment reader = attach_reader_near(server);
    for (int second = 0; second < 45; ++second) {
      if (second == 15) {
        set_ttl(2s);
      }
      cluster.advance_time(1s);
      ASSERT_OK(reader.read_bytes(0, 5)) << "second=" << second;
    }
    EXPECT_TRUE(cluster.wait_until([&] { return node_a.get_status(volume_id)->is_retired; }, 12s));
  }
};

TEST_F(ParameterUpdate, AFollowerWithTheOldSizeDoesNotRefuseARead) {
  update_replica(node_a, 2 * kMiB);
  update_replica(node_b, 2 * kMiB);
  grow_route(2 * kMiB);
  const Attachment reader = attach_reader_near(node_c);

  for (int index = 0; index < 10; ++index) {
    ASSERT_OK(reader.read_bytes(kMiB, 5));
  }
}

TEST_F(ParameterUpdate, AWriteWaitsForALeaderWithTheOldSize) {
  grow_route(2 * kMiB);
  const Attachment successor = cluster.attach_writer(volume_id).value();

  const auto write = successor.start_write(kMiB, "grown");
  cluster.advance_time(1s);
  update_replica(node_a, 2 * kMiB);

  EXPECT_OK(write.wait_for_result());
}

TEST_F(ParameterUpdate, ALeaderWithARemovedTtlDoesNotRetireTheVolume) {
  set_ttl(5s);
  update_replica(node_b, kMiB, /*ttl=*/0s);
  update_replica(node_c, kMiB, /*ttl=*/0s);

  cluster.advance_time(30s);

  EXPECT_FALSE(node_a.get_status(volume_id)->is_retired);
  EXPECT_EQ(read_text(5), "saved");
}

TEST_F(ParameterUpdate, ReadsOfTheLeaderHoldANewTtl) {
  check_ttl_under_reader_without_renewals(node_a);
}

TEST_F(ParameterUpdate, ReadsOfAFollowerHoldANewTtl) {
  check_ttl_under_reader_without_renewals(node_c);
}

TEST_F(ParameterUpdate, AReaderHoldsANewTtlBeforeItsFirstRenewal) {
  cluster.advance_time(5s);
  const Attachment reader = cluster.attach_reader(volume_id).value();

  set_ttl(1s);
  cluster.advance_time(20s);

  EXPECT_OK(reader.read_bytes(0, 5));
}

}  // namespace
}  // namespace ramvol::sim
