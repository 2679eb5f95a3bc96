#include "client/read_lease.h"

#include "base/coverage.h"

namespace ramvol {
namespace {

// A series of short uses then needs only one pair of log entries.
constexpr Duration kIdleLeaseDuration = 2s;
constexpr Duration kLeaseRetryDelay = 1s;

}  // namespace

void ReadLease::close() {
  if (channel_) {
    dispatcher_.cancel_timer(timer_id_);
    has_ended_ = true;
    holder_id_.reset();
    expiry_time_.reset();
    channel_.reset();
  }
}

void ReadLease::lease_volume() {
  if (!has_ended_) {
    volume_time_ = get_time();
    schedule_poll(get_time());
  }
}

void ReadLease::add_stream(std::uint64_t stream_id) {
  if (!has_ended_ && !is_full() && stream_sequences_.try_emplace(stream_id, sequence_ + 1).second &&
      !covers_volume()) {
    has_new_stream_ = true;
    schedule_poll(get_time());
  }
}

bool ReadLease::covers_stream(std::uint64_t stream_id) const {
  const auto entry = stream_sequences_.find(stream_id);
  return covers_volume() ||
         (entry != stream_sequences_.end() && entry->second <= covered_sequence_);
}

bool ReadLease::is_unavailable() const { return has_failed_ || has_ended_; }

bool ReadLease::needs_volume() const {
  return (volume_time_ && get_time() >= *volume_time_) ||
         stream_sequences_.size() > kMaxLeasedStreamCount;
}

void ReadLease::end_lease(std::function<void()> callback) {
  if (!channel_) {
    return;
  }
  has_ended_ = true;
  dispatcher_.cancel_timer(timer_id_);
  holder_id_ ? send_end(std::move(callback)) : dispatcher_.post_task(std::move(callback));
}

void ReadLease::send_end(std::function<void()> callback) {
  const LeasePoll poll{*std::exchange(holder_id_, std::nullopt), ++sequence_,
                       LeasePoll::kEndsLease};
  expiry_time_.reset();
  granted_expiry_time_ = {};
  volume_sequence_ = kNoSequence;
  active_poll_count_ = 0;
  channel_->submit_call({{.type = RequestType::kPollLease}}, {get_record_bytes(poll)},
                        [callback = std::move(callback)](const Result<Reply>&) { callback(); });
}

void ReadLease::schedule_poll(Time time) {
  dispatcher_.cancel_timer(timer_id_);
  timer_id_ = dispatcher_.start_timer(time, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->send_due_poll();
    }
  });
}

// While the listener drops a copy, a poll would only get the same notice again.
void ReadLease::send_due_poll() {
  const Time now = get_time();
  const bool has_streams = needs_volume() || !stream_sequences_.empty();
  if (has_streams) {
    idle_end_time_ = now + kIdleLeaseDuration;
  }
  if (has_ended_ || active_poll_count_ > (has_new_stream_ ? 1 : 0) ||
      (awaits_listener_ && !has_new_stream_)) {
    return;
  }
  if (now >= idle_end_time_) {
    if (holder_id_) {
      send_end([] {});
    }
    schedule_poll(volume_time_.value_or(kNever));
  } else if (now < retry_time_) {
    schedule_poll(retry_time_);
  } else {
    send_poll();
  }
}

void ReadLease::send_poll() {
  const Time now = get_time();
  if (!holder_id_) {
    holder_id_ = dispatcher_.get_runtime().generate_random();
  }
  LeasePoll poll{.holder_id = *holder_id_,
                 .sequence = ++sequence_,
                 .send_time = now,
                 .raft_term = raft_term_,
                 .dropped_index = dropped_index_};
  std::vector<std::uint64_t> stream_ids;
  if (needs_volume()) {
    volume_sequence_ = std::min(volume_sequence_, sequence_);
    poll.flags = LeasePoll::kCoversVolume;
    poll.followed_streams = volume_time_ ? listener_.get_followed_streams() : StreamInterval();
  } else {
    volume_sequence_ = kNoSequence;
    for (const auto& [stream_id, sequence] : stream_sequences_) {
      stream_ids.push_back(stream_id);
    }
  }
  Call call{{.type = RequestType::kPollLease}};
  if (!std::exchange(has_new_stream_, false) && covers_volume() == needs_volume() &&
      covered_sequence_ == answered_sequence_ &&
      granted_expiry_time_ - now > 2 * kReaderPollDuration) {
    poll.flags |= LeasePoll::kMayWait;
  }
  call.wait_duration = kReaderPollDuration;
  call.is_duplicated = true;
  ++active_poll_count_;
  channel_->submit_call(std::move(call),
                        {get_record_bytes(poll), std::as_bytes(std::span(stream_ids))},
                        [weak_self = weak_from_this(), poll](const Result<Reply>& reply) {
                          const auto self = weak_self.lock();
                          if (self && self->holder_id_ == poll.holder_id) {
                            self->handle_reply(poll, reply);
                          }
                        });
}

