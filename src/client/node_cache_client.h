// Sends the reads of sealed data to the node cache of this machine (docs/design/node-cache.md). A
// read that the cache refuses, or does not answer soon, goes to the volume's replicas instead.
// The polls of NodeRenewer share its connection.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "base/runtime.h"
#include "client/call.h"
#include "wire/node_cache.h"
#include "wire/volume_route.h"

namespace ramvol {

class Channel;
class Dispatcher;

class NodeCacheClient final : private ConnectionHandler {
 public:
  explicit NodeCacheClient(Dispatcher& dispatcher) : dispatcher_(dispatcher) {}
  // Drops the pending callbacks.
  ~NodeCacheClient() override;

  // Returns whether a read of the channel's volume would now be sent to the node cache. A replica
  // on this machine is as near, so its volume is not cached.
  [[nodiscard]] bool is_usable(Channel& channel) const;

  // `read` is an unconditional kRead of a volume that is known to be sealed. The log_index of the
  // node cache's response is 0.
  void submit_read(const std::shared_ptr<Channel>& channel, Call read);

  // Gets null if the connection has closed. It has no timeout.
  using PollCallback = std::function<void(const Reply*)>;
  // Sends a kPollNodeRenewal for the volume. Requires a local node.
  void poll_renewal(const VolumeRoute& route, PollCallback callback, std::uint8_t flags = 0);

 private:
  struct OpenRead {
    std::shared_ptr<Channel> channel;
    Call call;
    Duration start_time;
  };

  struct OpenPoll {
    VolumeId volume_id;
    VolumeKey volume_key;
    ReplicaNodes replica_nodes;
    PollCallback callback;
    std::uint8_t flags;
  };

  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

  void start_connection();
  void send_hello(Incarnation receiver) const;
  void handle_hello(Bytes body);
  void send_read(std::uint64_t read_id, const OpenRead& read) const;
  void send_poll(std::uint64_t call_id, const OpenPoll& poll) const;
  void handle_reply(const Reply& reply);
  void schedule_check();
  void check_timeouts();
  // Sends all open reads to the replicas, and the new ones too for `bypass_duration`.
  void close_connection(Duration bypass_duration);
  void redirect_read(OpenRead read) const;

  Dispatcher& dispatcher_;
  std::size_t address_index_ = 0;  // In DataClientOptions::local_node_addresses.
  ConnectionId connection_id_{};
  bool is_open_ = false;                            // The node has answered the first Hello.
  absl::btree_map<std::uint64_t, OpenRead> reads_;  // By id.
  absl::btree_map<std::uint64_t, OpenPoll> polls_;  // By id.
  std::uint64_t last_call_id_ = 0;
  bool is_check_scheduled_ = false;
  Time bypass_end_time_ = Time::min();
  // Running times of the node's last frame and last answer, or of the end of an idle period.
  Duration contact_time_{};
  Duration answer_time_{};
  Duration congestion_time_{};  // Of the node's latest notice that it waits for the machine's link.
};

}  // namespace ramvol
