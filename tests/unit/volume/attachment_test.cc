#include "volume/fencing/attachment.h"

#include <gtest/gtest.h>

#include "raft/latest_renewal.h"

namespace ramvol {
namespace {

constexpr AttachmentId kFirstId{1, 1};
constexpr AttachmentId kSecondId{2, 2};

class AttachmentTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(apply_grant(kFirstId, 0s), Verdict::kOk); }

  Verdict apply_entry(EntryHeader header, Duration stamp, Bytes body = {}) {
    header.stamp = GroupTime(stamp);
    if (header.kind != EntryKind::kWrite) {
      return apply_attachment_entry(state_, ++index_, header, body);
    }
    const WriteDecision decision = decide_write(state_, header);
    if (decision.is_new) {
      record_write(state_, ++index_, header, decision.verdict);
    }
    return decision.verdict;
  }

  Verdict apply_grant(AttachmentId id, Duration stamp, bool has_aged = true) {
    return apply_entry({.attachment_id = id,
                        .argument = has_aged ? state_.renewal_index : 0,
                        .kind = EntryKind::kGrant},
                       stamp);
  }

  // These two act as the first writer.
  Verdict apply_write(std::uint64_t sequence, Duration stamp, std::uint8_t flags = 0) {
    return apply_entry({{}, {}, WriterTerm{1}, kFirstId, sequence, EntryKind::kWrite, flags},
                       stamp);
  }

  Verdict apply_renewal(Duration send_time, Duration stamp) {
    const auto argument = static_cast<std::uint64_t>(send_time.count());
    return apply_entry({{}, {}, WriterTerm{1}, kFirstId, argument, EntryKind::kRenewal}, stamp,
                       get_record_bytes(send_time));
  }

  VolumeState state_;
  LogIndex index_ = 0;
};

TEST_F(AttachmentTest, RefusesWritesAndRenewalsFromTheExpiryOn) {
  EXPECT_EQ(apply_write(1, kAttachmentDuration - 1ns), Verdict::kOk);
  EXPECT_EQ(apply_write(2, kAttachmentDuration), Verdict::kExpired);
  EXPECT_EQ(apply_renewal(9s, kAttachmentDuration), Verdict::kExpired);
  EXPECT_EQ(apply_grant(kFirstId, kAttachmentDuration), Verdict::kExpired);
}

TEST_F(AttachmentTest, CountsARenewalFromTheEarlierOfItsEstimateAndStamp) {
  EXPECT_EQ(apply_renewal(2s, 8s), Verdict::kOk);
  EXPECT_EQ(state_.expiry_time, GroupTime(2s + kAttachmentDuration));
  EXPECT_EQ(apply_renewal(100s, 9s), Verdict::kOk);
  EXPECT_EQ(state_.expiry_time, GroupTime(9s + kAttachmentDuration));
}

TEST_F(AttachmentTest, RetriesAWriteThatNoRenewalCovers) {
  start_renewal_rounds(state_, GroupTime(1s));

  EXPECT_EQ(apply_write(1, kAttachmentDuration - 1ns), Verdict::kOk);
  EXPECT_EQ(apply_write(2, kAttachmentDuration), Verdict::kRetry);
  EXPECT_EQ(apply_write(2, 60s, EntryHeader::kIsRenewed), Verdict::kOk);
}

TEST_F(AttachmentTest, EndsARenewedAttachmentOnlyByItsOwnLapse) {
  start_renewal_rounds(state_, GroupTime(1s));
  const auto apply_lapse = [&](WriterTerm writer_term) {
    apply_entry({.writer_term = writer_term,
                 .argument = static_cast<std::uint64_t>(Duration(50s).count()),
                 .kind = EntryKind::kLapse},
                60s);
  };

  apply_lapse(WriterTerm{2});
  EXPECT_EQ(apply_renewal(60s, 60s), Verdict::kRetry);
  EXPECT_EQ(apply_grant(kSecondId, 60s), Verdict::kBusy);
  EXPECT_FALSE(is_ttl_over(state_, 1s, GroupTime(60s)));

  apply_lapse(WriterTerm{1});
  EXPECT_EQ(state_.expiry_time, GroupTime(50s));
  EXPECT_EQ(apply_write(1, 60s, EntryHeader::kIsRenewed), Verdict::kExpired);
  EXPECT_EQ(apply_renewal(60s, 60s), Verdict::kExpired);
  EXPECT_EQ(apply_grant(kSecondId, 60s, /*has_aged=*/false), Verdict::kBusy);
  EXPECT_EQ(apply_grant(kSecondId, 60s), Verdict::kOk);
}

