// Corrupt pages in large numbers, or together with a second fault.
#include <gmock/gmock.h>

#include "sim/scenarios/group_scenario.h"
#include "sim/scenarios/root_scenario.h"

namespace ramvol::sim {
namespace {

// Flips a bit in each page that is filled with `value`.
void corrupt_pages(SimulatedNode& node, char value) {
  const std::string page(kPageSize, value);
  for (MutableBytes bytes = node.get_segment(); !bytes.empty(); bytes = bytes.subspan(kPageSize)) {
    if (to_string_view(bytes).starts_with(page)) {
      bytes[1] ^= std::byte{1};
    }
  }
}

class CorruptPages : public testing::Test, protected GroupScenario {
 protected:
  CorruptPages()
      : GroupScenario({.segment_bytes = 128 * kMiB, .tuning = {.scrub_pages_per_second = 0}},
                      {.size_bytes = 24 * kMiB}) {}
};

TEST_F(CorruptPages, AreAllRepairedByOneVerification) {
  for (std::uint64_t offset = 0; offset < 20 * kMiB; offset += kMiB) {
    ASSERT_OK(writer.write_bytes(offset, std::string(kMiB, 'x')));
  }
  cluster.advance_time(2s);
  corrupt_pages(node_b, 'x');

  const VerifyResult result =
      cluster.add_client().start_verify(volume_id).wait_for_result().value();

  EXPECT_EQ(result.replicas.at(1).corrupt_page_count, 0);
  EXPECT_EQ(result.replicas.at(1).repaired_page_count, 20 * kMiB / kPageSize);
}

// Node C has been lost, and the first page is corrupt on nodes A and B.
class IrreparablePage : public CorruptPages {
 protected:
  void SetUp() override {
    ASSERT_OK(writer.write_bytes(0, std::string(kPageSize, 'x')));
    cluster.advance_time(2s);
    corrupt_pages(node_a, 'x');
    corrupt_pages(node_b, 'x');
    node_c.kill_anchor();
    SimulatedNode& node_d = cluster.add_node();
    cluster.advance_time(1s);
    request_replacement(node_a, 1, ReplicaId{3},
                        *cluster.create_joining_replica(volume_id, node_d));
  }

  bool wait_until_rebuilt() {
    return cluster.wait_until(
        [&] { return cluster.get_configuration(volume_id).find_member(ReplicaId{3}) == nullptr; });
  }
};

TEST_F(IrreparablePage, DISABLED_DoesNotBlockARebuild) { EXPECT_TRUE(wait_until_rebuilt()); }

TEST_F(IrreparablePage, IsNeverServedAndAllowsARebuildOnceOverwritten) {
  EXPECT_ERROR(writer.read_bytes(0, kPageSize), ErrorCode::kNoQuorum);

  ASSERT_OK(writer.write_bytes(0, std::string(kPageSize, 'y')));

  EXPECT_TRUE(wait_until_rebuilt());
  EXPECT_EQ(read_text(4), "yyyy");
}

TEST_F(RootTest, APageThatIsCorruptOnEveryReplicaDegradesItsVolumeUntilItIsOverwritten) {
  const VolumeId volume_id = create_volume("volume").value().volume_id;
  const Attachment writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, std::string(kPageSize, 'x')));
  cluster.advance_time(2s);

  for (SimulatedNode* node : get_voters(volume_id)) {
    corrupt_pages(*node, 'x');
  }

  ASSERT_TRUE(wait_for_state("volume", control::VOLUME_DEGRADED));
  EXPECT_THAT(get_volume("volume").reason(), testing::HasSubstr("has a corrupt page"));
  EXPECT_EQ(get_status().degraded_volume_count(), 1);
  ASSERT_OK(writer.write_bytes(0, std::string(kPageSize, 'y')));
  EXPECT_TRUE(wait_for_state("volume", control::VOLUME_HEALTHY));
}

// A dormant group has no ticks, which repeat the requests of a repair.
TEST_F(RootTest, ACorruptPageOfADormantSealedVolumeIsRepaired) {
  const VolumeId volume_id = create_volume("volume").value().volume_id;
  const Attachment writer = cluster.attach_writer(volume_id).value();
  ASSERT_OK(writer.write_bytes(0, std::string(kPageSize, 'x')));
  ASSERT_OK(writer.start_release(ReleaseAction::kSeal).wait_for_result());

  for (SimulatedNode* node : get_voters(volume_id)) {
    cluster.advance_time(15s);
    corrupt_pages(*node, 'x');
    EXPECT_TRUE(cluster.wait_until(
        [&] { return node->get_data_plane()->get_counters().repaired_page_count == 1; }, 2s));
  }
}

