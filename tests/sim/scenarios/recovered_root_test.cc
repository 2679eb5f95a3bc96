// A recovered root deletes nothing, and frees no name, because of what it has not seen.
#include <ranges>

#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

using Nodes = std::vector<SimulatedNode*>;

// Node 0 to 4 are the root voters. The parameter says whether two of them survive, with their
// replicas of the previous root group.
class RecoveredRoot : public testing::TestWithParam<bool>, protected CloneScenario {
 protected:
  RecoveredRoot() : CloneScenario({.node_count = 14}) {}

  // Repeats `create` until its volume has no replica on a root voter or on `excluded_nodes`.
  VolumeId place_volume(const std::function<VolumeId()>& create, const Nodes& excluded_nodes = {}) {
    while (true) {
      const VolumeId volume_id = create();
      if (std::ranges::none_of(get_voters(volume_id), [&](const SimulatedNode* node) {
            return node->get_status(get_root_id()) || std::ranges::count(excluded_nodes, node) != 0;
          })) {
        return volume_id;
      }
      EXPECT_OK(call_root(&RootClient::delete_volume_by_id, volume_id));
      cluster.advance_time(100ms);
    }
  }

  VolumeId create_kept_volume(Duration ttl = {}) {
    return place_volume(
        [&] { return create_files_volume({"kept", {kMiB, ttl}}).value().volume_id; });
  }

  // Returns the node, which is stopped with a replica that the group has replaced.
  SimulatedNode& make_stale_replica(VolumeId volume_id) {
    SimulatedNode& node = *get_voters(volume_id)[1];
    node.stop_daemon();
    cluster.advance_time(25s);
    EXPECT_TRUE(wait_for_state("kept", control::VOLUME_HEALTHY));
    return node;
  }

  VolumeId publish_placed_version() {
    const VolumeId version_id = place_volume([&] { return clone_cache({"key"}).route.volume_id; });
    EXPECT_OK(write_and_release(version_id, "version1"));
    EXPECT_OK(call_root(&RootClient::publish_cache, "key", version_id, Duration(1h)));
    return version_id;
  }

  void lose_root(Duration delay = 2s) {
    cluster.advance_time(delay);
    const Nodes voters = get_voters(get_root_id());
    std::for_each_n(voters.begin(), GetParam() ? 3 : 5,
                    std::mem_fn(&SimulatedNode::replace_anchor));
  }

  void recover_root() {
    const auto epoch = call_root(&RootClient::recover_root);
    ASSERT_OK(epoch);
    root_epoch = *epoch;
  }

  // Drops each command of the root for `nodes`, from the first that satisfies `is_first`.
  void drop_commands(const Nodes& nodes, bool (control::NodeCommand::*is_first)() const) {
    filter_control_messages([=, has_started = false](const Host& /*source*/,
                                                     const Host& destination,
                                                     const control::Envelope& envelope) mutable {
      const bool is_selected =
          envelope.has_command() && std::ranges::count(nodes, &destination) != 0;
      has_started |= is_selected && (envelope.command().*is_first)();
      return has_started && is_selected ? FrameAction::kDrop : FrameAction::kDeliver;
    });
  }

  static void stop_daemons(const Nodes& nodes) {
    std::ranges::for_each(nodes, &SimulatedNode::stop_daemon);
  }
  static void start_daemons(const Nodes& nodes) {
    std::ranges::for_each(nodes, &SimulatedNode::start_daemon);
  }
};

TEST_P(RecoveredRoot, GivesNoNameAwayBeforeTheInventories) {
  const VolumeId volume_id = create_kept_volume();
  const Nodes nodes = get_voters(volume_id);
  lose_root();
  stop_daemons(nodes);
  const auto recovery = cluster.add_client().call_root(&RootClient::recover_root);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(get_root_volume_id(2)); }, 30s));
  const CreateVolumeOptions options{.name = "kept", .parameters = {kMiB}, .accepts_existing = true};

  EXPECT_ERROR(call_root(&RootClient::create_volume, options), ErrorCode::kNoQuorum);
  EXPECT_ERROR(call_root(&RootClient::delete_volume_by_id, volume_id), ErrorCode::kNoQuorum);
  start_daemons(nodes);

  EXPECT_EQ(call_root(&RootClient::create_volume, options).value().volume_id, volume_id);
  EXPECT_OK(recovery.wait_for_result());
}

class RecoveryFromStandbyVoters : public RecoveredRoot {
 protected:
  // Loses `nodes` and all root voters but the two that have applied the least.
  void recover_without(Nodes nodes) {
    Nodes voters = get_voters(get_root_id());
    std::ranges::stable_sort(voters, std::greater(), [this](const SimulatedNode* node) {
      return node->get_data_plane()->get_usage(get_root_id())->applied_index;
    });
    nodes.insert(nodes.end(), voters.begin(), voters.begin() + 3);
    std::ranges::for_each(nodes, &SimulatedNode::replace_anchor);
    recover_root();
  }
};

INSTANTIATE_TEST_SUITE_P(HasSurvivors, RecoveryFromStandbyVoters, testing::Values(true));

TEST_P(RecoveryFromStandbyVoters, KeepsTheDeletionOfAVolumeWhoseNodesAreLost) {
  const Nodes nodes = get_voters(create_kept_volume());
  cluster.advance_time(2s);
  ASSERT_OK(call_root(&RootClient::delete_volume, "kept"));

  recover_without(nodes);

  EXPECT_ERROR(call_root(&RootClient::find_volume, "kept"), ErrorCode::kNotFound);
}

