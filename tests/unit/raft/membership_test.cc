#include "raft/membership.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "raft/read_rounds.h"

namespace ramvol {
namespace {

std::vector<Member> create_members(const std::set<std::uint32_t>& ids) {
  std::vector<Member> members;
  members.reserve(ids.size());
  for (const std::uint32_t id : ids) {
    members.push_back({.flags = Member::kVoter | Member::kTarget, .replica_id = ReplicaId{id}});
  }
  return members;
}

Configuration create_initial_configuration() {
  Configuration configuration{.version = 1};
  for (const Member& member : create_members({1, 2, 3})) {
    configuration.add_member(member);
  }
  return configuration;
}

bool is_quorum(const Configuration& configuration, const std::set<std::uint32_t>& ids) {
  return configuration.has_quorum(
      [&](const Member& member) { return ids.contains(get_value(member.replica_id)); });
}

TEST(Membership, ReplacesAVoterThroughALearnerAndAJointConfiguration) {
  const Configuration plan =
      plan_configuration(create_initial_configuration(), 1, create_members({1, 2, 4})).value();
  EXPECT_FALSE(is_quorum(plan, {1, 4}));
  EXPECT_TRUE(is_quorum(plan, {1, 3}));

  const Configuration joint = advance_configuration(plan);
  EXPECT_FALSE(is_quorum(joint, {1, 3}));
  EXPECT_FALSE(is_quorum(joint, {1, 4}));
  EXPECT_TRUE(is_quorum(joint, {1, 2}));
  EXPECT_FALSE(is_target_reached(joint));

  const Configuration last = advance_configuration(joint);
  EXPECT_TRUE(is_target_reached(last));
  EXPECT_TRUE(is_quorum(last, {1, 4}));
  EXPECT_EQ(last.find_member(ReplicaId{3}), nullptr);
  EXPECT_EQ(last.version, 4);
}

TEST(Membership, DropsTheLearnerOfAnOlderIntent) {
  const Configuration first =
      plan_configuration(create_initial_configuration(), 1, create_members({1, 2, 4})).value();
  const Configuration second = plan_configuration(first, 2, create_members({1, 2, 5})).value();
  EXPECT_EQ(second.find_member(ReplicaId{4}), nullptr);
  EXPECT_TRUE(second.find_member(ReplicaId{3})->is_voter());
}

TEST(ReadRounds, IgnoresAConfirmationForAPreviousGeneration) {
  ReadRounds rounds(2000);
  const std::uint64_t round = rounds.request_round();
  ASSERT_TRUE(rounds.start_requested_round());
  rounds.confirm_round(1999, 5);
  EXPECT_LT(rounds.get_ready_round(5), round);
  rounds.confirm_round(round, 6);
  EXPECT_LT(rounds.get_ready_round(5), round);
  EXPECT_EQ(rounds.get_ready_round(6), round);
}

}  // namespace
}  // namespace ramvol
