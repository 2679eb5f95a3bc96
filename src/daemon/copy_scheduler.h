// Keeps copy passes below foreground traffic, at both of their ends. In each poll this node serves
// at most one chunk and requests at most one. While clients are active, each direction takes only a
// share of the event loop's time, and a CopyWindow limits the requests. A copy that a quorum may be
// waiting for is not paced.
#pragma once

#include <deque>

#include "daemon/copy_window.h"
#include "daemon/data_plane.h"
#include "daemon/replica_set.h"

namespace ramvol {

class CopyScheduler {
 public:
  CopyScheduler(VolumeContext& context, ReplicaSet& replicas)
      : context_(context), replicas_(replicas) {}

  // See DataPlane::set_memory_preparer().
  void set_memory_preparer(MemoryPreparer preparer) { prepare_memory_ = std::move(preparer); }

  void add_request(ConnectionId connection_id, const CopyRequest& request);
  void handle_chunk(Bytes body, Bytes payload);

  // Flushes what it sends. Returns when it should be called next.
  Time poll(Time now);

 private:
  struct QueuedRequest {
    ConnectionId connection_id;
    CopyRequest request;
  };

  Time serve_request(Time now);
  void send_chunk(const QueuedRequest& queued_request);
  Time request_chunk(Time now);
  [[nodiscard]] bool prepare_memory() const;
  bool has_active_clients(Time now);
  // Returns the time from the start of a chunk that takes `cost` to the start of the next one.
  Duration get_chunk_interval(Time now, Duration cost);

  VolumeContext& context_;
  ReplicaSet& replicas_;
  MemoryPreparer prepare_memory_;
  std::deque<QueuedRequest> requests_;  // The urgent ones first.
  CopyWindow window_;
  Time serve_time_{};
  Time request_time_{};
  Duration receive_cost_{};  // These two are of the latest received chunk.
  std::uint64_t chunk_page_count_ = 0;
  std::uint64_t foreground_count_ = 0;
  Time foreground_time_{};
};

}  // namespace ramvol