TEST_P(RecoveryFromStandbyVoters, KeepsTheDeletionOfAParentWhoseNodesAreLost) {
  const Nodes nodes = get_voters(place_volume([&] { return create_parent("parent", "inherits"); }));
  ASSERT_OK(clone_volume("parent", "clone"));
  cluster.advance_time(2s);
  ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));

  recover_without(nodes);

  EXPECT_ERROR(call_root(&RootClient::find_volume, "parent"), ErrorCode::kNotFound);
}

TEST_P(RecoveryFromStandbyVoters, KeepsTheReplacementOfAVolumeWhoseNodesAreLost) {
  const VolumeId replaced_id = create_kept_volume();
  const Nodes nodes = get_voters(replaced_id);
  const CreateOutputOptions options{"kept", {kMiB, 15s}, /*replaces_existing=*/true};
  const VolumeRoute output = call_root(&RootClient::create_output, options).value();
  register_volume(cluster.get_volumes(), output);
  ASSERT_OK(write_and_release(output.volume_id, "job data"));
  cluster.advance_time(2s);
  ASSERT_OK(call_root(&RootClient::publish_output, "kept", output.volume_id, Duration()));

  recover_without(nodes);

  EXPECT_EQ(call_root(&RootClient::list_volumes).value().size(), 1);
}

TEST_P(RecoveredRoot, KeepsALostCloneWhoseLayerIsOnSilentNodes) {
  const Nodes layer_nodes =
      get_voters(place_volume([&] { return create_parent("parent", "inherits"); }));
  const VolumeId clone_id =
      place_volume([&] { return clone_volume("parent", "clone").value().volume_id; }, layer_nodes);
  ASSERT_OK(call_root(&RootClient::update_volume, clone_id, VolumeUpdate{.ttl = 1min}));
  const Nodes clone_nodes = get_voters(clone_id);
  lose_root();
  stop_daemons(layer_nodes);
  recover_root();

  std::for_each_n(clone_nodes.begin(), 2, std::mem_fn(&SimulatedNode::replace_anchor));
  cluster.advance_time(90s);

  EXPECT_TRUE(clone_nodes[2]->get_status(clone_id));
}

TEST_P(RecoveredRoot, TakesNoTtlFromAReplacedReplica) {
  const VolumeId volume_id = create_kept_volume(1h);
  SimulatedNode& stale_node = make_stale_replica(volume_id);
  ASSERT_OK(call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 0s}));
  const Nodes nodes = get_voters(volume_id);
  lose_root();
  stop_daemons(nodes);
  stale_node.start_daemon();
  recover_root();

  start_daemons(nodes);
  ASSERT_TRUE(wait_until_settled());

  EXPECT_EQ(get_volume("kept").ttl_ns(), 0);
  ASSERT_OK(call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.ttl = 2h}));
  cluster.get_leader(get_root_id()).crash_daemon();
  EXPECT_EQ(Duration(get_volume("kept").ttl_ns()), 2h);
}

TEST_P(RecoveredRoot, DoesNotTakeAVolumeForLostByAReplacedReplica) {
  const VolumeId volume_id = create_kept_volume(3s);
  const Attachment writer = cluster.attach_writer(volume_id).value();
  const Nodes first_nodes = get_voters(volume_id);
  SimulatedNode& stale_node = make_stale_replica(volume_id);
  const auto is_unsuitable = [&](const SimulatedNode* node) {
    return std::ranges::count(first_nodes, node) != 0 || node->get_status(get_root_id());
  };
  for (Nodes voters = get_voters(volume_id); std::ranges::any_of(voters, is_unsuitable);
       voters = get_voters(volume_id)) {
    const std::string name = (*std::ranges::find_if(voters, is_unsuitable))->get_name();
    for (const bool is_draining : {true, false}) {
      ASSERT_OK(call_root(&RootClient::drain_node, name, is_draining));
      cluster.advance_time(2s);
    }
  }
  const Nodes nodes = get_voters(volume_id);
  lose_root();
  filter_control_messages([&](const Host& source, const Host& destination, const auto&) {
    return std::ranges::count(nodes, &source) + std::ranges::count(nodes, &destination) != 0
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  stale_node.start_daemon();
  recover_root();

  cluster.advance_time(20s);
  EXPECT_EQ(get_volume("kept").state(), control::VOLUME_UNAVAILABLE);
  network.set_frame_filter({});
  for (SimulatedNode* node : nodes) {
    node->crash_daemon();
  }
  ASSERT_TRUE(wait_for_state("kept", control::VOLUME_HEALTHY, 30s));
  EXPECT_OK(writer.write_bytes(0, "saved"));
}

TEST_P(RecoveredRoot, FreesAParentOnlyOnceEveryNodeHasReported) {
  const VolumeId parent_id = place_volume([&] { return create_parent("parent", "inherits"); });
  const VolumeId clone_id = place_volume(
      [&] { return clone_volume("parent", "clone").value().volume_id; }, get_voters(parent_id));
  const Nodes nodes = get_voters(clone_id);
  lose_root();
  stop_daemons(nodes);
  recover_root();

  ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
  cluster.advance_time(1s);
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, parent_id));
  cluster.advance_time(1s);
  start_daemons(nodes);

  ASSERT_TRUE(wait_for_volumes({parent_id, clone_id}));
  if (!GetParam()) {  // Otherwise most grantors have answered, and the inventories alone decide.
    ASSERT_OK(call_root(&RootClient::remove_unknown_nodes));
  }
  cluster.advance_time(1s);
  cluster.get_volumes().at(clone_id).route = call_root(&RootClient::find_volume, "clone").value();
  EXPECT_EQ(read_layer(cluster.attach_reader(clone_id).value(), 0), "inherits");
  ASSERT_OK(call_root(&RootClient::delete_volume, "clone"));
  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_P(RecoveredRoot, NeedsAMajorityOfTheNodes) {
  lose_root();
  for (std::size_t index = 8; index < 14; ++index) {
    network.isolate_host(cluster.get_node(index));
  }

  const auto epoch = call_root(&RootClient::recover_root);

  EXPECT_ERROR(epoch, ErrorCode::kNoQuorum);
  network.heal_partitions();
  recover_root();
}

TEST_P(RecoveredRoot, TakesTheOperatorsWordForNodesThatAreGone) {
  const VolumeId parent_id = place_volume([&] { return create_parent("parent", "inherits"); });
  const Nodes voters = get_voters(parent_id);
  lose_root();
  for (SimulatedNode& node : cluster.get_nodes() | std::views::drop(5)) {
    if (std::ranges::count(voters, &node) == 0) {
      node.kill_anchor(AnchorLoss::kPowerLoss);
    }
  }
  root_epoch = call_root(&RootClient::start_root_recovery, /*is_forced=*/true).value();
  ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
  cluster.advance_time(1s);
  ASSERT_TRUE(voters[0]->get_status(parent_id));

  const auto nodes = call_root(&RootClient::list_nodes);
  for (const control::NodeSummary& node : nodes.value()) {
    if (node.state() != control::NODE_UP) {
      ASSERT_OK(call_root(&RootClient::remove_node, node.name()));
    }
  }
  ASSERT_OK(call_root(&RootClient::remove_unknown_nodes));

  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_P(RecoveredRoot, RestoresNoDeletedKey) {
  publish_placed_version();
  place_volume([&] { return clone_cache({"key"}).route.volume_id; });  // Keeps the version.
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  lose_root();
  recover_root();

  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 0);
}

TEST_P(RecoveredRoot, RefusesThePublicationOfAJobWhoseKeyWasDeleted) {
  publish_placed_version();
  const VolumeId clone_id = place_volume([&] { return clone_cache({"key"}).route.volume_id; });
  const Attachment writer = cluster.attach_writer(clone_id).value();
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  lose_root();
  recover_root();
  ASSERT_OK(writer.start_release(ReleaseAction::kSeal).wait_for_result());

  EXPECT_ERROR(call_root(&RootClient::publish_cache, "key", clone_id, Duration(1h)),
               ErrorCode::kNotFound);
}

TEST_P(RecoveredRoot, KeepsTheKeyOfADeletedVersion) {
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, publish_placed_version()));
  lose_root();
  recover_root();

  EXPECT_EQ(clone_cache({"key"}).restored_key, "key");
}

