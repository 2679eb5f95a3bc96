#include <fmt/format.h>

#include <algorithm>

#include "checker/checks.h"

namespace ramvol::history {
namespace {

// The earliest time at which an attachment had provably ended.
struct AttachmentEnd {
  Timestamp time = kEndOfTime;
  std::string evidence;

  void add_evidence(Timestamp evidence_time, const std::string& description) {
    if (evidence_time < time) {
      *this = {evidence_time, description};
    }
  }
};

bool ends_attachment(const Record& record) {
  const bool is_terminal_write_error =
      record.kind == OperationKind::kWrite &&
      (record.error == ErrorCode::kUnknownOutcome || record.error == ErrorCode::kNoQuorum ||
       record.error == ErrorCode::kLost);
  return record.has_failed() && (record.error == ErrorCode::kExpired || is_terminal_write_error);
}

bool is_granted_later(const Record& attach, const Record& other_attach) {
  const bool has_terms = attach.version != 0 && other_attach.version != 0;
  return attach.invoke_time > other_attach.completion_time ||
         (has_terms && attach.version > other_attach.version);
}

AttachmentEnd find_attachment_end(const ClientHistory& writer,
                                  const std::vector<const ClientHistory*>& writers,
                                  std::span<const Event> events) {
  AttachmentEnd end;
  for (const Record& record : writer.records) {
    const bool is_release = record.kind == OperationKind::kRelease && record.has_succeeded();
    if (is_release || ends_attachment(record)) {
      end.add_evidence(record.completion_time, format_record(writer, record));
    }
  }
  for (const ClientHistory* other : writers) {
    const Record& attach = other->records[0];
    if (attach.completion_time < end.time && is_granted_later(attach, writer.records[0])) {
      end.add_evidence(attach.completion_time, format_record(*other, attach));
    }
  }
  for (const Event& event : events) {
    if (event.kind == EventKind::kPause && event.end_time - event.start_time >= kFailoverTime &&
        event.start_time > writer.records[0].completion_time && event.affects_client(writer)) {
      end.add_evidence(event.start_time + kFailoverTime,
                       fmt::format("10 s of the pause at start_time={}", event.start_time));
    }
  }
  return end;
}

void check_terms(const std::vector<const ClientHistory*>& writers, Report& report) {
  for (const ClientHistory* writer : writers) {
    const Record& attach = writer->records[0];
    for (const ClientHistory* other : writers) {
      const Record& other_attach = other->records[0];
      if (other == writer || attach.version == 0 || attach.version > other_attach.version) {
        continue;
      }
      if (attach.version == other_attach.version || is_granted_later(attach, other_attach)) {
        report.add_violation("term_not_increased",
                             fmt::format("{} and {}", format_record(*writer, attach),
                                         format_record(*other, other_attach)));
      }
    }
  }
}

// Also counts the late writes, which show that the history has exercised the fencing.
void check_late_operations(const ClientHistory& writer, const AttachmentEnd& end, Report& report) {
  auto record = std::ranges::upper_bound(writer.records, end.time, {}, &Record::invoke_time);
  for (; record != writer.records.end(); ++record) {
    if (record->kind == OperationKind::kWrite) {
      ++report.counts["writes_sent_after_lapse"];
    }
    if ((record->kind == OperationKind::kRead || record->is_deferred) && record->has_succeeded()) {
      report.add_violation(
          record->is_deferred ? "write_accepted_after_lapse" : "read_after_lapse",
          fmt::format("{} was sent after {}", format_record(writer, *record), end.evidence));
    }
  }
}

}  // namespace

void check_fencing(const VolumeHistory& history, const WriteOrder& order,
                   std::span<const Event> events, Report& report) {
  std::vector<const ClientHistory*> writers;
  for (const ClientHistory& client : history) {
    if (client.is_writer()) {
      writers.push_back(&client);
    }
  }
  check_terms(writers, report);

  absl::flat_hash_map<std::string_view, AttachmentEnd> ends;
  for (const ClientHistory* writer : writers) {
    ends[writer->name] = find_attachment_end(*writer, writers, events);
    check_late_operations(*writer, ends[writer->name], report);
  }
  for (const Step& step : order.get_steps()) {
    const AttachmentEnd& end = ends.at(step.client->name);
    if (step.is_certain && step.record->invoke_time > end.time) {
      report.add_violation("write_after_lapse",
                           fmt::format("{} was applied although it was sent after {}",
                                       format_record(*step.client, *step.record), end.evidence));
    }
  }
}

}  // namespace ramvol::history
