// Serves the polls of a volume's readers, and the writer's questions about those readers
// (wire/reader_session.h). Only a leader does, from a SessionTable that lasts for its leadership.
//
// A poll is answered once a read round has confirmed the leadership, and the applied log has the
// session's record. So every later leader waits for that reader. A question needs no confirmation:
// a reader that registers with a later leader learns of the write there.
#pragma once

#include <memory>

#include "volume/readers/session_table.h"
#include "volume/responder.h"

namespace ramvol {

class ReaderService {
 public:
  ReaderService(VolumeContext& context, RaftNode& raft, const Responder& responder)
      : context_(context), raft_(raft), responder_(responder) {}

  void handle_request(const Requester& requester, const ClientRequest& request, Bytes trailer);
  // Returns ClientResponse::reader_flags for an entry that has just been applied. The readers of
  // the files that `batch` changes get a notice.
  std::uint16_t handle_applied_batch(const BatchView& batch);

  // Returns whether it must be called again in the next poll.
  bool append_entries();
  void send_responses();
  void handle_heartbeat();
  void abort_requests(Verdict verdict);

 private:
  struct PendingPoll {
    Requester requester;
    ReaderPosition known_position;
    std::uint64_t round = 0;
    Duration deadline{};  // In running time.
    bool may_wait = false;
  };

  template <typename Query>
  struct PendingQuery {
    Requester requester;
    Query query;
    Duration deadline{};
    std::uint64_t hold_round = 0;
  };

  struct Leadership {
    std::uint64_t leadership_id = 0;
    SessionTable table;
    Duration digest_expiry_time{};  // Until then a reader in the ReaderDigest may have a lease.
    Duration start_time{};
    std::uint64_t table_id = 0;  // Is chosen at the first request.
    std::uint64_t hold_round = 0;
    LogIndex renewal_index = 0;  // Of the last kReaderRenewal that polls have caused.
    std::multimap<std::uint64_t, PendingPoll> polls;  // By reader_id, and then oldest first.
    std::vector<PendingQuery<ReaderQuery>> reader_queries;
    std::vector<PendingQuery<HoldQuery>> hold_queries;
    bool needs_renewal = false;  // A poll has arrived since the last call of append_entries().
    bool needs_check = false;    // A pending request may have its answer.
  };

  // Creates or destroys leadership_, and returns whether it exists.
  bool check_leadership();
  void answer_obsolete_request(const Requester& requester, const ClientRequest& request) const;
  void handle_poll(const Requester& requester, Bytes trailer);
  void add_pending_poll(std::uint64_t reader_id, const PendingPoll& pending);
  void handle_reader_query(const Requester& requester, Bytes trailer);
  void handle_hold_query(const Requester& requester, Bytes trailer);
  bool append_renewal();
  void answer_queries(Duration now);
  // Returns whether a poll still waits for its round or for an entry.
  bool answer_polls(Duration now);
  void send_poll_result(const Requester& requester, SessionPollResult::State state) const;
  void send_holds(const Requester& requester, const HoldQuery& query, bool is_confirmed) const;
  void update_charged_bytes();
  [[nodiscard]] const VolumeState& get_volume_state() const {
    return raft_.get_state().store.get_volume_state();
  }

  VolumeContext& context_;
  RaftNode& raft_;
  const Responder& responder_;
  std::unique_ptr<Leadership> leadership_;  // Once this replica leads and has applied its no-op.
  std::size_t charged_bytes_ = 0;
};

}  // namespace ramvol