TEST_P(RecoveredRoot, RestoresNoKeyThatWasDeletedAfterItsVersion) {
  const VolumeId version_id = publish_placed_version();
  place_volume([&] { return clone_cache({"key"}).route.volume_id; });  // Keeps the version.
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, version_id));
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  lose_root();
  recover_root();

  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 0);
}

TEST_P(RecoveredRoot, KeepsTheLatestVersionOfEachKey) {
  publish_placed_version();
  const VolumeId version_id = publish_placed_version();
  lose_root();
  recover_root();

  const CacheClone clone = clone_cache({"key"});

  ASSERT_EQ(clone.restored_key, "key");
  EXPECT_EQ(clone.route.layers.back().volume_id, version_id);
}

INSTANTIATE_TEST_SUITE_P(WithOrWithoutItsPreviousReplicas, RecoveredRoot, testing::Bool());

class LossOfAllVoters : public RecoveredRoot {
 protected:
  // Returns whether the call had succeeded before the loss. It is not retried afterwards.
  template <typename Method, typename... Arguments>
  bool lose_root_during_call(Method method, const Arguments&... arguments) {
    SimulatedClient& client = cluster.add_client();
    const auto result = client.call_root(method, arguments...);
    if (has_failover_during_call) {
      cluster.advance_time(200ms);
      cluster.get_leader(get_root_id()).crash_daemon();
    }
    lose_root(500ms);
    network.isolate_host(client);
    network.set_frame_filter({});
    recover_root();
    return result.wait_for_result().has_value();
  }

  // With these, most grantors survive the loss of the voters and of three more nodes.
  void add_nodes() {
    for (int count = 0; count < 4; ++count) {
      cluster.add_node();
    }
    cluster.advance_time(2s);
  }

  // Tombstones are not awaited, so no promise may depend on them.
  void drop_tombstones() {
    filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
      return envelope.command().has_store_tombstones() ? FrameAction::kDrop : FrameAction::kDeliver;
    });
  }

  // Returns that version and its stopped nodes. Those of the previous one have missed its deletion.
  std::pair<VolumeId, Nodes> recover_without_latest_version() {
    add_nodes();
    drop_tombstones();
    const Nodes first_nodes = get_voters(publish_placed_version());
    const VolumeId version_id =
        place_volume([&] { return clone_cache({"key"}).route.volume_id; }, first_nodes);
    const Nodes nodes = get_voters(version_id);
    EXPECT_OK(write_and_release(version_id, "version2"));
    stop_daemons(first_nodes);
    EXPECT_OK(call_root(&RootClient::publish_cache, "key", version_id, Duration(1h)));
    lose_root();
    stop_daemons(nodes);
    start_daemons(first_nodes);
    recover_root();
    return {version_id, nodes};
  }

  bool has_failover_during_call = false;
};

