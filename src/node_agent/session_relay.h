// Passes the envelopes of other nodes' sessions over this node's connection to the root leader, and
// the answers back. It changes no byte and repeats nothing: the two ends of each SessionStream
// recover from whatever it loses. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "node_agent/root_session.h"

namespace ramvol {

class SessionRelay {
 public:
  SessionRelay(Runtime& runtime, RootSession& session);

  // `connection_id` belongs to a holder of the cluster secret. `body` is an encoded envelope.
  void forward_to_leader(ConnectionId connection_id, std::uint64_t stream_id, Bytes body);
  void handle_close(ConnectionId connection_id);

 private:
  void forward_to_node(std::uint64_t stream_id, Bytes body);
  void send_batch();

  Runtime& runtime_;
  RootSession& session_;
  TimerQueue timers_;
  absl::flat_hash_map<std::uint64_t, ConnectionId> connection_ids_;  // By stream id.
  absl::flat_hash_map<ConnectionId, std::uint64_t> stream_ids_;
  std::vector<std::string> batch_;
  Time next_batch_time_{};
};

}  // namespace ramvol
