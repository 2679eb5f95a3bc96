// What one leadership knows of its readers' sessions (wire/reader_session.h): their leases, their
// progress and their registered inodes. The log has only the SessionRecords, so a session that has
// not reported to this table counts as using every inode.
//
// Performs no I/O. Each `now` is running time, so that a paused leader expires nothing before it
// learns of its successor.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "base/runtime.h"
#include "wire/reader_session.h"

namespace ramvol {

class SessionTable {
 public:
  // Of the open files and directories of one session, and separately of its orphans. Beyond the
  // first, every change waits for the session. Beyond the second, further orphans are not kept.
  static constexpr std::size_t kMaxInodeCount = 1 << 18;
  // Of all sessions with a read-only token together, with the same effects.
  static constexpr std::size_t kMaxTokenInodeCount = 1 << 20;
  // How long the holds of a session that has timed out remain as HoldKind::kRevocable.
  static constexpr Duration kLapsedHoldDuration = 10s;

  struct Sender {
    ConnectionId connection_id{};
    bool has_read_only_token = false;
  };

  struct HoldList {
    HoldListHeader header;
    std::vector<InodeHold> holds;
  };

  // `records` are those of the log up to `start_index`, which includes the leader's first entry.
  SessionTable(std::span<const SessionRecord> records, LogIndex start_index, Duration now);

  // Returns false if `poll` would start a session beyond the limits. A poll that a later one has
  // overtaken only renews the lease. One of a session that has ended is ignored.
  bool record_poll(const Sender& sender, const SessionPoll& poll,
                   std::span<const InodeRegistration> registrations, LogIndex last_write_index,
                   Duration now);
  void expire_sessions(Duration now, absl::FunctionRef<bool(ConnectionId)> is_connection_open);

  // Calls `append_entry` for each session that differs from its record in the log, until that
  // returns nothing. Returns whether no such session is left.
  bool append_records(absl::FunctionRef<std::optional<LogIndex>(SessionRecord)> append_entry);
  // A session blocks the writer until the entry of its end is applied.
  void record_applied_index(LogIndex applied_index, Duration now);
  // Returns nothing while the applied log does not reflect the session's last poll.
  [[nodiscard]] std::optional<SessionPollResult::State> find_state(std::uint64_t reader_id) const;
  // Returns whether a writer waits for the session to reach a position after `known_position`.
  [[nodiscard]] bool needs_notice(std::uint64_t reader_id,
                                  const ReaderPosition& known_position) const;

  // Returns whether no reader can use a state of the inode from before the write. Each that can
  // then needs a notice.
  bool check_readers(const ReaderQuery& query);
  // Returns whether each session has passed position.write_index, and has reported any holds in
  // position.hold_round or later. Each other one then needs a notice, and ends unless it gets there
  // within kReaderSessionTimeout.
  bool check_holds(const ReaderPosition& position, Duration now);
  // A session that has passed `last_write_index` has passed every index.
  [[nodiscard]] HoldList list_holds(const HoldQuery& query, LogIndex last_write_index) const;

  [[nodiscard]] bool is_empty() const { return sessions_.empty(); }
  [[nodiscard]] bool has_ending_sessions() const { return !ending_ids_.empty(); }
  // Returns whether a session with a lease has not reported to this table.
  [[nodiscard]] bool has_missing_readers() const;
  // Returns whether the change of some inode would wait for a session.
  [[nodiscard]] bool has_registrations() const;
  [[nodiscard]] std::size_t get_heap_bytes() const;

 private:
  enum class Phase : std::uint8_t { kLive, kEnding, kEnded };

  struct Session {
    [[nodiscard]] bool is_blocking() const { return phase != Phase::kEnded && has_lease; }
    [[nodiscard]] bool uses_all_inodes() const { return !has_reported || has_overflowed; }
    [[nodiscard]] SessionRecord get_record(std::uint64_t reader_id) const;

    Sender sender;  // Has the connection of the last poll.
    std::uint64_t sequence = 0;
    LogIndex current_index = 0;
    ReaderPosition applied_position;
    ReaderPosition notice_position;  // What a writer waits for.
    absl::btree_set<std::uint64_t> open_ids;
    absl::btree_set<std::uint64_t> directory_ids;
    absl::btree_set<std::uint64_t> orphan_ids;

    Duration poll_time{};
    Duration silence_duration{};  // For its next record.
    Duration lease_expiry_time{};
    Duration expiry_time{};       // In Phase::kEnded: when this struct is erased.
    ReaderPosition due_position;  // The session ends unless it has applied this by due_time.
    std::optional<Duration> due_time;

    std::optional<SessionRecord> appended_record;  // Its last one in the log.
    LogIndex entry_index = 0;                      // Of that record, or 0 before this leadership.
    Phase phase = Phase::kLive;
    bool has_lease = true;
    bool has_reported = false;  // All its registrations have arrived.
    bool has_overflowed = false;
    bool has_timed_out = false;
  };

  [[nodiscard]] bool may_start_session(const Sender& sender) const;
  void register_inode(Session& session, const InodeRegistration& registration);
  // Keeps the counts of inodes current around a change of the session's sets.
  void change_inodes(Session& session, absl::FunctionRef<void()> change);
  void end_session(std::uint64_t reader_id, Session& session, bool has_timed_out);

  std::map<std::uint64_t, Session> sessions_;
  absl::btree_set<std::uint64_t> changed_ids_;  // Their records in the log may be out of date.
  absl::btree_set<std::uint64_t> ending_ids_;   // Those in Phase::kEnding.
  LogIndex start_index_;
  LogIndex applied_index_;
  std::size_t inode_count_ = 0;
  std::size_t token_inode_count_ = 0;
};

}  // namespace ramvol