void ReadLease::handle_reply(const LeasePoll& poll, const Result<Reply>& reply) {
  --active_poll_count_;
  if (!reply || !handle_notice(poll, *reply)) {
    has_failed_ = true;
    retry_time_ = get_time() + kLeaseRetryDelay;
  }
  send_due_poll();
}

bool ReadLease::handle_notice(const LeasePoll& poll, Reply reply) {
  const auto notice = consume_record<LeaseNotice>(reply.trailer);
  if (!notice || notice->has_flag(LeaseNotice::kIsRefused) ||
      notice->granted_send_time > get_time() ||
      notice->change_count > reply.trailer.size() / sizeof(LeasedChange)) {
    return false;
  }
  const RaftTerm raft_term = reply.response.raft_term;
  if (raft_term < raft_term_) {  // A later leader relies on the changes that it has named.
    mark_rare_branch("client.notice_of_deposed_leader");
    retry_time_ = get_time() + client_tuning::kTickInterval;
    return true;
  }
  if (poll.sequence < answered_sequence_) {
    return true;
  }
  const std::size_t change_bytes = notice->change_count * sizeof(LeasedChange);
  const std::vector<LeasedChange> changes =
      *decode_records<LeasedChange>(reply.trailer.first(change_bytes), notice->change_count);
  LeaseListener::Notice listener_notice{
      .replaces_changes = std::exchange(raft_term_, raft_term) != raft_term,
      .has_unnamed_changes = notice->has_flag(LeaseNotice::kHasUnnamedChanges),
      .last_index = notice->last_index,
      .changes = changes,
      .payload = reply.payload.empty() ? reply.trailer.subspan(change_bytes) : reply.payload};
  if (listener_notice.replaces_changes) {
    min_index_ = noticed_index_ = dropped_index_ = 0;
  }
  if (notice->base_index > noticed_index_) {
    min_index_ = notice->base_index;
  }
  noticed_index_ = std::max(noticed_index_, notice->last_index);
  answered_sequence_ = poll.sequence;
  if (notice->has_flag(LeaseNotice::kCoversStreams)) {
    covered_sequence_ = poll.sequence;
  }
  has_failed_ = false;
  record_grant(*notice, listener_notice);
  awaits_listener_ = !listener_.handle_notice(listener_notice);
  if (!awaits_listener_) {
    acknowledge_notice();
  }
  return true;
}

// During a lapse the leader may have committed changes of a copy that is outside the process.
void ReadLease::record_grant(const LeaseNotice& notice, LeaseListener::Notice& changes) {
  const Time now = get_time();
  is_revoked_ = notice.has_flag(LeaseNotice::kIsRevoked);
  if (is_revoked_ && volume_time_ && now >= *volume_time_) {
    volume_time_ = now + kLeaseRevocationDuration;
  }
  if (!notice.has_flag(LeaseNotice::kGrantsLease)) {
    return;
  }
  granted_expiry_time_ =
      std::max(granted_expiry_time_, notice.granted_send_time + kHolderLeaseDuration);
  if (now < expiry_time_.value_or(Time{})) {
    expiry_time_ = granted_expiry_time_;
  } else {
    changes.has_unnamed_changes = true;
  }
}

void ReadLease::acknowledge_notice() {
  dropped_index_ = noticed_index_;
  if (holder_id_ && granted_expiry_time_ != Time{}) {
    expiry_time_ = granted_expiry_time_;
  }
  if (std::exchange(awaits_listener_, false) && !has_ended_) {
    send_due_poll();
  }
}

}  // namespace ramvol
