#include "volume/readers/session_table.h"

#include <algorithm>

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr std::size_t kSessionHeapBytes = 320;  // With the node of the map.
constexpr std::size_t kInodeHeapBytes = 12;     // In a B-tree whose nodes are two thirds full.
// How often a new leader logs the silence of a session that has not reported to it.
constexpr Duration kSilenceLogInterval = 500ms;

bool has_reached(const ReaderPosition& position, const ReaderPosition& target) {
  return position.write_index >= target.write_index && position.hold_round >= target.hold_round;
}

void advance_position(ReaderPosition& position, const ReaderPosition& target) {
  position = {std::max(position.write_index, target.write_index),
              std::max(position.hold_round, target.hold_round)};
}

}  // namespace

SessionRecord SessionTable::Session::get_record(std::uint64_t reader_id) const {
  if (phase != Phase::kLive) {
    return {reader_id, SessionRecord::kHasEnded};
  }
  return {reader_id,
          (has_lease ? 0 : SessionRecord::kIsSuspended) |
              (sender.has_read_only_token ? SessionRecord::kHasReadOnlyToken : 0),
          silence_duration};
}

// The previous leader may have renewed a lease just before this one started. Only the logged
// silence counts, and not the age of the record, because group time follows any clock that jumps
// ahead.
SessionTable::SessionTable(std::span<const SessionRecord> records, LogIndex start_index,
                           Duration now)
    : start_index_(start_index), applied_index_(start_index) {
  for (const SessionRecord& record : records) {
    if (record.has_flag(SessionRecord::kIsReadLease)) {
      continue;
    }
    const bool has_lease = !record.has_flag(SessionRecord::kIsSuspended);
    const Duration poll_time = now - record.silence_duration;
    sessions_[record.reader_id] = {
        .sender = {.has_read_only_token = record.has_flag(SessionRecord::kHasReadOnlyToken)},
        .poll_time = poll_time,
        .silence_duration = record.silence_duration,
        .lease_expiry_time = has_lease ? poll_time + kReaderLeaseDuration : now,
        .expiry_time = poll_time + kReaderSessionTimeout,
        .appended_record = record,
        .has_lease = has_lease};
  }
}

// One connection cannot fill the table, and read-only tokens leave room for other readers.
bool SessionTable::may_start_session(const Sender& sender) const {
  std::size_t session_count = 0;
  std::size_t token_count = 0;
  bool shares_connection = false;
  for (const auto& [reader_id, session] : sessions_) {
    session_count += session.phase != Phase::kEnded ? 1 : 0;
    token_count += session.phase != Phase::kEnded && session.sender.has_read_only_token ? 1 : 0;
    shares_connection |= session.sender.connection_id == sender.connection_id;
  }
  return session_count < kMaxReaderSessionCount &&
         (!sender.has_read_only_token || token_count < kMaxTokenSessionCount) &&
         (!shares_connection || sessions_.size() < kMaxReaderSessionCount / 2);
}

bool SessionTable::record_poll(const Sender& sender, const SessionPoll& poll,
                               std::span<const InodeRegistration> registrations,
                               LogIndex last_write_index, Duration now) {
  auto entry = sessions_.find(poll.reader_id);
  if (entry == sessions_.end() && poll.has_flag(SessionPoll::kStartsSession)) {
    if (!may_start_session(sender)) {
      mark_rare_branch("volume.reader_session_refused");
      return false;
    }
    // The reader resolves no name in a tree from before the answer to this poll.
    entry = sessions_
                .emplace(poll.reader_id,
                         Session{.sender = sender, .applied_position = {last_write_index}})
                .first;
  }
  if (entry == sessions_.end() || entry->second.phase != Phase::kLive) {
    return true;
  }
  Session& session = entry->second;
  // The reader counts its lease from the answer to an overtaken poll too.
  if (poll.has_flag(SessionPoll::kRenewsLease)) {
    session.lease_expiry_time = now + kReaderLeaseDuration;
    session.has_lease = true;
    session.poll_time = now;
    session.silence_duration = {};
    changed_ids_.insert(poll.reader_id);
  }
  if (poll.sequence <= session.sequence) {
    return true;
  }
  if (poll.has_flag(SessionPoll::kEndsSession)) {
    end_session(poll.reader_id, session, /*has_timed_out=*/false);
    return true;
  }
  session.sender.connection_id = sender.connection_id;
  session.sequence = poll.sequence;
  session.current_index = poll.current_index;
  session.poll_time = now;
  session.silence_duration = {};
  session.expiry_time = now + kReaderSessionTimeout;
  session.has_lease = now < session.lease_expiry_time;
  changed_ids_.insert(poll.reader_id);
  for (const InodeRegistration& registration : registrations) {
    register_inode(session, registration);
  }
  if (!poll.has_flag(SessionPoll::kHasMoreRegistrations)) {
    session.has_reported = true;
    advance_position(session.applied_position, poll.applied_position);
  }
  if (has_reached(session.applied_position, session.due_position)) {
    session.due_time.reset();
  }
  return true;
}

