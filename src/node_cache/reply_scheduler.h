// The unanswered requests that the node cache has accepted: it bounds them, tells their senders
// that they are in progress, and sends the ready replies in turns.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <tuple>

#include "link/flow_controller.h"

namespace ramvol {

class ReplyScheduler {
 public:
  enum class Sender : std::uint8_t { kClient, kNode };

  // A request counts as open until this is destroyed, which must precede the scheduler's end.
  class Admission {
   public:
    Admission(ReplyScheduler& scheduler, ConnectionId connection_id, std::size_t chunk_count)
        : scheduler_(scheduler), connection_id_(connection_id), chunk_count_(chunk_count) {}
    ~Admission();
    Admission(const Admission&) = delete;
    Admission& operator=(const Admission&) = delete;

    [[nodiscard]] ConnectionId get_connection_id() const { return connection_id_; }

   private:
    ReplyScheduler& scheduler_;
    ConnectionId connection_id_;
    std::size_t chunk_count_;
  };

  struct Reply {
    ConnectionId connection_id;
    TenantId tenant_id;
    TrafficClass traffic_class;
    bool is_prefetch;  // Such replies have a queue of their own, so that the others pass them.
    std::size_t payload_bytes;
    std::function<void()> send;  // Runs in send_replies(), unless the connection has closed.
  };

  ReplyScheduler(Runtime& runtime, FlowController& flow) : runtime_(runtime), flow_(flow) {}

  // Returns null if the connection or the node has too many open requests.
  std::shared_ptr<Admission> admit_request(ConnectionId connection_id, Sender sender,
                                           std::size_t chunk_count);
  [[nodiscard]] bool has_open_requests() const { return !connections_.empty(); }

  void add_reply(Reply reply);
  // Call it in every poll, and flush before the ChunkStore or the segment changes.
  void send_replies();
  // With `is_congested`, the time until a notice does not count against a client's timeouts.
  void send_notices(bool is_congested);

 private:
  struct OpenConnection {
    Sender sender;
    std::size_t chunk_count = 0;
    Time notice_time;
  };

  using QueueKey = std::tuple<ConnectionId, TenantId, bool>;
  struct Queue {
    Flow flow;
    std::deque<Reply> replies;
  };

  Runtime& runtime_;
  FlowController& flow_;
  std::map<ConnectionId, OpenConnection> connections_;
  std::size_t open_chunk_count_ = 0;
  // Replies own admissions, so these two are destroyed first.
  std::map<QueueKey, Queue> queues_;
  std::deque<QueueKey> queue_order_;  // Round robin.
};

}  // namespace ramvol
