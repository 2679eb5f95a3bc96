#include "control/session_stream.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/coverage.h"
#include "control/control_tuning.h"
#include "wire/frame_type.h"

namespace ramvol {

// The concatenation of two encoded messages is the encoding of a message with the fields of both.
void SessionStream::send_frame(ConnectionId connection_id, control::StreamPath path,
                               std::uint64_t sequence, std::string_view bytes) {
  control::Envelope header;
  header.set_stream_id(stream_id_);
  header.set_stream_path(path);
  header.set_sequence(sequence);
  header.set_received_sequence(received_sequence_);
  std::array<std::uint8_t, 48> buffer{};
  const std::size_t header_bytes = header.ByteSizeLong();
  RAMVOL_CHECK(header_bytes <= buffer.size(), "header_bytes={}", header_bytes);
  header.SerializeWithCachedSizesToArray(buffer.data());
  runtime_.send(connection_id, FrameType::kControl,
                {to_bytes(bytes), std::as_bytes(std::span(buffer).first(header_bytes))}, {});
}

void SessionStream::send_encoded_envelope(std::string bytes) {
  acknowledgement_time_ = kNever;
  ++sent_sequence_;
  if (relay_id_ == kNoConnection || bytes.size() > ControlTuning::kMaxRelayedEnvelopeBytes) {
    return send_frame(session_id_, control::STREAM_DIRECT, sent_sequence_, bytes);
  }
  send_frame(relay_id_, control::STREAM_RELAYED, sent_sequence_, bytes);
  unacknowledged_envelopes_.push_back({sent_sequence_, runtime_.get_time(), std::move(bytes)});
}

void SessionStream::send_relay_probe(ConnectionId relay_id) {
  send_frame(relay_id, control::STREAM_RELAY_PROBE, 0, {});
}

void SessionStream::abandon_relay() {
  relay_id_ = kNoConnection;
  for (const RelayedEnvelope& envelope : unacknowledged_envelopes_) {
    mark_rare_branch("session.repeat_relayed_envelope");
    send_frame(session_id_, control::STREAM_REPEATED, envelope.sequence, envelope.bytes);
  }
  unacknowledged_envelopes_.clear();
}

bool SessionStream::accept_envelope(control::Envelope& envelope) {
  while (!unacknowledged_envelopes_.empty() &&
         unacknowledged_envelopes_.front().sequence <= envelope.received_sequence()) {
    unacknowledged_envelopes_.pop_front();
  }
  const std::uint64_t sequence = envelope.sequence();
  if (sequence <= received_sequence_) {  // A duplicate, an acknowledgement or a probe.
    return false;
  }
  if (is_relayed(envelope) && acknowledgement_time_ == kNever) {
    acknowledgement_time_ = runtime_.get_time() + ControlTuning::kRelayAcknowledgementDelay;
  }
  if (sequence > received_sequence_ + 1) {
    mark_rare_branch("session.buffer_envelope");
    buffered_envelopes_.try_emplace(sequence, std::move(envelope));
    return false;
  }
  received_sequence_ = sequence;
  return true;
}

std::optional<control::Envelope> SessionStream::take_buffered_envelope() {
  auto entry = buffered_envelopes_.extract(received_sequence_ + 1);
  if (entry.empty() || !accept_envelope(entry.mapped())) {
    return std::nullopt;
  }
  return std::move(entry.mapped());
}

Time SessionStream::get_relay_deadline() const {
  if (unacknowledged_envelopes_.empty()) {
    return kNever;
  }
  return unacknowledged_envelopes_.front().send_time + (is_leader_saturated_
                                                            ? ControlTuning::kSaturatedRelayTimeout
                                                            : ControlTuning::kRelayTimeout);
}

Time SessionStream::get_deadline() const {
  return std::min(acknowledgement_time_, get_relay_deadline());
}

bool SessionStream::handle_deadline(Time now) {
  const bool is_relay_late = get_relay_deadline() <= now;
  if (is_relay_late) {
    abandon_relay();
  }
  if (acknowledgement_time_ <= now) {
    acknowledgement_time_ = kNever;
    const bool has_relay = relay_id_ != kNoConnection;
    send_frame(has_relay ? relay_id_ : session_id_,
               has_relay ? control::STREAM_RELAYED : control::STREAM_DIRECT, 0, {});
  }
  return !is_relay_late;
}

}  // namespace ramvol
