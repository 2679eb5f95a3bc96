// Shows that the checker accepts correct histories and rejects each kind of incorrect one.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "checker/checks.h"
#include "checker_fixture.h"
#include "recorder/slot_content.h"

namespace ramvol::history {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(CheckerTest, AcceptsOldThenNewValueDuringWrite) {
  add_write("first", 10, 19, {{0, 10}});
  add_read(11, 12, {{0, 3}, {1, 3}, {2, 0}});
  add_read(13, 14, {{0, 10}, {1, 3}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsNewThenOldValueDuringWrite) {
  add_write("first", 10, 19, {{0, 10}, {1, 10}});
  add_read(11, 12, {{0, 10}});
  add_read(13, 14, {{1, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, RejectsLostWrite) {
  add_read(5, 6, {{0, 0}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, RejectsZerosThatOnlyLaterDiscardExplains) {
  add_read(5, 6, {{0, 0}});
  add_write("first", 7, 8, {{0, 0}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("read_before_write"));
}

TEST_F(CheckerTest, ExplainsZerosByASuccessorsDiscardAndNeverByALapsedWriters) {
  add_event(EventKind::kPause, 5, 17, "first");
  add_attach("second", 6, 14, 2);
  add_write("second", 14, 15, {{1, 14}});
  add_read(15, 17, {{0, 0}});
  add_write("first", 18, 19, {{0, 0}}, ErrorCode::kUnknownOutcome);
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
  add_write("second", 16, 17, {{0, 0}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsDataAfterDiscard) {
  add_write("first", 5, 6, {{0, 0}});
  add_read(7, 8, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, RejectsPartialBatch) {
  add_write("first", 10, 19, {{0, 10}, {1, 10}});
  add_read(11, 12, {{0, 10}, {1, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("non_atomic_read"));
}

TEST_F(CheckerTest, RejectsReorderedPipelinedWrites) {
  add_write("first", 10, 18, {{0, 10}});
  add_write("first", 11, 19, {{1, 11}});
  add_read(12, 13, {{0, 3}, {1, 11}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("non_atomic_read"));
}

TEST_F(CheckerTest, RejectsUnknownAndMisdirectedContent) {
  add_read(5, 6, {{2, 3}});
  EXPECT_THAT(get_violated_rules(), Contains("corrupt_read"));
  clients_.erase("reader");
  add_read(5, 6, {{0, kCorruptTag}});
  EXPECT_THAT(get_violated_rules(), Contains("corrupt_read"));
}

TEST_F(CheckerTest, RejectsReadThatIsOlderThanItsLogIndex) {
  add_record("first", OperationKind::kWrite, 10, 19, {{0, 10}}, kNoError, 7);
  add_record("reader", OperationKind::kRead, 11, 12, {{0, 3}}, kNoError, 6);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_record("reader", OperationKind::kRead, 13, 14, {{0, 3}}, kNoError, 7);
  EXPECT_THAT(get_violated_rules(), ElementsAre("wrong_log_index"));
}

TEST_F(CheckerTest, AcceptsUnknownOutcomeThatAppliesLateButNotOneThatDisappears) {
  add_event(EventKind::kOutage, 5, 6);
  add_write("first", 5, 6, {{0, 5}}, ErrorCode::kUnknownOutcome);
  add_read(7, 8, {{0, 3}});
  add_read(9, 10, {{0, 5}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_read(11, 12, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, AcceptsEitherResultOfPendingDiscard) {
  add_event(EventKind::kKill, 6, 6, "first");
  add_write("first", 5, kPending, {{0, 0}});
  add_read(7, 8, {{0, 3}});
  add_read(9, 10, {{0, 0}, {1, 3}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsPendingWriteThatAppliesAfterNextGrant) {
  add_event(EventKind::kKill, 6, 6, "first");
  add_write("first", 5, kPending, {{0, 5}});
  add_attach("second", 7, 8);
  add_read(9, 10, {{0, 3}});
  add_read(11, 12, {{0, 5}});
  add_write("second", 13, 14, {{1, 13}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, RejectsVisibleRefusedWrite) {
  add_event(EventKind::kOutage, 5, 6);
  add_write("first", 5, 6, {{0, 5}}, ErrorCode::kExpired);
  add_read(7, 8, {{0, 5}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("refused_write_visible"));
}

TEST_F(CheckerTest, RejectsReusedOrDecreasedTerm) {
  add_attach("second", 5, 6, 1);
  EXPECT_THAT(get_violated_rules(), ElementsAre("term_not_increased"));
  clients_["first"][0].version = 2;
  EXPECT_THAT(get_violated_rules(), ElementsAre("term_not_increased"));
}

TEST_F(CheckerTest, RejectsWriteAfterNextGrant) {
  add_attach("second", 5, 6);
  add_write("first", 7, 8, {{0, 7}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("write_after_lapse"));
}

TEST_F(CheckerTest, RejectsAlternatingWritersWithConcurrentAttaches) {
  add_attach("second", 1, 5);
  add_write("second", 6, 7, {{2, 6}});
  add_write("first", 8, 9, {{0, 8}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("overlapping_writers"));
}

TEST_F(CheckerTest, AcceptsAttachThatReturnsAfterItsSuccessor) {
  add_attach("delayed", 1, 5);
  add_write("first", 6, 7, {{0, 6}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsRevivedAttachment) {
  add_event(EventKind::kOutage, 5, 6);
  add_write("first", 5, 6, {{0, 5}}, ErrorCode::kExpired);
  add_write("first", 7, 8, {{0, 7}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("write_after_lapse"));
}

TEST_F(CheckerTest, RejectsWriteAfterLongPauseWithoutSuccessor) {
  add_event(EventKind::kPause, 5, 17, "first");
  add_write("first", 18, 19, {{0, 18}});
  EXPECT_THAT(get_violated_rules(), Contains("write_after_lapse"));
}

TEST_F(CheckerTest, RejectsReadOfLapsedWriter) {
  add_attach("second", 5, 6);
  add_record("first", OperationKind::kRead, 7, 8, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("read_after_lapse"));
}

TEST_F(CheckerTest, ExpectsNoTakeoverWithoutSuccessor) {
  add_event(EventKind::kPause, 5, 17, "first");
  add_read(40, 41, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("late_takeover"));
  add_event(EventKind::kNoSuccessor, 0, 0);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsSlowOperationUnlessClientWasStopped) {
  add_read(5, 16, {{0, 3}});
  add_event(EventKind::kOutage, 5, 15);
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  add_event(EventKind::kPause, 5, 15, "reader");
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, BoundsEachCallOfAnOperationOnAMount) {
  add_record("mount.reader", OperationKind::kRead, 5, 18, {{0, 3}});
  add_event(EventKind::kOutage, 5, 14);
  Record& read = clients_["mount.reader"][0];
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  read.set_longest_call(6 * kSecond, 15 * kSecond);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  read.set_longest_call(6 * kSecond, 17 * kSecond);
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST_F(CheckerTest, CountsPipelinedWriteFromItsPredecessorOnlyOnSlowLink) {
  add_write("first", 5, 13, {{0, 5}});
  add_write("first", 6, 21, {{0, 6}});
  add_event(EventKind::kFault, 5, 32);
  add_event(EventKind::kSlowLink, 5, 32, "reader");
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  EXPECT_THAT(get_violated_rules({.has_unlisted_faults = true}), IsEmpty());
  add_event(EventKind::kSlowLink, 5, 32);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_write("first", 7, 32, {{0, 7}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST_F(CheckerTest, CountsReadAndFailedWriteFromSubmission) {
  add_event(EventKind::kOutage, 5, 21);
  add_event(EventKind::kSlowLink, 5, 21);
  add_write("first", 5, 13, {{0, 5}});
  add_record("first", OperationKind::kRead, 6, 21, {{0, 5}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  clients_["first"].pop_back();
  add_write("first", 6, 21, {{0, 6}}, ErrorCode::kUnknownOutcome);
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST_F(CheckerTest, CountsFailureFromStartOfOutageOnlyOnSlowLink) {
  add_write("first", 5, 16, {{0, 5}}, ErrorCode::kUnknownOutcome);
  add_event(EventKind::kOutage, 8, 20);
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  add_event(EventKind::kSlowLink, 5, 20);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  clients_["first"].pop_back();
  add_write("first", 5, 19, {{0, 5}}, ErrorCode::kUnknownOutcome);
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST_F(CheckerTest, CountsMountOperationFromSecondOutageOnlyIfMajorityReturnedInTime) {
  add_read(5, 18, {{0, 3}});
  add_event(EventKind::kOutage, 5, 11);
  add_event(EventKind::kOutage, 12, 18);
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  clients_["mount.reader"] = clients_.extract("reader").mapped();
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  events_[1].start_time = 11 * kSecond;
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  events_[1].start_time = 16 * kSecond;
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  events_[1].start_time = 12 * kSecond;
  clients_["mount.reader"][0].completion_time = 23 * kSecond;
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST_F(CheckerTest, RejectsReorderedCompletionOnlyFromApi) {
  add_write("first", 5, 8, {{0, 5}});
  add_write("first", 6, 7, {{0, 6}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  clients_["api.first"] = clients_.extract("first").mapped();
  EXPECT_THAT(get_violated_rules(), ElementsAre("reordered_completion"));
}

TEST_F(CheckerTest, RejectsOperationThatNeverCompletes) {
  add_read(5, kPending, {{0, 0}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST_F(CheckerTest, RejectsErrorOutsideOutage) {
  add_read(30, 31, {{0, 0}}, ErrorCode::kNoQuorum);
  add_event(EventKind::kFault, 29, 32);
  add_event(EventKind::kOutage, 5, 19);
  add_event(EventKind::kOutage, 29, 32, "first");
  EXPECT_THAT(get_violated_rules(), ElementsAre("unexplained_error"));
  EXPECT_THAT(get_violated_rules({.has_unlisted_faults = true}), IsEmpty());
  add_event(EventKind::kOutage, 21, 22);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, RejectsSuccessWithoutQuorum) {
  add_event(EventKind::kNoQuorum, 5, 10);
  add_write("first", 6, 11, {{0, 6}});
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_read(7, 8, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("success_without_quorum"));
}

TEST_F(CheckerTest, AcceptsSendfileOfAReaderWithoutQuorumOnlyDuringItsLease) {
  add_event(EventKind::kNoQuorum, 5, 20);
  for (const Timestamp time : {6, 7}) {
    add_read(time, time + 1, {{0, 3}});
    clients_["reader"].back().method = static_cast<std::uint8_t>(AccessMethod::kSendfile);
    clients_["reader"].back().uses_kept_file = true;
    EXPECT_EQ(get_violated_rules().empty(), time == 6);
  }
}

TEST_F(CheckerTest, RejectsSendfileAfterAnOpenWithoutQuorum) {
  add_event(EventKind::kNoQuorum, 5, 20);
  add_read(6, 7, {{0, 3}});
  clients_["reader"].back().method = static_cast<std::uint8_t>(AccessMethod::kSendfile);
  EXPECT_THAT(get_violated_rules(), ElementsAre("success_without_quorum"));
}

TEST_F(CheckerTest, RejectsSendfileOfAReaderThatIsOlderThanAnEarlierRead) {
  add_write("first", 10, 19, {{0, 10}, {1, 10}});
  add_read(11, 12, {{0, 10}});
  add_read(13, 14, {{1, 3}});
  clients_["reader"].back().method = static_cast<std::uint8_t>(AccessMethod::kSendfile);
  EXPECT_FALSE(get_violated_rules().empty());
}

TEST_F(CheckerTest, AcceptsReadOfALeasedReaderWithoutQuorumOnlyDuringItsLease) {
  add_event(EventKind::kNoQuorum, 5, 20);
  for (const Timestamp time : {6, 7}) {
    add_record("reader.lease-reads", OperationKind::kRead, time, time + 1, {{0, 3}});
    EXPECT_EQ(get_violated_rules().empty(), time == 6);
  }
}

TEST_F(CheckerTest, AcceptsReadWithoutQuorumOnlyFromWriteBackMountBeforeItsLapse) {
  add_event(EventKind::kNoQuorum, 5, 20);
  add_record("first", OperationKind::kRead, 6, 7, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("success_without_quorum"));
  clients_["first.write-back"] = clients_.extract("first").mapped();
  EXPECT_THAT(get_violated_rules(), IsEmpty());
  add_record("first.write-back", OperationKind::kRead, 15, 16, {{0, 3}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("success_without_quorum"));
}

TEST_F(CheckerTest, RejectsLateTakeoverUnlessNodeFailedMeanwhile) {
  add_event(EventKind::kKill, 5, 5, "first");
  add_attach("second", 5, 15);
  add_write("second", 16, 17, {{0, 16}});
  add_read(40, 41, {{0, 16}});
  EXPECT_THAT(get_violated_rules(), ElementsAre("late_takeover"));
  add_event(EventKind::kFault, 14, 14);
  EXPECT_THAT(get_violated_rules(), IsEmpty());
}

TEST_F(CheckerTest, AttributesLateTakeoverToAMountReaderOnlyIfItHasJustStopped) {
  add_event(EventKind::kKill, 5, 5, "first");
  add_attach("second", 5, 14);
  add_write("second", 14, 16, {{0, 14}});
  add_read(40, 41, {{0, 14}});
  add_record("mount.reader", OperationKind::kRead, 5, 6, {{0, 3}});
  add_event(EventKind::kPause, 14, 20, "reader");
  add_event(EventKind::kPause, 13, 20, "mount.reader");
  EXPECT_THAT(get_violated_rules(), ElementsAre("late_takeover"));
  events_.back().start_time = 14 * kSecond;
  EXPECT_THAT(get_violated_rules(), ElementsAre("takeover_behind_reader"));
}

TEST_F(CheckerTest, AttributesLateTakeoverToAnyLeasedReaderThatHasJustStopped) {
  add_event(EventKind::kKill, 5, 5, "first");
  add_attach("second", 5, 14);
  add_write("second", 14, 16, {{0, 14}});
  add_read(40, 41, {{0, 14}});
  add_record("api.reader.lease-reads", OperationKind::kRead, 5, 6, {{0, 3}});
  add_event(EventKind::kKill, 14, 14, "api.reader.lease-reads");
  EXPECT_THAT(get_violated_rules(), ElementsAre("takeover_behind_reader"));
}

TEST_F(CheckerTest, AttributesSlowNbdReadToItsQueueOnlyAcrossTwoOutages) {
  add_record("nbd.reader", OperationKind::kRead, 5, 11, {{0, 3}});
  add_record("nbd.reader", OperationKind::kRead, 6, 19, {{0, 3}});
  add_event(EventKind::kOutage, 5, 10);
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  add_event(EventKind::kOutage, 11, 18);
  EXPECT_THAT(get_violated_rules(), ElementsAre("queued_across_outages"));
  clients_["nbd.reader"][0].completion_time = 6 * kSecond;
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST_F(CheckerTest, AttributesSlowCallToTwoWaitsOnlyIfAnEarlierFaultExplainsItsExcess) {
  add_record("mount.node.volume.1", OperationKind::kRead, 5, 18, {{0, 3}});
  add_event(EventKind::kFault, 9, 20);
  add_event(EventKind::kOutage, 9, 20);
  add_event(EventKind::kKill, 6, 6, "mount.node.other.2");
  add_event(EventKind::kKill, 7, 7, "mount.node.other.3");
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  add_event(EventKind::kKill, 5, 5, "mount.node.volume.4");
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  add_event(EventKind::kFault, 7, 8);
  EXPECT_THAT(get_violated_rules(), ElementsAre("delayed_before_outage"));
  events_[1].end_time = 10 * kSecond;
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
  events_[1].end_time = 20 * kSecond;
  clients_["mount.node.volume.1"][0].completion_time = 19 * kSecond + 1;
  EXPECT_THAT(get_violated_rules(), ElementsAre("operation_timeout"));
}

TEST(SlotContent, DetectsEveryChangedByteAndWrongSlot) {
  std::vector<std::byte> content(512);
  EXPECT_EQ(decode_slot(3, content), kZeroTag);
  encode_slot(3, 12345, content);
  EXPECT_EQ(decode_slot(3, content), 12345);
  EXPECT_EQ(decode_slot(4, content), kCorruptTag);
  for (std::byte& byte : content) {
    byte ^= std::byte{1};
    EXPECT_EQ(decode_slot(3, content), kCorruptTag);
    byte ^= std::byte{1};
  }
}

// Tries every order of `remaining` that respects real time and the order of the writes.
bool is_linearizable(const std::vector<Record>& remaining, const std::array<Timestamp, 3>& state) {
  for (std::size_t index = 0; index < remaining.size(); ++index) {
    const Record& record = remaining[index];
    const bool is_write = record.kind == OperationKind::kWrite;
    bool is_possible = std::ranges::none_of(remaining, [&](const Record& other) {
      return other.completion_time < record.invoke_time ||
             (is_write && other.kind == record.kind && other.invoke_time < record.invoke_time);
    });
    std::array<Timestamp, 3> next_state = state;
    for (std::size_t position = 0; position < record.slot_count; ++position) {
      next_state.at(record.slots[position]) = record.tags[position];
    }
    is_possible = is_possible && (is_write || next_state == state);
    std::vector<Record> rest = remaining;
    rest.erase(rest.begin() + static_cast<std::ptrdiff_t>(index));
    if (is_possible && is_linearizable(rest, next_state)) {
      return true;
    }
  }
  return remaining.empty();
}

TEST_F(CheckerTest, AgreesWithExhaustiveSearchOnRandomHistories) {
  std::mt19937 random(1);
  const auto draw = [&](std::size_t bound) { return static_cast<Timestamp>(random() % bound); };
  std::size_t accepted_count = 0;
  constexpr std::size_t kHistoryCount = 50'000;
  for (std::size_t iteration = 0; iteration < kHistoryCount; ++iteration) {
    clients_.clear();
    add_attach("first", 1, 2);
    std::array<std::vector<Timestamp>, 3> stored_tags{{{0}, {0}, {0}}};
    for (Timestamp time = 4; time < 18; time += 2) {
      const bool is_write = draw(2) == 0;
      SlotTags tags;
      for (int count = 0; count < 2; ++count) {
        const auto slot = static_cast<std::uint8_t>(draw(3));
        std::vector<Timestamp>& candidates = stored_tags.at(slot);
        if (is_write) {
          candidates.push_back(tags.emplace(slot, draw(4) == 0 ? 0 : time).first->second);
        } else {
          tags[slot] = draw(3) == 0 ? candidates[draw(candidates.size())] : candidates.back();
        }
      }
      add_record(is_write ? "first" : "reader",
                 is_write ? OperationKind::kWrite : OperationKind::kRead, time,
                 time + 1 + 2 * draw(4), tags);
    }
    std::vector<Record> operations(clients_["first"].begin() + 1, clients_["first"].end());
    if (clients_.contains("reader")) {
      operations.insert(operations.end(), clients_["reader"].begin(), clients_["reader"].end());
    }
    const bool is_accepted = get_violated_rules().empty();
    ASSERT_EQ(is_accepted, is_linearizable(operations, {})) << "iteration=" << iteration;
    accepted_count += is_accepted ? 1 : 0;
  }
  EXPECT_GT(accepted_count, kHistoryCount / 10);
  EXPECT_LT(accepted_count, kHistoryCount * 9 / 10);
}

}  // namespace
}  // namespace ramvol::history
