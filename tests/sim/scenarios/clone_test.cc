// Clones: their layers' reads, references, states and reservations.
#include <gmock/gmock.h>

#include "sim/runtime/frame_description.h"
#include "sim/scenarios/clone_scenario.h"
#include "wire/client_messages.h"
#include "wire/peer_messages.h"

namespace ramvol::sim {
namespace {

class Clones : public testing::Test, protected CloneScenario {};

TEST_F(Clones, ReadADeletedParentThatHasMovedToOtherAnchors) {
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  const Attachment parent_reader = cluster.attach_reader(parent_id).value();
  const Attachment clone = cluster.attach_writer(clone_id).value();
  ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
  ASSERT_TRUE(wait_until_settled());
  EXPECT_ERROR(parent_reader.read_bytes(0, 1), ErrorCode::kNotFound);
  ASSERT_EQ(read_layer(clone, 0), "inherits");

  for (SimulatedNode* node : get_voters(parent_id)) {
    node->replace_anchor();
    ASSERT_TRUE(wait_until_settled());
  }

  EXPECT_EQ(read_layer(clone, 0), "inherits");
  EXPECT_EQ(read_layer(clone, 1), "invalid_argument");
  ASSERT_OK(call_root(&RootClient::delete_volume, "clone"));
  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_F(Clones, ReadAParentWhoseTtlHasEnded) {
  const VolumeId parent_id = create_parent("parent", "inherits", /*ttl=*/2s);
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  cluster.advance_time(4s);

  EXPECT_ERROR(call_root(&RootClient::find_volume, "parent"), ErrorCode::kNotFound);
  ASSERT_EQ(read_layer(cluster.attach_reader(clone_id).value(), 0), "inherits");
  for (SimulatedNode* node : get_voters(parent_id)) {  // A retired group still rebuilds.
    node->replace_anchor();
    ASSERT_TRUE(wait_until_settled());
  }
  EXPECT_EQ(read_layer(cluster.attach_reader(clone_id).value(), 0), "inherits");
  EXPECT_OK(cluster.get_operator_client().start_verify(parent_id).wait_for_result());
}

TEST_F(Clones, StartWithASuperblockOnEveryReplica) {
  create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  const std::string superblock(to_string_view(get_clone_superblock()));

  for (SimulatedNode* node : get_voters(clone_id)) {
    ASSERT_EQ(cluster.attach_reader(clone_id)->read_bytes(0, superblock.size()).value(),
              superblock);
    node->replace_anchor();
    ASSERT_TRUE(wait_until_settled());
  }
  EXPECT_EQ(cluster.attach_reader(clone_id)->read_bytes(0, superblock.size()).value(), superblock);
}

TEST_F(Clones, ReadFromAnyOneReplicaOfALayer) {
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  const Attachment clone = cluster.attach_reader(clone_id).value();
  const std::vector<SimulatedNode*> voters = get_voters(parent_id);

  for (const SimulatedNode* survivor : voters) {
    for (SimulatedNode* node : voters) {
      node == survivor ? node->resume_host() : node->pause_host();
    }
    cluster.advance_time(3s);  // The survivor no longer knows a leader.
    const SimulatedTime start_time = cluster.get_time();
    EXPECT_EQ(read_layer(clone, 0), "inherits");
    EXPECT_LT(cluster.get_time() - start_time, 1s);
  }
  std::ranges::for_each(voters, [](SimulatedNode* node) { node->resume_host(); });
}

TEST_F(Clones, ReadNothingFromAReplicaThatLacksTheSeal) {
  const VolumeId parent_id = create_files_volume({"parent", {kMiB}}).value().volume_id;
  const std::vector<SimulatedNode*> voters = get_voters(parent_id);
  network.set_frame_filter([&](const Host&, const Host& destination, const Frame& frame) {
    return &destination == voters[2] && frame.type == FrameType::kRaftMessage &&
                   load_record<RaftMessage>(frame.body).volume_id == parent_id
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  ASSERT_OK(write_and_release(parent_id, "inherits"));
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  const Attachment clone = cluster.attach_reader(clone_id).value();
  cluster.advance_time(1s);
  EXPECT_EQ(voters[2]->get_status(parent_id)->parameters.sealed_page_count, 0);

  voters[0]->stop_daemon();
  voters[1]->stop_daemon();
  EXPECT_EQ(read_layer(clone, 0), "no_quorum");
  voters[1]->start_daemon();
  EXPECT_EQ(read_layer(clone, 0), "inherits");
}

TEST_F(Clones, SpreadTheirReadsOverTheReplicasOfAParent) {
  constexpr std::uint64_t kReaderCount = 60;
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged(parent_id); }));
  std::map<const SimulatedNode*, std::uint64_t> previous_bytes;
  for (const SimulatedNode* node : get_voters(parent_id)) {
    previous_bytes[node] = node->get_data_plane()->get_counters().read_bytes;
  }

  for (std::uint64_t count = 0; count < kReaderCount; ++count) {
    ASSERT_EQ(read_layer(cluster.attach_reader(clone_id).value(), 0), "inherits");
  }

  for (const auto& [node, read_bytes] : previous_bytes) {
    EXPECT_GE(node->get_data_plane()->get_counters().read_bytes - read_bytes,
              kReaderCount / 6 * kTextExtent.length);
  }
}

TEST_F(Clones, ConnectOnlyToTheLocalReplicaOfALayer) {
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.is_converged(parent_id); }));
  for (const SimulatedNode* node : get_voters(parent_id)) {
    SimulatedClient& client = cluster.add_client({.colocated_node = node});
    std::set<const Host*> targets;
    network.set_frame_filter([&](const Host& source, const Host& target, const Frame& frame) {
      if (&source == &client && frame.type == FrameType::kClientRequest &&
          load_record<ClientRequest>(frame.body).volume_id == parent_id) {
        targets.insert(&target);
      }
      return FrameAction::kDeliver;
    });
    const Attachment clone =
        client.start_attach(clone_id, /*is_writer=*/true).wait_for_result().value();

    EXPECT_EQ(read_layer(clone, 0), "inherits");
    EXPECT_EQ(read_layer(clone, 0), "inherits");
    cluster.advance_time(100ms);

    network.set_frame_filter({});
    EXPECT_THAT(targets, testing::ElementsAre(node));
    EXPECT_OK(clone.release_attachment());
  }
}

