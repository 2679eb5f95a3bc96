#include "volume/readers/session_table.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

constexpr LogIndex kStartIndex = 10;
constexpr LogIndex kWriteIndex = 20;
constexpr std::uint64_t kOpenId = 7;

class SessionTableTest : public testing::Test {
 protected:
  // Each reader has a connection of its own, unless `sender` names one.
  bool send_poll(SessionPoll poll, const std::vector<InodeRegistration>& registrations = {},
                 Duration now = 0s, SessionTable::Sender sender = {}) {
    poll.sequence = poll.sequence != 0 ? poll.sequence : ++sequence_;
    poll.flags |= SessionPoll::kStartsSession | SessionPoll::kRenewsLease;
    if (sender.connection_id == ConnectionId{}) {
      sender.connection_id = ConnectionId{poll.reader_id};
    }
    return table_.record_poll(sender, poll, registrations, kStartIndex, now);
  }

  // Returns the records that the table appends.
  std::vector<SessionRecord> advance_time(Duration now, bool is_applied = true) {
    std::vector<SessionRecord> records;
    table_.expire_sessions(now, [](ConnectionId /*id*/) { return true; });
    table_.append_records([&](SessionRecord record) {
      records.push_back(record);
      return std::optional(++last_index_);
    });
    table_.record_applied_index(is_applied ? last_index_ : kStartIndex, now);
    return records;
  }

  bool must_wait(std::uint64_t inode_id) { return !table_.check_readers({inode_id, kWriteIndex}); }
  [[nodiscard]] SessionTable::HoldList list_holds() const {
    return table_.list_holds({kWriteIndex}, kWriteIndex);
  }

  SessionTable table_{{}, kStartIndex, 0s};
  std::uint64_t sequence_ = 0;
  LogIndex last_index_ = kWriteIndex;
};

TEST_F(SessionTableTest, AnswersOnlyOnceTheRecordIsApplied) {
  send_poll({.reader_id = 1});
  EXPECT_EQ(table_.find_state(1), std::nullopt);
  EXPECT_EQ(advance_time(0s, /*is_applied=*/false).size(), 1);
  EXPECT_EQ(table_.find_state(1), std::nullopt);
  EXPECT_TRUE(advance_time(0s).empty());
  EXPECT_EQ(table_.find_state(1), SessionPollResult::State::kLive);

  EXPECT_EQ(advance_time(kReaderLeaseDuration).at(0).flags, SessionRecord::kIsSuspended);
  send_poll({.reader_id = 1}, {}, kReaderLeaseDuration);
  EXPECT_EQ(table_.find_state(1), std::nullopt);
}

TEST_F(SessionTableTest, GrantsTheLeaseOfAnOvertakenPoll) {
  send_poll({.reader_id = 1, .sequence = 1}, {{kOpenId, InodeRegistration::kIsOpen}});
  table_.record_poll({ConnectionId{1}}, {.reader_id = 1, .sequence = 3}, {}, kStartIndex, 1s);
  send_poll({.reader_id = 1, .sequence = 2}, {}, 1s);

  advance_time(1s + kReaderPageTimeout);

  EXPECT_EQ(table_.find_state(1), SessionPollResult::State::kLive);
  EXPECT_TRUE(must_wait(kOpenId));
}

// A leader that has been replaced can time out a session that its successor renews.
TEST_F(SessionTableTest, KeepsASessionUntilItsEndIsApplied) {
  send_poll({.reader_id = 1});
  advance_time(kReaderSessionTimeout, /*is_applied=*/false);
  EXPECT_EQ(list_holds().header.passed_index, kStartIndex);

  advance_time(kReaderSessionTimeout);
  EXPECT_EQ(list_holds().header.passed_index, kWriteIndex);
  EXPECT_EQ(list_holds().header.flags, HoldListHeader::kHasUnknownHolds);
  advance_time(kReaderSessionTimeout + SessionTable::kLapsedHoldDuration);
  EXPECT_TRUE(table_.is_empty());
}

