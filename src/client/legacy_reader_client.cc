#include "client/legacy_reader_client.h"

#include "base/tuning.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kLegacyTableId = kMinSessionTableId - 1;
// The time that a reader is given from a lookup to its report, and from a close to its report.
constexpr Duration kReportDelay = 50ms;

}  // namespace

void LegacyReaderClient::poll_session(const SessionPoll& poll,
                                      std::span<const InodeRegistration> registrations,
                                      Callback<SessionPollResult> callback) {
  if (poll.table_id != kLegacyTableId) {
    channel_->get_dispatcher().post_task(
        [callback = std::move(callback)] { callback(SessionPollResult{kLegacyTableId}); });
    return;
  }
  for (const auto& [inode_id, flags] : registrations) {
    if ((flags & (InodeRegistration::kIsOpen | InodeRegistration::kIsHeldOrphan)) != 0) {
      file_ids_.insert(inode_id);
    } else {
      file_ids_.erase(inode_id);
    }
  }
  if (poll.has_flag(SessionPoll::kEndsSession)) {
    file_ids_.clear();
  }
  polls_.push_back({poll, std::move(callback)});
  if (polls_.size() == 1) {
    send_report();
  } else {
    channel_->get_dispatcher().post_task([self = shared_from_this()] {
      if (self->polls_.size() > 1) {
        self->end_wait();
      }
    });
  }
}

void LegacyReaderClient::end_registration() {
  if (report_.reader_id != 0 && !file_ids_.empty()) {
    poll_session({.table_id = kLegacyTableId, .flags = SessionPoll::kEndsSession}, {},
                 [](const Result<SessionPollResult>& /*result*/) {});
  }
}

void LegacyReaderClient::send_report() {
  const SessionPoll& poll = polls_.front().poll;
  const Time now = channel_->get_time();
  std::vector<StreamRange> ranges;
  for (const std::uint64_t inode_id : file_ids_) {
    ranges.push_back({inode_id, inode_id});
  }
  ranges = merge_ranges(std::move(ranges), kMaxReportRangeCount);
  if (report_.reader_id == 0) {
    report_.reader_id = channel_->get_dispatcher().get_runtime().generate_random();
  }
  if (ranges.empty()) {
    digest_expiry_time_ = {};
  }
  ++report_.sequence;
  report_.current_index = poll.current_index;
  report_.renews_lease = poll.has_flag(SessionPoll::kRenewsLease) ? 1 : 0;
  report_.is_in_digest = now < digest_expiry_time_ ? 1 : 0;
  Call call{{.type = RequestType::kReportFiles}};
  call.is_duplicated = !ranges.empty();
  channel_->submit_call(
      std::move(call), {get_record_bytes(report_), std::as_bytes(std::span(ranges))},
      std::bind_front(&LegacyReaderClient::handle_report_reply, shared_from_this(), now,
                      report_.renews_lease != 0 && !ranges.empty()));
}

void LegacyReaderClient::handle_report_reply(Time send_time, bool has_lease,
                                             const Result<Reply>& reply) {
  Bytes trailer = reply ? reply->trailer : Bytes();
  const auto result = consume_record<ReaderReportResult>(trailer);
  if (!result) {
    complete_poll(reply ? channel_->make_malformed_error(RequestType::kReportFiles)
                        : tl::unexpected(reply.error()));
    return;
  }
  if (std::exchange(report_.table_id, result->table_id) != result->table_id) {
    send_report();
    return;
  }
  if (has_lease) {
    digest_expiry_time_ = send_time + kReaderPageTimeout;
  }
  write_index_ = std::max(write_index_, result->last_write_index);
  if (polls_.size() > 1 || !polls_.front().poll.has_flag(SessionPoll::kMayWait)) {
    complete_poll({});
    return;
  }
  is_waiting_ = true;
  Dispatcher& dispatcher = channel_->get_dispatcher();
  wait_timer_id_ = dispatcher.start_timer(send_time + kReaderPollDuration,
                                          [self = shared_from_this()] { self->end_wait(); });
  if (!file_ids_.empty()) {
    watch_timer_id_ =
        dispatcher.start_timer(watch_time_, [self = shared_from_this()] { self->send_watch(); });
  }
}

void LegacyReaderClient::send_watch() {
  Call call{
      {.argument = polls_.front().poll.known_position.write_index, .type = RequestType::kWatch}};
  call.wait_duration = kReaderPollDuration;
  channel_->submit_call(std::move(call), {}, [self = shared_from_this()](Result<Reply> notice) {
    if (notice) {
      const Duration delay = consume_record<Duration>(notice->trailer).value_or(kMaxWatchDelay);
      self->watch_time_ = self->channel_->get_time() +
                          std::clamp(delay, client_tuning::kMinWatchDelay, kMaxWatchDelay);
      self->write_index_ = std::max(self->write_index_, notice->response.log_index);
      self->end_wait();
    }
  });
}

void LegacyReaderClient::end_wait() {
  if (std::exchange(is_waiting_, false)) {
    channel_->get_dispatcher().cancel_timer(watch_timer_id_);
    channel_->get_dispatcher().cancel_timer(wait_timer_id_);
    channel_->cancel_calls(RequestType::kWatch);
    complete_poll({});
  }
}

// The next poll fails too: another timeout would exceed the 10 s of its callers.
void LegacyReaderClient::complete_poll(const Result<void>& result) {
  if (!result) {
    for (const PendingPoll& pending : std::exchange(polls_, {})) {
      pending.callback(tl::unexpected(result.error()));
    }
    return;
  }
  const Callback<SessionPollResult> callback = std::move(polls_.front().callback);
  polls_.pop_front();
  if (!polls_.empty()) {
    send_report();
  }
  callback(SessionPollResult{.table_id = kLegacyTableId, .position = {write_index_}});
}

void LegacyReaderClient::add_holds(ReaderHolds holds, Callback<ReaderHolds> callback) {
  auto handle_reply = [this, self = shared_from_this(), send_time = channel_->get_time(),
                       holds = std::move(holds),
                       callback = std::move(callback)](const Result<Reply>& reply) mutable {
    const auto streams = decode_stream_list(reply ? reply->trailer : Bytes());
    if (!streams) {
      callback(reply ? channel_->make_malformed_error(RequestType::kListRegisteredStreams)
                     : tl::unexpected(reply.error()));
      return;
    }
    for (const auto& [first_id, last_id] : streams->all_ranges) {
      holds.ranges.push_back({first_id, last_id, HoldKind::kRevocable});
    }
    for (const auto& [first_id, last_id] : streams->pinned_ranges) {
      holds.ranges.push_back({first_id, last_id, HoldKind::kPinned});
    }
    Time report_time = send_time - streams->max_report_age;
    // The leader's clock omits its stalls, so an age that has grown can be too low for a dead
    // reader.
    if (std::exchange(max_report_age_, streams->max_report_age) < streams->max_report_age) {
      report_time -= kReaderLeaseDuration;
    }
    holds.has_unknown_holds |= streams->is_incomplete;
    holds.confirmation_time = std::min(holds.confirmation_time, report_time);
    holds.max_store_time = send_time - kReportDelay;
    holds.expiry_time = send_time + kReportDelay;
    callback(std::move(holds));
  };
  channel_->submit_call(
      {{.argument = kListOmitsSessions, .type = RequestType::kListRegisteredStreams}}, {},
      std::move(handle_reply));
}

}  // namespace ramvol
