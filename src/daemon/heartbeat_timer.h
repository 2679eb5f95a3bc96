// Decides when a node sends its heartbeats (journal/measurements/fleet-cpu.md).
//
// With independent timers, the heartbeat of each of a node's 32 peers costs it a wake-up. So a node
// adopts the phase of its reference: the peer with the lowest incarnation below its own. A cell
// then exchanges its heartbeats in one burst. No promise depends on the phase.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace ramvol {

class HeartbeatTimer {
 public:
  HeartbeatTimer(Duration interval, Incarnation own_node)
      : interval_(interval), own_node_(own_node), reference_node_(own_node) {}

  // Returns whether heartbeats are due now. That is so at least once in 1.1 intervals, and at most
  // once in half an interval. `sender` is the lowest node whose heartbeat has arrived since the
  // previous call.
  bool check_expiry(Time now, std::optional<Incarnation> sender);

  [[nodiscard]] bool is_reference(Incarnation node) const { return node == reference_node_; }
  // Moves to a random phase.
  void drop_reference(std::uint64_t random_value);

  [[nodiscard]] Time get_deadline() const { return deadline_; }

 private:
  Duration interval_;
  Incarnation own_node_;
  Incarnation reference_node_;  // Equals own_node_ while there is no reference.
  Time reference_time_{};       // Of the reference's last heartbeat.
  Time expiry_time_{};          // Of the last expiry.
  Time deadline_{};
};

}  // namespace ramvol
