// One node, as the controller knows it.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/timer_queue.h"
#include "control/records.pb.h"
#include "controller/state/record_store.h"

namespace ramvol {

enum class Liveness : std::uint8_t {
  kConnected,     // Has a session, has sent its inventory, and reported recently.
  kReconnecting,  // Is on its way there, as in a daemon restart or a root failover.
  kSuspect,
  kDead,  // Silent for so long that its replicas are rebuilt. It may still return.
  kGone,  // Its memory is gone for good.
};

struct Node {
  control::NodeRecord record;
  RecordLocation location;
  Incarnation incarnation;
  Address address;
  Liveness liveness = Liveness::kReconnecting;
  // This leadership has loaded the record, and has neither started nor cancelled a drain.
  bool has_inherited_drain_state = false;

  // Sums over the volume records, kept by ClusterState.
  absl::btree_set<VolumeId> volume_ids;
  std::uint64_t reserved_bytes = 0;  // Without the root group.
  std::uint64_t releasing_bytes =
      0;  // The part of it that belongs to replicas being deleted or shrunk.
  std::uint32_t releasing_count = 0;  // Of the replicas that are being deleted.
  std::uint64_t cache_bytes = 0;      // The part of reserved_bytes that evictions may free.
  std::uint32_t copy_count = 0;       // Copies in progress, to become voters.
  std::uint32_t leader_count = 0;
  bool has_root_replica = false;

  // From the latest session.
  ConnectionId session_id{};           // None once it is closed.
  bool has_watermark = false;          // And it was sent the creations that it has missed.
  bool has_inventory = false;          // The replicas' reports are complete too.
  bool is_inventory_page_due = false;  // The last one was answered, and the next is not requested.
  control::Registration registration;
  std::uint64_t command_watermark = 0;
  std::uint64_t access_version = 0;  // Of the access table in its segment.
  std::uint64_t used_bytes = 0;
  std::optional<control::NodeCounters> counters;
  std::uint64_t refresh_id = 0;
  std::uint64_t view_version = 0;         // Of the last view that it was sent.
  std::uint64_t grantor_set_version = 0;  // That it has, or was sent.
  std::string sent_tombstones;            // The last such command.
  bool has_layer_tombstones = false;      // From this leader, in any session.

  // It has just joined. After a recovery of the root, it may have replicas that no record has.
  bool is_joining = false;
  Time slow_end_time{};  // It was late in a creation. Until then, placements prefer other nodes.
  // It is much slower than the typical node, or leads the root group and has had a backlog of
  // handshakes. Until then it leads no new volume.
  Time backlog_end_time{};
  Time placement_backoff_time{};  // It has failed to create a replica, and gets none until then.

  // Failure detection.
  Duration last_report_time{};               // On the controller's RunningClock.
  Duration last_peer_contact_time{};         // When another node last said that it had reached it.
  std::size_t failed_peer_probe_count = 0;   // Since the later of those two times.
  std::size_t refused_peer_probe_count = 0;  // Since it became suspect.
  std::optional<Duration> reconnect_deadline;  // Empty until a new leader has invited it.
  TimerId check_timer;
  bool is_being_probed = false;
  bool is_refusing = false;          // Nothing listened at its address at the last probe.
  bool is_rejecting_secret = false;  // The process at its address did so at the last probe.

  [[nodiscard]] const std::string& get_name() const { return record.name(); }
  [[nodiscard]] const std::string& get_domain() const { return record.failure_domain(); }
  [[nodiscard]] bool is_connected() const { return liveness == Liveness::kConnected; }
  [[nodiscard]] bool is_gone() const { return liveness == Liveness::kGone; }
  // Its anchor may still run behind a partition.
  [[nodiscard]] bool is_only_removed() const {
    return record.is_removed() && !record.is_replaced();
  }
  [[nodiscard]] bool is_dead_or_gone() const { return liveness >= Liveness::kDead; }
  [[nodiscard]] bool accepts_commands() const {
    return session_id != kNoConnection && has_watermark;
  }
  [[nodiscard]] bool is_reporting() const {
    return accepts_commands() && liveness <= Liveness::kReconnecting;
  }

  // False for a node that is known only from a group's configuration.
  [[nodiscard]] bool has_registered() const { return !get_domain().empty(); }

  // May hold new replicas, now or when it reports again.
  [[nodiscard]] bool is_eligible() const {
    return has_registered() && !is_dead_or_gone() && !record.is_draining();
  }

  // May hold new replicas, now or within a moment.
  [[nodiscard]] bool is_available() const {
    return is_eligible() && liveness <= Liveness::kReconnecting;
  }
};

}  // namespace ramvol
