#include "client/session.h"

#include "base/coverage.h"
#include "base/error.h"
#include "base/tuning.h"
#include "client/verdict_error.h"
#include "wire/volume_state.h"

namespace ramvol {
namespace {

// Only a write that was sent has an unknown outcome. The requests after it are never sent.
Error convert_to_refusal(const Error& end_error) {
  if (end_error.code != ErrorCode::kUnknownOutcome) {
    return end_error;
  }
  return {ErrorCode::kExpired,
          "the request was not sent, because of an earlier error: " + format_error(end_error)};
}

RequestType get_release_request_type(ReleaseAction action) {
  return action == ReleaseAction::kKeep     ? RequestType::kRelease
         : action == ReleaseAction::kRetire ? RequestType::kRetireByHolder
                                            : RequestType::kSealByHolder;
}

}  // namespace

Session::Session(Dispatcher& dispatcher, std::shared_ptr<Channel> channel, const Grant& grant,
                 LayerReader layers)
    : dispatcher_(dispatcher),
      channel_(std::move(channel)),
      grant_(grant),
      layers_(std::move(layers)),
      has_readers_(grant.has_readers) {
  renewal_record_->record_renewal(grant.send_time, *channel_);
  update_deadline();
}

void Session::update_deadline() {
  if (is_writer()) {
    deadline_ = renewal_record_->get_state().submit_time + kAttachmentDuration;
  }
}

AttachmentInfo Session::get_info() const {
  const VolumeRoute& route = channel_->get_route();
  return {route.name, route.parameters.kind, route.parameters.size_bytes,
          get_value(grant_.writer_term)};
}

ClientRequest Session::create_request(RequestType type) const {
  return {.writer_term = grant_.writer_term, .attachment_id = grant_.attachment_id, .type = type};
}

Result<void> Session::check_attachment() {
  const Time now = dispatcher_.get_runtime().get_time();
  if (!end_error_ && now >= deadline_) {
    update_deadline();
  }
  if (!end_error_ && now >= deadline_ && !dispatcher_.get_options().skips_deadline_check) {
    mark_rare_branch("client.deadline_passed");
    const std::string cause = channel_->has_outage()
                                  ? "because " + format_error(channel_->describe_outage())
                                  : "as happens when the process is paused; attach again";
    end_attachment({ErrorCode::kExpired,
                    fmt::format("the attachment to volume \"{}\" (writer_term={}) has lapsed: it "
                                "was not renewed for {} s, {}",
                                channel_->get_route().name, grant_.writer_term,
                                to_seconds(kAttachmentDuration), cause)});
  }
  return end_error_ ? Result<void>(tl::unexpected(*end_error_)) : Result<void>();
}

Duration Session::estimate_volume_time() {
  const Time now = dispatcher_.get_runtime().get_time();
  return is_writer() ? channel_->get_group_clock().estimate_time(now).time_since_epoch()
                     : Duration::zero();
}

Duration Session::get_remaining_time() {
  return is_writer() && !end_error_ && !is_released_
             ? std::max(deadline_ - dispatcher_.get_runtime().get_time(), Duration::zero())
             : Duration::zero();
}

Result<void> Session::check_usable() {
  if (is_released_) {
    return make_error(ErrorCode::kExpired,
                      "the attachment to volume \"{}\" was released; attach again",
                      channel_->get_route().name);
  }
  return check_attachment().map_error(convert_to_refusal);
}

// A write that was in flight at the lapse can end without a verdict later, which replaces the
// cause.
void Session::end_attachment(const Error& error) {
  if (end_error_) {
    end_error_ = combine_results(tl::unexpected(*end_error_), tl::unexpected(error)).error();
    return;
  }
  end_error_ = error;
  stop_renewal();
  channel_->hold_calls();
  dispatcher_.post_task([self = shared_from_this()] {
    const Error refusal = convert_to_refusal(*self->end_error_);
    for (PendingWrite& write : self->writes_) {
      if (write.call) {
        write.call.reset();
        write.result = tl::unexpected(refusal);
      }
    }
    self->channel_->fail_calls(refusal,
                               [](const Call& call) { return !outlives_attachment(call); });
    self->deliver_results();
  });
}

// Attachments that a client began together get random phases, so that they do not renew in one
// burst.
void Session::start_renewal() {
  renewal_time_ = grant_.send_time + grant_.get_renewal_interval();
  if (dispatcher_.get_channel_count() > 1) {
    renewal_time_ -= Duration(dispatcher_.get_runtime().generate_random() %
                              grant_.get_renewal_interval().count());
  }
  start_timer(renewal_time_);
}

void Session::start_standby_renewal(Dispatcher& dispatcher) {
  const bool may_use_node = is_sealed_ && !is_writer() &&
                            feature_level_ >= kNodeRenewalFeatureLevel &&
                            !dispatcher.get_options().local_node_addresses.empty();
  std::make_shared<StandbyRenewer>(dispatcher, channel_->get_route(), grant_, renewal_record_,
                                   may_use_node)
      ->renew_if_overdue();
}

void Session::stop_renewal() {
  dispatcher_.cancel_timer(timer_id_);
  node_renewer_.reset();
  direct_renewer_.reset();
  renewal_record_->record_end();
}

void Session::start_timer(Time time) {
  dispatcher_.cancel_timer(timer_id_);
  timer_id_ = dispatcher_.start_timer(time, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->handle_timer();
    }
  });
}

