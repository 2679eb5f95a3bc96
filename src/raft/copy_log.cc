#include "raft/copy_log.h"

#include <ranges>

#include "base/coverage.h"
#include "base/feature_level.h"

namespace ramvol {
namespace {

// A pass that has captured less than `index` could move the log's position, by which this replica
// votes, back before entries that it has acknowledged.
void drop_copy_log(ReplicaStore& store, LogIndex index) {
  store.copy_log.update([&](CopyLogState& copy_log) {
    copy_log.is_open = 0;
    copy_log.min_pass_index = index;
  });
  store.copy_state.update(
      [&](CopyState& copy) { copy.floor_index = std::max(copy.floor_index, index); });
  store.commit();
}

void store_pinned_index(ReplicaStore& store, LogIndex pinned_index) {
  if (pinned_index != store.copy_log->pinned_index) {
    store.copy_log.update([&](CopyLogState& copy_log) { copy_log.pinned_index = pinned_index; });
    store.commit();
  }
}

}  // namespace

void start_copy_log(RaftState& state, const Append& start, const Configuration& configuration) {
  ReplicaStore& store = state.store;
  if (!store.is_copying() || start.previous_index < store.copy_state->floor_index ||
      (store.has_copy_log() && state.has_entry(start.previous_index, start.previous_term))) {
    return;
  }
  mark_rare_branch("raft.start_copy_log");
  store.pages.get_segment().store_feature_level(kCopyLogFeatureLevel);
  drop_copy_log(store, start.previous_index);
  store.log.remove_through(store.log.get_last_index());
  store.log.reset(start.previous_index, start.previous_term);
  store.configuration.store(configuration);
  store.copy_log.update([](CopyLogState& copy_log) { copy_log.is_open = 1; });
  store.commit();
  state.reload_position();
}

void drop_outdated_copy_log(RaftState& state, LogIndex index, RaftTerm term) {
  if (state.store.has_copy_log() && !state.has_entry(index, term)) {
    mark_rare_branch("raft.drop_copy_log");
    drop_copy_log(state.store, index);
  }
}

void unpin_log(RaftState& state) { store_pinned_index(state.store, CopyLogState::kNotPinned); }

// With three voters, the leader is the only complete replica that an entry can depend on. A
// configuration entry between the applied and the latest one could have changed the voters.
bool CopyLogCoordinator::can_count_copy_log() const {
  const Configuration& latest = state_.get_configuration();
  const Configuration& applied = *state_.store.configuration;
  const Member* own_member = latest.find_member(state_.get_own_id());
  return own_member != nullptr && own_member->is_voter() && !latest.is_joint() &&
         !applied.is_joint() && latest.version <= applied.version + 1 &&
         std::ranges::count_if(latest.get_members(), &Member::is_voter) == 3;
}

void CopyLogCoordinator::request_copy_logs() const {
  const ReplicaStore& store = state_.store;
  if (state_.get_log_feature_level() < kCopyLogFeatureLevel || store.is_copying() ||
      !can_count_copy_log()) {
    return;
  }
  for (const Progress& progress : std::views::transform(replicators_, &Replicator::get_progress)) {
    if (progress.member.is_voter() && progress.mode == Progress::Mode::kCopy) {
      RaftMessage request = state_.create_message(RaftMessageType::kStartCopyLog, progress.member);
      request.set_body(Append{store.get_applied_index(), store.get_volume_state().applied_term});
      state_.send_message(progress.member, request, get_record_bytes(*store.configuration));
    }
  }
}

LogIndex CopyLogCoordinator::get_applicable_index() const {
  return replicators_.get_quorum_value(&Progress::applicable_index,
                                       state_.store.log.get_last_index());
}

LogIndex CopyLogCoordinator::get_quorum_index() const {
  const bool has_copy_log = std::ranges::any_of(replicators_, [](const Replicator& replicator) {
    return replicator.get_progress().match_index > replicator.get_progress().applicable_index;
  });
  return has_copy_log && can_count_copy_log()
             ? replicators_.get_quorum_value(&Progress::match_index,
                                             state_.store.log.get_last_index())
             : get_applicable_index();
}

// Without a pin, every committed entry is on two voters that can apply it.
void CopyLogCoordinator::update_pin(LogIndex commit_index) const {
  const LogIndex safe_index =
      std::max(get_applicable_index(),
               std::min(state_.store.copy_log->pinned_index, state_.get_commit_index()));
  if (safe_index < commit_index) {
    mark_rare_branch("raft.commit_with_copy_log");
  }
  store_pinned_index(state_.store,
                     safe_index < commit_index ? safe_index : CopyLogState::kNotPinned);
}

void CopyLogCoordinator::hand_over_leadership() {
  for (const Progress& progress : std::views::transform(replicators_, &Replicator::get_progress)) {
    if (!has_handed_over_ && progress.member.is_voter() && progress.is_current(state_) &&
        progress.match_index == state_.store.log.get_last_index()) {
      mark_rare_branch("raft.hand_over_after_supply");
      has_handed_over_ = state_.send_message(
          progress.member, state_.create_message(RaftMessageType::kTimeoutNow, progress.member));
    }
  }
}

}  // namespace ramvol
