#include "controller/placement/rebuilder.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.h"
#include "base/units.h"
#include "control/control_tuning.h"

namespace ramvol {
namespace {

const PlacedReplica* find_new_replica(const Volume& volume) {
  const auto replica = std::ranges::find_if(volume.replicas, [](const PlacedReplica& candidate) {
    return candidate.is_target() && !candidate.is_voter();
  });
  return replica == volume.replicas.end() ? nullptr : &*replica;
}

}  // namespace

void Rebuilder::update_volume(const Volume& volume) {
  if (queue_.empty() && active_bytes_.empty()) {
    completed_bytes_ = 0;
  }
  const PlacedReplica* target = find_new_replica(volume);
  const bool has_failed_target =
      target != nullptr && (target->is_destroyed() || target->node->is_dead_or_gone());
  if (volume.phase == control::PHASE_ACTIVE && volume.has_pending_intent() && !volume.is_stalled &&
      !has_failed_target) {
    if (active_bytes_.empty() && completed_bytes_ == 0) {
      start_time_ = context_.runtime.get_time();
    }
    std::uint64_t& stored_bytes = active_bytes_[volume.volume_id];
    stored_bytes = std::max(stored_bytes, volume.get_used_bytes());
  } else if (const auto entry = active_bytes_.extract(volume.volume_id)) {
    completed_bytes_ += entry.mapped();
    schedule_step(ControlTuning::kRebuildStepInterval);  // Its target may take another copy.
  }
  update_queue(volume);
}

void Rebuilder::update_queue(const Volume& volume) {
  const std::optional<RebuildNeed> need = find_rebuild_need(context_, volume);
  QueueEntry entry{.enqueue_time = context_.runtime.get_time()};
  if (const auto previous = priorities_.find(volume.volume_id); previous != priorities_.end()) {
    const auto queued = queue_.find({previous->second, volume.volume_id});
    if (need == RebuildNeed{previous->second, queued->second.is_caused_by_silence}) {
      return;
    }
    queue_.erase(queued);
    priorities_.erase(previous);
  }
  if (need) {
    const QueueKey key{need->priority, volume.volume_id};
    entry.is_caused_by_silence = need->is_caused_by_silence;
    queue_.emplace(key, entry);
    priorities_.emplace(volume.volume_id, need->priority);
    cursor_ = std::min(cursor_, key);
    schedule_step(ControlTuning::kRebuildStepInterval);
  }
}

void Rebuilder::retry_blocked_volumes() { schedule_step(ControlTuning::kRebuildStepInterval); }

void Rebuilder::schedule_step(Duration delay) {
  const bool is_scheduled = context_.timers.is_pending(step_timer_) &&
                            step_timer_.first <= context_.runtime.get_time() + delay;
  if (!is_scheduled && !queue_.empty()) {
    context_.timers.reschedule(step_timer_, delay, [this] { run_step(); });
  }
}

bool Rebuilder::is_mass_silence() const {
  const NodeCounts& counts = state_.get_node_counts();
  return counts.silent_count > 2 && counts.silent_count * 10 > counts.total_count;
}

void Rebuilder::run_step() {
  const Time now = context_.runtime.get_time();
  const auto rate_interval =
      std::chrono::duration_cast<Duration>(1s / context_.tuning.mass_silence_rebuilds_per_second);
  std::size_t plan_count = 0;
  bool has_started_rebuild = false;
  for (auto next = queue_.lower_bound(cursor_); next != queue_.end();) {
    if (plan_count == ControlTuning::kMaxPlansPerStep) {
      cursor_ = next->first;
      schedule_step(has_started_rebuild ? ControlTuning::kRebuildStepInterval
                                        : ControlTuning::kWaitRetryInterval);
      return;
    }
    auto& [key, entry] = *next++;
    Volume& volume = *state_.find_volume(key.second);
    const bool is_limited = entry.is_caused_by_silence && is_mass_silence();
    // The entry of a dirty volume may be out of date.
    if (volume.is_dirty || (is_limited && now < rate_limit_time_)) {
      has_pass_waited_ = true;
      continue;
    }
    ++plan_count;
    const SpaceLimit space_limit = is_limited ? SpaceLimit::kMassRebuild : SpaceLimit::kRebuild;
    const auto plan = plan_rebuild(context_, volume, space_limit,
                                   now - entry.enqueue_time >= ControlTuning::kRootShrinkDelay);
    const bool is_reclaiming =
        !plan && key.first < RebuildPriority::kEarlyCopy && reclaim_space(volume, space_limit);
    entry.is_blocked = !plan && plan.error() == PlanFailure::kNoSpace && !is_reclaiming;
    has_pass_waited_ |= !plan && !entry.is_blocked;
    if (plan) {
      if (is_limited) {
        mark_rare_branch("root.rate_limited_rebuild");
        rate_limit_time_ =
            std::max(rate_limit_time_, now - ControlTuning::kWaitRetryInterval) + rate_interval;
      }
      start_rebuild(volume, *plan);
      has_started_rebuild = true;
    }
  }
  cursor_ = {};
  schedule_step(std::exchange(has_pass_waited_, false) ? ControlTuning::kWaitRetryInterval
                                                       : ControlTuning::kBlockedRetryInterval);
}

bool Rebuilder::reclaim_space(const Volume& volume, SpaceLimit space_limit) {
  std::optional<PlacementRequest> placement =
      describe_missing_replica(context_, volume, space_limit);
  if (!placement || state_.get_tenants().get_cache_holders().empty()) {
    return false;
  }
  EvictionPlan plan(state_);
  return context_.reclaimer.reclaim_space(
      make_replica_request(state_, get_qualified_name(volume.label), std::nullopt,
                           std::move(*placement)),
      plan);
}

void Rebuilder::start_rebuild(Volume& volume, const RebuildPlan& plan) {
  context_.reclaimer.release_claim(get_qualified_name(volume.label));
  const std::uint64_t intent_id = state_.allocate_sequence();
  state_.update_volume(volume, [&] {
    volume.intent_id = intent_id;
    volume.lineage.set_has_early_copy(plan.is_early_copy);
    if (!plan.new_nodes.empty()) {
      volume.learner_stall_time.reset();
    }
    volume.last_command_time = {};
    for (PlacedReplica& replica : volume.replicas) {
      if (absl::c_linear_search(plan.kept_ids, replica.replica_id)) {
        replica.dropped_intent_id = 0;
      } else if (replica.is_target()) {
        replica.dropped_intent_id = intent_id;
      }
    }
    for (Node* node : plan.new_nodes) {
      volume.replicas.push_back({.node = node,
                                 .replica_id = ReplicaId{volume.next_replica_id++},
                                 .command_sequence = intent_id});
    }
  });
  std::vector<std::string> target_names;
  for (const PlacedReplica& replica : volume.replicas) {
    if (replica.command_sequence == intent_id) {
      context_.send_creation(volume, replica);
    }
    if (replica.is_target()) {
      target_names.push_back(replica.node->get_name());
    }
  }
  spdlog::info("volume={} {} to {}", volume.get_name(),
               plan.is_early_copy ? "prepares to move" : "moves", fmt::join(target_names, ", "));
}

control::RebuildStatus Rebuilder::get_status() const {
  control::RebuildStatus status;
  std::uint64_t copied_bytes = 0;
  std::uint64_t total_bytes = 0;
  for (const auto& [volume_id, stored_bytes] : active_bytes_) {
    const PlacedReplica* replica = find_new_replica(*state_.find_volume(volume_id));
    total_bytes += stored_bytes;
    if (replica == nullptr) {
      copied_bytes += stored_bytes;
    } else if (replica->observation) {
      copied_bytes += std::min(stored_bytes, replica->observation->used_bytes);
    }
  }
  for (const auto& [key, entry] : queue_) {
    if (key.first >= RebuildPriority::kEarlyCopy) {
      break;
    }
    const Volume& volume = *state_.find_volume(key.second);
    status.set_waiting_count(status.waiting_count() + 1);
    status.set_rate_limited(status.rate_limited() ||
                            (entry.is_caused_by_silence && is_mass_silence()));
    total_bytes += active_bytes_.contains(key.second) ? 0 : volume.get_used_bytes();
    if (entry.is_blocked) {
      status.set_blocked_count(status.blocked_count() + 1);
      if (status.blocked_reason().empty()) {
        status.set_blocked_reason(
            fmt::format("volume={}: {}", volume.get_name(), describe_blockage(volume, entry)));
      }
    }
  }
  status.set_active_count(active_bytes_.size());
  if (status.active_count() + status.waiting_count() == 0) {
    return status;
  }
  status.set_copied_bytes(completed_bytes_ + copied_bytes);
  status.set_total_bytes(completed_bytes_ + total_bytes);
  if (status.copied_bytes() > 0 && status.blocked_count() == 0) {
    status.set_seconds_left(to_seconds(context_.runtime.get_time() - start_time_) *
                            static_cast<double>(total_bytes - copied_bytes) /
                            static_cast<double>(status.copied_bytes()));
  }
  return status;
}

std::string Rebuilder::describe_rebuild(const Volume& volume) const {
  const auto priority = priorities_.find(volume.volume_id);
  if (priority != priorities_.end() && priority->second < RebuildPriority::kEarlyCopy) {
    const QueueEntry& entry = queue_.at({priority->second, volume.volume_id});
    return entry.is_blocked ? describe_blockage(volume, entry) : "a rebuild is queued";
  }
  const PlacedReplica* replica = find_new_replica(volume);
  return replica == nullptr ? "" : "rebuilding on " + replica->node->get_name();
}

std::string Rebuilder::describe_blockage(const Volume& volume, const QueueEntry& entry) const {
  return fmt::format(
      "no space for a new replica: no other node that is up has {} unreserved{}; add a node or "
      "delete volumes",
      format_size(get_reservation_bytes(volume.parameters)),
      entry.is_caused_by_silence && is_mass_silence()
          ? " (while many nodes are silent, half of the rebuild reserve is held back)"
          : "");
}

}  // namespace ramvol
