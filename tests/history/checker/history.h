// The input and the output of the checks. The checks know the promises, and no product internals.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "format/record.h"

namespace ramvol::history {

// One attachment. The first record of a writer is its successful kAttach; a reader has none.
struct ClientHistory {
  std::string name;
  std::vector<Record> records;

  [[nodiscard]] bool is_writer() const { return records[0].kind == OperationKind::kAttach; }

  // The name has the form INTERFACE.HOST.VOLUME.NUMBER[.full[.reserved]][.MODE].
  [[nodiscard]] bool has_read_lease() const {
    return name.ends_with(".lease-reads") || name.ends_with(".write-back") ||
           name.ends_with(".async");
  }
  [[nodiscard]] bool may_have_full_volume() const {
    return (name + ".").find(".full.") != std::string::npos;
  }
  // A mapped store that does not fit fails its mount, unless fallocate has reserved the space.
  [[nodiscard]] bool may_fail_for_space() const {
    return is_writer() && may_have_full_volume() &&
           name.find(".full.reserved") == std::string::npos;
  }
};

using VolumeHistory = std::vector<ClientHistory>;  // No client is empty.

enum class EventKind : std::uint8_t {
  kFault,        // A fault that leaves a majority reachable. It permits no error.
  kSlowLink,     // A kFault that limits the bandwidth, so that a pipeline of writes may be slow.
  kOutage,       // The client may be unable to reach a majority. It permits errors.
  kNoQuorum,     // An outage in which certainly no majority can communicate.
  kPause,        // The client was certainly stopped from start_time to end_time.
  kStall,        // The client was possibly stopped.
  kKill,         // The client was killed at start_time.
  kFlushed,      // The client's mount had exited with code 0 at start_time.
  kNoSuccessor,  // The volume has one writer at a time, and no other waits. Times are ignored.
};

struct Event {
  EventKind kind;
  Timestamp start_time;
  Timestamp end_time;
  std::string client_pattern;  // A glob pattern for the names of the affected clients.

  [[nodiscard]] bool affects_client(const ClientHistory& client) const;
  [[nodiscard]] bool overlaps_interval(Timestamp start, Timestamp end) const {
    return start_time <= end && start <= end_time;
  }
};

struct Report {
  // Keeps the first few descriptions of each rule, and counts all violations.
  void add_violation(const std::string& rule, const std::string& description);
  void update_maximum(const std::string& name, Timestamp duration);

  std::string volume_name;  // Of the history that is being checked.
  std::map<std::string, std::uint64_t> violation_counts;
  std::vector<std::string> violations;
  std::map<std::string, std::uint64_t> counts;
  std::map<std::string, double> maximum_seconds;
};

// Loads each NAME.history of `directory`.
VolumeHistory load_volume_history(const std::filesystem::path& directory);

// Loads lines of the form "KIND START_TIME END_TIME CLIENT_PATTERN".
std::vector<Event> load_events(const std::filesystem::path& path);

std::string_view get_operation_name(const Record& record);
std::string_view get_outcome_name(const Record& record);
std::string format_record(const ClientHistory& client, const Record& record);

}  // namespace ramvol::history