TEST_P(LossOfAllVoters, KeepsAnAcknowledgedPublication) {
  Nodes nodes = get_voters(publish_placed_version());
  const VolumeId version_id = place_volume([&] { return clone_cache({"key"}).route.volume_id; });
  ASSERT_OK(write_and_release(version_id, "version2"));
  cluster.advance_time(1s);
  std::ranges::copy(get_voters(version_id), std::back_inserter(nodes));
  drop_commands(nodes, &control::NodeCommand::has_update_replica);

  const bool is_acknowledged =
      lose_root_during_call(&RootClient::publish_cache, "key", version_id, Duration(1h));

  EXPECT_EQ(clone_cache({"key"}).route.layers.back().volume_id == version_id, is_acknowledged);
}

TEST_P(LossOfAllVoters, KeepsAnAcknowledgedDeletionOfAKey) {
  drop_commands(get_voters(publish_placed_version()), &control::NodeCommand::has_delete_replica);

  const bool is_acknowledged = lose_root_during_call(&RootClient::delete_cache, "key");

  EXPECT_EQ(call_root(&RootClient::list_caches).value().empty(), is_acknowledged);
}

TEST_P(LossOfAllVoters, KeepsAnAcknowledgedDeletionOfAVolume) {
  drop_commands(get_voters(create_kept_volume()), &control::NodeCommand::has_delete_replica);

  const bool is_acknowledged = lose_root_during_call(&RootClient::delete_volume, "kept");

  EXPECT_NE(call_root(&RootClient::find_volume, "kept").has_value(), is_acknowledged);
}

TEST_P(LossOfAllVoters, KeepsADeletionOfAKeyThatWasRetriedAfterAFailover) {
  drop_commands(get_voters(publish_placed_version()), &control::NodeCommand::has_delete_replica);
  has_failover_during_call = true;

  const bool is_acknowledged = lose_root_during_call(&RootClient::delete_cache, "key");

  EXPECT_EQ(call_root(&RootClient::list_caches).value().empty(), is_acknowledged);
}

// Otherwise that version regains the key if the root and the new version are lost.
TEST_P(LossOfAllVoters, AwaitsTheReplacedVersionInAPublicationThatWasRetriedAfterAFailover) {
  const Nodes nodes = get_voters(publish_placed_version());
  const VolumeId version_id =
      place_volume([&] { return clone_cache({"key"}).route.volume_id; }, nodes);
  ASSERT_OK(write_and_release(version_id, "version2"));
  cluster.advance_time(1s);
  drop_commands(nodes, &control::NodeCommand::has_update_replica);
  const auto publication =
      cluster.add_client().call_root(&RootClient::publish_cache, "key", version_id, Duration(1h));
  cluster.advance_time(200ms);

  cluster.get_leader(get_root_id()).crash_daemon();

  EXPECT_FALSE(cluster.wait_until([&] { return publication.is_ready(); }, 2s));
  network.set_frame_filter({});
  cluster.get_leader(get_root_id()).crash_daemon();  // Only a new session repeats the commands.
  EXPECT_OK(publication.wait_for_result());
}

TEST_P(LossOfAllVoters, RestoresNoVersionWhoseSuccessorHasOnlySilentNodes) {
  const auto [version_id, nodes] = recover_without_latest_version();
  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);

  // The key may have changed in this epoch, so a late version does not get it either.
  start_daemons(nodes);
  cluster.advance_time(5s);

  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

// The deletion is acknowledged by the nodes of the second version, and the first one's are silent.
TEST_P(LossOfAllVoters, RestoresNoVersionThatHasMissedAnUnacknowledgedPublication) {
  const Nodes first_nodes = get_voters(publish_placed_version());
  const VolumeId version_id =
      place_volume([&] { return clone_cache({"key"}).route.volume_id; }, first_nodes);
  ASSERT_OK(write_and_release(version_id, "version2"));
  cluster.advance_time(1s);
  stop_daemons(first_nodes);
  const auto publication =
      cluster.add_client().call_root(&RootClient::publish_cache, "key", version_id, Duration(1h));
  cluster.advance_time(100ms);
  cluster.get_leader(get_root_id()).crash_daemon();
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.request().has_publish_cache() || envelope.command().has_store_tombstones()
               ? FrameAction::kDrop
               : FrameAction::kDeliver;
  });
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  EXPECT_ERROR(publication.wait_for_result(), ErrorCode::kUnknownOutcome);
  lose_root();
  start_daemons(first_nodes);

  recover_root();

  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

TEST_P(LossOfAllVoters, RestoresKeysOnceTheSilentNodesHaveLearnedOfTheirVersionsEnd) {
  const Nodes nodes = get_voters(publish_placed_version());
  const VolumeId version_id =
      place_volume([&] { return clone_cache({"key"}).route.volume_id; }, nodes);
  ASSERT_OK(write_and_release(version_id, "version2"));
  stop_daemons(nodes);
  ASSERT_OK(call_root(&RootClient::publish_cache, "key", version_id, Duration(1h)));
  start_daemons(nodes);
  lose_root();

  recover_root();

  EXPECT_EQ(clone_cache({"key"}).route.layers.back().volume_id, version_id);
}

TEST_P(LossOfAllVoters, RestoresNoVersionOfWhichOnlyAnOutdatedReplicaReports) {
  add_nodes();
  const Nodes nodes = get_voters(publish_placed_version());
  place_volume([&] { return clone_cache({"key"}).route.volume_id; });  // Keeps the version.
  drop_commands({nodes[0]}, &control::NodeCommand::has_update_replica);
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  lose_root(500ms);
  network.set_frame_filter({});
  nodes[1]->replace_anchor();
  nodes[2]->replace_anchor();

  recover_root();

  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 0);
}

