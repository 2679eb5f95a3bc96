#include "client/node_attach.h"

#include "client/dispatcher.h"
#include "wire/node_renewal.h"

namespace ramvol {
namespace {

// A node answers a poll at once, so this much silence means that it is paused.
constexpr Duration kAttachPollTimeout = 1s;
constexpr Duration kMinAttachPollDelay = 1ms;

class NodeGrantRequest : public std::enable_shared_from_this<NodeGrantRequest> {
 public:
  NodeGrantRequest(Dispatcher& dispatcher, VolumeRoute route, Duration spent_time,
                   NodeGrantCallback callback)
      : dispatcher_(dispatcher),
        route_(std::move(route)),
        start_time_(dispatcher.get_running_time()),
        initial_spent_time_(spent_time),
        callback_(std::move(callback)) {}

  void send_poll() {
    const Time now = dispatcher_.get_runtime().get_time();
    timer_id_ = dispatcher_.start_timer(now + kAttachPollTimeout,
                                        [self = shared_from_this()] { self->finish_request({}); });
    dispatcher_.get_node_cache().poll_renewal(
        route_,
        [self = shared_from_this(), now](const Reply* reply) {
          if (self->callback_) {
            self->handle_reply(now, reply);
          }
        },
        kAttachPollFlag);
  }

 private:
  [[nodiscard]] Duration get_wait_time() const {
    return dispatcher_.get_running_time() - start_time_;
  }

  static std::optional<Grant> parse_grant(Time send_time, const Reply& reply) {
    Bytes trailer = reply.trailer;
    const bool has_configuration = consume_configuration(trailer).has_value();
    const auto age = consume_record<Duration>(trailer);
    if (reply.response.verdict != NodeRenewalVerdict::kConfirmed || !has_configuration || !age ||
        !reply.response.has_flag(ClientResponse::kIsSealed)) {
      return std::nullopt;
    }
    return Grant{.send_time = send_time - *age,
                 .feature_level = reply.response.feature_level,
                 .sealed_index = reply.response.log_index};
  }

  // The second half of the timeout is for a node that cannot reach the group, while its clients
  // can.
  void handle_reply(Time send_time, const Reply* reply) {
    dispatcher_.cancel_timer(timer_id_);
    const Time now = dispatcher_.get_runtime().get_time();
    if (reply == nullptr || now - send_time >= kAttachPollTimeout) {
      return finish_request({});
    }
    const Verdict verdict = reply->response.verdict;
    const bool is_undecided =
        verdict == NodeRenewalVerdict::kPending || verdict == NodeRenewalVerdict::kHasDelegate;
    if (!is_undecided ||
        initial_spent_time_ + get_wait_time() >= dispatcher_.get_options().operation_timeout / 2) {
      return finish_request(parse_grant(send_time, *reply));
    }
    dispatcher_.start_timer(
        now + std::clamp(get_wait_time() / 2, kMinAttachPollDelay, kNodeRenewalPollInterval / 2),
        [self = shared_from_this()] { self->send_poll(); });
  }

  void finish_request(const std::optional<Grant>& grant) {
    std::exchange(callback_, nullptr)(grant, initial_spent_time_ + get_wait_time());
  }

  Dispatcher& dispatcher_;
  VolumeRoute route_;
  Duration start_time_;
  Duration initial_spent_time_;
  NodeGrantCallback callback_;  // Empty once it has run.
  TimerId timer_id_;
};

}  // namespace

void request_node_grant(Dispatcher& dispatcher, const VolumeRoute& route, Duration spent_time,
                        NodeGrantCallback callback) {
  std::make_shared<NodeGrantRequest>(dispatcher, route, spent_time, std::move(callback))
      ->send_poll();
  dispatcher.get_runtime().request_poll();
}

}  // namespace ramvol
