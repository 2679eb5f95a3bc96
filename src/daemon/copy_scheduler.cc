#include "daemon/copy_scheduler.h"

#include <algorithm>

#include "volume/copy_source.h"

namespace ramvol {
namespace {

constexpr Duration kForegroundIdleTime = 100ms;
constexpr Duration kMaxPause = 20ms;

}  // namespace

// A target has one request outstanding for each replica, so a newer one replaces the older.
void CopyScheduler::add_request(ConnectionId connection_id, const CopyRequest& request) {
  std::erase_if(requests_, [&](const QueuedRequest& queued) {
    return queued.connection_id == connection_id && queued.request.volume_id == request.volume_id;
  });
  const auto position = std::ranges::find_if(requests_, [&](const QueuedRequest& queued) {
    return queued.request.is_urgent < request.is_urgent;
  });
  requests_.insert(position, {connection_id, request});
}

Time CopyScheduler::serve_request(Time now) {
  if (requests_.empty()) {
    return kNever;
  }
  Runtime& runtime = context_.raft.runtime;
  const auto request = std::ranges::find_if(requests_, [&](const QueuedRequest& queued) {
    return runtime.get_queued_bytes(queued.connection_id) <
           context_.raft.tuning.max_peer_queue_bytes;
  });
  if (request == requests_.end()) {
    return kNever;
  }
  if (request->request.is_urgent == 0 && now < paced_time_) {
    return paced_time_;
  }
  const Time start_time = runtime.get_time();
  send_chunk(*request);
  requests_.erase(request);
  runtime.flush();
  const Time end_time = runtime.get_time();

  const std::uint64_t count = context_.applied_write_count + context_.counters.read_count;
  foreground_time_ = std::exchange(foreground_count_, count) != count ? now : foreground_time_;
  if (now - foreground_time_ < kForegroundIdleTime) {
    const auto pause = (end_time - start_time) * (1 / context_.raft.tuning.copy_time_share - 1);
    paced_time_ = end_time + std::min(std::chrono::duration_cast<Duration>(pause), kMaxPause);
  }
  return requests_.empty() ? kNever : now;
}

void CopyScheduler::send_chunk(const QueuedRequest& queued_request) {
  const CopyRequest& request = queued_request.request;
  std::vector<Bytes>& parts = context_.raft.payload_parts;
  parts.clear();
  CopyChunk chunk{
      {.volume_id = request.volume_id, .request_id = request.request_id, .is_refused = 1}};
  Replica* replica = replicas_.find_replica(request.volume_id);
  if (replica != nullptr && replica->get_store().identity->replica_id == request.source_id) {
    chunk = build_copy_chunk(replica->get_raft().get_state(), replica->get_page_guard(), request,
                             parts);
  }
  context_.raft.runtime.send(queued_request.connection_id, FrameType::kCopyResponse,
                             {encode_copy_chunk(chunk)}, parts);
}

}  // namespace ramvol
