// Tests whether a node answers on a path other than the one that its link uses.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/runtime.h"
#include "link/path.h"
#include "wire/peer_messages.h"

namespace ramvol {

// Starts a connection on `path`, with a Hello as the first frame that the node gets.
ConnectionId connect_path(Runtime& runtime, const Path& path, std::initializer_list<Bytes> hello,
                          ConnectionHandler& handler);

// A probe is a connection with a client's Hello, which changes no link of the node.
class PathProber final : private ConnectionHandler {
 public:
  // Gets the first path on which `node` has answered. Its other probes are cancelled.
  using SuccessHandler = std::function<void(Incarnation node, const Path& path)>;

  PathProber(Runtime& runtime, SuccessHandler handle_success)
      : runtime_(runtime), handle_success_(std::move(handle_success)) {}
  ~PathProber() override;

  // With `is_padded`, the probe fails on a path that drops full-size packets.
  void start_probe(Incarnation node, const Path& path, Time deadline, bool is_padded);
  // Returns whether any probe remains.
  bool expire_probes(Time now);

 private:
  struct Probe {
    Incarnation node;
    Path path;
    Time deadline;
  };

  void handle_frame(ConnectionId connection_id, const Frame& frame) override;
  void handle_close(ConnectionId connection_id, CloseReason reason) override;
  void cancel_probes(const std::function<bool(const Probe&)>& predicate);

  Runtime& runtime_;
  SuccessHandler handle_success_;
  std::map<ConnectionId, Probe> probes_;
};

}  // namespace ramvol
