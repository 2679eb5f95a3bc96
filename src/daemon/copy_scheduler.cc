#include "daemon/copy_scheduler.h"

#include <algorithm>

#include "volume/copy_source.h"

namespace ramvol {
namespace {

constexpr Duration kForegroundIdleTime = 100ms;
constexpr Duration kMaxChunkInterval = 20ms;
constexpr Duration kMemoryRetryInterval = 1ms;
constexpr std::uint64_t kPreparedChunkCount = 16;  // For all chunks in flight.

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

void CopyScheduler::handle_chunk(Bytes body, Bytes payload) {
  const Time start_time = context_.raft.runtime.get_time();
  const auto chunk = decode_copy_chunk(body, payload);
  if (Replica* replica = chunk ? replicas_.activate_replica(chunk->response.volume_id) : nullptr) {
    window_.complete_request(chunk->response.volume_id, start_time);
    replica->get_copy_target().handle_chunk(*chunk, payload);
    chunk_page_count_ = payload.size() / kPageSize;
  }
  receive_cost_ = context_.raft.runtime.get_time() - start_time;
}

Time CopyScheduler::poll(Time now) {
  const Time request_time = request_chunk(now);
  return std::min(request_time, serve_request(now));
}

Time CopyScheduler::request_chunk(Time now) {
  std::deque<VolumeId>& targets = context_.waiting_copy_targets;
  if (targets.empty()) {
    return kNever;
  }
  if (now < request_time_) {
    return request_time_;
  }
  if (now < window_.get_open_time() && has_active_clients(now)) {
    return window_.get_open_time();
  }
  if (!prepare_memory()) {
    return now + kMemoryRetryInterval;
  }
  if (Replica* replica = replicas_.find_replica(targets.front()); replica != nullptr) {
    replica->get_copy_target().send_request();
    window_.add_request(targets.front(), now);
    context_.raft.runtime.flush();
  }
  targets.pop_front();
  request_time_ = now + get_chunk_interval(now, receive_cost_);
  return targets.empty() ? kNever : request_time_;
}

// A first touch of memory can stop the event loop for milliseconds. Freed pages are used first.
// The amount follows the chunks, since many nodes of one host may each copy a few small volumes.
bool CopyScheduler::prepare_memory() const {
  const Segment& segment = context_.allocator.get_segment();
  const AllocatorState& allocator = segment.get_header().allocator;
  const std::uint64_t freed_count = allocator.free_tail - allocator.free_head;
  const std::uint64_t needed_count = kPreparedChunkCount * chunk_page_count_;
  return !prepare_memory_ || freed_count >= needed_count ||
         prepare_memory_((allocator.first_unused_page + needed_count - freed_count) * kPageSize);
}

bool CopyScheduler::has_active_clients(Time now) {
  const std::uint64_t count = context_.applied_write_count + context_.counters.read_count;
  foreground_time_ = std::exchange(foreground_count_, count) != count ? now : foreground_time_;
  return now - foreground_time_ < kForegroundIdleTime;
}

Duration CopyScheduler::get_chunk_interval(Time now, Duration cost) {
  if (!has_active_clients(now)) {
    return {};
  }
  const auto interval = cost / context_.raft.tuning.copy_time_share;
  return std::min(std::chrono::duration_cast<Duration>(interval), kMaxChunkInterval);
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
  if (request->request.is_urgent == 0 && now < serve_time_) {
    return serve_time_;
  }
  const Time start_time = runtime.get_time();
  send_chunk(*request);
  requests_.erase(request);
  runtime.flush();
  serve_time_ = start_time + get_chunk_interval(now, runtime.get_time() - start_time);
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
