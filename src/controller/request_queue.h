// Admission control for one class of requests to the root leader. A window of them is in progress,
// and the others wait in the order of FairRequestQueue. The tenants with requests share the window
// equally. The only request of a direct connection needs no space in the window, because such jobs
// are limited by their handshakes. While several tenants use the cluster, each also has a maximum
// rate. Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "control/fair_request_queue.h"
#include "controller/controller_context.h"

namespace ramvol {

class RequestQueue {
 public:
  struct Entry {
    RequestOrigin origin;
    control::Request request;
    AttemptFence::Admission admission;
  };

  // A request is in progress from take_request() until finish_request(), or until it is blocked by
  // its own nodes. See ControlTuning::kMinBlockedRequestTime.
  RequestQueue(ControllerContext& context, std::size_t min_window, std::size_t max_active_count)
      : context_(context),
        min_window_(min_window),
        max_active_count_(max_active_count),
        window_(min_window) {}

  // `entry` must be in context.open_requests. Until its answer, and while others are being
  // answered, the request's connection gets queue notices.
  void add_request(Entry entry);

  [[nodiscard]] bool is_full(const Entry& entry) const {
    return queue_.is_full(TenantId{entry.request.tenant_id()}, get_caller_key(entry.origin));
  }

  // Returns nothing if no request waits, or if too many are in progress.
  std::optional<Entry> take_request();

  // Call it for each answer. Returns the credit that the request's gateway has for its tenant, or 0
  // if the request was not in progress in this queue.
  std::uint32_t finish_request(const RequestOrigin& origin);

  // Drops the connection's waiting requests, also from context.open_requests.
  void remove_connection(ConnectionId connection_id);

 private:
  struct ActiveRequest {
    TenantId tenant_id;
    Time start_time;
  };

  struct TenantState {
    // Of the requests that wait or are in progress, by their connection. No count is 0.
    std::map<ConnectionId, std::size_t> request_counts;
    Time next_start_time = Time::min();  // See ControlTuning::kTenantContentionTime.
  };

  using Queue = FairRequestQueue<Entry, TenantState>;
  using ActiveRequests = std::map<RequestOrigin, ActiveRequest>;

  // Returns one tenant's part of `total_count`, which is at least 1.
  [[nodiscard]] std::size_t get_share(std::size_t total_count) const;
  [[nodiscard]] Duration get_tenant_request_interval() const;
  // Returns whether the tenant's rate allows another request, and otherwise polls once it does.
  bool has_rate_left(const TenantState& state);
  void decrement_request_count(TenantId tenant_id, ConnectionId connection_id);
  void release_request(ActiveRequests::iterator request);
  void release_blocked_requests();
  void send_notices();
  void schedule_notices();

  ControllerContext& context_;
  std::size_t min_window_;
  std::size_t max_active_count_;
  std::size_t window_;
  Queue queue_;
  ActiveRequests active_requests_;
  std::set<RequestOrigin> blocked_requests_;  // Released from the window, and not yet answered.
  std::optional<Duration> min_request_time_;  // Of the answers since the last notices.
  // The same of the latest interval with answers, until it has released requests.
  std::optional<Duration> reference_time_;
  std::optional<TenantId> last_tenant_id_;  // Of the latest request.
  Time last_request_time_ = Time::min();
  Time contention_end_time_ = Time::min();
  Time omission_time_ = kNever;  // From then on, the gateways get no notices.
  TimerId notice_timer_;
  TimerId rate_timer_;
};

}  // namespace ramvol
