// What the responses of one member have shown to its leader.
#pragma once

#include <cstdint>
#include <optional>

#include "raft/raft_state.h"

namespace ramvol {

struct Progress {
  enum class Mode : std::uint8_t {
    kProbe,   // Looking for the last matching entry, with empty appends.
    kStream,  // Sending entries without waiting for responses.
    kCopy,    // The member runs a copy pass without a copy log, and takes no entries.
  };

  Member member;
  Mode mode = Mode::kProbe;
  bool has_responded = false;  // To this leader, on the current connection.
  bool is_complete = false;
  bool has_unrenewed_reader = false;
  bool has_time_gap = false;
  bool has_ttl_left = false;
  bool has_seen_crash_loop = false;
  Duration node_delay{};  // NodeDelay::upper_quartile.
  LogIndex match_index = 0;
  LogIndex applicable_index = 0;  // The highest match_index that was not that of a copy log.
  std::uint64_t acknowledged_round = 0;
  RenewalVersion renewal_version;        // The latest that it has acknowledged to this leader.
  Duration response_time{};              // In running time. Starts at the leadership's start.
  std::optional<Duration> advance_time;  // When it last stored entries or copied pages.

  [[nodiscard]] bool is_responsive(const RaftContext& context) const {
    return has_responded &&
           context.get_running_time() - response_time < context.tuning.election_timeout;
  }

  [[nodiscard]] bool takes_entries(const RaftContext& context) const {
    return mode == Mode::kStream && is_responsive(context);
  }

  // On a saturated link, streamed entries wait for seconds behind those of other groups, and only
  // heartbeats show that the member runs. One that rejects entries or copies has no such queue.
  [[nodiscard]] bool is_advancing(const RaftContext& context) const {
    const int timeout_factor = mode == Mode::kStream ? 10 : 2;
    return is_responsive(context) && advance_time &&
           context.get_running_time() - *advance_time <
               timeout_factor * context.tuning.election_timeout;
  }

  [[nodiscard]] bool is_current(const RaftState& state) const {
    return is_responsive(state.context) && is_complete && mode != Mode::kCopy &&
           match_index >= state.store.log.get_base_index();
  }

  [[nodiscard]] std::uint64_t get_lag_pages(const LogStore& log) const {
    return log.count_pages(match_index, log.get_last_index());
  }

  // Returns the age of the entry after match_index, or zero if the log has no such entry.
  [[nodiscard]] Duration get_lag_age(const RaftState& state) const {
    const LogStore& log = state.store.log;
    return match_index >= log.get_base_index() && match_index < log.get_last_index()
               ? state.context.running_clock.get_last_time() -
                     log.get_entry(match_index + 1).local_time
               : Duration::zero();
  }

  // If the other follower is lost, writes wait for this lag. So it is bounded in time too.
  [[nodiscard]] bool is_far_behind(const RaftState& state) const {
    const Tuning& tuning = state.context.tuning;
    const std::uint64_t lag_pages = get_lag_pages(state.store.log);
    return lag_pages > tuning.max_follower_lag_pages ||
           (lag_pages > tuning.max_follower_lag_pages / 32 &&
            get_lag_age(state) > tuning.election_timeout);
  }
};

}  // namespace ramvol