// A renewal does not wait for the previous one, whose answer can take seconds on a lossy link.
void Session::handle_timer() {
  if (!check_attachment()) {
    return;
  }
  const Time now = dispatcher_.get_runtime().get_time();
  if (now >= renewal_time_) {
    renewal_time_ = now + grant_.get_renewal_interval();
    submit_renewal(now);
  }
  if (!node_renewer_) {
    start_timer(deadline_ > now ? std::min(renewal_time_, deadline_) : renewal_time_);
  }
}

void Session::renew_sealed_volume(Time now) {
  if (!direct_renewer_) {
    direct_renewer_ = std::make_shared<DirectRenewer>(dispatcher_, channel_);
  }
  if (std::max(feature_level_, direct_renewer_->get_feature_level()) >= kNodeRenewalFeatureLevel &&
      !dispatcher_.get_options().local_node_addresses.empty()) {
    node_renewer_ =
        std::make_shared<NodeRenewer>(dispatcher_, channel_, renewal_record_, direct_renewer_);
    return node_renewer_->handle_timer();
  }
  direct_renewer_->start_renewals(renewal_record_->get_state().submit_time);
  renewal_record_->record_renewal(now, *channel_);  // The standby is only for a blocked thread.
}

void Session::submit_renewal(Time now) {
  if (readers_->is_polling()) {
    renewal_record_->record_renewal(now, *channel_);
    return;
  }
  if (is_sealed_ && !is_writer()) {
    return renew_sealed_volume(now);
  }
  renewal_record_->record_attempt(now);
  Call call = create_renewal(grant_, channel_->get_group_clock(), now);
  call.callback = [weak_self = weak_from_this()](const Call& renewal, const Result<Reply>& reply) {
    if (const auto self = weak_self.lock()) {
      self->handle_renewal_reply(renewal, reply);
    }
  };
  channel_->submit_call(std::move(call));
}

// The group counts the renewal from the estimate that it carries, so the client does too.
void Session::handle_renewal_reply(const Call& call, const Result<Reply>& reply) {
  const auto checked_reply = check_verdict(channel_->get_route(), reply);
  if (end_error_) {
    return;
  }
  if (checked_reply) {
    has_readers_ = checked_reply->response.has_flag(ClientResponse::kHasReaders);
    is_sealed_ |= checked_reply->response.has_flag(ClientResponse::kIsSealed);
    feature_level_ = checked_reply->response.feature_level;
    renewal_record_->record_renewal(call.submit_time, *channel_);
    update_deadline();
  } else if (is_writer() && checked_reply.error().code != ErrorCode::kNoQuorum) {
    end_attachment(checked_reply.error());
  }
}

