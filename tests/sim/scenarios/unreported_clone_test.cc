// After `cluster recover-root`, no eviction frees the parent of a clone whose nodes are silent.
#include "control/limits.h"
#include "sim/scenarios/clone_scenario.h"

namespace ramvol::sim {
namespace {

// Node 0 to 4 are the root voters. With 18 nodes, most grantors survive them and three more.
class UnreportedClone : public testing::Test, protected CloneScenario {
 protected:
  explicit UnreportedClone(std::size_t node_count = 18)
      : CloneScenario({.node_count = node_count}) {}

  // Repeats `create` until its volume has no replica on a root voter or on the parent's nodes.
  VolumeId place_apart(const std::function<VolumeId()>& create) {
    while (true) {
      const VolumeId volume_id = create();
      if (std::ranges::none_of(get_voters(volume_id), [&](const SimulatedNode* node) {
            return node->get_status(get_root_id()) || node->get_status(parent_id) != std::nullopt;
          })) {
        return volume_id;
      }
      EXPECT_OK(call_root(&RootClient::delete_volume_by_id, volume_id));
      cluster.advance_time(100ms);
    }
  }

  void create_clone_of_deleted_parent() {
    parent_id = place_apart([&] { return create_parent("parent", "inherits"); });
    clone_id = place_apart([&] { return clone_volume("parent", "clone").value().volume_id; });
    ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
    cluster.advance_time(2s);
  }

  // Adds three nodes, and keeps from all others the commands that `is_dropped` selects.
  std::vector<SimulatedNode*> add_nodes_unannounced(
      const std::function<bool(const control::NodeCommand&)>& is_dropped) {
    const std::vector new_nodes{&cluster.add_node(), &cluster.add_node(), &cluster.add_node()};
    filter_control_messages(
        [=](const Host& /*source*/, const Host& destination, const control::Envelope& envelope) {
          return is_dropped(envelope.command()) && std::ranges::count(new_nodes, &destination) == 0
                     ? FrameAction::kDrop
                     : FrameAction::kDeliver;
        });
    cluster.advance_time(300ms);
    return new_nodes;
  }

  // Clones the parent until `is_placed` holds, and returns false if no attempt succeeds.
  bool clone_parent_until(const std::function<bool()>& is_placed, int attempt_count) {
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      clone_id = clone_volume("parent", "clone").value().volume_id;
      if (is_placed()) {
        return true;
      }
      EXPECT_OK(call_root(&RootClient::delete_volume_by_id, clone_id));
      cluster.advance_time(100ms);
    }
    return false;
  }

  // `returning_nodes` are stopped, and start before the recovery.
  void check_parent_outlasts_eviction(const std::vector<SimulatedNode*>& returning_nodes,
                                      bool deletes_parent = false) {
    const std::vector<SimulatedNode*> clone_nodes = get_voters(clone_id);
    std::ranges::for_each(get_voters(get_root_id()), &SimulatedNode::replace_anchor);
    std::ranges::for_each(clone_nodes, &SimulatedNode::stop_daemon);
    std::ranges::for_each(returning_nodes, &SimulatedNode::start_daemon);
    const auto epoch = call_root(&RootClient::recover_root);
    ASSERT_OK(epoch);
    root_epoch = *epoch;
    cluster.advance_time(5s);

    if (deletes_parent) {
      ASSERT_OK(call_root(&RootClient::delete_volume_by_id, parent_id));
    }

    // The job's clone fits the quota only without the parent.
    ASSERT_OK(call_root(&RootClient::update_tenant, std::string(kDefaultTenantName),
                        std::optional(kMiB)));
    EXPECT_ERROR(
        call_root(&RootClient::clone_cache,
                  CloneCacheOptions{.keys = {"key"}, .default_size_bytes = kMiB, .ttl = 15s}),
        ErrorCode::kNoSpace);
    cluster.advance_time(2s);
    std::ranges::for_each(clone_nodes, &SimulatedNode::start_daemon);
    cluster.advance_time(5s);

    EXPECT_EQ(get_volume("clone").state(), control::VOLUME_HEALTHY);
  }

