// Builds small histories by hand. Each starts with an acknowledged write of the client "first".
#pragma once

#include <gtest/gtest.h>

#include "checker/checks.h"

namespace ramvol::history {

inline constexpr Timestamp kPending = 0;

// Times and tags are in seconds. A write's tag is its invoke time.
using SlotTags = std::map<std::uint8_t, Timestamp>;

class CheckerTest : public testing::Test {
 protected:
  void add_record(const std::string& client, OperationKind kind, Timestamp invoke_time,
                  Timestamp completion_time, const SlotTags& tags, ErrorCode error = kNoError,
                  std::uint64_t version = 0) {
    Record record{.invoke_time = invoke_time * kSecond,
                  .completion_time = completion_time * kSecond,
                  .version = version,
                  .kind = kind,
                  .error = error};
    for (const auto& [slot, tag] : tags) {
      record.slots[record.slot_count] = slot;
      record.tags[record.slot_count++] = tag * kSecond;
    }
    clients_[client].push_back(record);
  }

  void add_attach(const std::string& client, Timestamp invoke_time, Timestamp completion_time,
                  std::uint64_t term = 0) {
    add_record(client, OperationKind::kAttach, invoke_time, completion_time, {}, kNoError, term);
  }

  void add_write(const std::string& client, Timestamp invoke_time, Timestamp completion_time,
                 const SlotTags& tags, ErrorCode error = kNoError) {
    add_record(client, OperationKind::kWrite, invoke_time, completion_time, tags, error);
  }

  void add_read(Timestamp invoke_time, Timestamp completion_time, const SlotTags& tags,
                ErrorCode error = kNoError) {
    add_record("reader", OperationKind::kRead, invoke_time, completion_time, tags, error);
  }

  void add_event(EventKind kind, Timestamp start_time, Timestamp end_time,
                 const std::string& pattern = "*") {
    events_.push_back({kind, start_time * kSecond, end_time * kSecond, pattern});
  }

  std::vector<std::string> get_violated_rules(const CheckOptions& options = {}) {
    VolumeHistory history;
    for (const auto& [name, records] : clients_) {
      history.push_back({name, records});
    }
    Report report;
    check_volume(history, events_, options, report);
    std::vector<std::string> rules;
    rules.reserve(report.violation_counts.size());
    for (const auto& [rule, count] : report.violation_counts) {
      rules.push_back(rule);
    }
    return rules;
  }

  void SetUp() override {
    add_attach("first", 1, 2, 1);
    add_write("first", 3, 4, {{0, 3}, {1, 3}});
  }

  std::map<std::string, std::vector<Record>> clients_;
  std::vector<Event> events_;
};

}  // namespace ramvol::history