Result<void> Session::validate_extent(const Extent& extent) const {
  const VolumeRoute& route = channel_->get_route();
  if (is_inside_volume(route.parameters, extent)) {
    return {};
  }
  const bool is_block = route.parameters.kind == VolumeKind::kBlock;
  return make_error(ErrorCode::kInvalidArgument,
                    "extent with stream_id={} offset={} length={} is outside volume \"{}\", {} {} "
                    "bytes",
                    extent.stream_id, extent.offset, extent.length, route.name,
                    is_block ? "which has only stream 0 of" : "whose streams end at",
                    is_block ? route.parameters.size_bytes : kMaxStreamBytes);
}

Result<Call> Session::prepare_write(WriteBatch batch) {
  if (!is_writer()) {
    return make_error(ErrorCode::kReadOnly, "volume \"{}\" is attached for reading only",
                      channel_->get_route().name);
  }
  RAMVOL_RETURN_IF_ERROR(check_usable());
  for (const WriteBatch::Operation& operation : batch.get_operations()) {
    RAMVOL_RETURN_IF_ERROR(validate_extent(operation.extent));
  }
  auto body = encode_batch(batch);
  RAMVOL_RETURN_IF_ERROR(body);
  Call call{create_request(RequestType::kWrite), std::move(*body)};
  call.request.argument = ++last_sequence_;
  call.request.extent_count = static_cast<std::uint16_t>(batch.get_operations().size());
  if (batch.depends_on_previous) {
    call.request.flags = ClientRequest::kDependsOnPrevious;
  }
  call.batch = std::move(batch);
  return call;
}

void Session::write_async(WriteBatch batch, Callback<WriteResult> callback) {
  batch.depends_on_previous &= !writes_.empty();
  submit_write(std::move(batch), std::move(callback));
}

void Session::submit_write(WriteBatch batch, Callback<WriteResult> callback) {
  auto call = prepare_write(std::move(batch));
  PendingWrite& write = writes_.emplace_back();
  write.callback = std::move(callback);
  if (call) {
    write.call = std::move(*call);
    fill_pipeline();
  } else {
    write.result = tl::unexpected(call.error());
    post_delivery();
  }
}

// The group remembers kVerdictWindow verdicts, so no more batches than that may lack theirs.
void Session::fill_pipeline() {
  next_unsent_write_id_ = std::max(next_unsent_write_id_, first_write_id_);
  const std::uint64_t end_id = first_write_id_ + std::min(writes_.size(), kVerdictWindow);
  for (; next_unsent_write_id_ < end_id && in_flight_bytes_ < client_tuning::kMaxInFlightBytes &&
         !end_error_;
       ++next_unsent_write_id_) {
    std::optional<Call>& call = writes_[next_unsent_write_id_ - first_write_id_].call;
    if (!call) {
      continue;
    }
    in_flight_bytes_ += call->batch.get_payload_bytes();
    call->callback = [self = shared_from_this(), write_id = next_unsent_write_id_](
                         const Call& write, const Result<Reply>& reply) {
      self->handle_write_reply(write_id, write, reply);
    };
    call->spent_time = readers_->get_spent_time();
    channel_->submit_call(std::move(*call));
    call.reset();
  }
}

void Session::handle_write_reply(std::uint64_t write_id, const Call& call,
                                 const Result<Reply>& reply) {
  in_flight_bytes_ -= call.batch.get_payload_bytes();
  if (reply) {
    readers_->record_write_response(reply->response);
  }
  Result<WriteResult> result = check_verdict(channel_->get_route(), reply).map([](const Reply& ok) {
    return WriteResult{ok.response.log_index, ok.response.used_bytes};
  });
  if (!reply && call.first_send_time) {
    mark_rare_branch("client.unknown_outcome");
    result = make_error(ErrorCode::kUnknownOutcome,
                        "a write may or may not be applied, and the attachment has ended: {}",
                        format_error(reply.error()));
  }
  if (!result && result.error().code != ErrorCode::kNoSpace) {
    end_attachment(result.error());
  }
  writes_[write_id - first_write_id_].result = std::move(result);
  deliver_results();
}

void Session::post_delivery() {
  dispatcher_.post_task([self = shared_from_this()] { self->deliver_results(); });
}

