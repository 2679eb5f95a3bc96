// What a leader knows about one other member, and the throttle that keeps it within the log.
#pragma once

#include <cstdint>
#include <optional>

#include "raft/raft_state.h"

namespace ramvol {

struct Progress {
  enum class Mode : std::uint8_t {
    kProbe,   // Looking for the last matching entry, with empty appends.
    kStream,  // Sending entries without waiting for responses.
    kCopy,    // The member runs a copy pass and takes no entries.
  };

  // A follower's read request, which waits for a quorum.
  struct PendingRead {
    std::uint64_t follower_round;
    std::uint64_t leader_round;  // 0 until the leader has needed a round of its own.
  };

  Member member;
  Mode mode = Mode::kProbe;
  LogIndex match_index = 0;
  LogIndex next_index = 0;
  Flow flow;
  bool is_heartbeat_due = true;
  bool is_paused = false;  // Until the next tick: it could not store an entry, or rejects too many.
  int rejected_stream_count = 0;  // Since the last tick.
  bool is_standby = false;        // The other members are a quorum, and were faster.
  bool is_deferred = false;       // It is on standby, and what it lacks waits for a heartbeat.

  bool may_use_relay = false;
  LogIndex relayed_index = 0;   // The last entry that another follower was asked to send to it.
  Duration relay_start_time{};  // In running time: when relayed entries last began to be in flight.

  bool has_responded = false;  // To this leader, on the current connection.
  bool is_complete = false;
  Duration response_time{};              // In running time. Starts at the leadership's start.
  std::optional<Duration> advance_time;  // When it last stored entries or copied pages.

  std::uint64_t sent_round = 0;
  std::uint64_t acknowledged_round = 0;
  std::optional<PendingRead> pending_read;
  LogIndex read_index = 0;  // Its reads wait for the entries up to here.

  LogIndex pass_base_index = 0;  // Where it will need the log from, once its pass ends.
  int pass_count = 0;            // Since it was last current.
  std::uint32_t copied_page_count = 0;

  // While the member is throttling, the pages that the leader may still append. The member is
  // credited one for every two that it stores, so it gains on the writer without ever stopping it.
  std::int64_t credit_pages = 0;

  [[nodiscard]] bool has_relayed_entries() const { return relayed_index > match_index; }

  [[nodiscard]] bool is_responsive(const RaftContext& context) const {
    return has_responded &&
           context.get_running_time() - response_time < context.tuning.election_timeout;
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

  // If the other follower is lost, writes wait for this lag. So it is bounded in time too.
  [[nodiscard]] bool is_far_behind(const RaftState& state) const {
    const LogStore& log = state.store.log;
    const Tuning& tuning = state.context.tuning;
    const std::uint64_t lag_pages = get_lag_pages(log);
    return lag_pages > tuning.max_follower_lag_pages ||
           (lag_pages > tuning.max_follower_lag_pages / 32 && match_index >= log.get_base_index() &&
            state.context.runtime.get_time() - log.get_entry(match_index + 1).local_time >
                tuning.election_timeout);
  }

  // A member throttles if it keeps falling behind, or if its copy passes do not shrink.
  [[nodiscard]] bool is_throttling(const RaftState& state) const {
    return is_advancing(state.context) &&
           (mode == Mode::kCopy ? pass_count > 2 : is_far_behind(state));
  }
};

}  // namespace ramvol