// A page that is merged with a corrupt one has another checksum until its repair.
TEST(MergedCorruptPage, HasTheSameDigestOnceVerificationHasRepairedIt) {
  GroupScenario scenario({.tuning = {.scrub_pages_per_second = 0}, .checks_every_step = false});
  const std::string page(kPageSize, 'c');
  ASSERT_OK(scenario.writer.write_bytes(0, page));
  scenario.cluster.advance_time(1s);
  const MutableBytes segment = scenario.node_b.get_segment();
  const std::size_t offset = to_string_view(segment).find(page);
  ASSERT_NE(offset, std::string_view::npos);
  segment[offset + 100] ^= std::byte{1};
  scenario.filter_frames(FrameAction::kDrop, [](const Host&, const Host&, const Frame& frame) {
    return frame.type == FrameType::kRepairResponse;
  });
  ASSERT_OK(scenario.writer.write_bytes(0, "partial"));
  const auto verification = scenario.cluster.add_client().start_verify(scenario.volume_id);
  scenario.cluster.advance_time(1s);
  scenario.clear_frame_filter();

  const VerifyResult result = verification.wait_for_result().value();

  EXPECT_EQ(result.replicas.at(1).digest, result.replicas.at(0).digest);
  EXPECT_EQ(result.replicas.at(1).repaired_page_count, 1);
}

// Only node_b has the intact `page`, and it is silent. node_c needs a copy.
class CorruptLeader : public testing::Test, protected GroupScenario {
 protected:
  explicit CorruptLeader(bool checks_every_step = true)
      : GroupScenario(
            {.tuning = {.max_retained_pages = 8}, .checks_every_step = checks_every_step}) {}

  void SetUp() override {
    node_c.stop_daemon();
    ASSERT_OK(writer.write_bytes(0, std::string(1 * kMiB, 'x')));
    ASSERT_OK(writer.write_bytes(kPageSize, page));
    cluster.advance_time(20s);
    node_b.stop_daemon();
    const std::size_t offset = to_string_view(node_a.get_segment()).find(page);
    ASSERT_NE(offset, std::string_view::npos);
    node_a.get_segment()[offset + 1] ^= std::byte{1};
    node_c.start_daemon();
  }

  const std::string page = std::string(kPageSize, 'c');
};

// The leader's digest differs from its merge of the partial write until the repair.
class CorruptLeaderWithPartialWrite : public CorruptLeader {
 protected:
  CorruptLeaderWithPartialWrite() : CorruptLeader(/*checks_every_step=*/false) {}
};

TEST_F(CorruptLeaderWithPartialWrite, DestroysNoIntactPageOfASilentFollower) {
  if (writer.write_bytes(kPageSize, "ccc")) {
    ASSERT_OK(writer.write_bytes(2 * kPageSize, std::string(256 * kKiB, 'y')));
    cluster.advance_time(1s);
  }

  node_b.start_daemon();
  cluster.advance_time(10s);

  EXPECT_TRUE(read_text(2 * kPageSize).ends_with(page));
}

TEST_F(CorruptLeader, CommitsWithAFollowerThatNeedsACopy) {
  EXPECT_TRUE(write_within_failover("another page"));
  node_b.start_daemon();
  cluster.advance_time(5s);
  node_b.stop_daemon();
  EXPECT_TRUE(read_text(2 * kPageSize).ends_with(page));
  node_b.start_daemon();
}

void check_corrupt_uncommitted_entry(GroupScenario& scenario, bool restarts_leader) {
  const std::string page(kPageSize, 'u');
  ASSERT_OK(scenario.writer.write_bytes(0, "data"));
  scenario.cluster.advance_time(1s);
  scenario.node_b.stop_daemon();
  scenario.node_c.stop_daemon();
  scenario.writer.start_write(kPageSize, page);
  scenario.cluster.advance_time(50ms);
  const std::size_t offset = to_string_view(scenario.node_a.get_segment()).find(page);
  ASSERT_NE(offset, std::string_view::npos);
  scenario.node_a.get_segment()[offset] ^= std::byte{1};
  if (restarts_leader) {
    scenario.node_a.crash_daemon();
  }
  scenario.node_c.start_daemon();
  scenario.cluster.advance_time(2s);

  EXPECT_EQ(scenario.read_text(4), "data");

  scenario.node_b.start_daemon();
  scenario.cluster.advance_time(20s);
}

TEST_F(GroupTest, ServesAfterACorruptUncommittedEntry) {
  check_corrupt_uncommitted_entry(*this, /*restarts_leader=*/false);
}

// This is a known issue: the earlier daemon may have committed the entry.
TEST_F(GroupTest, DISABLED_ServesAfterACorruptEntryOfAnEarlierDaemon) {
  check_corrupt_uncommitted_entry(*this, /*restarts_leader=*/true);
}

}  // namespace
}  // namespace ramvol::sim
