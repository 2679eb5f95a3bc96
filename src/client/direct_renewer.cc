#include "client/direct_renewer.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/verdict_error.h"
#include "wire/volume_state.h"

namespace ramvol {
namespace {

// Three voters get their turn within one attachment, which is all the time after an outage.
constexpr Duration kRenewalConnectTimeout = 1500ms;
constexpr Duration kRenewalAnswerTimeout = 2500ms;
// Before the next path, in the first round and in later ones. A round with one silent voter, which
// is tried twice, then takes at most 9 s.
constexpr Duration kMaxFirstPathDelay = 400ms;
constexpr Duration kMaxPathDelay = 1s;
constexpr std::size_t kFirstRoundFailureCount = 4;
// A restart closes the connections of all readers at once. Each reconnects at a random time before
// its latest renewal has this age.
constexpr Duration kMaxReconnectAge = 6s;
// A call on the channel tries all paths at once, and looks up the route. It is the last resort
// before a known ttl starts. Otherwise it is only for a volume that has moved or is deleted.
constexpr Duration kUrgentCallAge = 5s;
constexpr Duration kRouteCallInterval = 20s;

}  // namespace

void DirectRenewer::start_renewals(Time confirmed_time) {
  if (is_volume_deleted_ || std::exchange(is_running_, true)) {
    return;
  }
  confirmed_time_ = std::max(confirmed_time_, confirmed_time);
  call_time_ = runtime_.get_time();
  send_renewal();
}

void DirectRenewer::stop_renewals() {
  is_running_ = false;
  failure_count_ = 0;
  dispatcher_.cancel_timer(timer_id_);
  close_connection();
}

void DirectRenewer::start_timer(Duration delay, void (DirectRenewer::*handler)()) {
  dispatcher_.cancel_timer(timer_id_);
  timer_id_ =
      dispatcher_.start_timer(runtime_.get_time() + delay, [weak_self = weak_from_this(), handler] {
        if (const auto self = weak_self.lock()) {
          (self.get()->*handler)();
        }
      });
}

Duration DirectRenewer::generate_delay(Duration limit) {
  return limit > 0s ? Duration(runtime_.generate_random() % limit.count()) : 0s;
}

void DirectRenewer::send_renewal() {
  if (runtime_.find_credential_error() != nullptr) {
    return stop_renewals();
  }
  const VolumeRoute& route = channel_->get_route();
  const Member* target = route.configuration.find_member(target_id_);
  if (target == nullptr) {
    return try_next_path(/*has_answered=*/false);
  }
  if (connection_id_ == kNoConnection) {
    const FlowOptions options{runtime_.is_local_address(target->address), /*is_control=*/true};
    connection_id_ = connect_path(
        runtime_, {target->address, proxy_address_},
        {get_record_bytes(Hello{.receiver = target->incarnation}), get_record_bytes(options)},
        *this);
    dispatcher_.get_flow().add_connection(connection_id_, options);
  }
  const ClientRequest request{.volume_id = route.volume_id,
                              .configuration_version = route.configuration.version,
                              .replica_id = target_id_,
                              .type = RequestType::kRenewReader};
  send_time_ = runtime_.get_time();
  runtime_.send(connection_id_, FrameType::kClientRequest,
                {get_record_bytes(request), get_key_bytes(route.volume_key)}, {});
  start_timer(kRenewalConnectTimeout, &DirectRenewer::check_connect_timeout);
}

// An accepted connection may only wait behind other handshakes, and so would the next one.
void DirectRenewer::check_connect_timeout() {
  if (runtime_.is_connecting(connection_id_)) {
    return handle_silence();
  }
  submit_call_if_overdue();
  start_timer(kRenewalAnswerTimeout - kRenewalConnectTimeout, &DirectRenewer::handle_silence);
}

void DirectRenewer::handle_frame(ConnectionId connection_id, const Frame& frame) {
  dispatcher_.get_flow().receive_frame(connection_id, frame);
  Bytes body = frame.body;
  if (frame.type == FrameType::kHello) {
    const Member* target = channel_->get_route().configuration.find_member(target_id_);
    if (target == nullptr ||
        consume_record<Hello>(body).value_or(Hello{}).sender != target->incarnation) {
      try_next_path(/*has_answered=*/true);
    }
    return;
  }
  const auto response = consume_record<ClientResponse>(body);
  if (frame.type != FrameType::kClientResponse || !response || !send_time_) {
    return;
  }
  if (response->has_flag(ClientResponse::kHasConfiguration)) {
    channel_->update_route(consume_configuration(body).value_or(Configuration{}));
  }
  if (response->verdict != Verdict::kOk) {
    return try_next_path(/*has_answered=*/true);
  }
  confirmed_time_ = call_time_ = *std::exchange(send_time_, std::nullopt);
  feature_level_ = response->feature_level;
  failure_count_ = 0;
  start_timer(confirmed_time_ + kRenewalInterval - runtime_.get_time(),
              &DirectRenewer::send_renewal);
}

void DirectRenewer::handle_close(ConnectionId /*connection_id*/, CloseReason /*reason*/) {
  if (send_time_) {
    return try_next_path(/*has_answered=*/false);
  }
  close_connection();
  start_timer(generate_delay(confirmed_time_ + kMaxReconnectAge - runtime_.get_time()),
              &DirectRenewer::send_renewal);
}

void DirectRenewer::try_next_path(bool has_answered) {
  mark_rare_branch("client.renew_on_next_path");
  close_connection();
  submit_call_if_overdue();
  const Configuration& configuration = channel_->get_route().configuration;
  const auto members = configuration.get_members();
  const auto is_untried = [this](const Member& member) {
    return member.is_voter() && std::ranges::count(tried_ids_, member.replica_id) == 0;
  };
  const auto start_round = [this] {
    tried_ids_.clear();
    silent_ids_.clear();
    answering_address_.reset();
  };
  if (failure_count_++ == 0) {
    start_round();
  }
  const Member* target = configuration.find_member(target_id_);
  if (!std::exchange(proxy_address_, std::nullopt) && target != nullptr) {
    tried_ids_.push_back(target_id_);
    if (has_answered) {
      answering_address_ = target->address;
    } else {
      silent_ids_.push_back(target_id_);
    }
  }
  if (std::ranges::none_of(members, is_untried) && answering_address_ && !silent_ids_.empty()) {
    proxy_address_ = answering_address_;
    target_id_ = silent_ids_.front();
    silent_ids_.pop_front();
  } else {
    if (std::ranges::none_of(members, is_untried)) {
      start_round();
    }
    const auto member = std::ranges::find_if(members, is_untried);
    target_id_ = member != members.end() ? member->replica_id : kNoReplica;
  }
  start_timer(generate_delay(failure_count_ <= kFirstRoundFailureCount ? kMaxFirstPathDelay
                                                                       : kMaxPathDelay),
              &DirectRenewer::send_renewal);
}

void DirectRenewer::close_connection() {
  runtime_.close(connection_id_);
  dispatcher_.get_flow().remove_connection(std::exchange(connection_id_, kNoConnection));
  send_time_.reset();
}

void DirectRenewer::submit_call_if_overdue() {
  const Time now = runtime_.get_time();
  const bool is_urgent =
      channel_->get_route().parameters.ttl > 0s && now - confirmed_time_ >= kUrgentCallAge;
  if ((!is_urgent && now - call_time_ < kRouteCallInterval) ||
      std::exchange(has_open_call_, true)) {
    return;
  }
  call_time_ = now;
  const auto handle_reply = [weak_self = weak_from_this(), now](const Call&,
                                                                const Result<Reply>& reply) {
    const auto self = weak_self.lock();
    if (!self) {
      return;
    }
    self->has_open_call_ = false;
    const Result<Reply> result = check_verdict(self->channel_->get_route(), reply);
    if (result) {
      self->confirmed_time_ = std::max(self->confirmed_time_, now);
    } else if (result.error().code == ErrorCode::kNotFound) {
      self->is_volume_deleted_ = true;
      self->stop_renewals();
    }
  };
  channel_->submit_call({.request = {.type = RequestType::kRenewReader}, .callback = handle_reply});
}

}  // namespace ramvol