void SessionTable::change_inodes(Session& session, absl::FunctionRef<void()> change) {
  const auto count_inodes = [&] {
    return session.open_ids.size() + session.directory_ids.size() + session.orphan_ids.size();
  };
  const std::size_t previous_count = count_inodes();
  change();
  const std::size_t added_count = count_inodes() - previous_count;  // Modulo 2^64.
  inode_count_ += added_count;
  token_inode_count_ += session.sender.has_read_only_token ? added_count : 0;
}

void SessionTable::register_inode(Session& session, const InodeRegistration& registration) {
  const bool has_quota =
      !session.sender.has_read_only_token || token_inode_count_ < kMaxTokenInodeCount;
  // Returns false if the set lacks the space for the inode.
  const auto update_set = [&](absl::btree_set<std::uint64_t>& ids, std::uint64_t flag,
                              std::size_t count) {
    if ((registration.flags & flag) == 0) {
      ids.erase(registration.inode_id);
      return true;
    }
    if (has_quota && count < kMaxInodeCount) {
      ids.insert(registration.inode_id);
    }
    return ids.contains(registration.inode_id);
  };
  change_inodes(session, [&] {
    const std::size_t count = session.open_ids.size() + session.directory_ids.size();
    session.has_overflowed |= !update_set(session.open_ids, InodeRegistration::kIsOpen, count);
    session.has_overflowed |=
        !update_set(session.directory_ids, InodeRegistration::kIsDirectory, count);
    update_set(session.orphan_ids, InodeRegistration::kIsHeldOrphan, session.orphan_ids.size());
  });
}

// The reader of a session that ends regularly has dropped its pages, so it needs no lease.
void SessionTable::end_session(std::uint64_t reader_id, Session& session, bool has_timed_out) {
  session.phase = Phase::kEnding;
  session.has_timed_out = has_timed_out;
  session.has_lease &= has_timed_out;
  changed_ids_.insert(reader_id);
  ending_ids_.insert(reader_id);
}

// The connections of a reader close when its process is killed. It gets the duration of a lease to
// show that only the connection broke.
void SessionTable::expire_sessions(Duration now,
                                   absl::FunctionRef<bool(ConnectionId)> is_connection_open) {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    auto& [reader_id, session] = *entry;
    if (session.phase == Phase::kEnded && now >= session.expiry_time) {
      change_inodes(session, [&orphan_ids = session.orphan_ids] { orphan_ids.clear(); });
      entry = sessions_.erase(entry);
      continue;
    }
    if (session.has_lease && now >= session.lease_expiry_time) {
      mark_rare_branch("volume.reader_lease_expired");
      session.has_lease = false;
      session.silence_duration = now - session.poll_time;
      changed_ids_.insert(reader_id);
    }
    if (session.phase == Phase::kLive) {
      if (session.sequence == 0 &&
          now - session.poll_time >= session.silence_duration + kSilenceLogInterval) {
        session.silence_duration = now - session.poll_time;
        changed_ids_.insert(reader_id);
      }
      if (session.sequence > 0 && !is_connection_open(session.sender.connection_id)) {
        session.expiry_time = std::min(session.expiry_time, now + kReaderLeaseDuration);
      }
      if (now >= std::min(session.expiry_time, session.due_time.value_or(Duration::max()))) {
        mark_rare_branch("volume.reader_session_timeout");
        end_session(reader_id, session, /*has_timed_out=*/true);
      }
    }
    ++entry;
  }
}

// A session that is slow to report its holds can time out under its lease. Its record stays until
// that lease has expired, so that a new leader waits for it too.
bool SessionTable::append_records(
    absl::FunctionRef<std::optional<LogIndex>(SessionRecord)> append_entry) {
  for (; !changed_ids_.empty(); changed_ids_.erase(changed_ids_.begin())) {
    Session& session = sessions_.at(*changed_ids_.begin());
    const SessionRecord record = session.get_record(*changed_ids_.begin());
    if (record == session.appended_record ||
        (session.phase == Phase::kEnding && session.has_lease)) {
      continue;
    }
    const std::optional<LogIndex> index = append_entry(record);
    if (!index) {
      return false;
    }
    session.appended_record = record;
    session.entry_index = *index;
  }
  return true;
}