void Session::deliver_results() {
  while (!writes_.empty() && writes_.front().result) {
    const Callback<WriteResult> callback = std::move(writes_.front().callback);
    Result<WriteResult> result = std::move(*writes_.front().result);
    writes_.pop_front();
    ++first_write_id_;
    callback(std::move(result));
  }
  fill_pipeline();
  if (writes_.empty() && !release_callbacks_.empty()) {
    advance_release();
  }
}

Result<Call> Session::prepare_read(const ReadRequest& request) {
  RAMVOL_RETURN_IF_ERROR(check_usable());
  Call call{create_request(RequestType::kRead)};
  std::uint64_t total_bytes = 0;
  for (const Extent& extent : request.extents) {
    RAMVOL_RETURN_IF_ERROR(validate_extent(extent));
    total_bytes += extent.length;
    if (request.extents.size() > kMaxBatchExtents || total_bytes > kMaxBatchBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "read with extent_count={} and at least {} bytes exceeds the limit of {} "
                        "extents and {} bytes; split it",
                        request.extents.size(), total_bytes, kMaxBatchExtents, kMaxBatchBytes);
    }
    append_bytes(call.trailer, get_record_bytes(extent));
  }
  call.request.extent_count = static_cast<std::uint16_t>(request.extents.size());
  call.is_bulk = request.is_prefetch;
  if (request.unchanged_since_index) {
    call.request.flags = ClientRequest::kIsConditional;
    call.request.argument = *request.unchanged_since_index;
  }
  return call;
}

void Session::post_read_error(const Error& error, Callback<ReadResult> callback) {
  dispatcher_.post_task(
      [callback = std::move(callback), error] { callback(tl::unexpected(error)); });
}

// A read without extents only asks for the state of the group.
bool Session::may_use_node_cache(const Call& read) const {
  return read.request.flags == 0 && read.request.extent_count > 0;
}

void Session::read_layer_async(std::size_t layer_index, ReadRequest request,
                               Callback<ReadResult> callback) {
  auto call = prepare_read(request);
  if (layer_index >= layers_.get_count()) {
    call = make_error(ErrorCode::kInvalidArgument, "volume \"{}\" has no layer_index={}",
                      channel_->get_route().name, layer_index);
  }
  if (call) {
    const bool is_cacheable_read = may_use_node_cache(*call);
    layers_.submit_read(layer_index, std::move(*call), is_cacheable_read, std::move(callback));
  } else {
    post_read_error(call.error(), std::move(callback));
  }
}

void Session::read_since_async(ReadRequest request, std::optional<std::uint64_t> min_log_index,
                               Callback<ReadResult> callback) {
  auto call = prepare_read(request);
  if (!call) {
    post_read_error(call.error(), std::move(callback));
    return;
  }
  if (min_log_index) {
    call->min_log_index = std::max(*min_log_index, sealed_index_);
  }
  call->spent_time = is_writer() ? readers_->get_spent_time() : Duration::zero();
  // A confirmed read shows the latest log index and a deletion at once, so it needs the group.
  const bool uses_node_cache =
      sealed_index_ > 0 && min_log_index && *min_log_index <= sealed_index_ && !is_writer() &&
      may_use_node_cache(*call) && dispatcher_.get_node_cache().is_usable(*channel_);
  ReadCache::Copy copy;
  if (!uses_node_cache && is_cacheable(*call)) {
    copy = dispatcher_.get_read_cache().find_pages(channel_->get_route().volume_id, call->trailer);
  }
  if (page_lease_ &&
      page_lease_->is_current(copy, request.extents, dispatcher_.get_runtime().get_time())) {
    return post_leased_read(std::move(*call), std::move(copy), std::move(callback));
  }
  if (!copy.pages.empty()) {
    call->request.flags = ClientRequest::kIsConditional | ClientRequest::kComparesPages;
    call->request.argument = copy.log_index;
  }
  call->callback = [self = shared_from_this(), copy = std::move(copy),
                    callback = std::move(callback)](const Call& read, const Result<Reply>& reply) {
    self->handle_read_reply(read, reply, copy, callback);
  };
  if (uses_node_cache) {
    dispatcher_.get_node_cache().submit_read(channel_, std::move(*call));
  } else {
    channel_->submit_call(std::move(*call));
  }
}

