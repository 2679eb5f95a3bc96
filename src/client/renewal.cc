#include "client/renewal.h"

#include "client/verdict_error.h"
#include "wire/volume_state.h"

namespace ramvol {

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
    state_ = {submit_time, channel.get_group_clock(), channel.get_route().configuration,
              state_.is_ended};
  }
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
                               std::shared_ptr<RenewalRecord> record)
    : dispatcher_(dispatcher),
      channel_(std::make_shared<Channel>(dispatcher, route)),
      grant_(grant),
      record_(std::move(record)) {}

void StandbyRenewer::renew_if_overdue() {
  constexpr Duration kStandbyInterval = kRenewalInterval + 500ms;
  const RenewalRecord::State state = record_->get_state();
  if (state.is_ended) {
    return;
  }
  const Time now = dispatcher_.get_runtime().get_time();
  const Duration age = now - state.submit_time;
  if (age >= kStandbyInterval && (age < kAttachmentDuration || !grant_.is_writer())) {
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
  dispatcher_.start_timer((age < kStandbyInterval ? state.submit_time : now) + kStandbyInterval,
                          [self = shared_from_this()] { self->renew_if_overdue(); });
}

}  // namespace ramvol
