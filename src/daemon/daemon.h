// Everything that a daemon does, without I/O: the data plane, the node agent and, while this node
// leads the root group, the controller. ramvold and the simulator run the same class. Not
// thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/node_info.h"
#include "base/runtime.h"
#include "control/control_tuning.h"
#include "daemon/data_plane.h"

namespace ramvol {

class ConnectionGuard;
class NodeAgent;

struct DaemonOptions {
  NodeInfo node;
  Tuning tuning;
  ControlTuning control_tuning;
  SegmentHooks hooks;
  NodeCacheOptions node_cache;
  // Asks the anchor to run the binary at `daemon_path`, and returns at once. A later generation
  // finds the outcome in node.last_upgrade. May be called again with the same upgrade_id.
  std::function<void(std::uint64_t upgrade_id, const std::string& daemon_path)> request_upgrade;
  // Returns whether the anchor has yet to notice this daemon's progress.
  std::function<bool()> is_anchor_late = [] { return false; };
};

// Registers itself as the runtime's accept handler, and its parts as pollers. The destructor never
// touches the segment: it is equivalent to a crash. The runtime must not run again after it.
class Daemon : private ConnectionHandler {
 public:
  // Fails as DataPlane::open does, or if the node's name or failure domain is invalid.
  static Result<std::unique_ptr<Daemon>> open(Runtime& runtime, MutableBytes memory,
                                              DaemonOptions options);
  ~Daemon() override;

  DataPlane& get_data_plane() { return *data_plane_; }

 private:
  Daemon(Runtime& runtime, std::unique_ptr<DataPlane> data_plane, std::unique_ptr<NodeAgent> agent);

  void connect_node_cache();

  void handle_accept(ConnectionId connection_id, const Principal& principal) override;
  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;

  std::unique_ptr<DataPlane> data_plane_;
  std::unique_ptr<NodeAgent> agent_;
  std::unique_ptr<ConnectionGuard> guard_;
};

}  // namespace ramvol
