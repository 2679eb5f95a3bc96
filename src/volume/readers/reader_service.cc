#include "volume/readers/reader_service.h"

#include "base/feature_level.h"

namespace ramvol {
namespace {

// Below the silence after which a client's link reconnects.
constexpr Duration kQueryTimeout = 750ms;
// A new leader keeps no HoldQuery for this long. Otherwise a series of restarts, each of which
// drops the query, would let the writer's call time out although the group serves.
constexpr Duration kPromptAnswerDuration = 150ms;
constexpr std::size_t kMaxPendingQueryCount = 4096;
// A reader has two polls in flight, and can send a copy of each on its control connection.
constexpr std::size_t kMaxPendingPollCount = 4;

}  // namespace

bool ReaderService::check_leadership() {
  const Leader* leader = raft_.get_leader();
  if (leadership_ &&
      (leader == nullptr || leader->get_leadership_id() != leadership_->leadership_id)) {
    abort_requests(Verdict::kNotLeader);
  }
  if (!leadership_ && leader != nullptr && leader->is_serving()) {
    const RaftState& state = raft_.get_state();
    const Duration now = context_.raft.get_running_time();
    const ReaderDigest digest = state.store.load_reader_digest();
    const bool has_digest_readers =
        digest.id_sum != 0 && state.get_group_time() < digest.expiry_time;
    leadership_ = std::make_unique<Leadership>(Leadership{
        leader->get_leadership_id(),
        SessionTable(state.store.sessions.get_records(), state.store.get_applied_index(), now),
        has_digest_readers ? now + kReaderLeaseDuration : now, now});
  }
  return leadership_ != nullptr;
}

void ReaderService::abort_requests(Verdict verdict) {
  if (const std::unique_ptr<Leadership> leadership = std::move(leadership_)) {
    for (const auto& [reader_id, pending] : leadership->polls) {
      responder_.send_response(pending.requester, verdict);
    }
    for (const auto& pending : leadership->reader_queries) {
      responder_.send_response(pending.requester, verdict);
    }
    for (const auto& pending : leadership->hold_queries) {
      responder_.send_response(pending.requester, verdict);
    }
  }
  update_charged_bytes();
}

void ReaderService::update_charged_bytes() {
  context_.set_reader_bytes(charged_bytes_, leadership_ ? leadership_->table.get_heap_bytes() +
                                                              (leadership_->polls.size() +
                                                               leadership_->reader_queries.size() +
                                                               leadership_->hold_queries.size()) *
                                                                  sizeof(PendingPoll)
                                                        : 0);
}

void ReaderService::handle_request(const Requester& requester, const ClientRequest& request,
                                   Bytes trailer) {
  if (!check_leadership()) {
    return responder_.send_response(
        requester, raft_.get_leader() != nullptr ? Verdict::kRetry : Verdict::kNotLeader);
  }
  if (leadership_->table_id == 0) {
    leadership_->table_id = context_.raft.runtime.generate_random() | kMinSessionTableId;
  }
  leadership_->needs_check = true;
  if (request.type == RequestType::kAwaitReaders) {
    handle_reader_query(requester, trailer);
  } else if (get_volume_state().feature_level < kReaderSessionFeatureLevel) {
    // This leader may be deposed, and the client may have the level from its successor.
    responder_.send_response(requester, Verdict::kRetry);
  } else if (request.type == RequestType::kPollSession) {
    handle_poll(requester, trailer);
  } else if (request.type == RequestType::kListHolds) {
    handle_hold_query(requester, trailer);
  } else {
    answer_obsolete_request(requester, request);
  }
  update_charged_bytes();
}

// A client of release 0.4.0 sends these requests until any response shows it the group's level. Its
// writer then discards the list. Release 0.3.0 would take kInvalid for an answer of an older
// daemon, and continue without protecting its readers.
void ReaderService::answer_obsolete_request(const Requester& requester,
                                            const ClientRequest& request) const {
  constexpr std::array<std::uint64_t, 3> kEmptyStreamList{};
  constexpr std::uint64_t kListOmitsSessions = 1;  // Release 0.3.0 sends 0.
  if (request.type == RequestType::kListRegisteredStreams &&
      request.argument == kListOmitsSessions) {
    responder_.send_response(requester, Verdict::kOk, get_record_bytes(kEmptyStreamList));
  } else {
    responder_.send_response(requester, Verdict::kBusy, to_bytes(kOldClientNotice));
  }
}

void ReaderService::handle_poll(const Requester& requester, Bytes trailer) {
  const auto poll = consume_record<SessionPoll>(trailer);
  const auto registrations = decode_records<InodeRegistration>(trailer, kMaxPollRegistrationCount);
  const Duration now = context_.raft.get_running_time();
  if (!poll || !registrations || poll->sequence == 0) {
    responder_.send_response(requester, Verdict::kInvalid);
  } else if (get_volume_state().is_retired != 0) {
    responder_.send_response(requester, Verdict::kRetired);
  } else if (poll->table_id != leadership_->table_id) {
    send_poll_result(requester, SessionPollResult::State::kLive);
  } else if (!context_.can_hold_reader(charged_bytes_, sizeof(PendingPoll) + trailer.size())) {
    responder_.send_response(requester, Verdict::kRetry);
  } else if (leadership_->table.record_poll(
                 {requester.connection_id, requester.has_read_only_token}, *poll, *registrations,
                 get_volume_state().last_write_index, now)) {
    leadership_->needs_renewal = true;
    add_pending_poll(
        poll->reader_id,
        {requester, poll->known_position, raft_.get_state().read_rounds.request_round(),
         now + volume_tuning::kReadTimeout, poll->has_flag(SessionPoll::kMayWait)});
  } else {
    send_poll_result(requester, SessionPollResult::State::kRefused);
  }
}

// A new poll ends the wait of the reader's earlier ones.
void ReaderService::add_pending_poll(std::uint64_t reader_id, const PendingPoll& pending) {
  const auto [first, end] = leadership_->polls.equal_range(reader_id);
  std::size_t poll_count = 0;
  for (auto entry = first; entry != end; ++entry, ++poll_count) {
    entry->second.may_wait = false;
  }
  if (poll_count == kMaxPendingPollCount) {
    responder_.send_response(first->second.requester, Verdict::kRetry);
    leadership_->polls.erase(first);
  }
  leadership_->polls.emplace(reader_id, pending);
}

void ReaderService::handle_reader_query(const Requester& requester, Bytes trailer) {
  auto query = consume_record<ReaderQuery>(trailer);
  if (!query) {
    responder_.send_response(requester, Verdict::kInvalid);
  } else if (query->write_index <= get_volume_state().applied_index &&
             leadership_->reader_queries.size() < kMaxPendingQueryCount) {
    // The entry that answered a repeated write is no write, so no reader would report its index.
    query->write_index = std::min(query->write_index, get_volume_state().last_write_index);
    leadership_->reader_queries.push_back(
        {requester, *query, context_.raft.get_running_time() + kQueryTimeout});
  } else {
    responder_.send_response(requester, Verdict::kRetry);
  }
}

void ReaderService::handle_hold_query(const Requester& requester, Bytes trailer) {
  const auto query = consume_record<HoldQuery>(trailer);
  if (!query) {
    responder_.send_response(requester, Verdict::kInvalid);
  } else if (query->write_index > get_volume_state().applied_index ||
             leadership_->hold_queries.size() >= kMaxPendingQueryCount) {
    responder_.send_response(requester, Verdict::kRetry);
  } else if (query->is_urgent == 0) {
    send_holds(requester, *query, /*is_confirmed=*/false);
  } else {
    const Duration now = context_.raft.get_running_time();
    const bool may_wait = now >= leadership_->start_time + kPromptAnswerDuration;
    leadership_->hold_queries.push_back(
        {requester, *query, may_wait ? now + kQueryTimeout : now, ++leadership_->hold_round});
  }
}

std::uint16_t ReaderService::handle_applied_batch(const BatchView& batch) {
  if (!check_leadership()) {
    return 0;
  }
  std::uint16_t flags = 0;
  if (context_.raft.get_running_time() < leadership_->digest_expiry_time) {
    flags = ClientResponse::kHasRegistrations | ClientResponse::kHasRegisteredStream |
            ClientResponse::kHasMissingReaders;
  }
  SessionTable& table = leadership_->table;
  flags |= table.is_empty() ? 0 : ClientResponse::kHasSessions;
  if (!table.has_registrations()) {
    return flags;
  }
  flags |= ClientResponse::kHasRegistrations;
  flags |= table.has_missing_readers() ? ClientResponse::kHasMissingReaders : 0;
  for (std::size_t index = 0; index < batch.get_operation_count(); ++index) {
    if (!table.check_readers(
            {batch.get_operation(index).extent.stream_id, get_volume_state().last_write_index})) {
      flags |= ClientResponse::kHasRegisteredStream;
      leadership_->needs_check = true;
    }
  }
  return flags;
}

bool ReaderService::append_entries() {
  if (!check_leadership() || leadership_->table.is_empty()) {
    return false;
  }
  Leader& leader = *raft_.get_leader();
  const bool is_complete = leadership_->table.append_records([&](const SessionRecord& record) {
    return leader.can_append(0)
               ? std::optional(leader.append_entry({.kind = EntryKind::kReaderSession},
                                                   get_record_bytes(record), {}))
               : std::nullopt;
  });
  return !append_renewal() || !is_complete;
}

// Polls keep a volume with a ttl alive. Returns false if the log has no space for the entry.
bool ReaderService::append_renewal() {
  const VolumeState& state = get_volume_state();
  if (leadership_->needs_renewal && leadership_->renewal_index <= state.applied_index &&
      state.reader_expiry_time - raft_.get_state().get_group_time() <=
          kAttachmentDuration - kRenewalInterval) {
    if (!raft_.get_leader()->can_append(0)) {
      return false;
    }
    leadership_->renewal_index =
        raft_.get_leader()->append_entry({.kind = EntryKind::kReaderRenewal}, {}, {});
  }
  leadership_->needs_renewal = false;
  return true;
}

void ReaderService::send_responses() {
  if (check_leadership() && leadership_->needs_check) {
    const Duration now = context_.raft.get_running_time();
    leadership_->table.record_applied_index(get_volume_state().applied_index, now);
    answer_queries(now);
    leadership_->needs_check = answer_polls(now) || leadership_->table.has_ending_sessions();
    update_charged_bytes();
  }
}

void ReaderService::answer_queries(Duration now) {
  SessionTable& table = leadership_->table;
  std::erase_if(leadership_->reader_queries, [&](const auto& pending) {
    const bool is_current =
        table.check_readers(pending.query) && now >= leadership_->digest_expiry_time;
    if (is_current || now >= pending.deadline) {
      responder_.send_response(pending.requester, Verdict::kOk, {}, {},
                               is_current ? 0 : ClientResponse::kIsUnchanged);
    }
    return is_current || now >= pending.deadline;
  });
  std::erase_if(leadership_->hold_queries, [&](const auto& pending) {
    const LogIndex write_index =
        std::min(pending.query.write_index, get_volume_state().last_write_index);
    const bool is_confirmed = table.check_holds({write_index, pending.hold_round}, now);
    if (is_confirmed || now >= pending.deadline) {
      send_holds(pending.requester, pending.query, is_confirmed);
    }
    return is_confirmed || now >= pending.deadline;
  });
}

bool ReaderService::answer_polls(Duration now) {
  const std::uint64_t ready_round =
      raft_.get_state().read_rounds.get_ready_round(get_volume_state().applied_index);
  bool has_unconfirmed_poll = false;
  std::erase_if(leadership_->polls, [&](const auto& entry) {
    const auto& [reader_id, pending] = entry;
    const auto state =
        pending.round <= ready_round ? leadership_->table.find_state(reader_id) : std::nullopt;
    if (!state && now < pending.deadline) {
      has_unconfirmed_poll = true;
      return false;
    }
    if (state == SessionPollResult::State::kLive && pending.may_wait &&
        !leadership_->table.needs_notice(reader_id, pending.known_position)) {
      return false;
    }
    state ? send_poll_result(pending.requester, *state)
          : responder_.send_response(pending.requester, Verdict::kRetry);
    return true;
  });
  return has_unconfirmed_poll;
}

void ReaderService::send_poll_result(const Requester& requester,
                                     SessionPollResult::State state) const {
  const SessionPollResult result{
      leadership_->table_id, state, {get_volume_state().last_write_index, leadership_->hold_round}};
  responder_.send_response(requester, Verdict::kOk, get_record_bytes(result));
}

void ReaderService::send_holds(const Requester& requester, const HoldQuery& query,
                               bool is_confirmed) const {
  auto [header, holds] = leadership_->table.list_holds(query, get_volume_state().last_write_index);
  header.flags |= is_confirmed ? HoldListHeader::kIsConfirmed : 0;
  BodyBuffer trailer;
  append_bytes(trailer, get_record_bytes(header));
  append_bytes(trailer, std::as_bytes(std::span(holds)));
  responder_.send_response(requester, Verdict::kOk, trailer);
}

void ReaderService::handle_heartbeat() {
  if (!check_leadership()) {
    return;
  }
  leadership_->table.expire_sessions(
      context_.raft.get_running_time(),
      [&flow = context_.raft.flow](ConnectionId id) { return flow.has_connection(id); });
  for (auto& [reader_id, pending] : leadership_->polls) {
    pending.may_wait = false;
  }
  leadership_->reader_queries.shrink_to_fit();
  leadership_->hold_queries.shrink_to_fit();
  leadership_->needs_check = true;
}

}  // namespace ramvol