TEST_P(LossOfAllVoters, ReportsACloneAsLostWithItsLayer) {
  const Nodes nodes = get_voters(place_volume([&] { return create_parent("parent", "inherits"); }));
  place_volume([&] { return clone_volume("parent", "clone").value().volume_id; }, nodes);
  lose_root();
  std::ranges::for_each(nodes, &SimulatedNode::replace_anchor);
  root_epoch = call_root(&RootClient::start_root_recovery, /*is_forced=*/true).value();
  ASSERT_OK(call_root(&RootClient::remove_unknown_nodes));

  EXPECT_TRUE(wait_for_state("clone", control::VOLUME_LOST));
}

TEST_P(LossOfAllVoters, KeepsTheTtlAndTheRetentionOfACloneWithALostLayer) {
  const Nodes nodes = get_voters(place_volume([&] { return create_parent("parent", "inherits"); }));
  const VolumeId clone_id =
      place_volume([&] { return clone_volume("parent", "clone").value().volume_id; }, nodes);
  ASSERT_OK(call_root(&RootClient::update_volume, clone_id, VolumeUpdate{.ttl = 100s}));
  cluster.advance_time(90s);
  std::for_each_n(nodes.begin(), 2, std::mem_fn(&SimulatedNode::replace_anchor));
  lose_root(10s);
  recover_root();

  cluster.advance_time(40s);

  EXPECT_EQ(Duration(get_volume("clone").ttl_ns()), 100s);
}

TEST_P(LossOfAllVoters, KeepsTheDeletionOfAKeyWithSilentNodes) {
  const Nodes nodes = get_voters(publish_placed_version());
  place_volume([&] { return clone_cache({"key"}).route.volume_id; }, nodes);
  stop_daemons(nodes);
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  lose_root(0s);
  start_daemons(nodes);

  recover_root();

  EXPECT_EQ(call_root(&RootClient::list_caches).value().size(), 0);
}

class FreedLayer : public RecoveredRoot {
 protected:
  // Deletes a parent while one of its nodes is silent, and frees it after that node's return.
  void free_layer(bool restarts_root_leader) {
    const Nodes nodes =
        get_voters(place_volume([&] { return create_parent("parent", "inherits"); }));
    ASSERT_OK(clone_volume("parent", "clone"));
    nodes[1]->stop_daemon();
    ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
    cluster.advance_time(7s);
    nodes[1]->start_daemon();
    if (restarts_root_leader) {
      cluster.get_leader(get_root_id()).crash_daemon();
    }
    ASSERT_OK(call_root(&RootClient::delete_volume, "clone"));
    ASSERT_TRUE(wait_for_volumes({}));
    cluster.advance_time(40s);  // The root erases its record meanwhile.
    // That displaces the layer from its nodes' recent deletions.
    for (int count = 0; count < 3 * ControlTuning::kMaxRecentDeletionCount; ++count) {
      ASSERT_OK(create_volume("other", kMiB, nodes[count % 3]->get_name()));
      ASSERT_OK(call_root(&RootClient::delete_volume, "other"));
    }
  }
};

INSTANTIATE_TEST_SUITE_P(HasSurvivors, FreedLayer, testing::Values(true));

TEST_P(FreedLayer, DoesNotReappearBesideASilentNode) {
  free_layer(/*restarts_root_leader=*/false);
  lose_root();
  cluster.get_nodes().back().stop_daemon();

  recover_root();

  EXPECT_EQ(call_root(&RootClient::list_volumes).value().size(), 0);
}

TEST_P(FreedLayer, DoesNotReappearFromTheTombstonesOfAnEarlierLeader) {
  free_layer(/*restarts_root_leader=*/true);
  lose_root();

  recover_root();

  EXPECT_EQ(call_root(&RootClient::list_volumes).value().size(), 0);
}

TEST_P(LossOfAllVoters, KeepsTheDeletionOfALayerWithSilentNodes) {
  const Nodes nodes = get_voters(place_volume([&] { return create_parent("parent", "inherits"); }));
  place_volume([&] { return clone_volume("parent", "clone").value().volume_id; }, nodes);
  stop_daemons(nodes);
  EXPECT_ERROR(call_root(&RootClient::delete_volume, "parent"), ErrorCode::kUnknownOutcome);
  lose_root();
  start_daemons(nodes);

  recover_root();

  EXPECT_ERROR(call_root(&RootClient::find_volume, "parent"), ErrorCode::kNotFound);
}

