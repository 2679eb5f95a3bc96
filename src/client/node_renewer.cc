#include "client/node_renewer.h"

#include "base/coverage.h"
#include "client/verdict_error.h"
#include "wire/node_renewal.h"

namespace ramvol {
namespace {

constexpr int kMaxUndecidedTimerCount = 4;
// Later than this after decision_time_, as after a pause, the node gets only one poll interval.
constexpr Duration kUrgentDecisionAge = kAttachmentDuration - kRenewalInterval - 1s;
// The readers of a machine follow one confirmation, and must not all fall back at the same time.
constexpr Duration kMaxPollJitter = kNodeRenewalPollInterval / 4;
constexpr Duration kDelegateProbeInterval = 4 * kNodeRenewalPollInterval - kMaxPollJitter;
// Then a direct renewal follows anyway, which looks up the route in case all members have moved.
constexpr std::size_t kMaxDelegateProbeCount = 8;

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
  prober_.expire_probes(now);
  if (undecided_timer_count_ >=
      (now - decision_time_ < kUrgentDecisionAge ? kMaxUndecidedTimerCount : 1)) {
    mark_rare_branch("client.bypass_node_renewal");
    renew_directly();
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
  const Verdict verdict = reply->response.verdict;
  Bytes trailer = reply->trailer;
  const auto configuration = consume_configuration(trailer);
  const auto age = consume_record<Duration>(trailer);
  if (verdict == NodeRenewalVerdict::kConfirmed && configuration && age) {
    channel_->update_route(*configuration);
    has_direct_path_ = false;
    probe_count_ = 0;
    prober_.expire_probes(kNever);
    start_timer(send_time - *age + kRenewalInterval +
                Duration(runtime_.generate_random() % kMaxPollJitter.count()));
  } else if (verdict == NodeRenewalVerdict::kDelegated) {
    renew_as_delegate();
  } else if (verdict != NodeRenewalVerdict::kHasDelegate) {
    renew_directly();
  }
}

// The node's renewal is usually late because the group is. A call would then connect to every
// member, also through proxies, so a single connection first shows whether any member answers.
void NodeRenewer::renew_as_delegate() {
  if (has_direct_path_) {
    return renew_directly();
  }
  const Time now = runtime_.get_time();
  if (now < next_probe_time_) {
    return;
  }
  next_probe_time_ = now + kDelegateProbeInterval;
  const auto members = channel_->get_route().configuration.get_members();
  if (++probe_count_ > kMaxDelegateProbeCount || members.empty()) {
    return renew_directly();
  }
  const Member& member = members[member_cursor_++ % members.size()];
  prober_.start_probe(member.incarnation, {member.address}, next_probe_time_, /*is_padded=*/false);
}

void NodeRenewer::renew_directly() {
  const Time now = runtime_.get_time();
  probe_count_ = 0;
  if (now < next_direct_time_) {
    return;
  }
  next_direct_time_ = now + kRenewalInterval - kMaxPollJitter;
  channel_->submit_call(
      {.request = {.type = RequestType::kRenewReader},
       .callback = [weak_self = weak_from_this()](const Call&, const Result<Reply>& reply) {
         if (const auto self = weak_self.lock()) {
           self->has_direct_path_ = check_verdict(self->channel_->get_route(), reply).has_value();
         }
       }});
}

}  // namespace ramvol