TEST_F(Clones, ReadALayerWithoutWakingItsGroup) {
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  cluster.advance_time(1s);
  // A local link stays open. On a new one the reply can wait for credit, which needs the ticks.
  SimulatedClient& client = cluster.add_client({.colocated_node = get_voters(parent_id).back()});
  const Attachment clone =
      client.start_attach(clone_id, /*is_writer=*/false).wait_for_result().value();
  ASSERT_EQ(read_layer(clone, 0), "inherits");
  cluster.advance_time(15s);
  int message_count = 0;
  network.set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    const auto message = parse_raft_message(frame);
    message_count += message && message->volume_id == parent_id ? 1 : 0;
    return FrameAction::kDeliver;
  });

  EXPECT_EQ(read_layer(clone, 0), "inherits");
  cluster.advance_time(1s);

  network.set_frame_filter({});
  EXPECT_EQ(message_count, 0);
}

TEST_F(Clones, PrefetchFromALayerAsBulk) {
  create_parent("parent", "inherits");
  const Attachment clone =
      cluster.attach_reader(clone_volume("parent", "clone").value().volume_id).value();
  std::set<bool> bulk_flags;
  network.set_frame_filter([&](const Host&, const Host&, const Frame& frame) {
    if (frame.type == FrameType::kClientRequest) {
      if (const auto request = load_record<ClientRequest>(frame.body);
          request.type == RequestType::kRead) {
        bulk_flags.insert((request.flags & ClientRequest::kIsBulk) != 0);
      }
    }
    return FrameAction::kDeliver;
  });
  const auto start_read = [&](const Callback<ReadResult>& callback) {
    clone.get_volume_io()->read_layer_async(0, {.extents = {kTextExtent}, .is_prefetch = true},
                                            callback);
  };

  ASSERT_OK(clone.get_client().start_operation<ReadResult>(start_read).wait_for_result());
  EXPECT_THAT(bulk_flags, testing::ElementsAre(true));
  network.set_frame_filter({});
}

TEST_F(Clones, AreLostWithALayer) {
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  const std::vector<SimulatedNode*> clone_nodes = get_voters(clone_id);
  std::vector<SimulatedNode*> lost_nodes = get_voters(parent_id);
  std::erase_if(lost_nodes,
                [&](SimulatedNode* node) { return std::ranges::count(clone_nodes, node); });
  ASSERT_GE(lost_nodes.size(), 2);

  lost_nodes[0]->replace_anchor();
  lost_nodes[1]->replace_anchor();

  ASSERT_TRUE(wait_for_state("clone", control::VOLUME_LOST));
  EXPECT_THAT(get_volume("clone").reason(), testing::HasSubstr("its layer parent is lost"));
  EXPECT_EQ(get_status().lost_volume_count(), 2);
  cluster.get_volumes().at(clone_id).route = call_root(&RootClient::find_volume, "clone").value();
  EXPECT_ERROR(cluster.attach_writer(clone_id), ErrorCode::kLost);
  EXPECT_ERROR(clone_volume("parent", "other"), ErrorCode::kLost);
}

