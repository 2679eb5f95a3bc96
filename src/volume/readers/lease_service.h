// Serves the polls of the holders of read leases (wire/read_lease.h), and tells the leader which
// entries it may commit. Every verdict and every read, on any replica, shows only committed
// entries, so none shows a write while a holder can still answer without it.
//
// A notice needs no confirmation, and a leader sends notices before its first entry commits. A
// grant needs a read round, and the holder's record in the applied log.
#pragma once

#include <memory>

#include "volume/readers/lease_table.h"
#include "volume/responder.h"

namespace ramvol {

class LeaseService {
 public:
  LeaseService(VolumeContext& context, RaftNode& raft, const Responder& responder)
      : context_(context), raft_(raft), responder_(responder) {}

  void handle_poll(const Requester& requester, Bytes trailer);

  // For a leader. Returns the last entry that waits for no holder.
  LogIndex find_commit_limit();
  // Returns whether it must be called again in the next poll.
  bool append_entries();
  void send_notices();
  void tick(bool is_heartbeat_due);
  void abort_requests(Verdict verdict);

  [[nodiscard]] bool has_holders() const { return table_ != nullptr; }
  // Returns whether a write waits for a holder, whose lease must then expire on time.
  [[nodiscard]] bool is_write_waiting() const { return wait_start_time_.has_value(); }
  // Returns whether it has done so for longer than a holder normally needs.
  [[nodiscard]] bool is_write_stalled() const { return is_write_stalled_; }

 private:
  // Starts or ends a leadership, and returns whether it has holders.
  bool check_leadership();
  void load_records();
  void set_write_waiting(bool is_waiting);
  void request_renewal(LeaseHolder& holder, const LeasePoll& poll);
  void answer_poll(LeaseHolder& holder);
  // `notice` has the flags about the holder. Sets the other fields.
  void send_notice(const Requester& requester, const LeasePoll& poll, LeaseNotice notice);
  // Returns false if the changes after `base_index` do not fit into a notice.
  bool collect_changes(const LeasePoll& poll, LogIndex base_index, BodyBuffer& trailer,
                       std::vector<Bytes>& payload) const;
  void update_charged_bytes();

  VolumeContext& context_;
  RaftNode& raft_;
  const Responder& responder_;
  std::uint64_t leadership_id_ = 0;
  std::unique_ptr<LeaseTable> table_;  // Only while this replica leads, and has holders.
  std::optional<Duration> wait_start_time_;
  bool is_write_stalled_ = false;
  std::size_t charged_bytes_ = 0;
};

}  // namespace ramvol
