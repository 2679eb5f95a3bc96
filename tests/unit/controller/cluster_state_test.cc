#include "controller/state/cluster_state.h"

#include <gmock/gmock.h>

#include "control/control_tuning.h"
#include "control/encoding.h"
#include "controller/membership/replica_reports.h"
#include "controller/state/volume_health.h"
#include "unit/controller/fake_replica_host.h"

namespace ramvol {
namespace {

constexpr std::uint16_t kSettledVoter = Member::kVoter | Member::kTarget;

// A volume on nodes 1 to 3, whose replica on node 3 is being replaced by one on node 4.
// PlacedReplica N is on node N.
class ClusterStateTest : public testing::Test {
 protected:
  ClusterStateTest() {
    const std::uint64_t sequence = state.allocate_sequence();
    intent_id = state.allocate_sequence();
    Volume initial{.volume_id = VolumeId{sequence},
                   .parameters = {kMiB},
                   .intent_id = intent_id,
                   .configuration_version = 1,
                   .configuration_intent_id = sequence};
    initial.label.set_name("volume");
    for (std::uint16_t number = 1; number <= 4; ++number) {
      Node& node = state.find_or_add_node({number, number}, {.port = number});
      state.update_node(node, [&] { node.liveness = Liveness::kConnected; });
      initial.replicas.push_back(
          {.node = &node,
           .replica_id = ReplicaId{number},
           .member_flags = number < 4 ? std::optional(kSettledVoter) : std::nullopt,
           .dropped_intent_id = number == 3 ? intent_id : 0});
    }
    volume = &state.add_volume(initial);
  }

  Node& get_node(std::uint64_t number) { return *state.find_node({number, number}); }

  // `flags` has the flags of members 1 to 4. -1 leaves a member out.
  control::ReplicaReport make_report(std::uint32_t number, std::uint64_t raft_term,
                                     std::uint64_t version, std::array<int, 4> flags) {
    Configuration configuration{.version = version, .intent_id = version > 1 ? intent_id : 0};
    for (std::uint32_t index = 0; index < 4; ++index) {
      if (flags[index] >= 0) {
        configuration.add_member({get_node(index + 1).incarnation, get_node(index + 1).address,
                                  static_cast<std::uint16_t>(flags[index]), ReplicaId{index + 1}});
      }
    }
    control::ReplicaReport report;
    report.set_volume_id(get_value(volume->volume_id));
    report.set_replica_id(number);
    report.set_raft_term(raft_term);
    report.set_leader_id(number);
    report.set_is_serving(true);
    report.set_configuration(encode_configuration(configuration));
    return report;
  }

  void apply_report(const control::ReplicaReport& report) {
    apply_replica_report(state, get_node(report.replica_id()), report, Time());
  }

  void set_liveness(std::uint64_t number, Liveness liveness) {
    state.update_node(get_node(number), [&] { get_node(number).liveness = liveness; });
  }

  FakeReplicaHost host;
  RecordStore store{host, VolumeId{}, 1, [] {}};
  ClusterState state{store, 1, 33};
  std::uint64_t intent_id = 0;
  Volume* volume = nullptr;
};

TEST_F(ClusterStateTest, ReportsInAnyOrderGiveTheLatestConfigurationAndLeader) {
  const std::array reports = {
      make_report(3, 1, 1, {kSettledVoter, kSettledVoter, kSettledVoter, -1}),
      make_report(1, 2, 2, {kSettledVoter, kSettledVoter, Member::kVoter, Member::kTarget}),
      make_report(2, 3, 4, {kSettledVoter, kSettledVoter, -1, kSettledVoter}),
      make_report(4, 4, 4, {kSettledVoter, kSettledVoter, -1, kSettledVoter})};
  Volume initial = *volume;
  std::array<std::size_t, 4> order{0, 1, 2, 3};
  do {
    initial.location = volume->location;
    state.update_volume(*volume, [&] { *volume = initial; });
    for (const std::size_t index : order) {
      apply_report(reports[index]);
    }
    EXPECT_EQ(volume->get_configuration(), decode_configuration(reports[3].configuration()));
    EXPECT_EQ(volume->find_leader(), volume->find_replica(ReplicaId{4}));
    EXPECT_EQ(get_node(4).leader_count, 1);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(ClusterStateTest, OnlyACommittedConfigurationProvesARemoval) {
  const auto count_removed = [&] {
    return std::ranges::count_if(volume->replicas, [&](const PlacedReplica& replica) {
      return volume->is_removed(replica);
    });
  };
  // The group may still add the learner of the earlier intent.
  state.update_volume(*volume, [&] {
    volume->intent_id = state.allocate_sequence();
    volume->replicas[3].dropped_intent_id = volume->intent_id;
  });
  EXPECT_EQ(count_removed(), 0);
  apply_report(
      make_report(1, 1, 2, {kSettledVoter, kSettledVoter, Member::kVoter, Member::kTarget}));
  EXPECT_EQ(count_removed(), 0);
  apply_report(make_report(1, 1, 4, {kSettledVoter, kSettledVoter, -1, kSettledVoter}));
  EXPECT_EQ(count_removed(), 1);
  EXPECT_EQ(get_node(3).releasing_bytes, get_reservation_bytes(kMiB));
}

TEST_F(ClusterStateTest, AGroupInTheMiddleOfAChangeIsLostOnlyOnceItsSurvivorsFailToElect) {
  const Time start_time{};
  volume->leaderless_time = start_time;
  const Time later_time = start_time + ControlTuning::kElectionGracePeriod;
  set_liveness(2, Liveness::kDead);
  set_liveness(3, Liveness::kGone);
  EXPECT_EQ(assess_volume(*volume, later_time), control::VOLUME_UNAVAILABLE);
  set_liveness(2, Liveness::kGone);
  EXPECT_EQ(assess_volume(*volume, start_time), control::VOLUME_UNAVAILABLE);
  EXPECT_EQ(assess_volume(*volume, later_time), control::VOLUME_LOST);
  set_liveness(4, Liveness::kSuspect);
  EXPECT_EQ(assess_volume(*volume, later_time), control::VOLUME_UNAVAILABLE);
}

TEST_F(ClusterStateTest, ASuccessorLoadsTheSameRecordsAndNeverReusesASequence) {
  store.flush();
  host.commit_next_batch();
  RecordStore next_store(host, VolumeId{}, 2, [] {});
  ClusterState next_state(next_store, 1, 33);
  ASSERT_TRUE(next_store.read_pages());
  ASSERT_TRUE(next_state.load_next_records());
  const Volume& loaded = *next_state.find_volume_by_name({.name = "volume"});
  EXPECT_EQ(loaded.get_configuration(), volume->get_configuration());
  EXPECT_EQ(loaded.get_target(), volume->get_target());
  EXPECT_EQ(next_state.find_node({4, 4})->reserved_bytes, get_reservation_bytes(kMiB));
  EXPECT_EQ(next_state.find_node({4, 4})->copy_count, 1);
  EXPECT_GT(next_state.allocate_sequence(), intent_id);
}

}  // namespace
}  // namespace ramvol
