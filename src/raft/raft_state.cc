#include "raft/raft_state.h"

#include "base/coverage.h"
#include "raft/latest_renewal.h"

namespace ramvol {
namespace {

// Longer than a failover, and shorter than what an attachment survives.
constexpr Duration kMaxContactInterval = 4s;

}  // namespace

RaftState::RaftState(RaftContext& raft_context, ReplicaStore& replica_store)
    : context(raft_context), store(replica_store), read_rounds(context.get_generation_base()) {
  reload_position();
  if (store.header.ttl_correction.is_intact()) {
    ttl_correction_ = store.header.ttl_correction.value;
    // An older daemon may have reused the header page of another replica.
    ttl_correction_.gap_time = std::min(ttl_correction_.gap_time, get_group_time());
  }
  // Without a gap the volume would be retired by now. A daemon of an older release stores none.
  if (!has_ttl_left()) {
    ttl_correction_.gap_time = get_group_time();
  }
}

// An entry is applied only after it commits, so the apply state is also the stored commit index.
// The entries up to the copy floor are committed too: a pass empties a log that lacks the floor's
// entry, and every later leader holds them. Without them, the replica with the longest log might
// never be complete and campaign.
void RaftState::reload_position() {
  commit_index_ = store.get_applied_index() + (store.is_partly_applied() ? 1 : 0);
  if (store.takes_entries()) {
    advance_commit_index(std::min(store.copy_state->floor_index, store.log.get_last_index()));
  }
  reload_configuration();
  reload_feature_level();
}

void RaftState::reload_feature_level() {
  log_feature_level_ = store.get_volume_state().feature_level;
  const LogIndex end_index = std::max(store.get_applied_index(), store.log.get_base_index());
  for (LogIndex index = store.log.get_last_index(); index > end_index; --index) {
    if (const EntryHeader& header = store.log.get_entry(index).header;
        header.kind == EntryKind::kFeatureLevel) {
      log_feature_level_ = static_cast<std::uint32_t>(header.argument);
      return;
    }
  }
}

void RaftState::reload_configuration() {
  const LogIndex end_index = std::max(store.get_applied_index(), store.log.get_base_index());
  for (LogIndex index = store.log.get_last_index(); index > end_index; --index) {
    if (const LogEntry& entry = store.log.get_entry(index);
        entry.header.kind == EntryKind::kConfiguration) {
      configuration_ = load_record<Configuration>(entry.body);
      configuration_index_ = index;
      return;
    }
  }
  configuration_ = *store.configuration;
  configuration_index_ = 0;
}

void RaftState::store_election_state(RaftTerm term, ReplicaId voted_for, ReplicaId leader_id) {
  const HardState& current = *store.hard_state;
  RAMVOL_CHECK(term > current.term || (term == current.term && (current.voted_for == kNoReplica ||
                                                                current.voted_for == voted_for)),
               "term={} voted_for={} follows term={} voted_for={}", term, voted_for, current.term,
               current.voted_for);
  store.hard_state.update([&](HardState& state) {
    state.term = term;
    state.voted_for = voted_for;
    state.leader_id = leader_id;
  });
  store.commit();
}

bool RaftState::is_contact_overdue() const {
  return get_time_since_contact() > kMaxContactInterval && store.get_applied_index() > 0;
}

void RaftState::record_contact() {
  const Time now = context.runtime.get_time();
  if (now - store.hard_state->last_contact_time >= context.tuning.tick_interval) {
    if (is_contact_overdue()) {
      record_time_gap();
    }
    store_contact_time(now);
  }
}

void RaftState::store_contact_time(Time time) {
  store.hard_state.update([&](HardState& state) { state.last_contact_time = time; });
  store.commit();
}

Duration RaftState::get_time_since_contact() const {
  return context.runtime.get_time() - store.hard_state->last_contact_time;
}

GroupTime RaftState::get_group_time() const {
  return GroupTime(context.runtime.get_time().time_since_epoch() + store.hard_state->time_offset);
}

void RaftState::advance_group_time(GroupTime group_time) {
  if (const Duration lag = group_time - get_group_time(); lag > Duration::zero()) {
    store.hard_state.update([&](HardState& state) { state.time_offset += lag; });
    if (store.get_applied_index() > 0) {  // A new replica starts at zero.
      record_time_skip(lag);
    }
    store.commit();
  }
}

void RaftState::resume_group_time(GroupTime leader_time) {
  const std::optional<GroupTime> suspension_time = std::exchange(suspension_time_, std::nullopt);
  if (!suspension_time) {
    return;
  }
  if (const Duration lead = get_group_time() - std::max(leader_time, *suspension_time);
      lead > Duration::zero()) {
    store.hard_state.update([&](HardState& state) { state.time_offset -= lead; });
    store.commit();
  }
}

GroupTime RaftState::get_ttl_start_time() const {
  return std::max(get_attachment_expiry_time(store), store.get_volume_state().reader_expiry_time);
}

Duration RaftState::get_skipped_time() const {
  return ttl_correction_.start_time == get_ttl_start_time() ? ttl_correction_.skipped_time
                                                            : Duration::zero();
}

void RaftState::store_ttl_correction(GroupTime gap_time, Duration skipped_time) {
  ttl_correction_ = {gap_time, get_ttl_start_time(), skipped_time};
  store.pages.get_segment().modify(store.header.ttl_correction) =
      CheckedCell<TtlCorrection>::create(ttl_correction_);
}

void RaftState::record_time_gap() { store_ttl_correction(get_group_time(), get_skipped_time()); }

// A large skip also counts as a gap, so that the ttl restarts in the log.
void RaftState::record_time_skip(Duration skipped_time) {
  constexpr Duration kMaxSkip = 1s;
  store_ttl_correction(ttl_correction_.gap_time, get_skipped_time() + skipped_time);
  if (skipped_time > kMaxSkip ||
      get_skipped_time() > store.identity->parameters.ttl + kAttachmentDuration) {
    record_time_gap();
  }
}

void RaftState::restart_local_ttl() {
  store_ttl_correction(ttl_correction_.gap_time,
                       std::max(get_group_time() - get_ttl_start_time(), get_skipped_time()));
}

// Without a ttl, no retirement can overtake the record of the gap.
bool RaftState::has_time_gap() const {
  const GroupTime gap_time = ttl_correction_.gap_time;
  return (gap_time != GroupTime{} && is_after_renewals(gap_time)) ||
         (store.identity->parameters.ttl > Duration::zero() && is_contact_overdue());
}

void RaftState::clear_time_gap(GroupTime time) {
  if (ttl_correction_.gap_time != GroupTime{} && ttl_correction_.gap_time <= time) {
    store_ttl_correction(GroupTime{}, get_skipped_time());
    store.commit();
  }
}

bool RaftState::has_ttl_left() const {
  const Duration ttl = store.identity->parameters.ttl;
  return awaits_publication(store.identity->parameters, store.get_volume_state()) ||
         ttl == Duration::zero() ||
         get_group_time() - get_skipped_time() - get_ttl_start_time() < ttl;
}

bool RaftState::is_after_renewals(std::optional<GroupTime> time) const {
  return time && store.get_volume_state().reader_expiry_time < *time + kRenewalInterval;
}

bool RaftState::has_unrenewed_reader() const {
  return is_after_renewals(reader_time_) && get_group_time() < *reader_time_ + kAttachmentDuration;
}

void RaftState::append_entry(const EntryHeader& header, Bytes body, Bytes payload,
                             Time local_time) {
  if (header.kind == EntryKind::kFeatureLevel) {
    // The root does not wait for the mark of a node that it has removed, which can still be a
    // member.
    log_feature_level_ = static_cast<std::uint32_t>(header.argument);
    store.pages.get_segment().store_feature_level(log_feature_level_);
  }
  if (store.staged_payload.holds_payload(payload)) {
    mark_rare_branch("raft.append_staged_payload");
    store.log.append_stored_entry(header, body, store.staged_payload.take_pages(), local_time);
  } else {
    const bool is_leader = store.hard_state->leader_id == get_own_id();
    store.log.append_entry(header, body, payload, local_time,
                           is_leader ? PageReuse::kSoon : PageReuse::kLate);
  }
  if (header.kind == EntryKind::kConfiguration) {
    configuration_ = load_record<Configuration>(body);
    configuration_index_ = store.log.get_last_index();
  }
}

void RaftState::truncate_after(LogIndex index) {
  RAMVOL_CHECK(index >= commit_index_, "index={} is below commit_index={}", index, commit_index_);
  store.log.remove_after(index);
  if (configuration_index_ > index) {
    reload_configuration();
  }
  reload_feature_level();
}

RaftMessage RaftState::create_message(RaftMessageType type, const Member& receiver) const {
  return {.volume_id = store.identity->volume_id,
          .sender_id = get_own_id(),
          .receiver_id = receiver.replica_id,
          .term = get_term(),
          .group_time = suspension_time_ ? *suspension_time_ : get_group_time(),
          .type = type};
}

Duration RaftState::get_uncommitted_age() const {
  const LogIndex index = get_commit_index();
  return index < store.log.get_last_index()
             ? context.running_clock.get_last_time() - store.log.get_entry(index + 1).local_time
             : Duration::zero();
}

bool RaftState::send_message(const Member& receiver, const RaftMessage& message,
                             Bytes trailer) const {
  const ConnectionId connection_id = context.peers.acquire_connection(receiver);
  if (connection_id == kNoConnection) {
    return false;
  }
  const auto body = {get_record_bytes(message), trailer};
  context.runtime.send(connection_id, FrameType::kRaftMessage, body, {});
  context.runtime.send(context.peers.find_bypass_connection(receiver.incarnation),
                       FrameType::kRaftMessage, body, {});
  return true;
}

}  // namespace ramvol
