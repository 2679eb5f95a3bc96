#include "volume/readers/legacy/reader_registry.h"

namespace ramvol {
namespace {

// A successor continues the wait for missing readers from the last digest.
constexpr Duration kMissingDigestInterval = 200ms;
constexpr std::uint64_t kUnknownIdSum = UINT64_MAX;

// Shows the sessions to a writer of release 0.3.0 as if their readers had registered their files.
void add_session_streams(const SessionTable& sessions, Duration now, RegisteredStreams& streams) {
  const HoldListHeader header =
      sessions.list_holds({.write_index = 1, .first_inode_id = UINT64_MAX}, 0).header;
  streams.is_incomplete |=
      header.passed_index == 0 || (header.flags & HoldListHeader::kHasUnknownHolds) != 0;
  if (sessions.has_missing_readers()) {
    streams.all_ranges = streams.pinned_ranges = {{0, UINT64_MAX}};
    streams.max_report_age = kRegistrationDuration;
  }
  sessions.visit_files([&](const InodeHold& hold, Duration poll_time) {
    streams.all_ranges.push_back({hold.inode_id, hold.inode_id});
    if (hold.kind == HoldKind::kPinned && now - poll_time < kReaderLeaseDuration) {
      streams.pinned_ranges.push_back(streams.all_ranges.back());
      streams.max_report_age = std::max(streams.max_report_age, now - poll_time);
    }
  });
  for (StreamRanges* ranges : {&streams.all_ranges, &streams.pinned_ranges}) {
    *ranges = merge_ranges(std::move(*ranges), kMaxListedRangeCount);
  }
}

}  // namespace

ReaderDigest decode_reader_digest(const EntryHeader& header) {
  const auto values = std::bit_cast<std::array<std::uint64_t, 2>>(header.attachment_id);
  return {header.argument, values[0], std::bit_cast<GroupTime>(values[1]),
          header.stamp + ReaderTable::kDigestDuration};
}

ReaderDigest create_unknown_digest(const VolumeState& state) {
  const GroupTime expiry_time =
      state.reader_expiry_time - kAttachmentDuration + ReaderTable::kDigestDuration;
  return state.reader_expiry_time == GroupTime{}
             ? ReaderDigest{}
             : ReaderDigest{kUnknownIdSum, kUnknownIdSum, expiry_time, expiry_time};
}

bool ReaderRegistry::check_leadership() {
  const Leader* leader = raft_.get_leader();
  if (leadership_ &&
      (leader == nullptr || leader->get_leadership_id() != leadership_->leadership_id)) {
    abort_requests(Verdict::kNotLeader);
  }
  if (!leadership_ && leader != nullptr && leader->is_serving()) {
    const RaftState& state = raft_.get_state();
    const ReaderDigest digest = state.store.load_reader_digest();
    leadership_ = std::make_unique<Leadership>(Leadership{
        leader->get_leadership_id(),
        ReaderTable(digest, state.store.get_applied_index(), context_.raft.get_running_time()),
        {digest.id_sum, digest.missing_id_sum}});
  }
  return leadership_ != nullptr;
}

void ReaderRegistry::abort_requests(Verdict verdict) {
  if (const std::unique_ptr<Leadership> leadership = std::move(leadership_)) {
    for (const PendingReport& report : leadership->reports) {
      responder_.send_response(report.requester, verdict);
    }
  }
  update_charged_bytes();
}

void ReaderRegistry::update_charged_bytes() {
  context_.remove_waiting_bytes(charged_bytes_, charged_bytes_);
  if (leadership_) {
    context_.add_waiting_bytes(
        charged_bytes_,
        leadership_->table.get_heap_bytes() + leadership_->reports.size() * sizeof(PendingReport));
  }
}

void ReaderRegistry::send_stream_list(const Requester& requester, const SessionTable* sessions) {
  RAMVOL_CHECK(check_leadership());
  const Duration now = context_.raft.get_running_time();
  RegisteredStreams streams = leadership_->table.list_streams(now);
  if (sessions != nullptr) {
    add_session_streams(*sessions, now, streams);
  }
  responder_.send_response(requester, Verdict::kOk, encode_stream_list(streams));
}

bool ReaderRegistry::are_readers_current(const ReaderQuery& query) {
  return check_leadership() && leadership_->table.are_readers_current(query);
}

void ReaderRegistry::handle_report(const Requester& requester, Bytes trailer) {
  RAMVOL_CHECK(check_leadership());
  const auto report = consume_record<ReaderReport>(trailer);
  std::optional<StreamRanges> ranges = decode_ranges(trailer, kMaxReportRangeCount);
  const Duration now = context_.raft.get_running_time();
  if (leadership_->table_id == 0) {
    leadership_->table_id = context_.raft.runtime.generate_random() | 1;
  }
  if (!report || !ranges) {
    responder_.send_response(requester, Verdict::kInvalid);
  } else if (report->table_id != leadership_->table_id) {
    send_report_result(requester);
  } else if (context_.can_hold_request(charged_bytes_, sizeof(PendingReport) + trailer.size()) &&
             leadership_->table.record_report(
                 {requester.connection_id, requester.has_read_only_token}, *report,
                 std::move(*ranges), now)) {
    add_pending_report({requester, *report, now + volume_tuning::kReadTimeout,
                        raft_.get_state().read_rounds.request_round()});
  } else {
    responder_.send_response(requester, Verdict::kRetry);
  }
  update_charged_bytes();
}

// A reader sends a copy on each of two connections, and waits for no earlier report. So the table
// bounds their number.
void ReaderRegistry::add_pending_report(const PendingReport& pending) {
  std::vector<PendingReport>& reports = leadership_->reports;
  const auto has_same_reader = [&](const PendingReport& other) {
    return other.report.reader_id == pending.report.reader_id;
  };
  std::erase_if(reports, [&](const PendingReport& other) {
    return has_same_reader(other) && other.report.sequence < pending.report.sequence;
  });
  if (std::ranges::count_if(reports, has_same_reader) >= 2) {
    reports.erase(std::ranges::find_if(reports, has_same_reader));
  }
  reports.push_back(pending);
}

void ReaderRegistry::send_report_result(const Requester& requester) const {
  const ReaderReportResult result{leadership_->table_id,
                                  raft_.get_state().store.get_volume_state().last_write_index};
  responder_.send_response(requester, Verdict::kOk, get_record_bytes(result));
}

std::uint16_t ReaderRegistry::get_write_flags(const BatchView& batch) {
  if (!check_leadership() || !leadership_->table.has_registrations()) {
    return 0;
  }
  const ReaderTable& table = leadership_->table;
  bool is_registered = table.has_missing_readers();
  for (std::size_t index = 0; index < batch.get_operation_count() && !is_registered; ++index) {
    is_registered = table.has_stale_reader(batch.get_operation(index).extent.stream_id, UINT64_MAX);
  }
  return ClientResponse::kHasRegistrations |
         (is_registered ? ClientResponse::kHasRegisteredStream : 0) |
         (table.has_missing_readers() ? ClientResponse::kHasMissingReaders : 0);
}

void ReaderRegistry::add_digest(EntryHeader& header) {
  if (!check_leadership()) {
    return;
  }
  const GroupTime group_time = raft_.get_state().get_group_time();
  const ReaderDigest digest =
      leadership_->table.get_digest(context_.raft.get_running_time(), group_time);
  header.flags |= EntryHeader::kHasReaderDigest;
  header.argument = digest.id_sum;
  header.attachment_id = std::bit_cast<AttachmentId>(
      std::array{digest.missing_id_sum, std::bit_cast<std::uint64_t>(digest.missing_expiry_time)});
  leadership_->appended_id_sums = leadership_->table.get_id_sums();
  leadership_->digest_index = raft_.get_state().store.log.get_last_index() + 1;
  leadership_->digest_expiry_time =
      group_time + (digest.missing_id_sum != 0 ? kMissingDigestInterval : kRenewalInterval);
}

// create_unknown_digest() relies on an entry within kRenewalInterval before each answered report.
bool ReaderRegistry::append_digest() {
  if (!check_leadership()) {
    return false;
  }
  if (leadership_->table.get_id_sums() != leadership_->appended_id_sums ||
      ((!leadership_->reports.empty() || leadership_->table.has_missing_readers()) &&
       raft_.get_state().get_group_time() >= leadership_->digest_expiry_time)) {
    if (!raft_.get_leader()->can_append(0)) {
      return true;
    }
    EntryHeader header{.kind = EntryKind::kReaderRenewal};
    add_digest(header);
    raft_.get_leader()->append_entry(header, {}, {});
  }
  for (PendingReport& report : leadership_->reports) {
    report.digest_index = report.digest_index.value_or(leadership_->digest_index);
  }
  return false;
}

void ReaderRegistry::send_responses() {
  if (!check_leadership() || leadership_->reports.empty()) {
    return;
  }
  const Duration now = context_.raft.get_running_time();
  const LogIndex applied_index = raft_.get_state().store.get_applied_index();
  const std::uint64_t ready_round = raft_.get_state().read_rounds.get_ready_round(applied_index);
  std::erase_if(leadership_->reports, [&](const PendingReport& report) {
    const bool is_confirmed =
        report.round <= ready_round && report.digest_index && *report.digest_index <= applied_index;
    if (is_confirmed) {
      send_report_result(report.requester);
    } else if (now >= report.deadline) {
      responder_.send_response(report.requester, Verdict::kRetry);
    }
    return is_confirmed || now >= report.deadline;
  });
  update_charged_bytes();
}

void ReaderRegistry::expire_readers() {
  if (check_leadership() && !leadership_->table.is_empty()) {
    leadership_->table.expire_readers(context_.raft.get_running_time());
    leadership_->reports.shrink_to_fit();
    update_charged_bytes();
  }
}

}  // namespace ramvol
