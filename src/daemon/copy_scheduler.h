// Serves the copy requests that reach this node, below foreground traffic: one chunk per poll, and
// while clients are active only for a share of the time.
#pragma once

#include <deque>

#include "daemon/replica_set.h"

namespace ramvol {

class CopyScheduler {
 public:
  CopyScheduler(VolumeContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  void add_request(ConnectionId connection_id, const CopyRequest& request);

  // Sends and flushes at most one chunk. Returns when it should be called next.
  Time serve_request(Time now);

 private:
  struct QueuedRequest {
    ConnectionId connection_id;
    CopyRequest request;
  };

  void send_chunk(const QueuedRequest& queued_request);

  VolumeContext& context_;
  ReplicaSet& replicas_;
  std::deque<QueuedRequest> requests_;  // The urgent ones first.
  Time paced_time_{};
  std::uint64_t foreground_count_ = 0;
  Time foreground_time_{};
};

}  // namespace ramvol
