// Timeouts and limits of the control plane. The defaults are the product; tests shorten them. No
// promise about safety depends on any of them.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace ramvol {

struct ControlTuning {
  Duration scan_interval = 200ms;    // A node compares its replicas with its last report.
  Duration heartbeat_interval = 1s;  // From a node to the root leader.
  Duration suspect_timeout = 3s;     // Of silence in either direction of a session.
  Duration dead_timeout = 20s;       // Of silence, before a node's replicas are rebuilt.
  // A new volume is placed elsewhere if one of its nodes reports its replica this much later than
  // another.
  Duration create_timeout = 500ms;
  Duration slow_node_duration = 10s;  // For which placements then prefer other nodes.

  // A node that has lost its session is suspect after this, which covers a daemon restart.
  Duration reconnect_timeout = 250ms;
  Duration first_session_timeout = 1s;  // The same, from a new leader's first invitation.
  Duration placement_backoff = 1s;      // A node that has failed to create a replica gets none.
  // Of a probe, with its handshake. A busy node answers within it.
  Duration probe_timeout = 2s;
  // A node delays its answer to a repeated probe until it leads the root group, or for this long.
  // Otherwise the clients that wait for an election would saturate its candidates by polling.
  Duration max_probe_delay = 500ms;
  std::uint32_t max_delayed_probe_count = 16384;  // One for each connection that a node accepts.

  // A new root leader connects to the nodes, and pulls their inventories, at its own rate. These
  // bound its work in one iteration of the event loop to about 10 ms, and the inventories in flight
  // to 256 KiB (journal/root-failover.md).
  std::uint32_t max_active_invitations = 32;
  std::uint32_t max_active_inventory_pages = 16;
  std::uint32_t inventory_page_replicas = 64;
  Duration paced_step_timeout = 500ms;  // Then a silent node no longer counts against those limits.
  // A node without a session waits for an invitation for half to all of this per node of the
  // cluster, before it searches for the leader. The limit keeps that within dead_timeout.
  Duration invitation_wait_per_node = 16ms;
  Duration max_invitation_wait = 12s;

  // The record of a deleted volume answers the retries of its creation for longer than a client
  // retries. The count bounds those records to about 400 KiB, or 20 s at 200 deletions per second.
  Duration deleted_record_retention = 30s;
  std::uint32_t max_deleted_record_count = 4096;

  std::uint32_t cell_size = 33;            // Unless `cluster init` has set one.
  std::uint32_t max_copies_per_node = 16;  // Rebuilds that have one node as their target.
  // Applies while more than 2 nodes, and more than a tenth of all nodes, are silent.
  double mass_silence_rebuilds_per_second = 10;

  [[nodiscard]] constexpr Duration get_invitation_wait(std::size_t node_count) const {
    return std::min(invitation_wait_per_node * static_cast<std::int64_t>(node_count),
                    max_invitation_wait);
  }
};

}  // namespace ramvol
