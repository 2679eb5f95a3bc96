#include "controller/state/record_store.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "base/error.h"
#include "unit/controller/fake_replica_host.h"

namespace ramvol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::multiset<std::string> load_records(FakeReplicaHost& host) {
  std::multiset<std::string> records;
  RecordStore store(host, VolumeId{}, 1, [] {});
  EXPECT_TRUE(store.read_pages());
  while (!store.load_next_records(
      [&](RecordLocation /*location*/, std::string_view record) { records.emplace(record); })) {
  }
  return records;
}

class RecordStoreTest : public testing::Test {
 protected:
  FakeReplicaHost host;
  RecordStore store{host, VolumeId{}, 1, [] {}};
  RecordLocation location;
  std::vector<std::string> events;
};

TEST_F(RecordStoreTest, EveryCommittedStateIsAPastStateOfTheRecords) {
  std::mt19937_64 random(1);
  std::vector<RecordLocation> locations(600);
  std::vector<std::string> records(locations.size());
  std::deque<std::multiset<std::string>> expected_states;
  for (int step = 0; step < 6000; ++step) {
    const std::size_t index = random() % locations.size();
    if (random() % 5 == 0) {
      records[index].clear();
      store.erase_record(locations[index]);
    } else {
      records[index] = std::to_string(step) + std::string(random() % (kMaxRecordBytes - 3), 'x');
      store.put_record(locations[index], records[index]);
    }
    if (step % 1000 == 999) {
      store.flush();
    }
    if (host.proposals.size() > expected_states.size()) {
      ASSERT_LE(host.proposals.back().first.get_operations().size(), kMaxBatchExtents);
      expected_states.emplace_back(records.begin(), records.end()).erase("");
    }
  }
  ASSERT_GT(expected_states.size(), 6) << "no batch was split";
  for (const auto& expected_state : expected_states) {
    ASSERT_TRUE(host.commit_next_batch());
    ASSERT_TRUE(load_records(host) == expected_state);
  }
}

TEST_F(RecordStoreTest, PacksRecordsAndFreesEmptyPages) {
  std::vector<RecordLocation> locations(2000);
  for (RecordLocation& stored : locations) {
    store.put_record(stored, std::string(200, 'x'));
  }
  store.flush();
  host.commit_next_batch();
  EXPECT_EQ(host.pages.size(), 100);
  for (RecordLocation& stored : locations) {
    store.erase_record(stored);
  }
  store.flush();
  host.commit_next_batch();
  EXPECT_THAT(host.pages, IsEmpty());
}

TEST_F(RecordStoreTest, AChangeWritesOnlyItsRecordAndReusesGaps) {
  std::vector<RecordLocation> locations(40);
  for (RecordLocation& stored : locations) {
    store.put_record(stored, std::string(200, 'x'));
  }
  const auto flush_changes = [&] {
    store.flush();
    const std::size_t length = host.proposals.back().first.get_operations().front().extent.length;
    host.commit_next_batch();
    return length;
  };
  flush_changes();
  store.put_record(locations[5], std::string(198, 'y'));
  EXPECT_EQ(flush_changes(), 202);
  store.put_record(locations[5], std::string(200, 'z'));
  EXPECT_EQ(flush_changes(), 202);
  store.erase_record(locations[5]);
  EXPECT_EQ(flush_changes(), 2);
  store.put_record(location, std::string(200, 'w'));
  EXPECT_EQ(flush_changes(), 202);
  EXPECT_EQ(store.get_stored_bytes(), 2 * kPageSize);
  EXPECT_EQ(load_records(host).count(std::string(200, 'x')), 39);
}

TEST_F(RecordStoreTest, MixedSizesLeaveLittleSpaceUnused) {
  std::mt19937_64 random(1);
  std::vector<RecordLocation> locations(1000);
  std::vector<std::string> records(locations.size());
  for (int step = 0; step < 30'000; ++step) {
    const std::size_t index = random() % locations.size();
    records[index] = std::to_string(step) + std::string(130 + random() % 130, 'x');
    store.put_record(locations[index], records[index]);
    if (step % 10 == 9) {
      store.flush();
      host.commit_next_batch();
    }
  }
  EXPECT_TRUE(load_records(host) == std::multiset(records.begin(), records.end()));
  EXPECT_LT(store.get_stored_bytes(), locations.size() * 200 * 3 / 2);
}

TEST_F(RecordStoreTest, AnUnchangedRecordIsNotProposedAgain) {
  store.put_record(location, "record");
  store.flush();
  store.put_record(location, "record");
  store.flush();
  EXPECT_EQ(host.proposals.size(), 1);
}

TEST_F(RecordStoreTest, FunctionsWaitForEarlierChangesOnly) {
  store.run_after_commit([&] { events.emplace_back("before"); });
  store.put_record(location, "first");
  store.run_after_commit([&] { events.emplace_back("first"); });
  store.flush();
  store.put_record(location, "second");
  store.run_after_commit([&] { events.emplace_back("second"); });
  store.flush();
  EXPECT_THAT(events, ElementsAre("before"));
  host.commit_next_batch();
  EXPECT_THAT(events, ElementsAre("before", "first"));
  host.commit_next_batch();
  EXPECT_THAT(events, ElementsAre("before", "first", "second"));
}

TEST_F(RecordStoreTest, ACommitThatWasProposedEarlierConfirmsNothing) {
  store.put_record(location, "record");
  store.flush();
  store.run_after_confirmation([&] { events.emplace_back("answer"); });
  store.flush();
  host.commit_next_batch();
  EXPECT_THAT(events, IsEmpty());
  host.confirmations.at(0)({});
  EXPECT_THAT(events, ElementsAre("answer"));
}

TEST_F(RecordStoreTest, NothingRunsAfterAFailure) {
  store.put_record(location, "record");
  store.run_after_commit([&] { events.emplace_back("command"); });
  store.flush();
  host.proposals.front().second(make_error(ErrorCode::kNoQuorum, "leadership ended"));
  store.run_after_commit([&] { events.emplace_back("later command"); });
  EXPECT_TRUE(store.has_failed());
  EXPECT_THAT(events, IsEmpty());
}

}  // namespace
}  // namespace ramvol
