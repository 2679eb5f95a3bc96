// Admission control for one class of requests to the root leader. A limited number is in progress,
// and the others wait, with the connections taking turns. Not thread-safe.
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
  };

  // A request is in progress from take_request() until it leaves context.open_requests, or is 1 s
  // old and in context.unplaced_requests.
  RequestQueue(ControllerContext& context, std::size_t max_active_count)
      : context_(context), max_active_count_(max_active_count) {}

  // Until its answer, and while others are being answered, the request's connection gets queue
  // notices.
  void add_request(Entry entry);

  // Returns nothing if no request waits, or if max_active_count are in progress.
  std::optional<Entry> take_request();

  // Drops the connection's waiting requests, also from context.open_requests.
  void remove_connection(ConnectionId connection_id);

 private:
  struct ActiveRequest {
    RequestOrigin origin;
    Time start_time;
  };

  void release_finished_requests();
  void send_notices();
  void schedule_notices();

  ControllerContext& context_;
  std::size_t max_active_count_;
  std::map<ConnectionId, std::deque<Entry>> waiting_requests_;  // No queue is empty.
  ConnectionId last_served_id_{};
  std::vector<ActiveRequest> active_requests_;
  Time answer_time_ = Time::min();  // When a request was last seen to be answered.
  TimerId notice_timer_;
};

}  // namespace ramvol
