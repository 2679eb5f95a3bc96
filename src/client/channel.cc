#include "client/channel.h"

#include <algorithm>
#include <vector>

#include "base/coverage.h"
#include "base/error.h"

namespace ramvol {
namespace {

constexpr Duration kMinRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 25ms;
constexpr std::size_t kMaxQueuedBytes = 8 * kMiB;  // On one connection, over all channels.

constexpr Duration kRenewalCheckInterval = 100ms;
constexpr Duration kMaxLeaderAnswerAge = 2s;

bool is_renewal(const Call& call) {
  return call.request.type == RequestType::kRenew || call.request.type == RequestType::kRenewReader;
}

// Checks the data of a read against the checksums that the replica has stored or computed.
bool is_reply_intact(const Call& call, const Reply& reply) {
  if (call.request.type != RequestType::kRead || reply.response.verdict != Verdict::kOk ||
      reply.response.has_flag(ClientResponse::kIsUnchanged)) {
    return true;
  }
  Bytes checksums = reply.trailer;
  Bytes data = reply.payload;
  bool is_intact = true;
  for (std::size_t index = 0; index < call.request.extent_count; ++index) {
    visit_pieces(load_record<Extent>(call.trailer, index), [&](const Piece& piece) {
      is_intact =
          is_intact && data.size() >= piece.length &&
          consume_record<std::uint32_t>(checksums) == compute_crc32c(data.first(piece.length));
      data = data.subspan(std::min(piece.length, data.size()));
    });
  }
  return is_intact && data.empty();
}

}  // namespace

Channel::Channel(Dispatcher& dispatcher, VolumeRoute route, ReplicaId pinned_id)
    : dispatcher_(dispatcher),
      id_(dispatcher.add_channel(*this)),
      route_(std::move(route)),
      is_pinned_(pinned_id != kNoReplica),
      selector_(dispatcher.get_runtime(), dispatcher.get_links(), route_.configuration),
      target_id_(is_pinned_ ? pinned_id : route_.leader_hint),
      is_target_lost_(route_.configuration.find_member(target_id_) == nullptr) {}

Channel::~Channel() { dispatcher_.remove_channel(id_, route_.volume_id); }

GroupTime Channel::estimate_group_time(Time now) const {
  return GroupTime(now.time_since_epoch() + group_time_offset_.value());
}

void Channel::submit_call(Call call) {
  const Duration now = dispatcher_.get_running_time();
  if (is_idle()) {
    progress_time_ = now;
    is_probe_due_ = is_target_lost_;
  }
  call.deadline = now + dispatcher_.get_options().operation_timeout;
  call.priority_time = now + kPriorityDelay;
  calls_.push_back(std::move(call));
  dispatcher_.activate_channel(id_);
}

Call* Channel::find_call(std::uint64_t call_id) {
  const std::uint64_t index = call_id - first_call_id_;
  return index < calls_.size() && calls_[index].callback ? &calls_[index] : nullptr;
}

void Channel::send_call(ConnectionId connection_id, const Member& member, CallTag tag,
                        const Call& call, std::uint8_t flags) {
  ClientRequest request = call.request;
  request.flags |= flags;
  request.tag = tag;
  request.volume_id = route_.volume_id;
  request.replica_id = member.replica_id;
  request.configuration_version = route_.configuration.version;
  absl::InlinedVector<Bytes, 8> payload;
  for (const auto& [extent, data] : call.batch.get_operations()) {
    if (data != nullptr) {
      payload.emplace_back(data, extent.length);
    }
  }
  dispatcher_.get_runtime().send(connection_id, FrameType::kClientRequest,
                                 {get_record_bytes(request), call.trailer}, payload);
}

const Member* Channel::find_usable_target() const {
  return is_target_lost_ || is_retry_pending_ ? nullptr
                                              : route_.configuration.find_member(target_id_);
}

bool Channel::start_transfer(const Member& member, Call& call) {
  auto transfer = dispatcher_.get_window(member.incarnation)
                      .start_transfer(window_sender_, get_transfer_bytes(call));
  if (transfer) {
    call.transfer = std::move(*transfer);
  }
  return transfer.has_value();
}

// A renewal may pass the writes before it, and applies once however often it arrives.
void Channel::send_late_renewals(Duration now) {
  const Member* target = find_usable_target();
  if (now < renewal_check_time_ || target == nullptr || is_holding_calls_) {
    return;
  }
  renewal_check_time_ = now + kRenewalCheckInterval;
  for (std::uint64_t call_id = first_call_id_; call_id < first_call_id_ + calls_.size();
       ++call_id) {
    Call* call = find_call(call_id);
    if (call == nullptr || !is_renewal(*call) || now < call->priority_time) {
      continue;
    }
    const ConnectionId connection_id = dispatcher_.get_priority_links().acquire_connection(*target);
    if (connection_id != kNoConnection) {
      mark_rare_branch("client.priority_renewal");
      call->priority_time = now + kPriorityDelay;
      call->first_send_time = call->first_send_time.value_or(dispatcher_.get_runtime().get_time());
      send_call(connection_id, *target, {id_, call_id, attempt_}, *call);
    }
  }
}

bool Channel::send_to_target(ConnectionId connection_id, const Member& target,
                             std::uint64_t call_id, Time now) {
  Call* call = find_call(call_id);
  if (call == nullptr || (is_holding_calls_ &&
                          (call->request.type != RequestType::kWrite || !call->first_send_time))) {
    return true;
  }
  if ((call->batch.get_payload_bytes() > 0 &&
       dispatcher_.get_runtime().get_queued_bytes(connection_id) >= kMaxQueuedBytes) ||
      !start_transfer(target, *call)) {
    return false;
  }
  send_call(connection_id, target, {id_, call_id, attempt_}, *call);
  call->first_send_time = call->first_send_time.value_or(now);
  return true;
}

bool Channel::send_calls(Time now) {
  const Member* target = route_.configuration.find_member(target_id_);
  if (target != nullptr && !is_target_lost_ && !is_pinned_ &&
      dispatcher_.get_links().has_failed(target->incarnation)) {
    lose_target();
  }
  if (std::exchange(is_probe_due_, false) && !is_pinned_) {
    send_probes();
  }
  next_unsent_id_ = std::max(next_unsent_id_, first_call_id_);
  target = find_usable_target();
  // Acquiring the connection makes the link expect an answer, so it waits for the first use.
  ConnectionId connection_id = kNoConnection;
  const auto acquire_connection = [&] {
    if (target != nullptr && connection_id == kNoConnection) {
      connection_id = dispatcher_.get_links().acquire_connection(*target);
    }
    return connection_id != kNoConnection;
  };
  if (!resent_read_ids_.empty() && acquire_connection()) {
    for (; !resent_read_ids_.empty(); resent_read_ids_.pop_front()) {
      if (!send_to_target(connection_id, *target, resent_read_ids_.front(), now)) {
        return false;
      }
    }
  }
  while (next_unsent_id_ < first_call_id_ + calls_.size()) {
    if (is_new_read(find_call(next_unsent_id_))) {
      if (selector_.check_survey(now)) {
        send_probes();
      }
      if (const Member* server = select_server(); server != nullptr) {
        if (!send_read_batch(*server, now)) {
          return false;
        }
        continue;
      }
    }
    if (!acquire_connection()) {
      break;
    }
    if (!send_to_target(connection_id, *target, next_unsent_id_, now)) {
      return false;
    }
    ++next_unsent_id_;
  }
  return true;
}

void Channel::finish_call(std::uint64_t call_id, const Result<Reply>& reply) {
  Call& stored_call = calls_[call_id - first_call_id_];
  remove_from_batch(stored_call);
  stored_call.transfer = {};
  const auto callback = std::exchange(stored_call.callback, nullptr);
  Call call = std::move(stored_call);
  while (!calls_.empty() && !calls_.front().callback) {
    calls_.pop_front();
    ++first_call_id_;
  }
  callback(call, reply);
}

void Channel::fail_calls(const Error& error, const std::function<bool(const Call&)>& predicate) {
  const auto self = shared_from_this();
  const std::uint64_t end_id = first_call_id_ + calls_.size();
  for (std::uint64_t call_id = first_call_id_; call_id < end_id; ++call_id) {
    if (const Call* call = find_call(call_id); call != nullptr && predicate(*call)) {
      finish_call(call_id, tl::unexpected(error));
    }
  }
}

void Channel::drop_calls() {
  const auto self = shared_from_this();
  std::exchange(calls_, {});
}

void Channel::handle_response(Reply reply) {
  const auto self = shared_from_this();
  const ClientResponse& response = reply.response;
  if (response.has_flag(ClientResponse::kHasConfiguration)) {
    const auto configuration = consume_configuration(reply.trailer);
    if (!configuration) {
      return;
    }
    update_route(*configuration);
  }
  if (response.raft_term != RaftTerm{}) {  // It comes from a replica, not only from its node.
    const Duration offset = response.group_time.time_since_epoch() -
                            dispatcher_.get_runtime().get_time().time_since_epoch();
    group_time_offset_ = std::max(group_time_offset_.value_or(offset), offset);
  }
  if (response.replica_id == target_id_) {
    is_leader_congested_ = response.has_flag(ClientResponse::kIsCongested);
  }
  if (is_batch_tag(response.tag)) {
    handle_batch_response(reply);
    return;
  }
  if (response.tag.call_id == kProbeCallId) {
    handle_probe_response(response);
    return;
  }
  const Call* call = find_call(response.tag.call_id);
  if (call == nullptr) {
    return;
  }
  // The reply is later than the submission. A larger offset comes from a fast local clock, and
  // would let a delayed renewal count from its arrival.
  if (call->request.type == RequestType::kRenew && response.verdict == Verdict::kOk) {
    group_time_offset_ =
        std::min(group_time_offset_, std::optional(response.group_time.time_since_epoch() -
                                                   call->submit_time.time_since_epoch()));
  }
  if (is_final(*call, reply)) {
    accept_reply(*call, reply);
  } else if (response.tag.attempt == attempt_) {
    mark_rare_branch("client.retry");
    rewind_calls();
    is_target_lost_ |= is_misdirected(response);
    schedule_retry();
  }
}

bool Channel::is_misdirected(const ClientResponse& response) const {
  return !is_pinned_ &&
         (response.verdict == Verdict::kNotLeader || response.verdict == Verdict::kNoReplica);
}

bool Channel::is_final(const Call& call, const Reply& reply) const {
  return !is_misdirected(reply.response) && reply.response.verdict != Verdict::kRetry &&
         is_reply_intact(call, reply);
}

// Answers of other replicas must not hide that the target is silent.
void Channel::accept_reply(const Call& call, const Reply& reply) {
  const ClientResponse& response = reply.response;
  const bool is_oldest = &call == &calls_.front();
  if (is_oldest || response.replica_id == target_id_) {
    progress_time_ = leader_answer_time_ = dispatcher_.get_running_time();
    retry_delay_ = {};
  }
  if (is_oldest && call.request.type == RequestType::kWrite &&
      (response.verdict == Verdict::kOk || response.verdict == Verdict::kNoSpace)) {
    write_verdict_time_ = progress_time_;
  }
  call.transfer.record_acknowledgement();
  finish_call(response.tag.call_id, reply);
}

void Channel::rewind_calls() {
  resend_batches([](const ReadBatch&) { return true; });
  resent_read_ids_.clear();
  for (Call& call : calls_) {
    call.transfer = {};
  }
  ++attempt_;
  next_unsent_id_ = first_call_id_;
  dispatcher_.activate_channel(id_);
}

// Resends, or probes until a leader answers, after a delay that grows while nothing completes.
void Channel::schedule_retry() {
  if (std::exchange(is_retry_pending_, true)) {
    return;
  }
  const Time time = dispatcher_.get_runtime().get_time() + retry_delay_;
  retry_delay_ = std::clamp(retry_delay_ * 2, kMinRetryDelay, kMaxRetryDelay);
  dispatcher_.start_timer(time, [weak_self = weak_from_this()] {
    const auto self = weak_self.lock();
    if (self && std::exchange(self->is_retry_pending_, false) && !self->is_idle()) {
      self->is_probe_due_ |= self->is_target_lost_;
      self->dispatcher_.activate_channel(self->id_);
      if (self->is_target_lost_ && self->retry_delay_ < kMaxRetryDelay) {
        self->schedule_retry();
      }
    }
  });
}

// A leader without a quorum steps down, so its answers show that the group is available.
bool Channel::has_backpressure(Duration now) const {
  const auto is_congested = [&](const Member& member) {
    return (window_sender_.is_waiting() &&
            dispatcher_.get_window(member.incarnation).is_congested()) ||
           dispatcher_.get_links().is_congested(member.incarnation);
  };
  return !is_holding_calls_ && !is_target_lost_ &&
         now - leader_answer_time_ < kMaxLeaderAnswerAge &&
         (is_leader_congested_ ||
          std::ranges::any_of(route_.configuration.get_members(), is_congested));
}

void Channel::tick() {
  const auto self = shared_from_this();
  const Duration now = dispatcher_.get_running_time();
  const Duration stall_time = now - progress_time_;
  if (has_backpressure(now)) {
    backpressure_end_time_ = now + dispatcher_.get_options().operation_timeout * 3 / 4;
  }
  if (std::max(calls_.front().deadline, backpressure_end_time_) <= now) {
    // A write does not time out while the writes before it are getting their verdicts.
    const bool is_advancing =
        now - write_verdict_time_ < dispatcher_.get_options().operation_timeout;
    fail_calls(describe_outage(), [&](const Call& call) {
      return call.deadline <= now && !(is_advancing && call.request.type == RequestType::kWrite);
    });
    if (is_idle()) {
      return;
    }
  }
  if (is_target_lost_ || (stall_time >= kStallTime && now >= probe_time_)) {
    probe_time_ = now + kMaxProbeInterval;  // An answer shortens it.
    is_probe_due_ = is_probe_unanswered_ = true;
    dispatcher_.activate_channel(id_);
  }
  check_batch_timeouts(now);
  send_late_renewals(now);
  if (stall_time >= (is_target_lost_ ? kStallTime : kMaxProbeInterval) && now >= locate_time_ &&
      !is_pinned_) {
    locate_volume();
  }
}

}  // namespace ramvol
