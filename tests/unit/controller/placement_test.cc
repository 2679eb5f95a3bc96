#include "controller/placement/placement.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <set>

#include "controller/placement/cells.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kSegmentBytes = 265 * kGiB;

class PlacementTest : public testing::Test {
 protected:
  // The nodes of one domain join together, which is the worst order for the cells.
  void add_nodes(std::size_t node_count, std::size_t domain_count) {
    for (std::size_t index = 0; index < node_count; ++index) {
      Node& node = nodes.emplace_back();
      node.incarnation = {random(), random()};
      node.liveness = Liveness::kConnected;
      node.record.set_failure_domain(fmt::format("rack-{}", index * domain_count / node_count));
      node.record.set_segment_bytes(kSegmentBytes);
      node.record.set_capacity_bytes(kSegmentBytes - 4 * kGiB);
      node.record.set_max_replica_count(16384);
      topology.nodes.push_back(&node);
    }
    update_cells();
  }

  // Returns how many nodes have moved to another cell.
  std::size_t update_cells() {
    const std::vector<std::uint32_t> cells = assign_cells(topology.nodes, 33);
    topology.cells.assign(std::ranges::max(cells), {});
    std::size_t moved_count = 0;
    for (std::size_t index = 0; index < cells.size(); ++index) {
      control::NodeRecord& record = topology.nodes[index]->record;
      moved_count += record.cell() != 0 && record.cell() != cells[index] ? 1 : 0;
      record.set_cell(cells[index]);
      topology.cells[cells[index] - 1].push_back(topology.nodes[index]);
    }
    return moved_count;
  }

  Placement place_volume(PlacementRequest request = {.node_count = 3, .domain_count = 3}) {
    request.reservation_bytes = 2 * kGiB;
    request.random_seed = random();
    Placement placement = choose_nodes(topology, request);
    for (Node* node : placement.nodes) {
      node->reserved_bytes += request.reservation_bytes;
    }
    return placement;
  }

  std::mt19937_64 random{1};
  std::deque<Node> nodes;
  Topology topology;
};

TEST_F(PlacementTest, CellsHaveAboutThirtyThreeNodesFromEveryDomain) {
  add_nodes(1000, 8);
  EXPECT_EQ(topology.cells.size(), 30);
  for (const std::vector<Node*>& cell : topology.cells) {
    EXPECT_THAT(cell.size(), testing::AllOf(testing::Ge(32), testing::Le(35)));
    EXPECT_EQ(count_domains(cell), 8);
  }
}

TEST_F(PlacementTest, ReplacingANodeMovesNoOtherToAnotherCell) {
  add_nodes(800, 5);
  for (std::size_t index = 0; index < 800; index += 37) {
    Node* node = topology.nodes[index];
    std::erase(topology.nodes, node);
    EXPECT_EQ(update_cells(), 0);
    node->record.set_cell(0);
    topology.nodes.insert(topology.nodes.begin() + static_cast<std::ptrdiff_t>(index), node);
    EXPECT_EQ(update_cells(), 0);
  }
}

TEST_F(PlacementTest, AFullFleetIsLevelAndCanRebuildANodeWithinItsCell) {
  add_nodes(800, 8);
  std::vector<std::vector<Node*>> volumes;
  std::map<const Node*, std::set<const Node*>> peers;
  for (int count = 0; count < 30'000; ++count) {
    const std::vector<Node*>& members = volumes.emplace_back(place_volume().nodes);
    ASSERT_EQ(count_domains(members), 3);
    for (const Node* member : members) {
      ASSERT_EQ(member->record.cell(), members.front()->record.cell());
      peers[member].insert(members.begin(), members.end());
    }
  }
  for (const Node& node : nodes) {
    EXPECT_NEAR(static_cast<double>(node.reserved_bytes) / kSegmentBytes, 0.85, 0.015);
    EXPECT_THAT(peers[&node].size(), testing::AllOf(testing::Ge(20), testing::Le(35)));
  }

  Node& dead_node = nodes.front();
  dead_node.liveness = Liveness::kDead;
  std::set<const Node*> targets;
  for (std::vector<Node*>& members : volumes) {
    if (std::erase(members, &dead_node) > 0) {
      const Placement placement = place_volume({.node_count = 1,
                                                .space_limit = SpaceLimit::kRebuild,
                                                .domain_count = 3,
                                                .kept_nodes = members});
      ASSERT_EQ(placement.nodes.size(), 1);
      EXPECT_EQ(placement.nodes.front()->record.cell(), dead_node.record.cell());
      targets.insert(placement.nodes.front());
    }
  }
  EXPECT_GE(targets.size(), 30);
}

