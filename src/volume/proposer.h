// Turns requests into log entries on a leader, and answers each when its entry is applied.
//
// A write that the log cannot take yet waits on the heap, in arrival order, within the limits of
// the node and of its connection. Beyond them its sender is told to retry, and so is the sender of
// a write whose predecessor was turned away. An entry without a payload passes the waiting writes,
// but commits only after the entries before it, so writes need the node's WriteAdmission.
#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "volume/readers/reader_service.h"
#include "volume/repair/page_guard.h"
#include "volume/responder.h"

namespace ramvol {

struct Proposal {
  Requester requester;
  EntryHeader header;
  Bytes body;
  Bytes payload;
  Time queue_time = kNever;  // Set by the proposer when a write has to wait for the log.
};

class Proposer {
 public:
  Proposer(VolumeContext& context, RaftNode& raft, const Responder& responder,
           const PageGuard& page_guard, ReaderService& readers)
      : context_(context),
        raft_(raft),
        store_(raft.get_state().store),
        responder_(responder),
        page_guard_(page_guard),
        readers_(readers) {}

  // The entry must be valid. The spans of `proposal` need to last only for this call.
  void propose_entry(const Proposal& proposal);

  // Appends the lapse of an attachment whose expiry time has passed. Each proposal does so first.
  void propose_lapse();
  // Restarts the ttl if Leader::must_restart_ttl(). Call it before propose_retirement().
  void propose_reader_renewal();
  // Proposes the end of the volume if its ttl has passed on the clocks of a quorum.
  void propose_retirement();

  // Returns whether writes are still waiting.
  bool append_waiting_writes();

  [[nodiscard]] bool is_waiting_for_admission() const { return is_waiting_for_admission_; }

  // Keeps a group that cannot commit, or only through slow followers, from holding up the writes of
  // others.
  void return_stalled_tickets();
  // The same for a group whose writes wait for the holder of a read lease.
  void return_all_tickets();
  // Keeps writes that wait for this group alone from pausing their connections, which also carry
  // the writes of other volumes.
  void release_connection_shares();

  // Sends back every request of a leadership that has ended. Call it before applying any entry.
  void check_leadership();
  void abort_requests(Verdict verdict);

  // With `may_follow_writer`, a grant moves the leadership to the voter on the writer's machine.
  void handle_applied_entry(LogIndex index, const LogEntry& entry, Verdict verdict,
                            bool may_follow_writer);

 private:
  struct WaitingWrite {
    Proposal proposal;
    std::unique_ptr<std::byte[]> storage;
    bool counts_for_connection = true;
  };

  struct AppendedRequest {
    LogIndex index;
    Requester requester;
    std::size_t payload_bytes;
    Time queue_time;
    ReplicaId writer_replica_id;  // Of a grant: the voter on the machine of the writer, if any.
    WriteAdmission::Ticket ticket;
  };

  enum class QuotaVerdict : std::uint8_t { kFits, kExceeds, kUndecided };

  [[nodiscard]] QuotaVerdict check_quota(const Proposal& proposal) const;
  [[nodiscard]] LogIndex get_aged_renewal_index() const;
  [[nodiscard]] bool is_in_sequence(const EntryHeader& header) const;
  [[nodiscard]] bool can_queue_write(const Proposal& proposal) const;
  void propose_write(const Proposal& proposal);
  bool append_proposal(Proposal proposal);
  [[nodiscard]] bool is_replacement_recent();
  [[nodiscard]] bool is_throttled(const Proposal& proposal) const;
  bool queue_write(const Proposal& proposal);
  void pop_waiting_write();
  void release_connection_share(WaitingWrite& write);
  void set_waiting_write_bytes(ConnectionId connection_id, std::size_t share_bytes);

  VolumeContext& context_;
  RaftNode& raft_;
  ReplicaStore& store_;
  const Responder& responder_;
  const PageGuard& page_guard_;
  ReaderService& readers_;
  std::uint64_t leadership_id_ = 0;
  std::optional<std::uint64_t> retirement_round_;  // The first read round after the ttl's end.
  // The running time at which this replica, as the leader, first had kReplacedVolumeTtl.
  std::optional<Duration> replacement_time_;
  // The highest (writer_term, sequence) that this leadership has appended or queued.
  std::pair<WriterTerm, std::uint64_t> last_proposed_write_;
  std::pair<std::uint64_t, WriterTerm> appended_lapse_;  // The latest, and its leadership.
  std::deque<WaitingWrite> waiting_writes_;
  std::size_t waiting_bytes_ = 0;
  Flow flow_;
  bool is_waiting_for_admission_ = false;
  std::deque<AppendedRequest> appended_requests_;
};

}  // namespace ramvol