TEST_F(SessionTableTest, IgnoresADelayedPoll) {
  send_poll({.reader_id = 1, .sequence = 2}, {{kOpenId, InodeRegistration::kIsOpen}});
  send_poll({.reader_id = 1, .sequence = 1}, {{kOpenId, 0}});
  EXPECT_TRUE(must_wait(kOpenId));

  send_poll({.reader_id = 1, .sequence = 4, .flags = SessionPoll::kEndsSession});
  advance_time(0s);
  send_poll({.reader_id = 1, .sequence = 3}, {{kOpenId, InodeRegistration::kIsOpen}});
  EXPECT_FALSE(must_wait(kOpenId));
  EXPECT_EQ(table_.find_state(1), SessionPollResult::State::kEnded);
}

TEST_F(SessionTableTest, PassesNoUnlinkBeforeTheLastRegistration) {
  SessionPoll poll{.reader_id = 1, .applied_position = {kWriteIndex}};
  poll.flags = SessionPoll::kHasMoreRegistrations;
  send_poll(poll);
  EXPECT_EQ(list_holds().header.passed_index, 0);
  EXPECT_TRUE(must_wait(kOpenId));

  poll.flags = 0;
  send_poll(poll);
  EXPECT_EQ(list_holds().header.passed_index, kWriteIndex);
  EXPECT_FALSE(must_wait(kOpenId));
}

TEST_F(SessionTableTest, ManyReadersHoldExactlyTheirOrphans) {
  constexpr std::uint64_t kHoldCount = 5000;
  for (std::uint64_t index = 0; index < kHoldCount; ++index) {
    send_poll({.reader_id = 1 + index % 10},
              {{1000 + 2 * index, InodeRegistration::kIsHeldOrphan}});
  }

  const std::vector<InodeHold> holds = list_holds().holds;

  ASSERT_EQ(holds.size(), kHoldCount);
  for (std::uint64_t index = 0; index < kHoldCount; ++index) {
    EXPECT_EQ(holds[index].inode_id, 1000 + 2 * index);
  }
}

TEST_F(SessionTableTest, DelaysEveryChangeForASessionWithTooManyInodes) {
  for (std::uint64_t index = 0; index < SessionTable::kMaxInodeCount; ++index) {
    send_poll({.reader_id = 1}, {{1000 + index, InodeRegistration::kIsDirectory}});
  }
  EXPECT_FALSE(must_wait(kOpenId));
  const std::size_t heap_bytes = table_.get_heap_bytes();

  send_poll({.reader_id = 1}, {{kOpenId, InodeRegistration::kIsOpen}});

  EXPECT_TRUE(must_wait(kOpenId));
  EXPECT_EQ(table_.get_heap_bytes(), heap_bytes);
}

TEST_F(SessionTableTest, LeavesRoomBesideOneConnectionAndBesideTokens) {
  std::uint64_t reader_id = 1;
  while (send_poll({.reader_id = reader_id}, {}, 0s, {ConnectionId{1}, true})) {
    ++reader_id;
  }
  EXPECT_EQ(reader_id, kMaxReaderSessionCount / 2 + 1);
  while (send_poll({.reader_id = reader_id}, {}, 0s, {.has_read_only_token = true})) {
    ++reader_id;
  }
  EXPECT_EQ(reader_id, kMaxTokenSessionCount + 1);
  while (send_poll({.reader_id = reader_id})) {
    ++reader_id;
  }
  EXPECT_EQ(reader_id, kMaxReaderSessionCount + 1);
}

// A known issue, which tests/system/test_file_reader_limits.py runs.
TEST_F(SessionTableTest, DISABLED_TokenClientDelaysOnlyOneWrite) {
  for (Duration now = 0s; now <= 2 * kReaderLeaseDuration; now += kReaderPollDuration) {
    send_poll({.reader_id = 1}, {{kOpenId, InodeRegistration::kIsOpen}}, now,
              {.has_read_only_token = true});
    advance_time(now);
    EXPECT_EQ(must_wait(kOpenId), now < kReaderLeaseDuration);
  }
}

}  // namespace
}  // namespace ramvol