  VolumeId parent_id{};
  VolumeId clone_id{};
};

TEST_F(UnreportedClone, KeepsItsParentFromEviction) {
  create_clone_of_deleted_parent();
  check_parent_outlasts_eviction({});
}

// The previous root has not counted the removed nodes, which have not learned of their removal.
TEST_F(UnreportedClone, KeepsItsParentAlthoughRemovedNodesReturn) {
  create_clone_of_deleted_parent();
  const std::vector removed_nodes{&cluster.add_node(), &cluster.add_node(), &cluster.add_node()};
  cluster.advance_time(5s);
  std::ranges::for_each(removed_nodes, &SimulatedNode::stop_daemon);
  cluster.advance_time(5s);
  for (const SimulatedNode* node : removed_nodes) {
    ASSERT_OK(call_root(&RootClient::remove_node, node->get_name()));
  }
  cluster.advance_time(5s);

  check_parent_outlasts_eviction(removed_nodes);
}

// The other nodes get the new node count only with the answer to their next heartbeat.
TEST_F(UnreportedClone, KeepsItsParentAlthoughItsNodesHadJustJoined) {
  parent_id = place_apart([&] { return create_parent("parent", "inherits"); });
  const std::vector new_nodes = add_nodes_unannounced(&control::NodeCommand::has_view);
  ASSERT_TRUE(clone_parent_until(
      [&] { return std::ranges::is_permutation(get_voters(clone_id), new_nodes); }, 10'000));
  ASSERT_OK(call_root(&RootClient::delete_volume, "parent"));
  network.set_frame_filter({});

  check_parent_outlasts_eviction({}, /*deletes_parent=*/true);
}

TEST_F(UnreportedClone, HasMostReplicasOnNodesThatTheGrantorsHaveCounted) {
  parent_id = place_apart([&] { return create_parent("parent", "inherits"); });
  // The new nodes are then the emptiest ones.
  for (int index = 0; index < 6; ++index) {
    create_parent(fmt::format("other-{}", index), "fills");
  }
  const std::vector new_nodes = add_nodes_unannounced([](const control::NodeCommand& command) {
    return command.has_view() || command.request_lease().has_grantor_set();
  });
  const auto count_new_voters = [&] {
    return std::ranges::count_if(get_voters(clone_id), [&](const SimulatedNode* node) {
      return std::ranges::count(new_nodes, node) != 0;
    });
  };

  EXPECT_FALSE(clone_parent_until([&] { return count_new_voters() > 1; }, 20));
}

// The root voters are half of the grantors, so they count new nodes without any other grantor.
class UnreportedCloneOfTenNodes : public UnreportedClone {
 protected:
  UnreportedCloneOfTenNodes() : UnreportedClone(/*node_count=*/10) {}

  void check_parent_outlasts_deletion(bool has_second_recovery);
};

// No node that answers the recovery has heard of the clone's new nodes.
void UnreportedCloneOfTenNodes::check_parent_outlasts_deletion(bool has_second_recovery) {
  const std::vector<SimulatedNode*> root_voters = get_voters(get_root_id());
  const auto is_root_voter = [&](auto* node) { return std::ranges::count(root_voters, node) != 0; };
  parent_id = place_apart([&] { return create_parent("parent", "inherits"); });
  ASSERT_TRUE(clone_parent_until(
      [&] { return std::ranges::all_of(get_voters(clone_id), is_root_voter); }, 10'000));
  cluster.advance_time(2s);

  std::vector<SimulatedNode*> other_nodes;
  for (SimulatedNode& node : cluster.get_nodes()) {
    if (!is_root_voter(&node)) {
      other_nodes.push_back(&node);
    }
  }
  std::ranges::for_each(other_nodes, &SimulatedNode::stop_daemon);
  const std::vector new_nodes{&cluster.add_node(), &cluster.add_node(), &cluster.add_node()};
  cluster.advance_time(5s);
  for (const SimulatedNode* node : root_voters) {
    ASSERT_OK(call_root(&RootClient::drain_node, node->get_name(), true));
  }
  ASSERT_TRUE(cluster.poll_until(
      [&] { return std::ranges::is_permutation(get_voters(clone_id), new_nodes); }, 60s));

  std::ranges::for_each(new_nodes, &SimulatedNode::stop_daemon);
  std::ranges::for_each(root_voters, &SimulatedNode::replace_anchor);
  std::ranges::for_each(other_nodes, &SimulatedNode::start_daemon);
  root_epoch = call_root(&RootClient::recover_root).value();
  cluster.advance_time(5s);
  if (has_second_recovery) {  // Most grantors answer that one.
    std::vector<SimulatedNode*> lost_voters = get_voters(get_root_id());
    const auto has_parent = [&](auto* node) { return node->get_status(parent_id).has_value(); };
    std::ranges::stable_sort(lost_voters, {}, has_parent);
    lost_voters.resize(3);
    ASSERT_LE(std::ranges::count_if(lost_voters, has_parent), 1);
    std::ranges::for_each(lost_voters, &SimulatedNode::replace_anchor);
    root_epoch = call_root(&RootClient::recover_root).value();
    cluster.advance_time(5s);
  }
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, parent_id));
  cluster.advance_time(2s);
  std::ranges::for_each(new_nodes, &SimulatedNode::start_daemon);
  cluster.advance_time(30s);

  EXPECT_EQ(get_volume("clone").state(), control::VOLUME_HEALTHY) << get_volume("clone").reason();
}

TEST_F(UnreportedCloneOfTenNodes, KeepsItsParentAfterAPartitionedRootHasMovedIt) {
  check_parent_outlasts_deletion(/*has_second_recovery=*/false);
}

TEST_F(UnreportedCloneOfTenNodes, KeepsItsParentAfterASecondRecovery) {
  check_parent_outlasts_deletion(/*has_second_recovery=*/true);
}

TEST_F(UnreportedCloneOfTenNodes, DelaysNoDeletionAfterTheRemovalOfUnknownNodes) {
  parent_id = place_apart([&] { return create_parent("parent", "inherits"); });
  std::ranges::for_each(get_voters(get_root_id()), &SimulatedNode::replace_anchor);
  root_epoch = call_root(&RootClient::recover_root).value();
  ASSERT_OK(call_root(&RootClient::delete_volume_by_id, parent_id));
  const auto is_freed = [&] {
    return std::ranges::none_of(cluster.get_nodes(), [&](const SimulatedNode& node) {
      return node.get_status(parent_id).has_value();
    });
  };
  ASSERT_FALSE(cluster.poll_until(is_freed, 30s));

  ASSERT_OK(call_root(&RootClient::remove_unknown_nodes));

  EXPECT_TRUE(cluster.poll_until(is_freed, 5s));
}

}  // namespace
}  // namespace ramvol::sim