TEST_P(LossOfAllVoters, RestoresNoVersionWhoseSuccessorIsLost) {
  std::ranges::for_each(recover_without_latest_version().second, &SimulatedNode::replace_anchor);
  cluster.advance_time(5s);
  ASSERT_OK(call_root(&RootClient::remove_unknown_nodes));

  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

TEST_P(LossOfAllVoters, DoesNotTakeAnUnreportedNodeForFull) {
  const VolumeId volume_id = create_kept_volume();
  SimulatedNode& node = *get_voters(volume_id)[1];
  lose_root();
  node.stop_daemon();
  filter_control_messages([](const Host&, const Host&, const control::Envelope& envelope) {
    return envelope.command().has_reconfigure() ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  recover_root();

  EXPECT_ERROR(
      call_root(&RootClient::update_volume, volume_id, VolumeUpdate{.size_bytes = 2 * kMiB}),
      ErrorCode::kNoQuorum);
}

// A salvage starts with such a lookup.
TEST_P(LossOfAllVoters, KeepsAVolumeThatWasLookedUpBeforeItsTombstoneArrived) {
  const VolumeId volume_id = create_kept_volume();
  const Nodes nodes = get_voters(volume_id);
  drop_commands({nodes[0]}, &control::NodeCommand::has_delete_replica);
  ASSERT_OK(call_root(&RootClient::delete_volume, "kept"));
  lose_root(500ms);
  network.set_frame_filter({});
  stop_daemons({nodes[1], nodes[2]});
  recover_root();
  ASSERT_OK(call_root(&RootClient::find_volume, "kept"));

  start_daemons({nodes[1], nodes[2]});
  cluster.advance_time(5s);

  EXPECT_TRUE(nodes[0]->get_status(volume_id));
}

TEST_P(LossOfAllVoters, KeepsADeletionAfterManyRemovals) {
  const Nodes nodes = get_voters(create_kept_volume());
  Nodes removed_nodes;
  std::generate_n(std::back_inserter(removed_nodes), 200, [&] { return &cluster.add_node(); });
  cluster.advance_time(5s);
  stop_daemons(removed_nodes);
  cluster.advance_time(5s);
  for (const SimulatedNode* node : removed_nodes) {
    ASSERT_OK(call_root(&RootClient::remove_node, node->get_name()));
  }
  stop_daemons(nodes);
  EXPECT_ERROR(call_root(&RootClient::delete_volume, "kept"), ErrorCode::kUnknownOutcome);
  lose_root();
  root_epoch = call_root(&RootClient::start_root_recovery, /*is_forced=*/true).value();

  start_daemons(nodes);
  cluster.advance_time(25s);

  EXPECT_EQ(call_root(&RootClient::list_volumes).value().size(), 0);
}

INSTANTIATE_TEST_SUITE_P(OfTheRoot, LossOfAllVoters, testing::Values(false));

// The call ends while the recovery still waits for the lease of the old root.
TEST_P(RecoveredRoot, ReportsNoSuccessForACreationWhoseVolumeIsLost) {
  filter_control_messages(
      [this](const Host& /*source*/, const Host& destination, const control::Envelope& envelope) {
        return envelope.command().has_create_replica() && &destination != &cluster.get_node(13)
                   ? FrameAction::kDrop
                   : FrameAction::kDeliver;
      });
  SimulatedClient& client = cluster.add_client();
  const auto creation = client.call_root(
      &RootClient::create_volume,
      CreateVolumeOptions{.name = "new", .parameters = {kMiB}, .near_node = "node-13"});
  lose_root(100ms);
  network.set_frame_filter({});
  recover_root();

  EXPECT_ERROR(creation.wait_for_result(), ErrorCode::kUnknownOutcome);
  EXPECT_EQ(get_volume("new").state(), control::VOLUME_LOST);
}

class Deletion : public RecoveredRoot {};

TEST_F(Deletion, DoesNotSucceedWhileAMajorityAcknowledgesWrites) {
  const VolumeId volume_id = create_kept_volume();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  const Nodes nodes = get_voters(volume_id);
  drop_commands({nodes[0], nodes[1]}, &control::NodeCommand::has_delete_replica);

  EXPECT_ERROR(call_root(&RootClient::delete_volume, "kept"), ErrorCode::kUnknownOutcome);

  EXPECT_OK(writer.write_bytes(0, "saved"));
}

TEST_F(Deletion, DoesNotSucceedWhileARemovedAndASilentNodeAcknowledgeWrites) {
  const VolumeId volume_id = create_kept_volume();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  const Nodes nodes = get_voters(volume_id);
  for (const SimulatedNode& node : cluster.get_nodes()) {
    for (const SimulatedNode* isolated_node : {nodes[0], nodes[1]}) {
      if (&node != nodes[0] && &node != nodes[1]) {
        network.block_link(node, *isolated_node);
        network.block_link(*isolated_node, node);
      }
    }
  }
  cluster.advance_time(5s);
  ASSERT_OK(call_root(&RootClient::remove_node, nodes[1]->get_name()));

  EXPECT_ERROR(call_root(&RootClient::delete_volume, "kept"), ErrorCode::kUnknownOutcome);

  EXPECT_ERROR(call_root(&RootClient::delete_volume_by_id, volume_id), ErrorCode::kUnknownOutcome);
  EXPECT_OK(writer.write_bytes(0, "saved"));
}

TEST_F(Deletion, CountsALearnerWhosePromotionWasNotReported) {
  const VolumeId volume_id = create_kept_volume();
  const Attachment writer = cluster.attach_writer(volume_id).value();
  const Nodes nodes = get_voters(volume_id);
  const auto has_promotion = [&](const control::ReplicaReport& report) {
    const Configuration configuration = decode_configuration(report.configuration());
    const Member* successor = configuration.find_member(ReplicaId{4});
    return VolumeId{report.volume_id()} == volume_id && successor != nullptr &&
           successor->is_voter();
  };
  filter_control_messages(
      [&](const Host&, const Host& destination, const control::Envelope& envelope) {
        const bool is_dropped = std::ranges::any_of(envelope.report().replicas(), has_promotion) ||
                                (envelope.command().has_delete_replica() &&
                                 &destination != nodes[1] && &destination != nodes[2]);
        return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
      });
  ASSERT_OK(call_root(&RootClient::drain_node, nodes[2]->get_name(), true));
  cluster.advance_time(1s);
  ASSERT_EQ(std::ranges::count(get_voters(volume_id), nodes[2]), 0);

  EXPECT_ERROR(call_root(&RootClient::delete_volume, "kept"), ErrorCode::kUnknownOutcome);

  EXPECT_OK(writer.write_bytes(0, "saved"));
  network.set_frame_filter({});
}

TEST_F(Deletion, OfAKeyThatAnotherClientHasJustDeletedIsNoRetry) {
  publish_placed_version();
  SimulatedClient& client = cluster.add_client();
  filter_control_messages([&](const Host& source, const Host&, const control::Envelope& envelope) {
    return &source == &client && envelope.request().has_delete_cache() ? FrameAction::kHold
                                                                       : FrameAction::kDeliver;
  });
  const auto deletion = client.call_root(&RootClient::delete_cache, "key");
  cluster.advance_time(50ms);
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));

  network.set_frame_filter({});
  network.release_held_frames();

  EXPECT_ERROR(deletion.wait_for_result(), ErrorCode::kNotFound);
}

TEST_F(Deletion, ByATtlFreesTheNameAtOnce) {
  const VolumeId volume_id = create_kept_volume(1s);
  const SimulatedNode& leader = cluster.get_leader(volume_id);
  ASSERT_TRUE(cluster.wait_until([&] { return leader.get_status(volume_id)->is_retired; }, 30s));

  EXPECT_OK(create_files_volume({"kept", {kMiB}}));
}

class LostLayer : public RecoveredRoot {};

TEST_F(LostLayer, GivesItsCloneTheRetentionOfALostVolume) {
  const Nodes nodes = get_voters(place_volume([&] { return create_parent("parent", "inherits"); }));
  const VolumeId clone_id =
      place_volume([&] { return clone_volume("parent", "clone").value().volume_id; }, nodes);
  ASSERT_OK(call_root(&RootClient::update_volume, clone_id, VolumeUpdate{.ttl = 30s}));
  cluster.advance_time(20s);

  std::for_each_n(nodes.begin(), 2, std::mem_fn(&SimulatedNode::replace_anchor));

  cluster.advance_time(38s);
  EXPECT_OK(call_root(&RootClient::find_volume, "clone"));
  cluster.advance_time(45s);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "clone"), ErrorCode::kNotFound);
  EXPECT_EQ(get_volume(fmt::format("clone.{:x}", get_value(clone_id))).ttl_ns(), 0);
  EXPECT_OK(call_root(&RootClient::delete_volume, "parent"));
}