void SessionTable::record_applied_index(LogIndex applied_index, Duration now) {
  applied_index_ = applied_index;
  absl::erase_if(ending_ids_, [&](std::uint64_t reader_id) {
    Session& session = sessions_.at(reader_id);
    if (session.appended_record != session.get_record(reader_id) ||
        session.entry_index > applied_index) {
      return false;
    }
    session.phase = Phase::kEnded;
    session.expiry_time = now + kLapsedHoldDuration;
    change_inodes(session, [&] {
      session.orphan_ids.merge(session.open_ids);
      session.open_ids.clear();
      session.directory_ids.clear();
      if (!session.has_timed_out) {
        session.orphan_ids.clear();
      }
    });
    return true;
  });
}

std::optional<SessionPollResult::State> SessionTable::find_state(std::uint64_t reader_id) const {
  const auto entry = sessions_.find(reader_id);
  if (entry == sessions_.end() || entry->second.phase == Phase::kEnded) {
    return SessionPollResult::State::kEnded;
  }
  const Session& session = entry->second;
  const bool is_applied = session.phase == Phase::kLive && session.entry_index <= applied_index_ &&
                          session.appended_record == session.get_record(reader_id);
  return is_applied ? std::optional(SessionPollResult::State::kLive) : std::nullopt;
}

bool SessionTable::needs_notice(std::uint64_t reader_id,
                                const ReaderPosition& known_position) const {
  return !has_reached(known_position, sessions_.at(reader_id).notice_position);
}

// A session can have registered an inode that is younger than this table only with this table.
bool SessionTable::check_readers(const ReaderQuery& query) {
  bool are_readers_current = true;
  for (auto& [reader_id, session] : sessions_) {
    if (session.is_blocking() && session.current_index < query.write_index &&
        (session.has_overflowed ||
         (!session.has_reported && query.min_creation_index < start_index_) ||
         session.open_ids.contains(query.stream_id) ||
         session.directory_ids.contains(query.stream_id))) {
      advance_position(session.notice_position, {query.write_index});
      are_readers_current = false;
    }
  }
  return are_readers_current;
}

bool SessionTable::check_holds(const ReaderPosition& position, Duration now) {
  bool is_confirmed = true;
  for (auto& [reader_id, session] : sessions_) {
    const ReaderPosition target{position.write_index,
                                session.orphan_ids.empty() ? 0 : position.hold_round};
    if (session.phase == Phase::kEnded ||
        (session.has_reported && has_reached(session.applied_position, target))) {
      continue;
    }
    is_confirmed = false;
    advance_position(session.notice_position, target);
    if (!session.due_time) {
      session.due_time = now + kReaderSessionTimeout;
      session.due_position = target;
    }
  }
  return is_confirmed;
}

SessionTable::HoldList SessionTable::list_holds(const HoldQuery& query,
                                                LogIndex last_write_index) const {
  HoldList list{{.passed_index = query.write_index}};
  absl::btree_map<std::uint64_t, HoldKind> kinds;
  for (const auto& [reader_id, session] : sessions_) {
    HoldKind kind = session.sender.has_read_only_token ? HoldKind::kToken : HoldKind::kPinned;
    if (session.phase == Phase::kEnded) {
      kind = HoldKind::kRevocable;
      list.header.flags |= session.has_timed_out ? HoldListHeader::kHasUnknownHolds : 0;
    } else if (!session.has_reported) {
      list.header.passed_index = 0;
    } else if (session.applied_position.write_index < last_write_index) {
      list.header.passed_index =
          std::min(list.header.passed_index, session.applied_position.write_index);
    }
    for (auto id = session.orphan_ids.lower_bound(query.first_inode_id);
         id != session.orphan_ids.end() &&
         (kinds.size() < kMaxListedHoldCount || *id <= kinds.rbegin()->first);
         ++id) {
      HoldKind& listed_kind = kinds[*id];
      listed_kind = std::max(listed_kind, kind);
      if (kinds.size() > kMaxListedHoldCount) {
        kinds.erase(std::prev(kinds.end()));
      }
    }
  }
  for (const auto& [inode_id, kind] : kinds) {
    list.holds.push_back({inode_id, kind});
  }
  return list;
}

bool SessionTable::has_missing_readers() const {
  return std::ranges::any_of(sessions_, [](const auto& entry) {
    return entry.second.is_blocking() && !entry.second.has_reported;
  });
}

bool SessionTable::has_registrations() const {
  return std::ranges::any_of(sessions_, [](const auto& entry) {
    const Session& session = entry.second;
    return session.is_blocking() && (session.uses_all_inodes() || !session.open_ids.empty() ||
                                     !session.directory_ids.empty());
  });
}

std::size_t SessionTable::get_heap_bytes() const {
  return sessions_.size() * kSessionHeapBytes + inode_count_ * kInodeHeapBytes;
}

}  // namespace ramvol
