#include "raft/stall_detector.h"

#include <algorithm>

#include "wire/read_lease.h"

namespace ramvol {
namespace {

// Leaves the successor time to commit the write before its timeout of 8 s.
constexpr Duration kMaxWaitTime = 2500ms;
constexpr Duration kMinMeasuredWaitTime = 500ms;
constexpr Duration kMinMeasurementTime = 1500ms;
constexpr Duration kClientWaitLifetime = 2 * client_tuning::kMaxProbeInterval;
// A link is idle while it carries fewer bytes in kMinMeasurementTime, which is 128 KiB/s.
constexpr std::uint64_t kMinTransferBytes = 192 * kKiB;
// A link has no queue if this many more round trips are prompt than late. On a lossy link, fast
// retransmissions make a third of them late.
constexpr std::uint64_t kMinPromptPongCount = 3;

}  // namespace

void StallDetector::record_waiting_call(Duration wait_time, bool is_read) {
  const Duration now = state_.context.get_running_time();
  const bool hides_write = is_read && client_wait_ && !client_wait_->is_read;
  if (wait_time >= kMinMeasuredWaitTime && !hides_write) {
    client_wait_ = {now - std::min(wait_time, kMaxWaitTime), now, is_read};
  }
}

Duration StallDetector::get_wait_time(bool includes_reads) const {
  return std::max(state_.get_uncommitted_age(),
                  client_wait_ && (includes_reads || !client_wait_->is_read)
                      ? state_.context.get_running_time() - client_wait_->start_time
                      : Duration::zero());
}

// An uncommitted entry that a quorum has stored awaits a read lease, as it would at a successor.
bool StallDetector::is_overdue(Duration wait_time) const {
  if (wait_time < kMaxWaitTime) {
    return false;
  }
  const LogIndex quorum_index =
      replicators_.get_quorum_value(&Progress::match_index, state_.store.log.get_last_index());
  return quorum_index <= state_.get_commit_index() ||
         state_.get_uncommitted_age() >= kMaxWaitTime + kLeaderLeaseDuration;
}

bool StallDetector::has_overdue_write() const {
  return is_overdue(get_wait_time(/*includes_reads=*/false));
}

bool StallDetector::check_stall() {
  const Duration now = state_.context.get_running_time();
  if (client_wait_ && now - client_wait_->report_time > kClientWaitLifetime) {
    client_wait_.reset();
  }
  const Duration wait_time = get_wait_time(/*includes_reads=*/true);
  if (wait_time < kMinMeasuredWaitTime) {
    measurement_.reset();
    return false;
  }
  const bool has_crash_loop =
      std::ranges::any_of(replicators_, &Progress::has_seen_crash_loop, &Replicator::get_progress);
  return (check_link(now) && is_overdue(wait_time)) || (has_crash_loop && has_overdue_write());
}

// Returns whether the link is faulty. Input counts only if it may be what fills the link.
bool StallDetector::check_link(Duration now) {
  RaftContext& context = state_.context;
  const FlowController::Totals& totals = context.flow.get_totals();
  if (!measurement_) {
    measurement_ = Measurement{totals, now, totals};
  }
  // A lossy link moves data in bursts, so the idle time counts from the latest one.
  const FlowController::Totals& busy = measurement_->busy_totals;
  if (totals.output_bytes - busy.output_bytes +
          (context.flow.is_congested() ? totals.input_bytes - busy.input_bytes : 0) >=
      kMinTransferBytes) {
    measurement_->busy_time = now;
    measurement_->busy_totals = totals;
  }
  const FlowController::Totals& start = measurement_->start_totals;
  const bool has_queue = totals.prompt_pong_count - start.prompt_pong_count <
                         kMinPromptPongCount + totals.queued_pong_count - start.queued_pong_count;
  const Duration idle_time = has_queue ? Duration::zero() : now - measurement_->busy_time;
  bool are_all_lossy = true;
  for (const Replicator& replicator : replicators_) {
    const Member& member = replicator.get_member();
    if (!member.is_voter()) {
      continue;
    }
    const bool is_retransmitting =
        context.runtime.is_retransmitting(context.peers.find_connection(member.incarnation));
    // A slow path also delays a probe, and a handover would discard what it has carried.
    if (!is_retransmitting && state_.get_uncommitted_age() >= kMinMeasuredWaitTime &&
        context.peers.is_backlog_moving(member.incarnation)) {
      are_all_lossy = false;
    } else if (std::ranges::count(measurement_->lossy_ids, member.replica_id) == 0) {
      if (is_retransmitting || (idle_time >= kMinMeasuredWaitTime &&
                                context.peers.probe_packet_loss(member.incarnation))) {
        measurement_->lossy_ids.push_back(member.replica_id);
      } else {
        are_all_lossy = false;
      }
    }
  }
  return are_all_lossy && idle_time >= kMinMeasurementTime;
}

}  // namespace ramvol