class SecondRecovery : public RecoveredRoot {};

TEST_P(SecondRecovery, KeepsARename) {
  const VolumeId volume_id = create_kept_volume();
  const Nodes nodes = get_voters(volume_id);
  lose_root();
  stop_daemons(nodes);
  recover_root();
  ASSERT_OK(call_root(&RootClient::release_names));
  ASSERT_OK(create_files_volume({"kept", {kMiB}}));
  start_daemons(nodes);
  cluster.advance_time(5s);
  const std::string new_name = call_root(&RootClient::locate_volume, volume_id).value().name;
  ASSERT_OK(call_root(&RootClient::delete_volume, "kept"));

  lose_root();
  recover_root();

  EXPECT_EQ(call_root(&RootClient::locate_volume, volume_id).value().name, new_name);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "kept"), ErrorCode::kNotFound);
}

TEST_P(SecondRecovery, KeepsAKeyThatTheFirstHasRestored) {
  const VolumeId version_id = publish_placed_version();
  lose_root();
  recover_root();
  const Nodes voters = get_voters(get_root_id());
  ASSERT_EQ(std::ranges::find_first_of(voters, get_voters(version_id)), voters.end());

  lose_root();
  recover_root();

  EXPECT_EQ(clone_cache({"key"}).restored_key, "key");
}

TEST_P(SecondRecovery, RestoresNoVersionThatTheFirstHasNotSeen) {
  const Nodes nodes = get_voters(publish_placed_version());
  lose_root();
  stop_daemons(nodes);
  recover_root();
  publish_placed_version();
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));

  lose_root();
  start_daemons(nodes);
  recover_root();

  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(WithoutPreviousReplicas, SecondRecovery, testing::Values(false));

class InheritedRecords : public RecoveredRoot {
 protected:
  VolumeId clone_version_that_previous_root_deletes() {
    const VolumeId version_id = place_volume([&] { return clone_cache({}).route.volume_id; });
    EXPECT_OK(write_and_release(version_id, "version1"));
    EXPECT_OK(call_root(&RootClient::publish_cache, "key", version_id, Duration(60s)));
    cluster.advance_time(2s);
    const Nodes voters = get_voters(get_root_id());
    const Nodes old_majority(voters.begin(), voters.begin() + 3);
    for (const SimulatedNode* voter : old_majority) {
      network.partition_hosts(*voter, cluster.get_operator_client());
      for (const SimulatedNode& node : cluster.get_nodes()) {
        if (std::ranges::count(old_majority, &node) == 0) {
          network.partition_hosts(*voter, node);
        }
      }
    }
    cluster.advance_time(3s);
    recover_root();
    const std::string name = call_root(&RootClient::locate_volume, version_id).value().name;
    EXPECT_OK(clone_volume(name, "clone"));
    cluster.advance_time(60s);
    return version_id;
  }
};

TEST_P(InheritedRecords, KeepTheNameOfAVolumeWhoseNodesStaySilent) {
  const VolumeId volume_id = create_kept_volume();
  const Nodes nodes = get_voters(volume_id);
  lose_root();
  stop_daemons(nodes);
  recover_root();

  EXPECT_ERROR(create_files_volume({"kept", {kMiB}}),
               GetParam() ? ErrorCode::kAlreadyExists : ErrorCode::kNoQuorum);
  start_daemons(nodes);
  EXPECT_TRUE(wait_for_volumes({volume_id}));
  cluster.advance_time(1s);
  EXPECT_OK(create_files_volume({"other", {kMiB}}));
}

// A firewall can refuse the connections to nodes that run.
TEST_P(InheritedRecords, FreeNoUnknownNameWhileNodesOtherThanVotersRefuseConnections) {
  lose_root();
  cluster.get_node(12).kill_anchor();
  cluster.get_node(13).kill_anchor();
  recover_root();

  EXPECT_ERROR(create_files_volume({"new", {kMiB}}), ErrorCode::kNoQuorum);
}

