#include "checker/history.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <fstream>

#include "base/check.h"
#include "format/history_file.h"

namespace ramvol::history {
namespace {

constexpr std::uint64_t kMaxDescriptionsPerRule = 5;

}  // namespace

bool Event::affects_client(const ClientHistory& client) const {
  return fnmatch(client_pattern.c_str(), client.name.c_str(), 0) == 0;
}

void Report::add_violation(const std::string& rule, const std::string& description) {
  if (++violation_counts[rule] <= kMaxDescriptionsPerRule) {
    violations.push_back(fmt::format("{}: {}: {}", rule, volume_name, description));
  }
}

void Report::update_maximum(const std::string& name, Timestamp duration) {
  double& maximum = maximum_seconds[name];
  maximum = std::max(maximum, static_cast<double>(duration) / kSecond);
}

VolumeHistory load_volume_history(const std::filesystem::path& directory) {
  VolumeHistory history;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    ClientHistory client{entry.path().stem(), load_records(entry.path())};
    if (!client.records.empty()) {
      history.push_back(std::move(client));
    }
  }
  return history;
}

std::vector<Event> load_events(const std::filesystem::path& path) {
  const std::map<std::string, EventKind> kinds = {
      {"fault", EventKind::kFault},        {"slow_link", EventKind::kSlowLink},
      {"outage", EventKind::kOutage},      {"pause", EventKind::kPause},
      {"no_quorum", EventKind::kNoQuorum}, {"stall", EventKind::kStall},
      {"kill", EventKind::kKill},          {"no_successor", EventKind::kNoSuccessor},
      {"flushed", EventKind::kFlushed}};
  std::vector<Event> events;
  std::ifstream file(path);
  std::string kind_name;
  Event event{};
  while (file >> kind_name >> event.start_time >> event.end_time >> event.client_pattern) {
    event.kind = kinds.at(kind_name);
    events.push_back(event);
  }
  RAMVOL_CHECK(file.eof(), "cannot read line={} of path={}", events.size() + 1, path.string());
  return events;
}

std::string_view get_operation_name(const Record& record) {
  constexpr std::array kNames = {"unused", "attach", "write", "read", "release"};
  return kNames.at(static_cast<std::size_t>(record.kind));
}

std::string_view get_outcome_name(const Record& record) {
  if (record.completion_time == 0) {
    return "pending";
  }
  if (record.error == kNoError) {
    return "ok";
  }
  return record.error == kIoError ? "io_error" : get_error_name(record.error);
}

std::string format_record(const ClientHistory& client, const Record& record) {
  std::string text = fmt::format("[{} {} invoke_time={} completion_time={} outcome={} version={}",
                                 client.name, get_operation_name(record), record.invoke_time,
                                 record.completion_time, get_outcome_name(record), record.version);
  for (std::size_t index = 0; index < record.slot_count; ++index) {
    text += fmt::format(" slot{}={}", record.slots[index], record.tags[index]);
  }
  constexpr std::array kMethodNames = {"", " sendfile", " mapping", " fallocate"};
  text += kMethodNames.at(record.method);
  return text + (record.is_deferred ? " deferred]" : "]");
}

}  // namespace ramvol::history
