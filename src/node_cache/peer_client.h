// Sends the node cache's requests to other nodes, on connections of its own, and gives up on a node
// that is silent or slow.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "link/link_table.h"
#include "volume/counters.h"
#include "wire/node_cache.h"

namespace ramvol {

// Null for a client that holds the cluster secret.
using SharedTicket = std::shared_ptr<const std::string>;

// The spans are valid only during the callback.
struct CacheReply {
  NodeCacheResponse response;
  Bytes trailer;
  Bytes payload;
  bool is_bypassed = false;  // The node has not answered. The verdict is kUnavailable.
};

class PeerClient final : private LinkListener {
 public:
  using ReplyCallback = std::function<void(const CacheReply&)>;

  // The owner of `clock` advances it.
  PeerClient(Runtime& runtime, FlowController& flow, const RunningClock& clock,
             NodeCacheCounters& counters)
      : runtime_(runtime),
        flow_(flow),
        clock_(clock),
        counters_(counters),
        links_(runtime, flow, *this, {}, std::nullopt) {}

  // Sets request.request_id, and returns it. `callback` runs once, and never inside this call.
  std::uint64_t send_request(const NodeEntry& node, NodeCacheRequest request, SharedTicket ticket,
                             ReplyCallback callback);
  // Drops the callback.
  void cancel_request(Incarnation node, std::uint64_t request_id);

  // Returns whether the node has recently been silent or slow.
  [[nodiscard]] bool is_bypassed(Incarnation node) const;
  [[nodiscard]] bool is_connected(Incarnation node) const {
    return links_.find_connection(node) != kNoConnection;
  }
  [[nodiscard]] bool has_open_requests() const { return open_request_count_ > 0; }
  // Returns whether answers arrive, but wait for this machine's link, as those of a replica would.
  [[nodiscard]] bool is_delayed_by_own_link() const;

  Time poll_links(Time now) { return links_.poll(now); }
  void check_timeouts();

 private:
  struct OpenRequest {
    NodeCacheRequest request;
    SharedTicket ticket;
    ReplyCallback callback;
    Duration start_time;
  };

  // The times are running times.
  struct Peer {
    Member member;
    absl::btree_map<std::uint64_t, OpenRequest> requests;  // By id, so the oldest is the first.
    Duration contact_time{};  // Of its last frame, or of the request that ended an idle period.
    Duration bypass_end_time{};
  };

  void handle_link_frame(Incarnation node, const Frame& frame) override;
  void handle_link_event(Incarnation node, LinkEvent event) override;

  void transmit_request(const Peer& peer, const OpenRequest& open_request);
  [[nodiscard]] Duration estimate_link_time() const;
  // Returns whether answers arrive, while this machine's link delays all packets.
  [[nodiscard]] bool has_long_queue() const;
  // Returns whether payloads arrive, while this machine's link drops packets.
  [[nodiscard]] bool is_link_full() const;
  void detect_transfer(Peer& peer);
  [[nodiscard]] bool is_late(const Peer& peer) const;
  void bypass_peer(Peer& peer);

  Runtime& runtime_;
  FlowController& flow_;
  const RunningClock& clock_;
  NodeCacheCounters& counters_;
  LinkTable links_;
  std::map<Incarnation, Peer> peers_;  // Those that have open requests or are bypassed.
  std::uint64_t last_request_id_ = 0;
  std::size_t open_request_count_ = 0;
  Duration mean_latency_{};                     // A moving average over the answers of all nodes.
  Duration answer_time_{};                      // Of the latest answer.
  Duration transfer_time_ = Duration::min();    // When payload bytes last arrived from any node.
  Duration congestion_time_ = Duration::min();  // When this machine's link last seemed congested.
};

}  // namespace ramvol
