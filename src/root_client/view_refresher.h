// Keeps a client's list of nodes current while it sends no request to the root group. Otherwise a
// long-lived client would know no node once those of its start had been replaced.
#pragma once

#include "base/backoff.h"
#include "root_client/leader_channel.h"

namespace ramvol {

// Probes one known node at a time. The interval grows with the cluster, as does the time that it
// takes to replace every node. The latest connection stays open, so that even an idle client learns
// at once that its token is revoked, and gets the interim token of a rotation.
class ViewRefresher {
 public:
  // `channel` must not call back after this object is destroyed.
  ViewRefresher(Runtime& runtime, LeaderChannel& channel);

 private:
  void schedule_probe(Duration delay);
  Address select_other_node();
  void send_probe();
  void handle_probe_result(const Path& path, bool is_local, const RpcResult& result);

  LeaderChannel& channel_;
  TimerQueue timers_;
  TimerId probe_timer_;
  std::size_t address_cursor_;
  Backoff backoff_;
  bool has_local_probe_failed_ = false;  // Then the next probe goes to another node.
  std::size_t failure_count_ = 0;        // Of other nodes, since one was last in the cluster.
};

}  // namespace ramvol
