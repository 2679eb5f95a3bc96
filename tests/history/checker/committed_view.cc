#include "checker/committed_view.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace ramvol::history {
namespace {

struct OwnWrite {
  const Record* call;
  const Record* commit;  // The same write in the committed view.
};

void apply_acknowledgements(ClientHistory& writer, std::span<const Event> events, Report& report) {
  Timestamp acknowledgement_time = 0;
  for (const Event& event : events) {
    if (event.kind == EventKind::kFlushed && event.affects_client(writer)) {
      acknowledgement_time = event.start_time;
      break;  // That of `ramvol unmount` precedes that of the mount.
    }
  }
  bool is_after_last_call = true;
  for (Record& record : std::views::reverse(writer.records)) {
    if (record.is_acknowledged_write()) {
      acknowledgement_time = record.completion_time;
      is_after_last_call = false;
    } else if (record.is_deferred && record.has_succeeded()) {
      record.completion_time = acknowledgement_time;
      ++report.counts[acknowledgement_time == 0 ? "deferred_writes.never_acknowledged"
                      : is_after_last_call      ? "deferred_writes.acknowledged_by_exit"
                                                : "deferred_writes.acknowledged_by_call"];
    }
  }
}

bool has_succeeded_before(const Record& record, Timestamp time) {
  return record.has_succeeded() && record.completion_time < time;
}

// Returns whether the volume's state must explain `read`. `writes` are those of its slot.
bool check_own_read(const ClientHistory& writer, const Record& read,
                    std::span<const OwnWrite> writes, Report& report) {
  const auto end = std::ranges::partition_point(writes, [&](const OwnWrite& write) {
    return write.call->invoke_time < read.completion_time;
  });
  for (const auto& [call, commit] : std::views::reverse(std::span(writes.begin(), end))) {
    if (has_succeeded_before(*commit, read.invoke_time)) {
      return true;
    }
    const bool is_concurrent =
        call->completion_time == 0 || call->completion_time >= read.invoke_time;
    if (read.tags[0] == call->tags[0] && (is_concurrent || !call->is_refused())) {
      ++report.counts["own_reads.unacknowledged"];
      return false;
    }
    if (read.tags[0] == kCorruptTag && read.may_be_torn && is_concurrent) {
      ++report.counts["own_reads.torn"];
      return false;
    }
    if (has_succeeded_before(*call, read.invoke_time)) {
      report.add_violation(
          "stale_own_read",
          fmt::format("{} misses {}", format_record(writer, read), format_record(writer, *call)));
      return false;
    }
  }
  return true;
}

ClientHistory build_writer_view(const ClientHistory& writer, std::span<const Event> events,
                                Report& report) {
  ClientHistory acknowledged = writer;
  apply_acknowledgements(acknowledged, events, report);
  std::array<std::vector<OwnWrite>, kSlotCount> writes;  // A mount's operations have one slot.
  for (std::size_t index = 0; index < writer.records.size(); ++index) {
    if (const Record& record = writer.records[index]; record.kind == OperationKind::kWrite) {
      writes.at(record.slots[0]).push_back({&record, &acknowledged.records[index]});
    }
  }
  ClientHistory view{writer.name, {}};
  for (const Record& record : acknowledged.records) {
    const bool is_own_read =
        record.kind == OperationKind::kRead && record.shows_own_writes && record.has_succeeded();
    if (!is_own_read || check_own_read(writer, record, writes.at(record.slots[0]), report)) {
      view.records.push_back(record);
    }
  }
  return view;
}

}  // namespace

VolumeHistory build_committed_view(const VolumeHistory& history, std::span<const Event> events,
                                   Report& report) {
  VolumeHistory view;
  for (const ClientHistory& client : history) {
    view.push_back(client.is_writer() ? build_writer_view(client, events, report) : client);
  }
  return view;
}

}  // namespace ramvol::history
