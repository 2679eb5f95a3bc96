#include "node_cache/reply_scheduler.h"

#include "node_cache/tuning.h"
#include "wire/client_messages.h"
#include "wire/frame_type.h"
#include "wire/node_cache.h"

namespace ramvol {

ReplyScheduler::Admission::~Admission() {
  const auto connection = scheduler_.connections_.find(connection_id_);
  scheduler_.open_chunk_count_ -= chunk_count_;
  connection->second.chunk_count -= chunk_count_;
  if (connection->second.chunk_count == 0) {
    scheduler_.connections_.erase(connection);
  }
}

std::shared_ptr<ReplyScheduler::Admission> ReplyScheduler::admit_request(ConnectionId connection_id,
                                                                         Sender sender,
                                                                         std::size_t chunk_count) {
  chunk_count = std::max<std::size_t>(chunk_count, 1);
  auto connection = connections_.find(connection_id);
  const std::size_t own_count =
      connection != connections_.end() ? connection->second.chunk_count : 0;
  if (own_count + chunk_count > node_cache_tuning::kMaxOpenChunksPerConnection ||
      open_chunk_count_ + chunk_count > node_cache_tuning::kMaxOpenChunks) {
    return nullptr;
  }
  if (connection == connections_.end()) {
    const Time notice_time = runtime_.get_time() + kCacheNoticeInterval;
    connection = connections_.emplace(connection_id, OpenConnection{sender, 0, notice_time}).first;
  }
  connection->second.chunk_count += chunk_count;
  open_chunk_count_ += chunk_count;
  return std::make_shared<Admission>(*this, connection_id, chunk_count);
}

void ReplyScheduler::add_reply(Reply reply) {
  const QueueKey key{reply.connection_id, reply.tenant_id, reply.is_prefetch};
  const auto [queue, is_new] = queues_.try_emplace(key);
  if (is_new) {
    queue->second.flow = {.traffic_class = reply.traffic_class, .tenant_id = reply.tenant_id};
    queue_order_.push_back(key);
  }
  queue->second.replies.push_back(std::move(reply));
}

// A queue that waits for credit keeps its position, and one that has sent a reply goes to the end.
void ReplyScheduler::send_replies() {
  std::vector<QueueKey> blocked_keys;
  std::size_t sent_bytes = 0;
  while (!queue_order_.empty() && sent_bytes < node_cache_tuning::kMaxReplyBytesPerPoll) {
    const QueueKey key = queue_order_.front();
    queue_order_.pop_front();
    const auto queue = queues_.find(key);
    auto& [flow, replies] = queue->second;
    const ConnectionId connection_id = replies.front().connection_id;
    if (!flow_.has_connection(connection_id)) {
      queues_.erase(queue);
    } else if (!flow_.acquire_turn(connection_id, flow, replies.front().payload_bytes)) {
      blocked_keys.push_back(key);
    } else {
      const Reply reply = std::move(replies.front());
      replies.pop_front();
      if (replies.empty()) {
        queues_.erase(queue);
      } else {
        queue_order_.push_back(key);
      }
      sent_bytes += std::max(reply.payload_bytes, kKiB);
      reply.send();
    }
  }
  if (!queue_order_.empty()) {
    runtime_.request_poll();
  }
  queue_order_.insert(queue_order_.begin(), blocked_keys.begin(), blocked_keys.end());
}

void ReplyScheduler::send_notices(bool is_congested) {
  const Time now = runtime_.get_time();
  for (auto& [connection_id, connection] : connections_) {
    if (now < connection.notice_time) {
      continue;
    }
    connection.notice_time = now + kCacheNoticeInterval;
    if (connection.sender == Sender::kClient) {
      const ClientResponse notice{
          .verdict = Verdict::kRetry,
          .flags = is_congested ? ClientResponse::kIsCongested : std::uint8_t{}};
      runtime_.send(connection_id, FrameType::kClientResponse, {get_record_bytes(notice)}, {});
    } else {
      runtime_.send(connection_id, FrameType::kCacheResponse,
                    {get_record_bytes(NodeCacheResponse{})}, {});
    }
  }
}

}  // namespace ramvol
