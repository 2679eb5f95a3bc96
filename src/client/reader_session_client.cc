#include "client/reader_session_client.h"

#include "base/error.h"

namespace ramvol {

void ReaderSessionClient::record_write_response(const ClientResponse& response) {
  const auto record_flag = [&](std::uint16_t flag, LogIndex& index) {
    index = std::max(index, (response.reader_flags & flag) != 0 ? response.log_index : 0);
  };
  if (response.reader_flags != 0 || response.has_flag(ClientResponse::kHasReaders)) {
    flagged_writes_.has_readers = std::max(flagged_writes_.has_readers, response.log_index);
  }
  record_flag(ClientResponse::kHasRegistrations, flagged_writes_.has_registrations);
  record_flag(ClientResponse::kHasRegisteredStream, flagged_writes_.has_registered_stream);
  record_flag(ClientResponse::kHasMissingReaders, flagged_writes_.has_missing_readers);
}

std::uint64_t ReaderSessionClient::generate_reader_id() {
  return channel_->get_dispatcher().get_runtime().generate_random();
}

void ReaderSessionClient::poll_session(const SessionPoll& poll,
                                       std::span<const InodeRegistration> registrations,
                                       bool has_open_files, Callback<SessionPollResult> callback) {
  Call call{{.type = RequestType::kPollSession}};
  call.wait_duration = poll.has_flag(SessionPoll::kMayWait) ? kReaderPollDuration : 0s;
  call.is_duplicated = has_open_files;
  channel_->submit_call(
      std::move(call), {get_record_bytes(poll), std::as_bytes(registrations)},
      [self = shared_from_this(), poll, callback = std::move(callback)](Result<Reply> reply) {
        callback(reply.and_then(
            std::bind_front(&ReaderSessionClient::handle_poll_reply, self.get(), poll)));
      });
}

Result<SessionPollResult> ReaderSessionClient::handle_poll_reply(const SessionPoll& poll,
                                                                 Reply reply) {
  const auto result = consume_record<SessionPollResult>(reply.trailer);
  if (!result) {
    return channel_->make_malformed_error(RequestType::kPollSession);
  }
  if (result->table_id == poll.table_id && result->state == SessionPollResult::State::kLive) {
    polling_end_time_ = channel_->get_time() + 2 * kReaderPollDuration;
  }
  return *result;
}

// Each channel has one poll that the leader keeps.
std::shared_ptr<ReadLeaseIo> ReaderSessionClient::create_read_lease(LeaseListener& listener) {
  auto lease = std::make_shared<ReadLease>(channel_->create_sibling(), listener);
  read_leases_.push_back(lease);
  return lease;
}

void ReaderSessionClient::close_read_leases() {
  for (const std::weak_ptr<ReadLease>& weak_lease : std::exchange(read_leases_, {})) {
    if (const auto lease = weak_lease.lock()) {
      lease->close();
    }
  }
}

void ReaderSessionClient::await_readers(const ReaderQuery& query, Callback<bool> callback) {
  channel_->submit_call({{.type = RequestType::kAwaitReaders}}, {get_record_bytes(query)},
                        [callback = std::move(callback)](const Result<Reply>& reply) {
                          callback(reply.map([](const Reply& ok) {
                            return !ok.response.has_flag(ClientResponse::kIsUnchanged);
                          }));
                        });
}

void ReaderSessionClient::list_holds(const HoldQuery& query, Callback<ReaderHolds> callback) {
  list_session_holds(query,
                     {.passed_index = query.write_index, .confirmation_time = channel_->get_time()},
                     callback);
}

// A reader never gains a hold on an orphan that it has passed, so the parts need no common
// snapshot.
void ReaderSessionClient::list_session_holds(const HoldQuery& query, ReaderHolds holds,
                                             const Callback<ReaderHolds>& callback) {
  auto handle_reply = [=, this, self = shared_from_this(),
                       holds = std::move(holds)](Result<Reply> reply) mutable {
    Bytes trailer = reply ? reply->trailer : Bytes();
    const auto header = consume_record<HoldListHeader>(trailer);
    const auto records = decode_records<InodeHold>(trailer, kMaxListedHoldCount);
    if (!header || !records) {
      callback(reply ? channel_->make_malformed_error(RequestType::kListHolds)
                     : tl::unexpected(reply.error()));
      return;
    }
    holds.inodes.insert(holds.inodes.end(), records->begin(), records->end());
    holds.passed_index = std::min(holds.passed_index, header->passed_index);
    holds.has_unknown_holds |= (header->flags & HoldListHeader::kHasUnknownHolds) != 0;
    if (query.first_inode_id == 0 && (header->flags & HoldListHeader::kIsConfirmed) == 0) {
      holds.confirmation_time = {};
    }
    if (records->size() == kMaxListedHoldCount && records->back().inode_id != UINT64_MAX) {
      list_session_holds({query.write_index, records->back().inode_id + 1}, std::move(holds),
                         callback);
    } else {
      callback(std::move(holds));
    }
  };
  channel_->submit_call({{.type = RequestType::kListHolds}}, {get_record_bytes(query)},
                        std::move(handle_reply));
}

}  // namespace ramvol
