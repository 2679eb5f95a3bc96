#include "client/node_renewer.h"

#include "base/coverage.h"
#include "wire/node_renewal.h"

namespace ramvol {
namespace {

constexpr int kMaxUndecidedTimerCount = 4;
// Later than this after decision_time_, as after a pause, the node gets only one poll interval.
constexpr Duration kUrgentDecisionAge = kAttachmentDuration - kRenewalInterval - 1s;
// The readers of a machine follow one confirmation, and must not all fall back at the same time.
constexpr Duration kMaxPollJitter = kNodeRenewalPollInterval / 4;

}  // namespace

void NodeRenewer::start_timer(Time time) {
  dispatcher_.cancel_timer(timer_id_);
  timer_id_ = dispatcher_.start_timer(time, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) {
      self->handle_timer();
    }
  });
}

void NodeRenewer::handle_timer() {
  if (runtime_.find_credential_error() != nullptr) {
    return record_->record_end();
  }
  const Time now = runtime_.get_time();
  start_timer(now + kNodeRenewalPollInterval);
  record_->record_renewal(now, *channel_);  // The standby is only for a thread that is blocked.
  record_->record_attempt(now, /*is_node_late=*/undecided_timer_count_ > 0);
  if (undecided_timer_count_ >=
      (now - decision_time_ < kUrgentDecisionAge ? kMaxUndecidedTimerCount : 1)) {
    mark_rare_branch("client.bypass_node_renewal");
    direct_renewer_->start_renewals(confirmed_time_);
  } else {
    ++undecided_timer_count_;
  }
  if (!std::exchange(has_open_poll_, true)) {
    dispatcher_.get_node_cache().poll_renewal(
        channel_->get_route(), [weak_self = weak_from_this(), now](const Reply* reply) {
          if (const auto self = weak_self.lock()) {
            self->handle_poll_reply(now, reply);
          }
        });
  }
}

// A late answer may be outdated. And a daemon that keeps crashing gives only kPending.
void NodeRenewer::handle_poll_reply(Time send_time, const Reply* reply) {
  has_open_poll_ = false;
  if (reply == nullptr || runtime_.get_time() - send_time >= kRenewalInterval ||
      reply->response.verdict == NodeRenewalVerdict::kPending) {
    return;
  }
  undecided_timer_count_ = 0;
  decision_time_ = send_time;
  record_->record_attempt(send_time);
  const Verdict verdict = reply->response.verdict;
  Bytes trailer = reply->trailer;
  const auto configuration = consume_configuration(trailer);
  const auto age = consume_record<Duration>(trailer);
  const auto ttl = consume_record<Duration>(trailer);
  if (verdict == NodeRenewalVerdict::kConfirmed && configuration && age && ttl) {
    direct_renewer_->record_ttl(*ttl);
    channel_->update_route(*configuration);
    direct_renewer_->stop_renewals();
    confirmed_time_ = send_time - *age;
    start_timer(confirmed_time_ + kRenewalInterval +
                Duration(runtime_.generate_random() % kMaxPollJitter.count()));
  } else if (verdict == NodeRenewalVerdict::kHasDelegate) {
    direct_renewer_->stop_renewals();
  } else {
    direct_renewer_->start_renewals(confirmed_time_, verdict == NodeRenewalVerdict::kDelegated);
  }
}

}  // namespace ramvol
