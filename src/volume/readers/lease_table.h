// What one leadership knows of the holders of read leases (wire/read_lease.h), and so which entries
// it may commit.
//
// Performs no I/O. Each `now` is running time, so that a leader that was paused expires no lease
// before it has read its sockets.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>

#include "segment/log_store.h"
#include "volume/counters.h"
#include "volume/volume_context.h"
#include "wire/read_lease.h"

namespace ramvol {

struct LeaseHolder {
  struct Renewal {
    Time send_time{};
    std::uint64_t round = 0;  // It is granted once this read round has confirmed the leadership.
  };

  struct PendingPoll {
    Requester requester;
    LeasePoll poll;
  };

  // A write has waited for the holder since `start_time`.
  struct Wait {
    Duration start_time{};
    LogIndex log_index = 0;
  };

  [[nodiscard]] SessionRecord get_record(std::uint64_t holder_id) const;
  // Returns whether the applied log has the record of its lease, and no silence of it.
  [[nodiscard]] bool is_logged(LogIndex applied_index) const;

  ConnectionId connection_id{};  // Of the last poll.
  std::uint64_t sequence = 0;
  std::vector<std::uint64_t> stream_ids;  // Sorted.
  StreamInterval leased_streams;          // For its next record.
  LogIndex dropped_index = 0;             // No entry up to here waits for the holder.
  LogIndex checked_index = 0;  // Nor does one up to here, while its streams stay the same.
  std::optional<Wait> wait;

  Duration renewal_time{};  // The lease ends kLeaderLeaseDuration later.
  // Until then it may use a lease of an earlier leader, on any of these streams.
  Duration inherited_expiry_time{};
  StreamInterval inherited_streams;
  std::optional<Renewal> renewal;
  std::optional<Time> granted_send_time;
  std::optional<PendingPoll> pending_poll;

  Duration delay_sum{};  // Of its late acknowledgements. It decays from delay_time on.
  Duration delay_time{};
  Duration revocation_end_time{};

  Duration silence_duration{};  // For its next record.
  SessionRecord appended_record{.flags = SessionRecord::kHasEnded};
  LogIndex entry_index = 0;  // Of that record, or 0 if it was applied before this leadership.
  bool has_lease = false;
  bool covers_volume = false;
  bool has_read_only_token = false;
};

class LeaseTable {
 public:
  using Holders = std::map<std::uint64_t, LeaseHolder>;

  // A poll renews no lease while a write has waited this long for its holder. With the lease's
  // duration and one tick, that bounds the wait by 2 s.
  static constexpr Duration kMaxRenewalLag = 150ms;
  // A holder loses its lease once its delays of over kMaxRenewalLag add up to this. The sum decays
  // by a twentieth of the time that passes.
  static constexpr Duration kMaxDelaySum = 3s;

  struct LoggedRecord {
    SessionRecord record;
    LogIndex entry_index = 0;  // 0 if it is applied.
  };
  using LoggedRecords = absl::btree_map<std::uint64_t, LoggedRecord>;

  // `records` has the last record of each lease in the log, committed or not.
  LeaseTable(const LogStore& log, DataPlaneCounters& counters, const LoggedRecords& records,
             Duration now);

  [[nodiscard]] Holders& get_holders() { return holders_; }
  // Returns null if a holder would exceed the limits.
  LeaseHolder* find_or_add_holder(std::uint64_t holder_id, const Requester& requester);
  // Returns whether the poll has renewed the lease. `is_acknowledgement` says that its
  // dropped_index refers to this leader's log.
  bool record_poll(LeaseHolder& holder, const LeasePoll& poll, bool is_acknowledgement,
                   std::vector<std::uint64_t> stream_ids, Duration now);
  void expire_leases(Duration now);

  // Returns the last entry that waits for no holder, and starts the wait of each holder for which
  // one does.
  LogIndex find_commit_limit(LogIndex commit_index, Duration now);
  // Calls `append_entry` for each lease that differs from its record in the log, until that returns
  // nothing. Returns whether no such lease is left.
  bool append_records(absl::FunctionRef<std::optional<LogIndex>(SessionRecord)> append_entry);

  [[nodiscard]] std::size_t get_heap_bytes() const;

 private:
  [[nodiscard]] bool must_wait(const LeaseHolder& holder, LogIndex index, Duration now) const;
  void end_wait(LeaseHolder& holder, Duration now);
  void end_lease(LeaseHolder& holder, Duration now);

  const LogStore& log_;
  DataPlaneCounters& counters_;
  Holders holders_;
  bool has_changed_records_ = false;
};

}  // namespace ramvol
