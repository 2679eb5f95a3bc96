#include "node_agent/relayed_stream.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/coverage.h"

namespace ramvol {
namespace {

// All nodes get the same sample of addresses, so they agree on the relays. Root voters come last,
// because every commit and every election waits for them.
std::vector<Address> list_relay_candidates(const control::ClusterView& view,
                                           const Address& node_address, std::size_t relay_count) {
  const auto leader_address = decode_record<Address>(view.leader_address());
  const Configuration root = decode_configuration(view.configuration());
  std::vector<Address> candidates;
  for (const std::string& bytes : view.other_addresses()) {
    candidates.push_back(decode_record<Address>(bytes));
  }
  std::erase(candidates, leader_address);
  std::ranges::stable_partition(candidates, [&](const Address& address) {
    return std::ranges::count(root.get_members(), address, &Member::address) == 0;
  });
  const auto own_entry = std::ranges::find(candidates, node_address);
  const bool is_relay =
      own_entry != candidates.end() && std::cmp_less(own_entry - candidates.begin(), relay_count);
  if (is_relay || node_address == leader_address) {
    return {};
  }
  std::erase(candidates, node_address);
  return candidates;
}

}  // namespace

void RelayedStream::reset_session(ConnectionId session_id) {
  session_id_ = session_id;
  stream_.reset();
  timers_.cancel_all();
  runtime_.close(std::exchange(relay_id_, kNoConnection));
  failure_count_ = 0;
  relay_start_time_ = kNever;
  backoff_end_time_ = {};
}

void RelayedStream::send_envelope(const control::Envelope& envelope) {
  if (!stream_) {
    return ramvol::send_envelope(runtime_, session_id_, envelope);
  }
  stream_->send_envelope(envelope);
  schedule_deadline();
}

void RelayedStream::receive_envelope(control::Envelope& envelope) {
  if (envelope.stream_id() == 0) {
    return deliver_(envelope);
  }
  const std::uint64_t stream_id = stream_->get_stream_id();
  const auto is_running = [&] { return stream_ && stream_->get_stream_id() == stream_id; };
  const bool is_repeated = envelope.stream_path() == control::STREAM_REPEATED;
  const bool is_next = stream_->accept_envelope(envelope);
  if (is_repeated && stream_->get_relay_id() != kNoConnection) {
    handle_relay_failure();
  }
  if (envelope.has_leader_status()) {
    stream_->set_leader_saturated(envelope.leader_status().is_saturated());
  }
  if (is_next) {
    deliver_(envelope);
  }
  while (is_running()) {
    std::optional<control::Envelope> buffered = stream_->take_buffered_envelope();
    if (!buffered) {
      return schedule_deadline();
    }
    deliver_(*buffered);
  }
}

void RelayedStream::schedule_deadline() {
  const Time deadline = stream_->get_deadline();
  if (deadline == kNever) {
    timers_.cancel(deadline_timer_);
  } else if (deadline != deadline_timer_.first || !timers_.is_pending(deadline_timer_)) {
    timers_.cancel(deadline_timer_);
    deadline_timer_ = timers_.schedule_at(deadline, [this] {
      if (!stream_->handle_deadline(runtime_.get_time())) {
        handle_relay_failure();
      }
      schedule_deadline();
    });
  }
}

bool RelayedStream::may_start_relay() const {
  return (!stream_ || (stream_->has_peer() && stream_->get_relay_id() == kNoConnection)) &&
         !timers_.is_pending(probe_timer_) && runtime_.get_time() >= backoff_end_time_;
}

// After each round of failures, one more candidate is tried, since the sample has dead nodes too.
void RelayedStream::start_relay(const control::ClusterView& view, const Address& node_address) {
  const std::size_t relay_count = tuning_.get_relay_count(view.node_count());
  const std::vector<Address> candidates = list_relay_candidates(view, node_address, relay_count);
  if (candidates.empty()) {
    backoff_end_time_ = runtime_.get_time() + ControlTuning::kRelayBackoff;
    return;
  }
  if (!stream_) {
    stream_.emplace(runtime_, session_id_, runtime_.generate_random() | 1);
    candidate_offset_ = runtime_.generate_random() % relay_count;
    return;
  }
  if (relay_id_ == kNoConnection) {
    const std::size_t candidate_count =
        std::min(candidates.size(), relay_count + failure_count_ / relay_count);
    relay_id_ =
        runtime_.connect(candidates[(candidate_offset_ + failure_count_) % candidate_count], *this);
  }
  stream_->send_relay_probe(relay_id_);
  probe_timer_ = timers_.schedule(ControlTuning::kProbeTimeout, [this] { handle_relay_failure(); });
}

void RelayedStream::suspend_relay() {
  if (stream_) {
    stream_->set_relay(kNoConnection);
    timers_.cancel(probe_timer_);
  }
}

void RelayedStream::handle_frame(ConnectionId /*connection_id*/, const Frame& frame) {
  std::optional<control::Envelope> envelope = parse_envelope(frame);
  if (!envelope || envelope->stream_id() != stream_->get_stream_id()) {
    handle_relay_failure();
  } else if (envelope->stream_path() != control::STREAM_RELAY_PROBE) {
    receive_envelope(*envelope);
  } else if (timers_.is_pending(probe_timer_)) {
    mark_rare_branch("session.use_relay");
    timers_.cancel(probe_timer_);
    stream_->set_relay(relay_id_);
    relay_start_time_ = std::min(relay_start_time_, runtime_.get_time());
  }
}

void RelayedStream::handle_close(ConnectionId /*connection_id*/, CloseReason /*reason*/) {
  handle_relay_failure();
}

void RelayedStream::handle_relay_failure() {
  const Time now = runtime_.get_time();
  stream_->abandon_relay();
  runtime_.close(std::exchange(relay_id_, kNoConnection));
  timers_.cancel(probe_timer_);
  if (std::exchange(relay_start_time_, kNever) <= now - ControlTuning::kStableRelayTime) {
    candidate_offset_ += std::exchange(failure_count_, 0);
  }
  ++failure_count_;
  const Duration backoff =
      std::min<Duration>(ControlTuning::kRelayBackoff * static_cast<std::int64_t>(failure_count_),
                         ControlTuning::kMaxRelayBackoff);
  backoff_end_time_ = now + backoff / 2 + generate_random_delay(runtime_, backoff / 2);
}

}  // namespace ramvol