TEST_F(PlacementTest, AnEmptyNodeGetsNoMoreCopiesAtOnceThanTheOthers) {
  add_nodes(12, 12);
  for (Node& node : nodes) {
    node.reserved_bytes = &node == &nodes.back() ? 0 : 200 * kGiB;
  }
  for (int count = 0; count < 30; ++count) {
    ++place_volume({.node_count = 1, .kept_nodes = {&nodes[0], &nodes[1]}}).nodes.at(0)->copy_count;
  }
  EXPECT_EQ(nodes.back().copy_count, 3);
}

TEST_F(PlacementTest, NewVolumesStopAtNinetyPercentAndRebuildsAtTheCapacity) {
  add_nodes(3, 3);
  while (!place_volume().nodes.empty()) {
  }
  EXPECT_EQ(nodes.front().reserved_bytes, 238 * kGiB);
  EXPECT_FALSE(place_volume().should_wait);
  while (!place_volume({.node_count = 3, .space_limit = SpaceLimit::kRebuild}).nodes.empty()) {
  }
  EXPECT_EQ(nodes.front().reserved_bytes, 260 * kGiB);
}

TEST_F(PlacementTest, TheNearNodeComesFirstUnlessItIsFull) {
  add_nodes(100, 4);
  Node& near_node = nodes[17];
  const PlacementRequest request{.node_count = 3, .domain_count = 3, .near_node = &near_node};
  for (int count = 0; count < 119; ++count) {
    ASSERT_EQ(place_volume(request).nodes.at(0), &near_node);
  }
  EXPECT_THAT(place_volume(request).nodes,
              testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(&near_node))));
}

TEST_F(PlacementTest, UsesBothDomainsIfThereAreOnlyTwo) {
  add_nodes(6, 2);
  for (int count = 0; count < 50; ++count) {
    EXPECT_EQ(count_domains(place_volume({.node_count = 3, .domain_count = 2}).nodes), 2);
  }
  EXPECT_THAT(place_volume().nodes, testing::IsEmpty());
}

TEST_F(PlacementTest, WaitsForAReconnectingNodeButNotForASuspectOne) {
  add_nodes(3, 3);
  nodes.front().liveness = Liveness::kReconnecting;
  EXPECT_TRUE(place_volume({.node_count = 3, .volume_id = VolumeId{1}}).should_wait);  // A rebuild.
  nodes.front().is_joining = true;
  EXPECT_TRUE(place_volume().should_wait);
  nodes.front().liveness = Liveness::kSuspect;
  EXPECT_FALSE(place_volume().should_wait);
  EXPECT_THAT(place_volume().nodes, testing::IsEmpty());
}

TEST_F(PlacementTest, PlacesANewVolumeOnAReconnectingOrSlowNodeOnlyIfItMust) {
  add_nodes(5, 5);
  nodes[0].liveness = Liveness::kReconnecting;
  nodes[1].slow_end_time = Time{1s};
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(place_volume().nodes,
                testing::UnorderedElementsAre(&nodes[2], &nodes[3], &nodes[4]));
  }
  nodes[3].liveness = nodes[4].liveness = Liveness::kSuspect;
  EXPECT_THAT(place_volume().nodes,
              testing::UnorderedElementsAre(&nodes.front(), &nodes[1], &nodes[2]));
}

}  // namespace
}  // namespace ramvol
