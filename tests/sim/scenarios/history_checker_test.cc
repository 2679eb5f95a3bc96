// The history checkers must reject each kind of violation, or else passing seeds prove nothing.
#include "sim/check/history_checker.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "base/error.h"

namespace ramvol::sim {
namespace {

// Builds a history of sequential operations on the first bytes of stream 0.
class HistoryChecker : public testing::Test {
 protected:
  Interval allocate_interval() {
    return {history.allocate_event_index(), history.allocate_event_index()};
  }

  AttachmentRecord& add_attachment(std::uint64_t writer_term) {
    return history.attachments.emplace_back(
        AttachmentRecord{.writer_term = writer_term, .interval = allocate_interval()});
  }

  WriteRecord& add_write(const AttachmentRecord& attachment, std::string_view data,
                         Result<WriteResult> result) {
    return history.writes.emplace_back(WriteRecord{.attachment = &attachment,
                                                   .interval = allocate_interval(),
                                                   .operations = {{{0, 0, data.size()}, data}},
                                                   .result = std::move(result)});
  }

  ReadRecord& add_read(std::string_view data, std::uint64_t log_index) {
    return history.reads.emplace_back(ReadRecord{.attachment = &reader,
                                                 .interval = allocate_interval(),
                                                 .request = {.extents = {{0, 0, data.size()}}},
                                                 .result = {log_index, kPageSize},
                                                 .checksums = {compute_crc32c(to_bytes(data))}});
  }

  [[nodiscard]] bool is_valid() const {
    return !check_fencing(history, /*has_accurate_clocks=*/true) && !check_linearizability(history);
  }

  static Result<WriteResult> create_success(std::uint64_t log_index) {
    return WriteResult{log_index, kPageSize};
  }
  static Result<WriteResult> create_error(ErrorCode code) { return make_error(code, "test"); }

  VolumeHistory history{.size_bytes = kPageSize};
  AttachmentRecord& reader = add_attachment(0);
  AttachmentRecord& writer = add_attachment(1);
  WriteRecord& first_write = add_write(writer, "aa", create_success(1));
};

TEST_F(HistoryChecker, AcceptsEitherValueDuringAWrite) {
  WriteRecord& write = add_write(writer, "bb", create_success(2));
  add_read("aa", 1);
  add_read("bb", 2);
  write.interval.completion = history.allocate_event_index();
  EXPECT_TRUE(is_valid());
}

TEST_F(HistoryChecker, RejectsAStaleRead) {
  add_write(writer, "bb", create_success(2));
  ReadRecord& read = add_read("aa", 1);
  EXPECT_FALSE(is_valid());
  read.result.log_index = 2;
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAReadOfAFutureWrite) {
  add_read("bb", 2);
  add_write(writer, "bb", create_success(2));
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAPartialWrite) {
  add_write(writer, "bb", create_error(ErrorCode::kUnknownOutcome));
  add_read("ba", 2);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAWriteThatAppliesTwice) {
  add_write(writer, "bb", create_success(2));
  add_read("aa", 3);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, AcceptsAnUnknownWriteThatAppliesLateButNotOneThatDisappears) {
  add_write(writer, "bb", create_error(ErrorCode::kUnknownOutcome));
  add_read("aa", 1);
  add_read("bb", 2);
  EXPECT_TRUE(is_valid());
  add_read("aa", 3);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAnUnknownWriteThatAppliesAfterTheNextGrant) {
  add_write(writer, "bb", create_error(ErrorCode::kUnknownOutcome));
  add_attachment(2);
  add_read("aa", 2);
  EXPECT_TRUE(is_valid());
  add_read("bb", 3);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAGapInThePipeline) {
  add_write(writer, "bb", create_error(ErrorCode::kUnknownOutcome));
  add_write(writer, "c", create_error(ErrorCode::kUnknownOutcome));
  add_read("ca", 3);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAVisibleRefusedWrite) {
  add_write(writer, "bb", create_error(ErrorCode::kExpired));
  add_read("bb", 2);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsWrongQuotaVerdicts) {
  WriteRecord& write = add_write(writer, "bb", create_error(ErrorCode::kNoSpace));
  EXPECT_FALSE(is_valid());
  write.operations[0].extent.stream_id = 1;
  EXPECT_TRUE(is_valid());
  write.result = WriteResult{2, 2 * kPageSize};
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAWrongClaimOfNoChange) {
  add_write(writer, "bb", create_success(2));
  ReadRecord& read = add_read("", 2);
  read.result.is_unchanged = true;
  read.request.unchanged_since_index = 2;
  EXPECT_TRUE(is_valid());
  read.request.unchanged_since_index = 1;
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAChangeAfterAReadThatReportedTheSeal) {
  add_write(writer, "bb", create_error(ErrorCode::kUnknownOutcome));
  add_read("aa", 2).result.is_sealed = true;
  add_read("bb", 3);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsTwoWritersInOneTerm) {
  add_attachment(1);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAWriteAfterTheNextGrant) {
  add_attachment(2);
  add_write(writer, "bb", create_success(2));
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAWriteAfterALapse) {
  writer.lapse = history.allocate_event_index();
  add_write(writer, "bb", create_error(ErrorCode::kUnknownOutcome));
  EXPECT_TRUE(is_valid());
  add_read("bb", 2);
  EXPECT_FALSE(is_valid());
}

TEST_F(HistoryChecker, RejectsAGrantBeforeThePredecessorsDeadline) {
  add_attachment(2);
  writer.last_local_check = history.allocate_event_index();
  EXPECT_FALSE(is_valid());
}

}  // namespace
}  // namespace ramvol::sim
