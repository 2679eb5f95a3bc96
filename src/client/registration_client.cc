#include "client/registration_client.h"

#include "client/verdict_error.h"

namespace ramvol {

void RegistrationClient::record_write_response(const ClientResponse& response) {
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

Duration RegistrationClient::get_spent_time() const {
  return channel_ && !channel_->is_idle()
             ? std::min(attachment_channel_->get_stall_time(), kReaderLeaseDuration)
             : Duration::zero();
}

void RegistrationClient::submit_call(RequestType type, std::initializer_list<Bytes> trailer,
                                     Callback<Reply> callback) {
  const VolumeRoute& route = attachment_channel_->get_route();
  if (!channel_) {
    channel_ = std::make_shared<Channel>(dispatcher_, route);
  }
  channel_->update_route(route.configuration);
  Call call{{.type = type}};
  for (const Bytes part : trailer) {
    append_bytes(call.trailer, part);
  }
  call.callback = [self = shared_from_this(), callback = std::move(callback)](
                      const Call& /*call*/, const Result<Reply>& reply) {
    const bool is_unsupported = reply && (reply->response.verdict == Verdict::kInvalid ||
                                          reply->response.verdict == Verdict::kDenied);
    callback(is_unsupported ? Reply{} : check_verdict(self->channel_->get_route(), reply));
  };
  channel_->submit_call(std::move(call));
}

void RegistrationClient::report_files(StreamRanges ranges, LogIndex current_index,
                                      bool renews_lease,
                                      Callback<std::optional<LogIndex>> callback) {
  Runtime& runtime = dispatcher_.get_runtime();
  const Time now = runtime.get_time();
  if (report_.reader_id == 0) {
    report_.reader_id = runtime.generate_random();
  }
  if (ranges.empty()) {
    digest_expiry_time_ = {};
  }
  ++report_.sequence;
  report_.current_index = current_index;
  report_.renews_lease = renews_lease ? 1 : 0;
  report_.is_in_digest = now < digest_expiry_time_ ? 1 : 0;
  auto handle_reply = [=, this, callback = std::move(callback)](const Result<Reply>& reply) {
    Bytes trailer = reply ? reply->trailer : Bytes();
    const auto result = consume_record<ReaderReportResult>(trailer);
    if (!result) {
      callback(reply.map([](const Reply&) { return std::optional<LogIndex>(); }));
    } else if (std::exchange(report_.table_id, result->table_id) != result->table_id) {
      report_files(ranges, current_index, renews_lease, callback);
    } else {
      if (renews_lease && !ranges.empty()) {
        digest_expiry_time_ = now + kReaderPageTimeout;
      }
      callback(result->last_write_index);
    }
  };
  submit_call(RequestType::kReportFiles,
              {get_record_bytes(report_), std::as_bytes(std::span(ranges))},
              std::move(handle_reply));
}

void RegistrationClient::await_readers(const ReaderQuery& query, Callback<bool> callback) {
  submit_call(RequestType::kAwaitReaders, {get_record_bytes(query)},
              [callback = std::move(callback)](const Result<Reply>& reply) {
                callback(reply.map([](const Reply& ok) {
                  return !ok.response.has_flag(ClientResponse::kIsUnchanged);
                }));
              });
}

void RegistrationClient::list_registered_streams(Callback<RegisteredStreams> callback) {
  submit_call(RequestType::kListRegisteredStreams, {},
              [callback = std::move(callback)](const Result<Reply>& reply) {
                callback(reply.map([](const Reply& ok) {
                  return decode_stream_list(ok.trailer).value_or(RegisteredStreams());
                }));
              });
}

}  // namespace ramvol