void Session::post_leased_read(Call call, ReadCache::Copy copy, Callback<ReadResult> callback) {
  mark_rare_branch("client.leased_read");
  dispatcher_.post_task([extents = std::move(call.trailer), copy = std::move(copy),
                         last_result = last_read_result_, callback = std::move(callback)] {
    std::vector<std::byte> buffer;
    callback(ReadResult{copy.log_index, last_result.used_bytes, /*is_unchanged=*/false,
                        last_result.is_sealed, copy.get_data(extents, buffer)});
  });
}

// The caller of a conditional read has its own copy.
bool Session::is_cacheable(const Call& call) const {
  return channel_->get_route().parameters.kind == VolumeKind::kBlock &&
         call.request.flags != ClientRequest::kIsConditional;
}

void Session::handle_read_reply(const Call& call, const Result<Reply>& reply,
                                const ReadCache::Copy& copy, const Callback<ReadResult>& callback) {
  const VolumeRoute& route = channel_->get_route();
  if (!reply || reply->response.verdict != Verdict::kOk) {
    const Error error = check_verdict(route, reply).error();
    if (error.code == ErrorCode::kExpired && is_writer()) {
      end_attachment(error);
    }
    callback(tl::unexpected(error));
    return;
  }
  const ClientResponse& response = reply->response;
  ReadResult result{response.log_index, response.used_bytes,
                    response.has_flag(ClientResponse::kIsUnchanged),
                    response.has_flag(ClientResponse::kIsSealed), reply->payload};
  if (result.is_sealed) {
    result.log_index = sealed_index_ = std::max(sealed_index_, response.log_index);
  }
  last_read_result_ = {.used_bytes = result.used_bytes, .is_sealed = result.is_sealed};
  std::vector<std::byte> buffer;
  if (result.is_unchanged && !copy.pages.empty()) {
    mark_rare_branch("client.cached_read");
    result.is_unchanged = false;
    result.data = copy.get_data(call.trailer, buffer);
    if (page_lease_) {
      dispatcher_.get_read_cache().confirm_pages(route.volume_id, call.trailer, copy,
                                                 result.log_index);
    }
  } else if (!result.is_unchanged && is_cacheable(call)) {
    dispatcher_.get_read_cache().offer_pages(route.volume_id, call.trailer, result.data,
                                             result.log_index);
  }
  callback(result);
}

void Session::release_with_action(ReleaseAction action, Callback<void> callback) {
  if (!std::exchange(is_released_, true)) {
    release_action_ = action;
  }
  release_callbacks_.push_back(std::move(callback));
  post_delivery();
}

// The group may count from a grant or renewal that arrived late, or that has passed a write which
// then timed out. That would keep a successor waiting.
void Session::send_late_release() {
  channel_->submit_call({.request = create_request(RequestType::kRelease),
                         .callback = [channel = channel_](const Call&, const Result<Reply>&) {}});
}

// The release of an attachment that has already ended does not wait: its group may be unreachable.
void Session::advance_release() {
  if (!std::exchange(has_started_release_, true)) {
    const Result<void> status = check_attachment();
    end_error_ = end_error_.value_or(check_usable().error());
    stop_renewal();
    if (page_lease_) {  // A lease that is left to expire would delay the writer.
      page_lease_->end_lease([self = shared_from_this()] {
        self->release_result_.emplace();
        self->advance_release();
      });
    } else if (!is_writer() || !status) {
      release_result_ = status;
      if (is_writer() && (dispatcher_.get_runtime().get_time() >= deadline_ ||
                          status.error().code == ErrorCode::kUnknownOutcome)) {
        send_late_release();
      }
    } else {
      Call call{create_request(get_release_request_type(release_action_))};
      call.request.argument = release_action_ == ReleaseAction::kSealWithoutLayers ? 1 : 0;
      call.callback = [self = shared_from_this()](const Call& release, const Result<Reply>& reply) {
        self->release_result_ = check_final_verdict(self->channel_->get_route(), release, reply);
        self->advance_release();
      };
      channel_->submit_call(std::move(call));
    }
  }
  if (release_result_) {
    for (const Callback<void>& callback : std::exchange(release_callbacks_, {})) {
      callback(*release_result_);
    }
  }
}

}  // namespace ramvol
