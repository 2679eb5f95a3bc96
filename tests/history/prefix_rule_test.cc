// Histories of mounts that defer writes, or show them to their own reads early.
#include <gmock/gmock.h>

#include "checker_fixture.h"

namespace ramvol::history {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kMount = "mount.async";

class PrefixRuleTest : public CheckerTest {
 protected:
  void SetUp() override {
    CheckerTest::SetUp();
    add_attach(kMount, 5, 6);
  }

  void add_deferred_write(Timestamp invoke_time, std::uint8_t slot, Timestamp tag) {
    add_write(kMount, invoke_time, invoke_time + 1, {{slot, tag}});
    clients_[kMount].back().is_deferred = true;
  }

  void add_own_read(Timestamp invoke_time, std::uint8_t slot, Timestamp tag) {
    add_record(kMount, OperationKind::kRead, invoke_time, invoke_time + 1, {{slot, tag}});
    clients_[kMount].back().shows_own_writes = true;
  }

  void add_torn_read(Timestamp invoke_time, bool may_be_torn) {
    add_own_read(invoke_time, 0, 0);
    clients_[kMount].back().tags[0] = kCorruptTag;
    clients_[kMount].back().may_be_torn = may_be_torn;
  }
};

TEST_F(PrefixRuleTest, AcceptsExactlyThePrefixesOfDeferredWrites) {
  const std::array<Timestamp, 3> old_tags = {3, 3, 0};
  const std::array<Timestamp, 3> new_tags = {10, 12, 14};
  for (std::uint8_t slot = 0; slot < 3; ++slot) {
    add_deferred_write(new_tags.at(slot), slot, new_tags.at(slot));
  }
  for (unsigned applied_mask = 0; applied_mask < 8; ++applied_mask) {
    clients_.erase("reader");
    for (Timestamp index = 0; index < 6; ++index) {  // Each slot is read after every other one.
      const auto slot = static_cast<std::uint8_t>(index % 3);
      const Timestamp tag = (applied_mask >> slot & 1) != 0 ? new_tags.at(slot) : old_tags.at(slot);
      add_read(20 + 2 * index, 21 + 2 * index, {{slot, tag}});
    }
    const bool is_prefix = (applied_mask & (applied_mask + 1)) == 0;
    EXPECT_EQ(get_violated_rules().empty(), is_prefix) << "applied_mask=" << applied_mask;
  }
}

TEST_F(PrefixRuleTest, RejectsReaderThatSeesLaterWriteFirst) {
  add_deferred_write(10, 0, 10);
  add_deferred_write(12, 1, 12);
  add_read(14, 15, {{1, 12}});
  add_read(16, 17, {{0, 3}});
  add_read(18, 19, {{0, 10}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(PrefixRuleTest, RejectsWriteThatOvertakesDeferredUnlink) {
  add_deferred_write(10, 0, 0);
  add_deferred_write(12, 1, 12);
  add_read(14, 15, {{1, 12}});
  add_read(16, 17, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(PrefixRuleTest, RejectsLossOfWriteBeforeAcknowledgedOne) {
  add_deferred_write(10, 0, 10);
  add_write(kMount, 12, 15, {{1, 12}});
  add_read(13, 14, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_read(16, 17, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(PrefixRuleTest, RejectsLossAfterExitCodeZero) {
  add_deferred_write(10, 0, 10);
  add_read(16, 17, {{0, 3}});
  add_event(EventKind::kFlushed, 15, 15, "another mount");
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_event(EventKind::kFlushed, 15, 15, kMount);
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(PrefixRuleTest, RejectsDeferredWriteThatCommitsAfterSuccessorsRead) {
  add_deferred_write(10, 0, 10);
  add_attach("successor", 12, 20);
  add_write("successor", 21, 22, {{1, 21}});
  add_record("successor", OperationKind::kRead, 23, 24, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_read(25, 26, {{0, 10}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(PrefixRuleTest, OwnReadDoesNotCommitDeferredWrite) {
  add_deferred_write(10, 0, 10);
  add_own_read(12, 0, 10);
  add_read(14, 15, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  clients_[kMount].back().shows_own_writes = false;
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(PrefixRuleTest, RejectsOwnReadThatMissesDeferredWrite) {
  add_deferred_write(10, 0, 10);
  add_deferred_write(12, 0, 12);
  add_own_read(14, 0, 10);
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_own_read"));
}

TEST_F(PrefixRuleTest, RejectsOwnReadThatMissesAcknowledgedWrite) {
  add_write(kMount, 10, 11, {{0, 10}});
  add_own_read(12, 0, 3);
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(PrefixRuleTest, AcceptsTornOwnReadOnlyOfDataDuringWrite) {
  add_write(kMount, 10, 15, {{0, 10}});
  add_torn_read(11, /*may_be_torn=*/true);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_torn_read(13, /*may_be_torn=*/false);
  EXPECT_THAT(get_violated_rules(), Contains("corrupt_read"));
  clients_[kMount].pop_back();
  add_torn_read(16, /*may_be_torn=*/true);
  EXPECT_THAT(get_violated_rules(), Contains("corrupt_read"));
}

TEST_F(PrefixRuleTest, AcceptsOwnReadOfRefusedWriteOnlyDuringIt) {
  add_write(kMount, 10, 15, {{0, 10}}, ErrorCode::kNoSpace);
  add_own_read(11, 0, 10);
  EXPECT_THAT(get_violated_rules({.has_unlisted_faults = true}), IsEmpty());
  add_own_read(16, 0, 10);
  EXPECT_THAT(get_violated_rules({.has_unlisted_faults = true}),
              ElementsAre("refused_write_visible"));
}

TEST_F(PrefixRuleTest, RejectsWriteThatIsAcceptedAfterLapse) {
  add_event(EventKind::kPause, 10, 22, kMount);
  add_event(EventKind::kNoSuccessor, 0, 0);
  add_deferred_write(23, 0, 23);
  EXPECT_THAT(get_violated_rules(), ElementsAre("write_accepted_after_lapse"));
}

TEST_F(PrefixRuleTest, AcceptsOnlyDeferredWritesWithoutQuorumAndOnlyFor10Seconds) {
  add_event(EventKind::kNoQuorum, 10, 30);
  add_deferred_write(12, 0, 12);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  clients_[kMount].back().is_deferred = false;
  EXPECT_THAT(get_violated_rules(), ElementsAre("success_without_quorum"));
  clients_[kMount].pop_back();
  add_deferred_write(21, 0, 21);
  EXPECT_THAT(get_violated_rules(), ElementsAre("success_without_quorum"));
}

TEST_F(PrefixRuleTest, DeferredWriteIsNoTakeover) {
  add_event(EventKind::kKill, 4, 4, "first");
  add_deferred_write(10, 0, 10);
  add_write(kMount, 20, 21, {{1, 20}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("late_takeover"));
}

TEST_F(PrefixRuleTest, PermitsNoSpaceOnlyOnVolumeThatIsFilled) {
  add_write(kMount, 10, 11, {{0, 10}}, ErrorCode::kNoSpace);
  EXPECT_THAT(get_violated_rules(), ElementsAre("unexplained_error"));
  clients_["mount.full.async"] = std::exchange(clients_[kMount], {});
  clients_.erase(kMount);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(PrefixRuleTest, PermitsOnlySpaceErrorsOnFullVolumeIfMappedStoresAreReserved) {
  const std::string writer = "mount.full.reserved";
  add_attach(writer, 7, 8);
  add_write(writer, 10, 11, {{0, 10}}, ErrorCode::kNoSpace);
  clients_[writer].back().is_space_error = true;
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_record(writer, OperationKind::kRead, 12, 13, {{0, 0}}, ErrorCode::kNoSpace);
  EXPECT_THAT(get_violated_rules(), ElementsAre("unexplained_error"));
}

TEST_F(PrefixRuleTest, PermitsOtherErrorsOnFullVolumeOnlyIfTheMountHasFailed) {
  const std::string writer = "mount.full";
  add_attach(writer, 7, 8);
  add_record(writer, OperationKind::kRead, 10, 11, {{0, 0}}, kIoError);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_write(writer, 12, 13, {{0, 12}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("unexplained_error"));
}

TEST_F(PrefixRuleTest, PermitsOnlySpaceErrorsOnReaderOfFullVolume) {
  add_record("mount.full", OperationKind::kRead, 12, 13, {{0, 0}}, kIoError);
  EXPECT_THAT(get_violated_rules(), ElementsAre("unexplained_error"));
  clients_["mount.full"].back().is_space_error = true;
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

}  // namespace
}  // namespace ramvol::history