TEST_F(Clones, GiveATokenOnlyTheLayersThatItHasKeysFor) {
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId other_id = create_parent("other", "private!");
  VolumeRoute route = clone_volume("parent", "clone").value();
  const auto derive_key = [](VolumeId layer_id, VolumeAccess /*access*/) {
    return LayerKey{1, get_value(layer_id)};
  };
  route.layers.push_back(cluster.get_volumes().at(other_id).route);
  route.layers[0].layer_key = route.layers[1].layer_key =
      derive_key(parent_id, VolumeAccess::kLayerRead);
  cluster.get_volumes().at(route.volume_id).route = route;
  SimulatedClient& job = cluster.add_client(
      {.principal = {.claims = {.role = Role::kVolume, .volume_id = route.volume_id},
                     .derive_volume_key = derive_key}});
  const Attachment clone = job.start_attach(route.volume_id, true).wait_for_result().value();

  EXPECT_EQ(read_layer(clone, 0), "inherits");
  EXPECT_EQ(read_layer(clone, 1), "permission_denied");
  EXPECT_ERROR(job.start_attach(parent_id, false).wait_for_result(), ErrorCode::kPermissionDenied);
}

TEST_F(Clones, LeaveASealedVolumeOnlyTheReservationOfItsPages) {
  create_parent("parent", "inherits");
  cluster.advance_time(1s);
  std::ranges::for_each(cluster.get_nodes(), &SimulatedNode::crash_daemon);

  ASSERT_TRUE(wait_until_settled());  // The nodes agree with the root.
  EXPECT_EQ(get_status().reserved_bytes(), 3 * get_reservation_bytes(kPageSize));
}

TEST_F(Clones, KeepTheirLayersAcrossARecoveryOfTheRoot) {
  const VolumeId parent_id = create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
  cluster.advance_time(1s);
  // The new root hears of the deleted parent while the clone's nodes are silent.
  std::vector<SimulatedNode*> silent_nodes = get_voters(clone_id);
  const std::vector<SimulatedNode*> root_voters = get_voters(get_root_id());
  silent_nodes.insert(silent_nodes.end(), root_voters.begin(), root_voters.begin() + 3);
  ASSERT_TRUE(std::ranges::any_of(get_voters(parent_id), [&](const SimulatedNode* node) {
    return std::ranges::count(silent_nodes, node) == 0;
  }));
  while (cluster.get_nodes().size() < 10) {
    cluster.add_node();
  }
  cluster.advance_time(1s);
  std::ranges::for_each(silent_nodes, &SimulatedNode::stop_daemon);
  root_epoch = call_root(&RootClient::start_root_recovery, /*is_forced=*/true).value();
  cluster.advance_time(3s);
  std::ranges::for_each(silent_nodes, &SimulatedNode::start_daemon);

  ASSERT_TRUE(wait_for_volumes({parent_id, clone_id}));
  const VolumeRoute route = call_root(&RootClient::find_volume, "clone").value();
  ASSERT_EQ(route.layers.size(), 1);
  EXPECT_EQ(route.layers[0].volume_id, parent_id);
  EXPECT_EQ(read_layer(cluster.attach_reader(clone_id).value(), 0), "inherits");
  ASSERT_OK(call_root(&RootClient::delete_volume, "clone"));
  ASSERT_OK(call_root(&RootClient::remove_unknown_nodes));  // Most grantors were silent.
  ASSERT_TRUE(wait_for_volumes({parent_id}));
  ASSERT_OK(call_root(&RootClient::delete_volume, route.layers[0].name));
  EXPECT_TRUE(wait_for_volumes({}));
}

