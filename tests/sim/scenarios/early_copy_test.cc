// A node that refuses connections has its volumes copied at once, and keeps its votes until it is
// dead.
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

class EarlyCopy : public testing::Test, protected RootScenario {
 protected:
  explicit EarlyCopy(const ClusterOptions& options = {.node_count = 9}) : RootScenario(options) {
    start_load(4);
    volume_id = volumes[0].volume_id;
    for (SimulatedNode* node : get_voters(volume_id)) {
      if (node != &cluster.get_leader(get_root_id())) {
        victim = node;
      }
    }
    victim_incarnation = victim->get_incarnation();
    cluster.advance_time(1s);
  }

  std::vector<Member> list_members(bool is_voter) {
    const Configuration configuration = cluster.get_configuration(volume_id);
    std::vector<Member> members;
    std::ranges::copy_if(configuration.get_members(), std::back_inserter(members),
                         [&](const Member& member) { return member.is_voter() == is_voter; });
    return members;
  }

  bool has_voter(Incarnation incarnation) {
    return std::ranges::count(list_members(true), incarnation, &Member::incarnation) == 1;
  }

  SimulatedNode& wait_for_learner_node() {
    cluster.advance_time(3s);
    const Incarnation incarnation = list_members(false).at(0).incarnation;
    return *std::ranges::find(cluster.get_nodes(), incarnation, &SimulatedNode::get_incarnation);
  }

  VolumeId volume_id{};
  SimulatedNode* victim = nullptr;
  Incarnation victim_incarnation;
};

TEST_F(EarlyCopy, StartsAtOnceAndReplacesTheVoterOnlyAfterItsDeath) {
  victim->kill_anchor();
  const SimulatedNode& learner = wait_for_learner_node();
  EXPECT_TRUE(learner.get_status(volume_id)->is_complete);

  cluster.advance_time(15s);
  EXPECT_TRUE(has_voter(victim_incarnation));
  EXPECT_FALSE(has_voter(learner.get_incarnation()));

  ASSERT_TRUE(wait_until_settled(4s));
  EXPECT_TRUE(has_voter(learner.get_incarnation()));
  EXPECT_TRUE(check_load());
}

TEST_F(EarlyCopy, OutlastsAFailoverOfTheRoot) {
  victim->kill_anchor();
  const SimulatedNode& learner = wait_for_learner_node();

  cluster.get_leader(get_root_id()).crash_daemon();
  cluster.advance_time(15s);
  EXPECT_TRUE(has_voter(victim_incarnation));

  ASSERT_TRUE(wait_until_settled(10s));
  EXPECT_TRUE(has_voter(learner.get_incarnation()));
  EXPECT_TRUE(check_load());
}

TEST_F(EarlyCopy, IsDroppedIfTheNodeReturns) {
  victim->refuses_connections = true;
  victim->stop_daemon();
  const SimulatedNode& learner = wait_for_learner_node();

  victim->refuses_connections = false;
  victim->start_daemon();

  ASSERT_TRUE(wait_until_settled(5s));
  EXPECT_TRUE(has_voter(victim_incarnation));
  EXPECT_FALSE(learner.get_status(volume_id));
  EXPECT_TRUE(check_load());
}

TEST_F(EarlyCopy, IsReplacedIfItsOwnNodeIsLost) {
  victim->kill_anchor();
  wait_for_learner_node().replace_anchor();

  cluster.advance_time(10s);
  EXPECT_TRUE(has_voter(victim_incarnation));

  ASSERT_TRUE(wait_until_settled(15s));
  EXPECT_TRUE(check_load());
}

TEST_F(EarlyCopy, DoesNotStartForASilentNode) {
  victim->kill_anchor(AnchorLoss::kPowerLoss);
  cluster.advance_time(18s);
  EXPECT_TRUE(list_members(false).empty());
}

}  // namespace
}  // namespace ramvol::sim
