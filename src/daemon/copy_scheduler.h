// Keeps copy passes below foreground traffic, at both of their ends. Each poll serves a bounded
// amount, after the replicas have run. While clients are active, a CopyWindow limits the requests.
// An urgent copy, which is any but a learner's first pass, is served first and bypasses the window.
#pragma once

#include <deque>

#include "daemon/copy_window.h"
#include "daemon/replica_set.h"

namespace ramvol {

class CopyScheduler {
 public:
  CopyScheduler(VolumeContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void add_request(ConnectionId connection_id, const CopyRequest& request);
  void handle_chunk(Bytes body, Bytes payload);

  // Flushes what it sends. Returns when it should be called next. A large write arrives over
  // several polls, so copies wait for a few of those while `is_write_arriving`.
  Time poll(Time now, bool is_write_arriving);

 private:
  struct QueuedRequest {
    ConnectionId connection_id;
    CopyRequest request;
    Flow flow;
  };

  // Returns when the window admits the next request, or kNever if none is waiting.
  Time request_chunks(Time now);
  bool has_active_clients(Time now);
  // Returns whether another poll should follow at once.
  bool serve_requests();
  // Returns the bytes of the payload.
  std::size_t send_chunk(const QueuedRequest& queued_request);

  VolumeContext& context_;
  ReplicaSet& replicas_;
  std::deque<QueuedRequest> requests_;  // The urgent ones first.
  CopyWindow window_;
  int deferred_poll_count_ = 0;
  std::uint64_t foreground_count_ = 0;
  Time foreground_time_{};
};

}  // namespace ramvol