// No record of the previous root survives, so only the clone's replicas know its layers.
TEST_F(Clones, KeepTheirLayersAcrossARecoveryOfTheRootWithoutItsRecords) {
  const std::vector<SimulatedNode*> root_voters = get_voters(get_root_id());
  while (cluster.get_nodes().size() < 10) {
    cluster.add_node();
  }
  cluster.advance_time(1s);
  filter_control_messages(
      [&](const Host&, const Host& destination, const control::Envelope& envelope) {
        return envelope.command().has_create_replica() &&
                       std::ranges::count(root_voters, &destination) != 0
                   ? FrameAction::kDrop
                   : FrameAction::kDeliver;
      });
  // A plan is replaced only once one of its nodes has answered, so one must be no root voter.
  const VolumeId parent_id =
      create_files_volume({"parent", {4 * kMiB}, "node-8"}).value().volume_id;
  ASSERT_OK(write_and_release(parent_id, "inherits"));
  const VolumeId clone_id =
      create_files_volume({.name = "clone", .near_node = "node-9", .parent_name = "parent"})
          .value()
          .volume_id;
  ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
  network.set_frame_filter({});

  std::ranges::for_each(root_voters, &SimulatedNode::replace_anchor);
  root_epoch = call_root(&RootClient::recover_root).value();

  ASSERT_TRUE(wait_for_volumes({parent_id, clone_id}));
  const VolumeRoute route = call_root(&RootClient::find_volume, "clone").value();
  ASSERT_EQ(route.layers.size(), 1);
  EXPECT_EQ(route.layers[0].volume_id, parent_id);
  EXPECT_EQ(read_layer(cluster.attach_reader(clone_id).value(), 0), "inherits");
}

TEST_F(Clones, HaveABoundedDepth) {
  create_parent("0", "layer  0");
  for (std::size_t depth = 1; depth <= kMaxLayerCount; ++depth) {
    const auto clone = clone_volume(std::to_string(depth - 1), std::to_string(depth));
    ASSERT_OK(write_and_release(clone.value().volume_id, fmt::format("layer {:2}", depth)));
    cluster.advance_time(500ms);  // It gives back its reservation.
  }

  EXPECT_ERROR(clone_volume("32", "33"), ErrorCode::kInvalidArgument);
  const VolumeId clone_id = call_root(&RootClient::find_volume, "32").value().volume_id;
  EXPECT_EQ(read_layer(cluster.attach_reader(clone_id).value(), 17), "layer 17");
}

class VolumeUpdates : public testing::Test, protected CloneScenario {};

TEST_F(VolumeUpdates, ConfirmATtlOnlyOnceEveryReplicaHasIt) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB, 15s}}).value().volume_id;
  SimulatedNode& follower = *get_voters(volume_id)[1];
  follower.stop_daemon();
  const VolumeUpdate removal{.ttl = 0s};

  EXPECT_ERROR(
      call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.size_bytes = 2 * kMiB}),
      ErrorCode::kUnknownOutcome);
  EXPECT_ERROR(call_root(&RootClient::update_volume, volume_id, removal),
               ErrorCode::kUnknownOutcome);
  follower.start_daemon();
  EXPECT_OK(call_root(&RootClient::update_volume, volume_id, removal));
  EXPECT_TRUE(follower.get_status(volume_id)->parameters == VolumeParameters{2 * kMiB});
  cluster.advance_time(15s);
  EXPECT_TRUE(wait_for_volumes({volume_id}));
}

TEST_F(VolumeUpdates, KeepAVolumeForAReaderFromBeforeItsTtl) {
  const VolumeId volume_id = create_files_volume({"volume", {kMiB}}).value().volume_id;
  const Attachment reader = cluster.attach_reader(volume_id).value();
  cluster.advance_time(3s);
  ASSERT_OK(call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 2s}));

  cluster.advance_time(20s);
  EXPECT_OK(reader.read_bytes(0, 1));
  ASSERT_OK(reader.release_attachment());
  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_F(VolumeUpdates, KeepAVolumeForAReaderWhoseRouteLacksItsTtl) {
  const VolumeRoute route = create_files_volume({"volume", {kMiB}}).value();
  ASSERT_OK(call_root(&RootClient::update_volume, route.volume_id, VolumeUpdate{.ttl = 2s}));
  SimulatedClient& job = cluster.add_client();
  const auto attach = [&](const auto& callback) {
    job.get_data_client().attach({route}, callback);
  };
  const auto reader = job.start_operation<std::shared_ptr<VolumeIo>>(attach).wait_for_result();
  ASSERT_OK(reader);

  cluster.advance_time(20s);
  EXPECT_OK(call_root(&RootClient::find_volume, "volume"));
}

TEST_F(Clones, TellTheirWriterWhetherAReaderIsAttached) {
  create_parent("parent", "inherits");
  const VolumeId clone_id = clone_volume("parent", "clone").value().volume_id;
  const Attachment reader = cluster.attach_reader(clone_id).value();
  cluster.advance_time(3s);
  const Attachment writer = cluster.attach_writer(clone_id).value();
  EXPECT_TRUE(writer.get_volume_io()->has_readers());
  cluster.advance_time(15s);
  EXPECT_TRUE(writer.get_volume_io()->has_readers());

  reader.drop_attachment();
  cluster.advance_time(15s);
  EXPECT_FALSE(writer.get_volume_io()->has_readers());
}

}  // namespace
}  // namespace ramvol::sim
