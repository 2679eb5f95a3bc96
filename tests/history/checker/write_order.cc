#include "checker/write_order.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"

namespace ramvol::history {
namespace {

struct SentWrite {
  const ClientHistory* client;
  const Record* record;
  bool is_observed = false;
};

using WritesByTag = absl::flat_hash_map<Timestamp, SentWrite>;

bool stores_tag(const Record& write, std::size_t slot, Timestamp tag) {
  for (std::size_t index = 0; index < write.slot_count; ++index) {
    if (write.slots[index] == slot && write.tags[index] == tag) {
      return true;
    }
  }
  return false;
}

bool has_discard(const Record& write) {
  const auto* end = write.tags.begin() + write.slot_count;
  return std::find(write.tags.begin(), end, kZeroTag) != end;
}

WritesByTag index_writes(const VolumeHistory& history) {
  WritesByTag writes;
  for (const ClientHistory& client : history) {
    for (const Record& record : client.records) {
      if (record.kind == OperationKind::kWrite) {
        const bool is_new = writes.emplace(record.invoke_time, SentWrite{&client, &record}).second;
        RAMVOL_CHECK(is_new, "two writes have invoke_time={}", record.invoke_time);
      }
    }
  }
  return writes;
}

void mark_observed_writes(const ClientHistory& client, const Record& read, WritesByTag& writes,
                          Report& report) {
  for (std::size_t index = 0; index < read.slot_count; ++index) {
    const Timestamp tag = read.tags[index];
    if (tag == kZeroTag) {
      continue;
    }
    const auto found = writes.find(tag);
    if (found == writes.end() || !stores_tag(*found->second.record, read.slots[index], tag)) {
      report.add_violation("corrupt_read", format_record(client, read));
      continue;
    }
    SentWrite& write = found->second;
    write.is_observed = true;
    if (write.record->is_refused()) {
      report.add_violation("refused_write_visible",
                           fmt::format("{} observed {}", format_record(client, read),
                                       format_record(*write.client, *write.record)));
    }
  }
}

// Returns the grant and the writes of `writer`, or nothing if none can have been applied.
std::vector<Step> select_steps(const ClientHistory& writer, const WritesByTag& writes) {
  const auto is_applied = [&](const Record& record) {
    return record.kind == OperationKind::kWrite &&
           (record.has_succeeded() || writes.at(record.invoke_time).is_observed);
  };
  const auto last_applied = std::ranges::find_if(std::views::reverse(writer.records), is_applied);
  const Timestamp prefix_end =
      last_applied == writer.records.rend() ? 0 : last_applied->invoke_time;
  std::vector<Step> steps{{&writer, &writer.records[0], true}};
  for (const Record& record : writer.records) {
    if (record.kind != OperationKind::kWrite) {
      continue;
    }
    if (is_applied(record) || (record.is_deferred && record.invoke_time < prefix_end)) {
      steps.push_back({&writer, &record, true});
    } else if (!record.is_refused() && has_discard(record)) {
      steps.push_back({&writer, &record, false});
    }
  }
  // Without a certain write, the attach may have returned after a successor's.
  if (std::ranges::count(steps, true, &Step::is_certain) == 1) {
    steps.erase(steps.begin());
  }
  return steps;
}

}  // namespace

WriteOrder::WriteOrder(const VolumeHistory& history, Report& report) {
  WritesByTag writes = index_writes(history);
  std::multimap<Timestamp, const ClientHistory*> writers;
  for (const ClientHistory& client : history) {
    if (client.is_writer()) {
      writers.emplace(client.records[0].completion_time, &client);
    }
    for (const Record& record : client.records) {
      if (record.kind == OperationKind::kRead && record.has_succeeded()) {
        mark_observed_writes(client, record, writes, report);
      }
    }
  }
  // A discard that was sent after a later writer's acknowledged write must not apply. It would
  // otherwise be the earliest explanation of zeros that the later writer has stored.
  std::vector<Step> reversed_steps;
  Timestamp successor_write_time = kEndOfTime;
  for (const auto& [attach_time, writer] : std::views::reverse(writers)) {
    const std::vector<Step> steps = select_steps(*writer, writes);
    for (const Step& step : std::views::reverse(steps)) {
      if (step.is_certain || step.record->invoke_time <= successor_write_time) {
        reversed_steps.push_back(step);
      }
    }
    for (const Record& record : writer->records) {
      if (record.is_acknowledged_write()) {
        successor_write_time = std::min(successor_write_time, record.completion_time);
      }
    }
  }
  for (const Step& step : std::views::reverse(reversed_steps)) {
    append_step(step);
  }
}

void WriteOrder::append_step(const Step& step) {
  steps_.push_back(step);
  const StateIndex state = steps_.size();
  const Record& record = *step.record;
  if (record.kind != OperationKind::kWrite) {
    return;
  }
  state_by_tag_[record.invoke_time] = state;
  if (record.has_succeeded() && record.version != 0) {
    // A write that reports a smaller index than its predecessor implies the predecessor too.
    while (!state_by_log_index_.empty() && state_by_log_index_.back().first >= record.version) {
      state_by_log_index_.pop_back();
    }
    state_by_log_index_.emplace_back(record.version, state);
  }
  for (std::size_t index = 0; index < record.slot_count; ++index) {
    SlotHistory& slot = slots_.at(record.slots[index]);
    if (step.is_certain) {
      slot.certain_changes.push_back(state);
    }
    if (record.tags[index] == kZeroTag) {
      slot.discards.push_back(state);
    }
  }
}

std::optional<StateIndex> WriteOrder::find_state_with_tag(std::size_t slot, Timestamp tag,
                                                          StateIndex minimum) const {
  const SlotHistory& slot_history = slots_.at(slot);
  const auto next_change = std::ranges::upper_bound(slot_history.certain_changes, minimum);
  // Content that was stored before this state has been overwritten in state `minimum`.
  const StateIndex last_change =
      next_change == slot_history.certain_changes.begin() ? 0 : *std::prev(next_change);
  if (tag == kZeroTag) {
    const auto discard = std::ranges::lower_bound(slot_history.discards, last_change);
    if (discard == slot_history.discards.end()) {
      return std::nullopt;
    }
    return std::max(minimum, *discard);
  }
  const auto found = state_by_tag_.find(tag);
  if (found == state_by_tag_.end() || found->second < last_change) {
    return std::nullopt;
  }
  return std::max(minimum, found->second);
}

std::optional<StateIndex> WriteOrder::find_matching_state(const Record& read,
                                                          StateIndex minimum) const {
  StateIndex state = minimum;
  std::size_t match_count = 0;  // The consecutive slots that match `state`.
  for (std::size_t step = 0; match_count < read.slot_count; ++step) {
    const std::size_t index = step % read.slot_count;
    const auto match = find_state_with_tag(read.slots[index], read.tags[index], state);
    if (!match) {
      return std::nullopt;
    }
    match_count = *match == state ? match_count + 1 : 1;
    state = *match;
  }
  return state;
}

const Step* WriteOrder::find_overwrite(std::size_t slot, Timestamp tag) const {
  const auto found = state_by_tag_.find(tag);
  if (found == state_by_tag_.end()) {
    return nullptr;
  }
  const std::vector<StateIndex>& changes = slots_.at(slot).certain_changes;
  const auto next_change = std::ranges::upper_bound(changes, found->second);
  return next_change == changes.end() ? nullptr : &steps_[*next_change - 1];
}

StateIndex WriteOrder::find_state_at_log_index(std::uint64_t log_index) const {
  const auto next = std::ranges::upper_bound(state_by_log_index_, log_index, {},
                                             &std::pair<std::uint64_t, StateIndex>::first);
  return next == state_by_log_index_.begin() ? 0 : std::prev(next)->second;
}

}  // namespace ramvol::history
