// Admission control for one class of requests to the root leader. A window of them is in progress,
// and the others wait. The tenants with requests share the window equally and take turns, and so do
// the connections of one tenant. A connection's only request, such as a job's, needs no space in
// the window. In a cluster with several tenants, each also has a maximum rate. Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/controller_context.h"

namespace ramvol {

class RequestQueue {
 public:
  struct Entry {
    RequestOrigin origin;
    control::Request request;
    AttemptFence::Admission admission;
  };

  // A request is in progress from take_request() until it leaves context.open_requests, or is 1 s
  // old and in context.unplaced_requests.
  RequestQueue(ControllerContext& context, std::size_t min_window, std::size_t max_active_count)
      : context_(context),
        min_window_(min_window),
        max_active_count_(max_active_count),
        window_(min_window) {}

  // `entry` must be in context.open_requests. Until its answer, and while others are being
  // answered, the request's connection gets queue notices.
  void add_request(Entry entry);

  [[nodiscard]] std::size_t get_waiting_count(TenantId tenant_id) const;

  // Returns nothing if no request waits, or if too many are in progress.
  std::optional<Entry> take_request();

  // Drops the connection's waiting requests, also from context.open_requests.
  void remove_connection(ConnectionId connection_id);

 private:
  struct ActiveRequest {
    RequestOrigin origin;
    TenantId tenant_id;
    Time start_time;
  };

  struct TenantQueue {
    std::deque<ConnectionId> idle_connection_ids;  // Had no other request when their first arrived.
    std::map<ConnectionId, std::deque<Entry>> waiting_requests;  // No queue is empty.
    ConnectionId last_served_id{};
    std::size_t waiting_count = 0;
    std::size_t active_count = 0;
    Time next_start_time = Time::min();  // See ControlTuning::kTenantRequestInterval.
  };

  // Returns one tenant's part of `total_count`, which is at least 1.
  [[nodiscard]] std::size_t get_share(std::size_t total_count) const;
  // Returns whether the tenant's rate allows another request, and otherwise polls once it does.
  bool has_rate_left(const TenantQueue& queue);
  // Returns kNoConnection if none may start a request.
  ConnectionId select_connection(TenantQueue& queue);
  Entry start_request(TenantId tenant_id, ConnectionId connection_id);
  void erase_tenant_if_idle(TenantId tenant_id);
  void release_finished_requests();
  void send_notices();
  void schedule_notices();

  ControllerContext& context_;
  std::size_t min_window_;
  std::size_t max_active_count_;
  std::size_t window_;
  std::map<TenantId, TenantQueue> tenants_;  // Those with waiting or active requests.
  // The keys of all waiting_requests. An operator's connection may have requests of many tenants.
  std::set<std::pair<ConnectionId, TenantId>> waiting_connections_;
  TenantId last_served_tenant_id_{};
  std::vector<ActiveRequest> active_requests_;
  TimerId notice_timer_;
  TimerId rate_timer_;
};

}  // namespace ramvol
