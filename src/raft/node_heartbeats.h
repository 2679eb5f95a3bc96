// The heartbeats that two nodes exchange in place of those of their dormant groups
// (docs/design/dormant-groups.md). They only postpone elections, so no promise about safety depends
// on them. All times are running times. Not thread-safe.
#pragma once

#include <map>
#include <vector>

#include "base/tuning.h"
#include "link/link_table.h"

namespace ramvol {

class NodeHeartbeats {
 public:
  NodeHeartbeats(Runtime& runtime, LinkTable& links, const Tuning& tuning)
      : runtime_(runtime), links_(links), interval_(tuning.election_timeout) {}

  // A dormant replica adds each node with which it would exchange heartbeats.
  void add_node(Incarnation node, Duration now);
  void remove_node(Incarnation node);

  // Sends nothing unless the interval ends within `tolerance`.
  void send_due_heartbeats(Duration now, Duration tolerance);
  void record_heartbeat(Incarnation node, Duration now);

  // Returns the nodes that have missed two heartbeats.
  [[nodiscard]] std::vector<Incarnation> list_silent_nodes(Duration now) const;

 private:
  struct Peer {
    Duration heartbeat_time;
    std::size_t replica_count;
  };

  Runtime& runtime_;
  LinkTable& links_;
  Duration interval_;
  Duration send_time_{};
  std::map<Incarnation, Peer> peers_;
};

}  // namespace ramvol
