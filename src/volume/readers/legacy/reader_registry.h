// Serves the readers and writers that have no sessions (wire/legacy_registration.h) on a leader,
// from its ReaderTable. This directory can go once no supported release needs it.
//
// A report is answered once a read round has confirmed the leadership, and the applied digest
// reflects the report. So every later leader waits for that reader. The digest travels in fields of
// a kReaderRenewal entry.
#pragma once

#include <memory>

#include "volume/readers/legacy/reader_table.h"
#include "volume/readers/session_table.h"
#include "volume/responder.h"

namespace ramvol {

// Returns the digest of an entry with EntryHeader::kHasReaderDigest.
ReaderDigest decode_reader_digest(const EntryHeader& header);
// For a replica that has received `state` by a copy. No set of reports matches the result, so
// a leader with it waits for a whole lease.
ReaderDigest create_unknown_digest(const VolumeState& state);

class ReaderRegistry {
 public:
  ReaderRegistry(VolumeContext& context, RaftNode& raft, const Responder& responder)
      : context_(context), raft_(raft), responder_(responder) {}

  // These four are for a leader that serves. `sessions` may be null.
  void handle_report(const Requester& requester, Bytes trailer);
  void send_stream_list(const Requester& requester, const SessionTable* sessions);
  [[nodiscard]] bool are_readers_current(const ReaderQuery& query);
  [[nodiscard]] bool has_readers() const { return leadership_ && !leadership_->table.is_empty(); }
  // Returns ClientResponse::reader_flags for a write that has just been applied.
  std::uint16_t get_write_flags(const BatchView& batch);
  // Adds the digest to a kReaderRenewal that is about to be appended, if the table exists.
  void add_digest(EntryHeader& header);

  // Appends the entry that the reports wait for. Returns whether that must be tried again.
  bool append_digest();
  void send_responses();
  void expire_readers();
  void abort_requests(Verdict verdict);

 private:
  struct PendingReport {
    Requester requester;
    ReaderReport report;
    Duration deadline{};  // In running time.
    std::uint64_t round = 0;
    std::optional<LogIndex> digest_index;  // Is set by append_digest().
  };

  struct Leadership {
    std::uint64_t leadership_id = 0;
    ReaderTable table;
    ReaderTable::IdSums appended_id_sums;
    std::uint64_t table_id = 0;      // Is chosen at the first report.
    LogIndex digest_index = 0;       // Of the last entry with a digest.
    GroupTime digest_expiry_time{};  // Unlike running time, this counts a pause of the daemon.
    std::vector<PendingReport> reports;
  };

  // Creates or destroys leadership_, and returns whether it exists.
  bool check_leadership();
  void add_pending_report(const PendingReport& pending);
  void send_report_result(const Requester& requester) const;
  void update_charged_bytes();

  VolumeContext& context_;
  RaftNode& raft_;
  const Responder& responder_;
  std::unique_ptr<Leadership> leadership_;  // Once this replica leads and has applied its no-op.
  std::size_t charged_bytes_ = 0;
};

}  // namespace ramvol