TEST_P(InheritedRecords, FreeNoNameThatWasTakenAfterTheirLastChange) {
  const Nodes voters = get_voters(get_root_id());
  const Nodes outdated_voters = {voters[3], voters[4]};
  stop_daemons(outdated_voters);
  const Nodes nodes = get_voters(create_kept_volume());
  lose_root();
  stop_daemons(nodes);
  if (GetParam()) {
    start_daemons(outdated_voters);
  }
  root_epoch = call_root(&RootClient::start_root_recovery, /*is_forced=*/true).value();

  EXPECT_ERROR(create_files_volume({"kept", {kMiB}}), ErrorCode::kNoQuorum);
  EXPECT_ERROR(call_root(&RootClient::find_volume, "kept"), ErrorCode::kNoQuorum);
  EXPECT_ERROR(clone_volume("kept", "clone"), ErrorCode::kNoQuorum);
  EXPECT_TRUE(clone_cache({"key"}).route.is_created);
}

TEST_P(InheritedRecords, KeepADeletionThatEveryNodeHasMissed) {
  const Nodes nodes = get_voters(create_kept_volume());
  stop_daemons(nodes);
  EXPECT_ERROR(call_root(&RootClient::delete_volume, "kept"), ErrorCode::kUnknownOutcome);
  lose_root();
  recover_root();

  start_daemons(nodes);
  cluster.advance_time(5s);

  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_P(InheritedRecords, KeepADeletionThatAnUnsuspectedNodeHasMissed) {
  SimulatedNode& node = *get_voters(create_kept_volume())[1];
  network.isolate_host(node);
  ASSERT_OK(call_root(&RootClient::delete_volume, "kept"));
  lose_root(500ms);
  recover_root();

  node.crash_daemon();
  network.heal_partitions();
  cluster.advance_time(5s);

  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_P(InheritedRecords, KeepADeletionThatANodeHasMissed) {
  SimulatedNode& node = *get_voters(create_kept_volume())[1];
  node.stop_daemon();
  ASSERT_OK(call_root(&RootClient::delete_volume, "kept"));
  lose_root();
  recover_root();

  node.start_daemon();
  cluster.advance_time(5s);

  EXPECT_TRUE(wait_for_volumes({}));
}

TEST_P(InheritedRecords, KeepARemovalThatItsAnchorHasMissed) {
  SimulatedNode& node = cluster.get_node(13);
  node.stop_daemon();
  cluster.advance_time(4s);
  ASSERT_OK(call_root(&RootClient::remove_node, node.get_name()));
  lose_root();
  node.start_daemon();

  recover_root();

  cluster.advance_time(5s);
  EXPECT_EQ(get_status().up_node_count(), 13);
}

TEST_P(InheritedRecords, KeepTheNameOfAReplacementNode) {
  SimulatedNode& superseded_node = cluster.get_node(13);
  superseded_node.stop_daemon();
  cluster.advance_time(4s);
  const NodeOptions options{
      .control_tuning = ControlTuning{}, .failure_domain = "rack", .get_seed_addresses = [&] {
        return std::vector{cluster.get_node(5).get_address()};
      }};
  SimulatedNode replacement(network, superseded_node.get_name(), options);
  cluster.advance_time(3s);
  superseded_node.start_daemon();
  lose_root();
  replacement.stop_daemon();
  recover_root();

  replacement.start_daemon();
  cluster.advance_time(5s);

  EXPECT_EQ(get_node_summary(replacement).name(), "node-13");
  EXPECT_EQ(get_node_summary(superseded_node).state(), control::NODE_DRAINING);
}

TEST_P(InheritedRecords, FreeNoLayerThatThePreviousRootHasDeletedBehindAPartition) {
  clone_version_that_previous_root_deletes();

  network.heal_partitions();
  cluster.advance_time(15s);

  EXPECT_EQ(get_volume("clone").state(), control::VOLUME_HEALTHY);
}

TEST_P(InheritedRecords, FreeNoLayerThatAnEarlierRootHasDeletedBehindAPartition) {
  const VolumeId version_id = clone_version_that_previous_root_deletes();
  const Nodes voters = get_voters(get_root_id());
  std::for_each_n(voters.begin(), 3, std::mem_fn(&SimulatedNode::replace_anchor));
  const auto recovery =
      cluster.get_operator_client().call_root(&RootClient::start_root_recovery, /*is_forced=*/true);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.find_leader(get_root_volume_id(3)); }, 30s));

  network.heal_partitions();
  root_epoch = recovery.wait_for_result().value();
  cluster.advance_time(15s);

  EXPECT_OK(call_root(&RootClient::locate_volume, version_id));
}

TEST_P(InheritedRecords, RestoreNothingThatWasDeletedAfterTheirLastChange) {
  create_kept_volume();
  publish_placed_version();
  cluster.advance_time(1s);
  const Nodes voters = get_voters(get_root_id());
  const Nodes outdated_voters = {voters[3], voters[4]};
  stop_daemons(outdated_voters);
  ASSERT_OK(call_root(&RootClient::delete_volume, "kept"));
  ASSERT_OK(call_root(&RootClient::delete_cache, "key"));
  cluster.advance_time(1s);
  std::for_each_n(voters.begin(), 3, std::mem_fn(&SimulatedNode::replace_anchor));
  start_daemons(outdated_voters);

  recover_root();

  EXPECT_ERROR(call_root(&RootClient::find_volume, "kept"), ErrorCode::kNotFound);
  EXPECT_EQ(clone_cache({"key"}).restored_key, std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(OfTwoVoters, InheritedRecords, testing::Values(true));
INSTANTIATE_TEST_SUITE_P(OfNoVoter, InheritedRecords, testing::Values(false));

}  // namespace
}  // namespace ramvol::sim
