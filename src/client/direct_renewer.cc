#include "client/direct_renewer.h"

#include <algorithm>

#include "base/coverage.h"
#include "client/verdict_error.h"
#include "wire/volume_state.h"

namespace ramvol {
namespace {

constexpr Duration kRenewalConnectTimeout = 1500ms;
constexpr Duration kRenewalAnswerTimeout = 2500ms;
// Before the next voter, in the first round and in later ones.
constexpr Duration kMaxFirstPathDelay = 400ms;
constexpr Duration kMaxPathDelay = 1s;
constexpr std::size_t kFirstRoundFailureCount = 3;
// A restart closes the connections of all readers at once. Each reconnects at a random time before
// its latest renewal has this age.
constexpr Duration kMaxReconnectAge = 6s;
// A call on the channel tries all members and proxies at once, and looks up the route. It starts at
// this age of the latest renewal, but after the first attempt has had some time.
constexpr Duration kUrgentCallAge = 5s;
constexpr Duration kMinCallDelay = 1s;
constexpr Duration kRouteCallInterval = 20s;

}  // namespace

void DirectRenewer::start_renewals(Time confirmed_time, bool is_delegate) {
  is_delegate_ = is_delegate;
  if (is_volume_deleted_ || std::exchange(is_running_, true)) {
    return;
  }
  confirmed_time_ = std::max(confirmed_time_, confirmed_time);
  send_renewal();
}

void DirectRenewer::stop_renewals() {
  is_running_ = false;
  failure_count_ = 0;
  proxy_address_.reset();
  dispatcher_.cancel_timer(timer_id_);
  dispatcher_.cancel_timer(call_timer_id_);
  close_connection();
}

void DirectRenewer::start_timer(TimerId& timer_id, Duration delay,
                                void (DirectRenewer::*handler)()) {
  dispatcher_.cancel_timer(timer_id);
  timer_id =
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
  if (failure_count_ == 0) {
    has_member_answered_ = false;
    call_time_ = runtime_.get_time();
    start_timer(call_timer_id_,
                std::max(confirmed_time_ + kUrgentCallAge - call_time_, kMinCallDelay),
                &DirectRenewer::submit_overdue_call);
  }
  const VolumeRoute& route = channel_->get_route();
  const Member* target = route.configuration.find_member(target_id_);
  if (target == nullptr) {
    return try_next_voter();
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
  start_timer(timer_id_, kRenewalConnectTimeout, &DirectRenewer::check_connect_timeout);
}

// An accepted connection may only wait behind other handshakes, and so would the next one.
void DirectRenewer::check_connect_timeout() {
  if (runtime_.is_connecting(connection_id_)) {
    return try_next_voter();
  }
  start_timer(timer_id_, kRenewalAnswerTimeout - kRenewalConnectTimeout,
              &DirectRenewer::try_next_voter);
}

void DirectRenewer::handle_frame(ConnectionId connection_id, const Frame& frame) {
  dispatcher_.get_flow().receive_frame(connection_id, frame);
  has_member_answered_ = true;
  Bytes body = frame.body;
  if (frame.type == FrameType::kHello) {
    const Member* target = channel_->get_route().configuration.find_member(target_id_);
    if (target == nullptr ||
        consume_record<Hello>(body).value_or(Hello{}).sender != target->incarnation) {
      try_next_voter();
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
    return try_next_voter();
  }
  if (proxy_address_) {  // The reads need one too.
    dispatcher_.connect_to_proxies(channel_->get_route());
  }
  dispatcher_.cancel_timer(call_timer_id_);
  confirmed_time_ = *std::exchange(send_time_, std::nullopt);
  feature_level_ = response->feature_level;
  failure_count_ = 0;
  start_timer(timer_id_, confirmed_time_ + kRenewalInterval - runtime_.get_time(),
              &DirectRenewer::send_renewal);
}

void DirectRenewer::handle_close(ConnectionId /*connection_id*/, CloseReason /*reason*/) {
  if (send_time_) {
    return try_next_voter();
  }
  close_connection();
  start_timer(timer_id_, generate_delay(confirmed_time_ + kMaxReconnectAge - runtime_.get_time()),
              &DirectRenewer::send_renewal);
}

// While no call looks for a proxy, each silent voter is tried again through one.
void DirectRenewer::try_next_voter() {
  mark_rare_branch("client.renew_at_next_voter");
  close_connection();
  const Configuration& configuration = channel_->get_route().configuration;
  const bool was_direct = !std::exchange(proxy_address_, std::nullopt);
  if (was_direct && defers_calls() && configuration.find_member(target_id_) != nullptr) {
    if (const std::vector<Member> proxies = dispatcher_.list_proxies(channel_->get_route());
        !proxies.empty()) {
      proxy_address_ = proxies[failure_count_ % proxies.size()].address;
      return start_timer(timer_id_, generate_delay(kMaxFirstPathDelay),
                         &DirectRenewer::send_renewal);
    }
  }
  const auto members = configuration.get_members();
  const auto target_index = static_cast<std::size_t>(
      std::ranges::find(members, target_id_, &Member::replica_id) - members.begin());
  for (std::size_t offset = 1; offset <= members.size(); ++offset) {
    if (const Member& member = members[(target_index + offset) % members.size()];
        member.is_voter()) {
      target_id_ = member.replica_id;
      break;
    }
  }
  const Duration max_delay =
      ++failure_count_ <= kFirstRoundFailureCount ? kMaxFirstPathDelay : kMaxPathDelay;
  start_timer(timer_id_, generate_delay(max_delay), &DirectRenewer::send_renewal);
}

void DirectRenewer::close_connection() {
  runtime_.close(connection_id_);
  dispatcher_.get_flow().remove_connection(std::exchange(connection_id_, kNoConnection));
  send_time_.reset();
}

// A reader by itself does not learn of a ttl that is added, so it must assume one. A delegate's own
// attempts use proxies too, so while no member answers, a call would only add connections.
void DirectRenewer::submit_overdue_call() {
  const Time now = runtime_.get_time();
  if (defers_calls() && now - call_time_ < kRouteCallInterval) {
    return start_timer(call_timer_id_, kMaxFirstPathDelay, &DirectRenewer::submit_overdue_call);
  }
  if (is_delegate_ || !has_member_answered_) {
    dispatcher_.connect_to_proxies(channel_->get_route());
  }
  call_time_ = now;
  start_timer(call_timer_id_, kRenewalInterval, &DirectRenewer::submit_overdue_call);
  const auto handle_reply = [weak_self = weak_from_this()](const Call&,
                                                           const Result<Reply>& reply) {
    const auto self = weak_self.lock();
    if (!self) {
      return;
    }
    const Result<Reply> result = check_verdict(self->channel_->get_route(), reply);
    if (result) {
      self->has_member_answered_ = true;
    } else if (result.error().code == ErrorCode::kNotFound) {
      self->is_volume_deleted_ = true;
      self->stop_renewals();
    }
  };
  channel_->submit_call({.request = {.type = RequestType::kRenewReader}, .callback = handle_reply});
}

}  // namespace ramvol
