// The order in which requests to the root leader start, at a gateway and at the leader. Tenants
// take turns. Within a tenant, the caller with the fewest requests in progress goes first, and of
// equal ones the caller with the oldest call. So a job passes another client's burst, and a retry
// keeps the position of its call. The first few requests that an idle caller has made together form
// a group, which starts in one turn. Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "control/control_tuning.h"
#include "control/encoding.h"
#include "control/request_class.h"

namespace ramvol {

// One connection of a client: to the queue's own node, or to the gateway of a session.
using CallerKey = std::pair<ConnectionId, std::uint64_t>;

inline CallerKey get_caller_key(const RequestOrigin& origin) {
  return {origin.connection_id, origin.caller_id};
}

// A false age only reorders the requests of its own tenant.
inline Duration get_call_age(const control::Request& request) {
  return std::clamp<Duration>(Duration(request.call_age_ns()), 0s, 1h);
}

// Returns the position of a request that arrives at `now`: the start of its call. The end of a job
// precedes every start, because it frees space, or must publish a volume before its ttl ends. So
// does the retry of a creation, which fails once too many later volumes are deleted.
inline Time get_queue_position(const control::Request& request, Time now) {
  const bool ends_job = get_request_class(request) == RequestClass::kJobEnd;
  const bool is_retry =
      request.create_volume().has_min_created_id() || request.clone_volume().has_min_created_id();
  return now - get_call_age(request) - (ends_job || is_retry ? 2h : 0h);
}

// In the order of their priority.
enum class TurnKind : std::uint8_t { kRestOfGroup, kIdleCaller, kActiveCaller };

// The queue keeps a TenantState for its owner while that tenant has a request.
template <typename Entry, typename TenantState>
class FairRequestQueue {
 public:
  struct Tenant {
    TenantState state{};
    std::size_t waiting_count = 0;
    std::size_t active_count = 0;
  };

  void add_request(TenantId tenant_id, const CallerKey& caller_key, Time position_time,
                   Entry entry) {
    update_caller(tenant_id, caller_key, [&](Caller& caller) {
      caller.waiting_entries.emplace(position_time, std::move(entry));
    });
  }

  // Returns whether the tenant has its limit of waiting requests. A caller's first one is exempt,
  // since the number of connections has a limit of its own.
  [[nodiscard]] bool is_full(TenantId tenant_id, const CallerKey& caller_key) const {
    return waiting_callers_.contains({caller_key, tenant_id}) &&
           tenants_.at(tenant_id).waiting_count >= ControlTuning::kMaxWaitingRequestsPerTenant;
  }

  // Returns the next request of the next tenant for which may_start(tenant, caller_key, turn_kind)
  // is true. That request is in progress until finish_request().
  template <typename Predicate>
  std::optional<Entry> take_request(const Predicate& may_start) {
    auto position = waiting_tenant_ids_.upper_bound(last_served_id_);
    for (std::size_t count = 0; count < waiting_tenant_ids_.size(); ++count, ++position) {
      position = position != waiting_tenant_ids_.end() ? position : waiting_tenant_ids_.begin();
      TenantEntry& tenant = tenants_.at(*position);
      const auto [turn_kind, caller_active_count, position_time, caller_key] =
          *tenant.turns.begin();
      if (may_start(static_cast<Tenant&>(tenant), caller_key, turn_kind)) {
        last_served_id_ = *position;
        std::optional<Entry> entry;
        update_caller(last_served_id_, caller_key, [&](Caller& caller) {
          if (caller.active_count == 0) {
            caller.group_end_time = caller.waiting_entries.begin()->first + kMaxGroupSpread;
          }
          entry =
              std::move(caller.waiting_entries.extract(caller.waiting_entries.begin()).mapped());
          ++caller.active_count;
        });
        return entry;
      }
    }
    return std::nullopt;
  }

  void finish_request(TenantId tenant_id, const CallerKey& caller_key) {
    update_caller(tenant_id, caller_key, [](Caller& caller) {
      --caller.active_count;
      caller.group_end_time = Time::min();
    });
  }

  // Removes the waiting requests that have arrived on `connection_id` and satisfy `predicate`.
  template <typename Predicate>
  std::vector<Entry> extract_requests(ConnectionId connection_id, const Predicate& predicate) {
    std::vector<Entry> entries;
    for (auto position = waiting_callers_.lower_bound({{connection_id, 0}, {}});
         position != waiting_callers_.end() && position->first.first == connection_id;) {
      const auto [caller_key, tenant_id] = *position++;
      update_caller(tenant_id, caller_key, [&](Caller& caller) {
        for (auto next = caller.waiting_entries.begin(); next != caller.waiting_entries.end();) {
          if (const auto current = next++; predicate(current->second)) {
            entries.push_back(std::move(caller.waiting_entries.extract(current).mapped()));
          }
        }
      });
    }
    return entries;
  }

