// Writes who has done what, or was refused, to the daemon's log: one line for each event. A flood
// of events cannot fill the log, nor hide the events of another tenant. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "base/principal.h"
#include "base/timer_queue.h"
#include "ramvol/error.h"

namespace ramvol {

struct AuditEvent {
  std::string_view action;  // A string literal, such as "create_volume".
  TenantId tenant_id = kDefaultTenantId;
  std::string tenant_name;  // Only the root leader knows it.
  std::string name;         // Of the volume, key, tenant or node. It may be any bytes.
  std::optional<VolumeId> volume_id;
  std::optional<Error> error;  // Empty if the action has succeeded.
};

class AuditLog {
 public:
  // Each limit applies to one action of one tenant in one second. A line then counts the rest.
  static constexpr std::uint64_t kMaxSuccessesPerSecond = 2000;
  static constexpr std::uint64_t kMaxFailuresPerSecond = 10;

  explicit AuditLog(Runtime& runtime) : timers_(runtime) {}

  // `claims` has Role::kNone if the caller has proved nothing.
  void record_event(const Claims& claims, const AuditEvent& event);

 private:
  using CounterKey =
      std::tuple<TenantId, std::string_view, bool>;  // The last is true for failures.

  struct Counter {
    std::uint64_t logged_count = 0;
    std::uint64_t suppressed_count = 0;
    std::string last_suppressed_credential;
  };

  void finish_interval();

  TimerQueue timers_;
  TimerId interval_timer_;
  std::map<CounterKey, Counter> counters_;
};

}  // namespace ramvol
