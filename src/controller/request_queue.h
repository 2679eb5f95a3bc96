// Admission control for one class of requests to the root leader. A window of them is in progress,
// and the others wait, with the connections taking turns. A connection's only request, such as a
// job's, needs no space in the window. Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <optional>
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

  // Returns nothing if no request waits, or if too many are in progress.
  std::optional<Entry> take_request();

  // Drops the connection's waiting requests, also from context.open_requests.
  void remove_connection(ConnectionId connection_id);

 private:
  struct ActiveRequest {
    RequestOrigin origin;
    Time start_time;
  };

  // Returns kNoConnection if none may start a request.
  ConnectionId select_connection();
  void release_finished_requests();
  void send_notices();
  void schedule_notices();

  ControllerContext& context_;
  std::size_t min_window_;
  std::size_t max_active_count_;
  std::size_t window_;
  std::deque<ConnectionId> idle_connection_ids_;  // Had no other request when their first arrived.
  std::map<ConnectionId, std::deque<Entry>> waiting_requests_;  // No queue is empty.
  ConnectionId last_served_id_{};
  std::vector<ActiveRequest> active_requests_;
  TimerId notice_timer_;
};

}  // namespace ramvol
