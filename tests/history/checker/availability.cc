#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "checker/checks.h"

namespace ramvol::history {
namespace {

bool is_client_stopped(const Event& event) {
  return event.kind == EventKind::kPause || event.kind == EventKind::kStall;
}

bool is_outage(const Event& event) {
  return event.kind == EventKind::kOutage || event.kind == EventKind::kNoQuorum;
}

bool is_tolerated_fault(const Event& event) {
  return event.kind == EventKind::kFault || event.kind == EventKind::kSlowLink;
}

// Returns the events, other than tolerated faults, that can affect an operation of `client`.
std::vector<Event> select_client_events(const ClientHistory& client,
                                        std::span<const Event> events) {
  std::vector<Event> selected_events;
  for (const Event& event : events) {
    if (!is_tolerated_fault(event) && event.kind != EventKind::kNoSuccessor &&
        event.kind != EventKind::kFlushed &&
        event.end_time + kFailoverTime >= client.records[0].invoke_time &&
        event.affects_client(client)) {
      selected_events.push_back(event);
    }
  }
  return selected_events;
}

// An operation on a mount is several requests. If the majority returns and is lost again, one can
// wait for each outage. Returns the start of the second, if that is within the operation's 10 s.
std::optional<Timestamp> find_second_outage(const ClientHistory& client, const Record& record,
                                            std::span<const Event> events) {
  std::vector<Event> outages;
  std::ranges::copy_if(events, std::back_inserter(outages), [&](const Event& event) {
    return is_outage(event) && event.affects_client(client) &&
           event.overlaps_interval(record.invoke_time, record.invoke_time + kFailoverTime);
  });
  std::ranges::sort(outages, {}, &Event::start_time);
  Timestamp end_time = 0;
  for (const Event& outage : outages) {
    if (end_time != 0 && outage.start_time > end_time) {
      return outage.start_time;
    }
    end_time = std::max(end_time, outage.end_time);
  }
  return std::nullopt;
}

// A known issue: an export starts a request, and its timeout, only when earlier ones have made
// room. Returns whether one of those succeeded after the first outage, and `record` met the
// second's bound.
bool is_queued_across_outages(const ClientHistory& client, const Record& record,
                              std::span<const Event> events) {
  const auto outage_time = find_second_outage(client, record, events);
  const auto is_delayed_predecessor = [&](const Record& other) {
    return other.invoke_time < record.invoke_time && other.has_succeeded() &&
           other.completion_time >= record.completion_time - kFailoverTime;
  };
  return client.name.starts_with("nbd.") && outage_time &&
         record.completion_time <= *outage_time + kFailoverTime &&
         std::ranges::any_of(client.records, is_delayed_predecessor);
}

// Returns whether `event` pauses or kills another client of the volume of `client`, whose name is
// INTERFACE.NODE.VOLUME.NUMBER.
bool stops_other_client(const ClientHistory& client, const Event& event) {
  const std::size_t start = client.name.find('.', client.name.find('.') + 1);
  const std::size_t end = client.name.find('.', start + 1);
  return (event.kind == EventKind::kPause || event.kind == EventKind::kKill) &&
         start != std::string::npos && end != std::string::npos && !event.affects_client(client) &&
         event.client_pattern.find(client.name.substr(start, end + 1 - start)) != std::string::npos;
}

// A known issue: each request of a call on a mount has its own timeout. Returns whether `record`
// waited for an outage, within that outage's bound, and earlier faults explain all of its excess.
bool is_delayed_before_outage(const ClientHistory& client, const Record& record,
                              std::span<const Event> events) {
  constexpr Timestamp kRecoveryTime = 2 * kSecond;  // An election, or the end of a read lease.
  Timestamp outage_time = kEndOfTime;
  bool ends_in_outage = false;
  for (const Event& event : events) {
    if (is_outage(event) && event.affects_client(client) &&
        event.overlaps_interval(record.invoke_time, record.completion_time)) {
      outage_time = std::min(outage_time, event.start_time);
      ends_in_outage |= record.completion_time <= event.end_time + kRecoveryTime;
    }
  }
  if (!client.name.starts_with("mount.") || !ends_in_outage ||
      record.completion_time > outage_time + kFailoverTime) {
    return false;
  }
  // The fault that causes the outage starts with it, and so explains nothing.
  Timestamp explained_time = 0;
  for (const Event& event : events) {
    if (is_tolerated_fault(event) || stops_other_client(client, event)) {
      explained_time +=
          std::max<Timestamp>(0, std::min(event.end_time + kRecoveryTime, outage_time) -
                                     std::max(event.start_time, record.invoke_time));
    }
  }
  return record.completion_time - record.invoke_time <= kFailoverTime + explained_time;
}

const char* get_timeout_rule(const ClientHistory& client, const Record& record,
                             std::span<const Event> events) {
  if (is_queued_across_outages(client, record, events)) {
    return "queued_across_outages";
  }
  return is_delayed_before_outage(client, record, events) ? "delayed_before_outage"
                                                          : "operation_timeout";
}

void check_duration(const ClientHistory& client, const Record& record, Timestamp start_time,
                    std::span<const Event> client_events, std::span<const Event> events,
                    Report& report) {
  Timestamp duration = record.completion_time - start_time;
  if (duration < kSecond / 10) {
    return;  // Far from the limit; this keeps the scan of the events off the common path.
  }
  bool has_outage = false;
  for (const Event& event : client_events) {
    if (!event.overlaps_interval(record.invoke_time, record.completion_time)) {
      continue;
    }
    if (is_client_stopped(event)) {
      duration = std::min(duration, record.completion_time - event.end_time);
    }
    has_outage = has_outage || is_outage(event);
  }
  report.update_maximum(has_outage ? "operation_in_outage" : "operation", duration);
  if (duration > kFailoverTime) {
    report.add_violation(get_timeout_rule(client, record, events), format_record(client, record));
  }
}

// Only on a slow link may a write wait for its predecessors, for as long as they keep succeeding.
// An operation that is waiting there when an outage begins must fail within 10 s of that.
Timestamp get_start_time(const ClientHistory& client, const Record& record,
                         Timestamp last_acknowledgement_time, std::span<const Event> events,
                         const CheckOptions& options) {
  if (record.completion_time - record.invoke_time <= kFailoverTime) {
    return record.invoke_time;
  }
  if (const auto time = find_second_outage(client, record, events);
      time && client.name.starts_with("mount.")) {
    return *time;
  }
  bool may_be_slow = options.has_unlisted_faults;
  Timestamp outage_time = kEndOfTime;
  for (const Event& event : events) {
    if (event.affects_client(client) &&
        event.overlaps_interval(record.invoke_time, record.completion_time)) {
      may_be_slow = may_be_slow || event.kind == EventKind::kSlowLink;
      outage_time = is_outage(event) ? std::min(outage_time, event.start_time) : outage_time;
    }
  }
  if (may_be_slow && record.has_failed() && outage_time != kEndOfTime) {
    return std::max(record.invoke_time, outage_time);
  }
  if (may_be_slow && record.has_succeeded() && record.kind == OperationKind::kWrite) {
    return std::max(record.invoke_time, last_acknowledgement_time);
  }
  return record.invoke_time;
}

// An outage or a pause explains errors until one failover time after its end.
bool is_error_explained(const ClientHistory& client, const Record& record,
                        std::span<const Event> events) {
  const bool is_expected_code =
      record.error == ErrorCode::kNoQuorum || record.error == ErrorCode::kUnknownOutcome ||
      record.error == kIoError || (record.error == ErrorCode::kExpired && client.is_writer());
  return is_expected_code && std::ranges::any_of(events, [&](const Event& event) {
           return event.overlaps_interval(record.invoke_time - kFailoverTime,
                                          record.completion_time);
         });
}

// A mount that has failed completes no later write.
bool is_followed_by_successful_write(const ClientHistory& client, const Record& failure) {
  return std::ranges::any_of(client.records, [&](const Record& record) {
    return record.kind == OperationKind::kWrite && record.has_succeeded() &&
           record.invoke_time > failure.completion_time;
  });
}

void check_errors(const ClientHistory& client, std::span<const Event> events, Report& report) {
  bool may_have_lapsed = false;  // A lapsed attachment keeps failing after the outage.
  for (const Record& record : client.records) {
    if (record.has_failed() && record.is_space_error && client.may_have_full_volume()) {
      ++report.counts["space_errors"];
      continue;
    }
    if (record.has_failed() && !may_have_lapsed && !is_error_explained(client, record, events)) {
      if (client.may_fail_for_space() && !is_followed_by_successful_write(client, record)) {
        return;
      }
      report.add_violation("unexplained_error", format_record(client, record));
    }
    may_have_lapsed =
        client.is_writer() && (may_have_lapsed ? !record.has_succeeded() : record.has_failed());
  }
}

void check_completion_order(const ClientHistory& client, Report& report) {
  Timestamp previous_time = 0;
  for (const Record& record : client.records) {
    if (record.kind != OperationKind::kWrite) {
      continue;
    }
    const Timestamp time = record.completion_time != 0 ? record.completion_time : kEndOfTime;
    if (time < std::exchange(previous_time, time)) {
      report.add_violation("reordered_completion", format_record(client, record));
    }
  }
}

constexpr Timestamp kHolderLeaseTime = kSecond * 13 / 10;
// Until then no change is acknowledged, and the mount drops the kernel's pages and raises its
// sizes.
constexpr Timestamp kKernelLeaseTime = kSecond * 7 / 4;

// Returns for how long a reader may answer `record` without a majority.
Timestamp get_reader_lease_time(const ClientHistory& client, const Record& record) {
  const auto method = static_cast<AccessMethod>(record.method);
  if (record.uses_kept_file && (method == AccessMethod::kSendfile ||
                                (method == AccessMethod::kMapping && client.has_read_lease()))) {
    return kKernelLeaseTime;
  }
  return client.has_read_lease() ? kHolderLeaseTime : 0;
}

void check_quorum_loss(const ClientHistory& client, const Event& event, Report& report) {
  auto record =
      std::ranges::upper_bound(client.records, event.start_time, {}, &Record::invoke_time);
  for (; record != client.records.end() && record->invoke_time < event.end_time; ++record) {
    ++report.counts["operations_sent_without_quorum"];
    // A mount with a lease may answer reads and defer writes, until its attachment lapses.
    const bool may_be_cached = client.is_writer() && client.has_read_lease() &&
                               (record->kind == OperationKind::kRead || record->is_deferred) &&
                               record->invoke_time < event.start_time + kFailoverTime;
    const bool is_under_lease =
        !client.is_writer() &&
        record->invoke_time < event.start_time + get_reader_lease_time(client, *record);
    if (record->has_succeeded() && record->completion_time < event.end_time && !may_be_cached &&
        !is_under_lease) {
      report.add_violation("success_without_quorum", format_record(client, *record));
    }
  }
}

// Returns when the first write that was sent after `time` was acknowledged.
Timestamp find_next_acknowledgement(const VolumeHistory& history, Timestamp time) {
  Timestamp earliest_time = kEndOfTime;
  for (const ClientHistory& client : history) {
    if (!client.is_writer()) {
      continue;
    }
    const auto write =
        std::find_if(std::ranges::upper_bound(client.records, time, {}, &Record::invoke_time),
                     client.records.end(), std::mem_fn(&Record::is_acknowledged_write));
    if (write != client.records.end()) {
      earliest_time = std::min(earliest_time, write->completion_time);
    }
  }
  return earliest_time;
}

// A node fault that starts or ends before the deadline starts a failover time of its own.
// Returns kEndOfTime if an outage may prevent the takeover.
Timestamp get_takeover_deadline(Timestamp stop_time, std::span<const Event> events) {
  const Timestamp term_end = stop_time + kFailoverTime;
  Timestamp deadline = term_end;
  for (const Event& event : events) {
    for (const Timestamp time : {event.start_time, event.end_time}) {
      if (is_tolerated_fault(event) && time < term_end) {
        deadline = std::max(deadline, time + kFailoverTime);
      }
    }
  }
  const bool has_outage = std::ranges::any_of(events, [&](const Event& event) {
    return (is_outage(event) || event.kind == EventKind::kStall) &&
           event.overlaps_interval(stop_time, deadline);
  });
  return has_outage ? kEndOfTime : deadline;
}

// A known issue: the successor's first write waits for the lease of a reader that has just stopped.
bool is_delayed_by_reader(const VolumeHistory& history, std::span<const Event> events,
                          Timestamp deadline, Timestamp takeover_time) {
  constexpr Timestamp kMaxReaderWait = 2 * kSecond;  // The lease of 1.75 s, and the write itself.
  return std::ranges::any_of(events, [&](const Event& event) {
    const auto is_stopped_reader = [&](const ClientHistory& client) {
      return !client.is_writer() &&
             (client.name.starts_with("mount.") || client.has_read_lease()) &&
             event.affects_client(client);
    };
    return (event.kind == EventKind::kKill ||
            (event.kind == EventKind::kPause && event.end_time >= deadline)) &&
           event.start_time < deadline && takeover_time <= event.start_time + kMaxReaderWait &&
           std::ranges::any_of(history, is_stopped_reader);
  });
}

}  // namespace

void check_outcomes(const ClientHistory& client, std::span<const Event> events,
                    const CheckOptions& options, Report& report) {
  const std::vector<Event> client_events = select_client_events(client, events);
  Timestamp last_acknowledgement_time = 0;
  for (const Record& record : client.records) {
    if (record.kind == OperationKind::kAttach) {
      continue;  // It waits for the previous writer.
    }
    if (record.completion_time != 0) {
      const Record call = record.get_longest_call();
      check_duration(client, call,
                     get_start_time(client, call, last_acknowledgement_time, events, options),
                     client_events, events, report);
    } else if (std::ranges::count(client_events, EventKind::kKill, &Event::kind) == 0) {
      report.add_violation("operation_timeout", format_record(client, record));
    }
    if (record.is_acknowledged_write()) {
      last_acknowledgement_time = record.completion_time;
    }
  }
  if (client.name.starts_with("api.")) {
    check_completion_order(client, report);
  }
  if (!options.has_unlisted_faults) {
    check_errors(client, client_events, report);
  }
  for (const Event& event : client_events) {
    if (event.kind == EventKind::kNoQuorum) {
      check_quorum_loss(client, event, report);
    }
  }
}

void check_takeovers(const VolumeHistory& history, std::span<const Event> events, Report& report) {
  if (history.empty() || std::ranges::any_of(events, [&](const Event& event) {
        return event.kind == EventKind::kNoSuccessor && event.affects_client(history[0]);
      })) {
    return;
  }
  Timestamp history_end = 0;
  for (const ClientHistory& client : history) {
    history_end = std::max(history_end, client.records.back().invoke_time);
  }
  for (const Event& event : events) {
    const auto is_stopped_writer = [&](const ClientHistory& client) {
      return client.is_writer() && event.affects_client(client);
    };
    if ((event.kind != EventKind::kPause && event.kind != EventKind::kKill) ||
        std::ranges::none_of(history, is_stopped_writer)) {
      continue;
    }
    const Timestamp deadline = get_takeover_deadline(event.start_time, events);
    if (deadline >= history_end) {
      continue;
    }
    const bool is_restarted = deadline > event.start_time + kFailoverTime;
    const std::string name = is_restarted ? "takeover_with_node_fault" : "takeover";
    ++report.counts[name];
    const Timestamp takeover_time = find_next_acknowledgement(history, event.start_time);
    report.update_maximum(name, takeover_time - event.start_time);
    if (takeover_time > deadline) {
      report.add_violation(
          is_delayed_by_reader(history, events, deadline, takeover_time) ? "takeover_behind_reader"
                                                                         : "late_takeover",
          fmt::format("{} stopped at {}; deadline={} next_acknowledgement={}", event.client_pattern,
                      event.start_time, deadline, takeover_time));
    }
  }
}

}  // namespace ramvol::history
