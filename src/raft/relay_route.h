// Whether a follower relays entries to one standby (journal/measurements/write-throughput.md).
//
// Sending is most of a leader's work for a large write, and its one thread and its link bound the
// volume. So it sends a large backlog only to the follower in its quorum, which passes it on from
// its own log. The standby still answers the leader. To the standby, a relayed append is a delayed
// one, so safety does not depend on the relay. After any trouble the leader sends the entries
// itself.
#pragma once

#include <algorithm>

#include "base/coverage.h"
#include "raft/progress.h"

namespace ramvol {

class RelayRoute {
 public:
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] bool has_entries_in_flight(const Progress& standby) const {
    return relayed_index_ > standby.match_index;
  }

  // Times are in running time.
  void start_transfer(Duration now) { start_time_ = now; }
  void record_request(LogIndex last_index) { relayed_index_ = last_index; }
  void suspend(Duration now) { resume_time_ = now + kBackoff; }

  // Opens or closes the route. Returns whether the leader must resend the entries in flight.
  bool update_state(const Progress& standby, const RaftState& state, bool may_relay) {
    const Duration now = state.context.get_running_time();
    const bool has_failed = has_entries_in_flight(standby) &&
                            (standby.mode != Progress::Mode::kStream ||
                             now - std::max(start_time_, standby.advance_time.value_or(0s)) >
                                 state.context.tuning.heartbeat_interval);
    if (has_failed || (is_open_ && standby.is_far_behind(state))) {
      mark_rare_branch("raft.suspend_relay");
      suspend(now);
    }
    // Relayed entries take no turn. On a slow path, a backlog would delay all other groups, and
    // each timeout would add another copy of it to the relay's queue.
    is_open_ = may_relay && now >= resume_time_ &&
               standby.get_lag_age(state) < state.context.tuning.election_timeout;
    if (is_open_ || !has_entries_in_flight(standby)) {
      return false;
    }
    mark_rare_branch("raft.resend_relayed_entries");
    relayed_index_ = 0;
    return true;
  }

 private:
  static constexpr Duration kBackoff = 1s;

  bool is_open_ = false;
  LogIndex relayed_index_ = 0;  // The last entry that the relay was asked to send.
  Duration start_time_{};       // When relayed entries last began to be in flight.
  Duration resume_time_{};
};

}  // namespace ramvol
