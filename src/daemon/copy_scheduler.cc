#include "daemon/copy_scheduler.h"

#include <algorithm>

#include "base/coverage.h"
#include "volume/copy/copy_source.h"

namespace ramvol {
namespace {

constexpr Duration kForegroundIdleTime = 100ms;
// After this much output, the connections of clients and peers get their turn.
constexpr std::size_t kServeBudgetBytes = 128 * kKiB;
// Enough for a few large writes that overlap. The limit lets copies advance on a saturated node.
constexpr int kMaxDeferredPollCount = 16;

}  // namespace

// A request that skips no chunk replaces the target's earlier ones for that replica.
void CopyScheduler::add_request(ConnectionId connection_id, const CopyRequest& request) {
  std::erase_if(requests_, [&](const QueuedRequest& queued) {
    return request.skipped_page_count == 0 && queued.connection_id == connection_id &&
           queued.request.volume_id == request.volume_id;
  });
  const auto position = std::ranges::find_if(requests_, [&](const QueuedRequest& queued) {
    return queued.request.is_urgent < request.is_urgent;
  });
  requests_.insert(position,
                   {connection_id,
                    request,
                    {request.is_urgent != 0 ? TrafficClass::kForeground : TrafficClass::kBulk}});
}

void CopyScheduler::handle_chunk(Bytes body, Bytes payload) {
  const auto chunk = decode_copy_chunk(body, payload);
  if (Replica* replica = chunk ? replicas_.activate_replica(chunk->response.volume_id) : nullptr) {
    window_.complete_request(chunk->response.request_id, payload.size(),
                             context_.raft.runtime.get_time());
    replica->get_copy_target().handle_chunk(*chunk, payload);
  }
}

Time CopyScheduler::poll(Time now, bool is_write_arriving) {
  const bool has_only_paced_work = requests_.empty() ? !context_.waiting_copy_targets.empty()
                                                     : requests_.front().request.is_urgent == 0;
  if (is_write_arriving && has_only_paced_work && ++deferred_poll_count_ <= kMaxDeferredPollCount) {
    mark_rare_branch("daemon.defer_copy");
    return now;
  }
  deferred_poll_count_ = 0;
  const Time request_time = request_chunks(now);
  return serve_requests() ? now : request_time;
}

Time CopyScheduler::request_chunks(Time now) {
  std::deque<VolumeId>& targets = context_.waiting_copy_targets;
  if (targets.empty()) {
    return kNever;
  }
  while (!targets.empty() && (now >= window_.get_open_time() || !has_active_clients(now))) {
    if (Replica* replica = replicas_.find_replica(targets.front()); replica != nullptr) {
      if (const auto request_id = replica->get_copy_target().send_request()) {
        window_.add_request(*request_id, now);
      }
    }
    targets.pop_front();
  }
  context_.raft.runtime.flush();
  return targets.empty() ? kNever : window_.get_open_time();
}

bool CopyScheduler::has_active_clients(Time now) {
  const std::uint64_t count = context_.applied_write_count + context_.counters.read_count;
  foreground_time_ = std::exchange(foreground_count_, count) != count ? now : foreground_time_;
  return now - foreground_time_ < kForegroundIdleTime;
}

bool CopyScheduler::serve_requests() {
  if (requests_.empty()) {
    return false;
  }
  Runtime& runtime = context_.raft.runtime;
  std::size_t sent_bytes = 0;
  for (auto request = requests_.begin();
       request != requests_.end() && sent_bytes < kServeBudgetBytes;) {
    // Equal sizes keep the requests of one copy in order.
    if (context_.raft.flow.acquire_turn(request->connection_id, request->flow, kPageSize)) {
      // A chunk with few pages may have scanned many index entries.
      sent_bytes += std::max(send_chunk(*request), kServeBudgetBytes / 4);
      request = requests_.erase(request);
    } else {
      ++request;
    }
  }
  runtime.flush();
  return sent_bytes > 0 && !requests_.empty();
}

std::size_t CopyScheduler::send_chunk(const QueuedRequest& queued_request) {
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
  context_.raft.flow.send_frame(queued_request.connection_id, FrameType::kCopyResponse,
                                {encode_copy_chunk(chunk)}, parts);
  return parts.size() * kPageSize;
}

}  // namespace ramvol
