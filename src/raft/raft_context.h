// What all Raft groups of one daemon share.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/runtime.h"
#include "base/tuning.h"
#include "link/link_table.h"
#include "raft/backlog_gate.h"
#include "raft/delay_meter.h"
#include "raft/hedge_delay.h"
#include "raft/node_heartbeats.h"

namespace ramvol {

struct RaftContext {
  Runtime& runtime;
  FlowController& flow;
  LinkTable& peers;
  const Tuning& tuning;
  std::uint64_t generation;
  RunningClock running_clock;
  Time stall_end_time{};  // Of the latest step that running_clock did not count in full.
  std::uint32_t cluster_feature_level = 0;  // See ReplicaHost::set_cluster_feature_level().
  // A copy log or a pinned log cannot shrink, so it takes no payload once the node's logs have this
  // many pages.
  std::uint64_t max_held_log_pages = 0;
  std::uint64_t election_count = 0;
  std::uint64_t leadership_count = 0;
  HedgeDelay hedge_delay{tuning};
  // The lowest node whose periodic heartbeat has arrived since the last poll.
  std::optional<Member> heartbeat_sender;
  absl::flat_hash_map<Incarnation, std::shared_ptr<std::uint64_t>> link_lag_pages;  // See LinkLag.
  BacklogGate backlog_gate;
  DelayMeter delay_meter;
  RootLoad root_load = RootLoad::kNormal;  // Valid while this node leads the root group.
  NodeHeartbeats node_heartbeats{runtime, peers, tuning};
  std::vector<Bytes> payload_parts;  // Scratch space for one send.

  void advance_running_clock(Time now) {
    const Duration step = now - running_clock.get_last_time();
    const Duration previous_running_time = get_running_time();
    running_clock.advance(now);
    if (get_running_time() - previous_running_time < step) {
      stall_end_time = now;
    }
  }

  // Returns a lower bound of the time since `time`, which another node may rely on. A stall cannot
  // be told from a jump of this node's clock, so only the time after the latest stall counts.
  [[nodiscard]] Duration get_reportable_age(Time time) const {
    return std::max(running_clock.get_last_time() - std::max(time, stall_end_time), Duration{});
  }

  // Failure detection uses this time, which leaves out the daemon's own stalls.
  [[nodiscard]] Duration get_running_time() const { return running_clock.get_elapsed(); }

  // Returns how long a leader whose link drops packets, and its followers, wait for each other. A
  // deferred call times out 6.5 s after that, which must be within the failover bound.
  [[nodiscard]] Duration get_lossy_timeout() const { return 3 * tuning.election_timeout; }

  // Returns how long a leader without answers from a quorum still answers the probes of clients,
  // and resets its followers' election timers. A link whose input has just been cut also counts as
  // lossy, but not as saturated.
  [[nodiscard]] Duration get_quorum_timeout() const {
    return flow.is_saturated() ? get_lossy_timeout()
           : flow.was_lossy()  ? tuning.election_timeout * 3 / 2
                               : tuning.election_timeout;
  }

  // Returns how long such a leader keeps its term. On a lossy link its followers wait for
  // another get_lossy_timeout(), and an answer within that time avoids an election.
  [[nodiscard]] Duration get_step_down_timeout() const {
    const bool is_lossy = flow.is_saturated() || flow.was_lossy();
    return get_quorum_timeout() + (is_lossy ? get_lossy_timeout() : Duration::zero());
  }

  // Returns the start of a counter whose values exceed those of every earlier daemon.
  static constexpr int kGenerationShift = 40;
  [[nodiscard]] std::uint64_t get_generation_base() const { return generation << kGenerationShift; }

  std::shared_ptr<std::uint64_t> acquire_link_lag_pages(Incarnation node) {
    if (!link_lag_pages.contains(node)) {
      absl::erase_if(link_lag_pages,
                     [](const auto& entry) { return entry.second.use_count() == 1; });
      link_lag_pages[node] = std::make_shared<std::uint64_t>(0);
    }
    return link_lag_pages[node];
  }

  Duration generate_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(runtime.generate_random() % ((maximum - minimum).count() + 1));
  }
};

}  // namespace ramvol