TEST(RenewalTime, PrecedesTheArrivalOnlyIfBothClocksShowADelay) {
  const Time previous_time(10s);
  const Time arrival_time(17s);
  EXPECT_EQ(bound_renewal_time(previous_time, 2s, Time(12s), arrival_time), Time(12002ms));
  // Group time has jumped.
  EXPECT_EQ(bound_renewal_time(previous_time, 7s, Time(12s), arrival_time), arrival_time);
  // The client's clock had stopped.
  EXPECT_EQ(bound_renewal_time(previous_time, 2s, arrival_time, arrival_time), arrival_time);
  EXPECT_EQ(bound_renewal_time(previous_time, Duration::max(), Time(12s), arrival_time),
            arrival_time);
}

TEST_F(AttachmentTest, AdmitsASuccessorOnlyWhenBothClocksAgree) {
  EXPECT_EQ(apply_grant(kSecondId, 9s), Verdict::kBusy);
  EXPECT_EQ(apply_grant(kSecondId, 60s, /*has_aged=*/false), Verdict::kBusy);
  EXPECT_EQ(apply_grant(kSecondId, 60s), Verdict::kOk);
  EXPECT_EQ(state_.writer.term, WriterTerm{2});
}

TEST_F(AttachmentTest, RepeatsEachVerdictAlsoAfterATakeover) {
  ASSERT_EQ(apply_write(1, 1s, EntryHeader::kExceedsQuota), Verdict::kNoSpace);
  ASSERT_EQ(apply_write(2, 1s, EntryHeader::kDependsOnPrevious), Verdict::kNoSpace);
  ASSERT_EQ(apply_write(3, 1s), Verdict::kOk);
  ASSERT_EQ(apply_write(5, 1s), Verdict::kRetry);
  ASSERT_EQ(apply_grant(kSecondId, 10s), Verdict::kOk);

  EXPECT_EQ(apply_write(1, 10s), Verdict::kNoSpace);
  EXPECT_EQ(apply_write(3, 10s), Verdict::kOk);
  EXPECT_EQ(apply_write(4, 10s), Verdict::kExpired);

  ASSERT_EQ(apply_grant({3, 3}, 20s), Verdict::kOk);
  EXPECT_EQ(apply_write(3, 20s), Verdict::kUnknownOutcome);
}

TEST_F(AttachmentTest, ForgetsVerdictsOutsideTheWindow) {
  for (std::uint64_t sequence = 1; sequence <= kVerdictWindow + 1; ++sequence) {
    ASSERT_EQ(apply_write(sequence, 1s), Verdict::kOk);
  }
  EXPECT_EQ(apply_write(1, 1s), Verdict::kUnknownOutcome);
  EXPECT_EQ(apply_write(2, 1s), Verdict::kOk);
}

TEST_F(AttachmentTest, RetiresOnlyAfterTheLastAttachmentAndTheTtl) {
  const EntryHeader retirement{.argument = state_.renewal_index, .kind = EntryKind::kRetire};
  apply_entry({.kind = EntryKind::kReaderRenewal}, 5s);
  apply_entry(retirement, 9s);
  EXPECT_EQ(state_.is_retired, 0);
  EXPECT_FALSE(is_ttl_over(state_, /*ttl=*/1s, GroupTime(15s)));
  EXPECT_TRUE(is_ttl_over(state_, /*ttl=*/1s, GroupTime(16s)));
  apply_entry(retirement, 16s);
  EXPECT_EQ(apply_grant(kSecondId, 16s), Verdict::kRetired);
}

}  // namespace
}  // namespace ramvol