  // Adds the connections with waiting requests to `connection_ids`.
  void list_waiting_connections(std::set<ConnectionId>& connection_ids,
                                bool omits_gateways = false) const {
    for (const auto& [caller_key, tenant_id] : waiting_callers_) {
      if (!omits_gateways || caller_key.second == 0) {
        connection_ids.insert(caller_key.first);
      }
    }
  }

  // Returns null unless the tenant has a request that waits or is in progress.
  Tenant* find_tenant(TenantId tenant_id) {
    const auto entry = tenants_.find(tenant_id);
    return entry != tenants_.end() ? &entry->second : nullptr;
  }

  // Of the tenants that find_tenant() finds.
  [[nodiscard]] std::size_t get_tenant_count() const { return tenants_.size(); }
  [[nodiscard]] std::size_t get_active_count() const { return active_count_; }
  [[nodiscard]] bool has_waiting_requests() const { return !waiting_callers_.empty(); }

 private:
  static constexpr std::size_t kMaxGroupSize = 4;
  static constexpr Duration kMaxGroupSpread = 5ms;  // Of the positions.

  struct Caller {
    [[nodiscard]] TurnKind get_turn_kind() const {
      if (active_count == 0) {
        return TurnKind::kIdleCaller;
      }
      return active_count < kMaxGroupSize && waiting_entries.begin()->first <= group_end_time
                 ? TurnKind::kRestOfGroup
                 : TurnKind::kActiveCaller;
    }

    std::multimap<Time, Entry> waiting_entries;  // By get_queue_position().
    std::size_t active_count = 0;
    Time group_end_time = Time::min();  // The last position of its group, until a request ends.
  };

  using Turn = std::tuple<TurnKind, std::size_t, Time, CallerKey>;

  struct TenantEntry : Tenant {
    std::map<CallerKey, Caller> callers;
    std::set<Turn> turns;  // One for each caller with waiting requests.
  };

  // Keeps the counts and indexes consistent with `change`.
  template <typename Change>
  void update_caller(TenantId tenant_id, const CallerKey& caller_key, const Change& change) {
    TenantEntry& tenant = tenants_[tenant_id];
    Caller& caller = tenant.callers[caller_key];
    const auto get_turn = [&] {
      return Turn{caller.get_turn_kind(), caller.active_count,
                  caller.waiting_entries.begin()->first, caller_key};
    };
    if (!caller.waiting_entries.empty()) {
      tenant.turns.erase(get_turn());
    }
    tenant.waiting_count -= caller.waiting_entries.size();
    tenant.active_count -= caller.active_count;
    active_count_ -= caller.active_count;
    change(caller);
    tenant.waiting_count += caller.waiting_entries.size();
    tenant.active_count += caller.active_count;
    active_count_ += caller.active_count;
    if (!caller.waiting_entries.empty()) {
      tenant.turns.insert(get_turn());
      waiting_callers_.emplace(caller_key, tenant_id);
      waiting_tenant_ids_.insert(tenant_id);
      return;
    }
    waiting_callers_.erase({caller_key, tenant_id});
    if (caller.active_count == 0) {
      tenant.callers.erase(caller_key);
    }
    if (tenant.waiting_count == 0) {
      waiting_tenant_ids_.erase(tenant_id);
    }
    if (tenant.callers.empty()) {
      tenants_.erase(tenant_id);
    }
  }

  std::map<TenantId, TenantEntry> tenants_;
  std::set<TenantId> waiting_tenant_ids_;
  // An operator's connection may have requests of many tenants.
  std::set<std::pair<CallerKey, TenantId>> waiting_callers_;
  TenantId last_served_id_{};
  std::size_t active_count_ = 0;
};

// The answer to a request for which FairRequestQueue::is_full(). Unlike kBusy, its code lets the
// client report that an earlier attempt may have taken effect.
inline Error make_full_queue_error() {
  return {ErrorCode::kNoQuorum,
          fmt::format("{} requests of this tenant are waiting for the root leader, which is the "
                      "limit; try again",
                      ControlTuning::kMaxWaitingRequestsPerTenant)};
}

}  // namespace ramvol
