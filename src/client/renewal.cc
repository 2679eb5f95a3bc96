#include "client/renewal.h"

#include <algorithm>

#include "client/node_renewer.h"
#include "client/verdict_error.h"
#include "wire/volume_state.h"

namespace ramvol {
namespace {

constexpr Duration kMaxSessionDelay = 500ms;
constexpr Duration kStandbyInterval = kRenewalInterval + kMaxSessionDelay;
// A thread may start each renewal in time, and still run too rarely to complete a reconnection.
constexpr Duration kUrgentStandbyAge = 2 * kStandbyInterval;

}  // namespace

Call create_renewal(const Grant& grant, const GroupClock& group_clock, Time now) {
  Call call{{.writer_term = grant.writer_term,
             .attachment_id = grant.attachment_id,
             .type = grant.is_writer() ? RequestType::kRenew : RequestType::kRenewReader}};
  if (grant.is_writer()) {
    call.request.argument = group_clock.estimate_time(now).time_since_epoch().count();
    append_bytes(call.trailer, get_record_bytes(now - grant.send_time));
  }
  call.submit_time = now;
  return call;
}

void RenewalRecord::record_renewal(Time submit_time, const Channel& channel) {
  const std::scoped_lock lock(mutex_);
  if (submit_time >= state_.submit_time) {
    state_.submit_time = submit_time;
    state_.group_clock = channel.get_group_clock();
    state_.configuration = channel.get_route().configuration;
  }
}

void RenewalRecord::record_attempt(Time now, bool is_node_late) {
  const std::scoped_lock lock(mutex_);
  state_.attempt_time = now;
  state_.is_node_late = is_node_late;
}

void RenewalRecord::record_end() {
  const std::scoped_lock lock(mutex_);
  state_.is_ended = true;
}

RenewalRecord::State RenewalRecord::get_state() const {
  const std::scoped_lock lock(mutex_);
  return state_;
}

StandbyRenewer::StandbyRenewer(Dispatcher& dispatcher, const VolumeRoute& route, const Grant& grant,
                               std::shared_ptr<RenewalRecord> record, bool may_use_node)
    : dispatcher_(dispatcher),
      channel_(std::make_shared<Channel>(dispatcher, route)),
      grant_(grant),
      record_(std::move(record)),
      may_use_node_(may_use_node) {}

void StandbyRenewer::renew_if_overdue() {
  const RenewalRecord::State state = record_->get_state();
  if (state.is_ended) {
    return;
  }
  const Time now = dispatcher_.get_runtime().get_time();
  const Time late_time = state.attempt_time + grant_.get_renewal_interval() + kMaxSessionDelay;
  Time next_time = std::clamp(late_time, state.submit_time + kStandbyInterval,
                              state.submit_time + kUrgentStandbyAge);
  if (now < next_time) {
    node_renewer_.reset();
  } else if (may_use_node_ && !state.is_node_late) {
    start_node_renewer(state);
    next_time = now + kMaxSessionDelay;
  } else {
    submit_renewal(state, now);
    next_time = now + kStandbyInterval;
  }
  dispatcher_.start_timer(next_time, [self = shared_from_this()] { self->renew_if_overdue(); });
}

void StandbyRenewer::submit_renewal(const RenewalRecord::State& state, Time now) {
  if (grant_.is_writer() && now - state.submit_time >= kAttachmentDuration) {
    return;
  }
  // The channel has been idle, and the two clocks may have drifted apart since.
  channel_->set_group_clock(state.group_clock);
  channel_->update_route(state.configuration);
  Call call = create_renewal(grant_, state.group_clock, now);
  call.callback = [self = shared_from_this()](const Call& renewal, const Result<Reply>& reply) {
    if (check_verdict(self->channel_->get_route(), reply)) {
      self->record_->record_renewal(renewal.submit_time, *self->channel_);
    }
  };
  channel_->submit_call(std::move(call));
}

// It has a record of its own, so that `record_` shows when the Session runs again.
void StandbyRenewer::start_node_renewer(const RenewalRecord::State& state) {
  if (node_renewer_) {
    return;
  }
  channel_->update_route(state.configuration);
  const auto record = std::make_shared<RenewalRecord>();
  record->record_renewal(state.submit_time, *channel_);
  node_renewer_ = std::make_shared<NodeRenewer>(
      dispatcher_, channel_, record, std::make_shared<DirectRenewer>(dispatcher_, channel_));
  node_renewer_->handle_timer();
}

}  // namespace ramvol
