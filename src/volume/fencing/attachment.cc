#include "volume/fencing/attachment.h"

#include <algorithm>

#include "base/coverage.h"

namespace ramvol {
namespace {

bool is_same_attachment(const WriterRecord& writer, WriterTerm term, AttachmentId attachment_id) {
  return writer.term == term && writer.attachment_id == attachment_id;
}

bool was_refused(const WriterRecord& writer, std::uint64_t sequence) {
  const std::uint64_t bit = sequence % kVerdictWindow;
  return (writer.refusal_bits[bit / 64] >> (bit % 64) & 1) != 0;
}

bool has_live_attachment(const VolumeState& state, GroupTime time) {
  return state.renewal_index != 0 && (state.awaits_lapse != 0 || time < state.expiry_time);
}

// An attachment that was not released ends for others only when both clocks agree: group time has
// passed its expiry, and the leader's unadjusted clock has run for the full duration.
bool is_writer_absent(const VolumeState& state, const EntryHeader& header) {
  return state.renewal_index == 0 ||
         (!has_live_attachment(state, header.stamp) && header.argument == state.renewal_index);
}

bool is_live(const VolumeState& state, const EntryHeader& header) {
  return is_attachment_live(state, header.writer_term, header.attachment_id, header.stamp);
}

// Returns whether the log or the leader shows a renewal that lasts beyond the entry's stamp. A live
// attachment lacks one only if a new leader could not yet see that its lapse was due. The client
// then retries, and its next entry follows the lapse.
bool is_renewed(const VolumeState& state, const EntryHeader& header) {
  return header.stamp < state.expiry_time || (header.flags & EntryHeader::kIsRenewed) != 0;
}

Verdict apply_grant(VolumeState& state, LogIndex index, const EntryHeader& header, Bytes holder,
                    bool is_private) {
  if (header.attachment_id == state.writer.attachment_id) {
    mark_rare_branch("volume.repeated_grant");
    return has_live_attachment(state, header.stamp) ? Verdict::kOk : Verdict::kExpired;
  }
  if (header.attachment_id == state.previous_writer.attachment_id) {
    return Verdict::kExpired;
  }
  if (state.is_sealed != 0) {
    return Verdict::kSealed;
  }
  if (is_private && state.writer.term != WriterTerm{}) {
    mark_rare_branch("volume.second_private_grant");
    return Verdict::kBusy;
  }
  if (!is_writer_absent(state, header)) {
    return Verdict::kBusy;
  }
  state.previous_writer = state.writer;
  state.writer = {.term = get_next(state.writer.term), .attachment_id = header.attachment_id};
  state.expiry_time = header.stamp + kAttachmentDuration;
  state.renewal_index = index;
  state.attachment_age = {};
  state.awaits_lapse = state.feature_level >= kRenewalRoundFeatureLevel ? 1 : 0;
  state.holder_name = {};
  std::ranges::copy(to_string_view(holder), state.holder_name.begin());
  return Verdict::kOk;
}

Verdict apply_renewal(VolumeState& state, LogIndex index, const EntryHeader& header,
                      Duration attachment_age) {
  if (!is_live(state, header)) {
    return Verdict::kExpired;
  }
  if (state.awaits_lapse != 0) {  // The leader may already have appended the lapse.
    return Verdict::kRetry;
  }
  if (attachment_age > state.attachment_age) {
    state.expiry_time = std::max(state.expiry_time, get_renewed_expiry_time(header, header.stamp));
    state.attachment_age = attachment_age;
    state.renewal_index = index;
  }
  return Verdict::kOk;
}

void end_attachment(VolumeState& state, GroupTime time) {
  state.expiry_time = state.awaits_lapse != 0 ? time : std::min(state.expiry_time, time);
  state.awaits_lapse = 0;
  state.renewal_index = 0;
}

// The ttl counts from the expiry time. renewal_index stays, because a successor still has to wait.
void apply_lapse(VolumeState& state, const EntryHeader& header) {
  if (state.awaits_lapse != 0 && header.writer_term == state.writer.term) {
    mark_rare_branch("volume.lapse");
    const GroupTime expiry_time(Duration(static_cast<std::int64_t>(header.argument)));
    state.expiry_time = std::min(expiry_time, header.stamp);
    state.awaits_lapse = 0;
  }
}

// A repeated seal succeeds. So does one that finds the holder's own writes sealed by an operator.
Verdict apply_holder_action(VolumeState& state, const EntryHeader& header) {
  const bool is_seal = header.kind == EntryKind::kSealByHolder;
  if (is_live(state, header)) {
    if (!is_renewed(state, header)) {
      return Verdict::kRetry;
    }
    mark_rare_branch("volume.holder_action");
    end_attachment(state, header.stamp);
    if (is_seal) {
      state.is_sealed = 1;
      state.has_dropped_layers = header.argument != 0 ? 1 : 0;
    } else {
      state.is_retired = 1;
    }
    return Verdict::kOk;
  }
  return is_seal && state.is_sealed != 0 &&
                 is_same_attachment(state.writer, header.writer_term, header.attachment_id)
             ? Verdict::kOk
             : Verdict::kExpired;
}

}  // namespace

bool is_attachment_live(const VolumeState& state, WriterTerm writer_term,
                        AttachmentId attachment_id, GroupTime time) {
  return is_same_attachment(state.writer, writer_term, attachment_id) &&
         has_live_attachment(state, time);
}

bool is_ttl_over(const VolumeState& state, Duration ttl, GroupTime time) {
  return ttl > Duration::zero() && state.awaits_lapse == 0 &&
         time - std::max(state.expiry_time, state.reader_expiry_time) >= ttl;
}

// Counting from the client's estimate keeps a delayed renewal from extending the attachment.
GroupTime get_renewed_expiry_time(const EntryHeader& header, GroupTime time) {
  const GroupTime send_time(Duration(static_cast<std::int64_t>(header.argument)));
  return std::min(send_time, time) + kAttachmentDuration;
}

void start_renewal_rounds(VolumeState& state, GroupTime time) {
  state.awaits_lapse = has_live_attachment(state, time) ? 1 : 0;
}

WriteDecision decide_write(const VolumeState& state, const EntryHeader& header) {
  if ((header.flags & EntryHeader::kIsUnfenced) != 0) {
    return {Verdict::kOk, true};
  }
  const WriterRecord& writer =
      header.writer_term == state.previous_writer.term ? state.previous_writer : state.writer;
  const std::uint64_t sequence = header.argument;
  if (!is_same_attachment(writer, header.writer_term, header.attachment_id)) {
    // The verdicts of older attachments are forgotten, so this may repeat an applied write.
    const bool is_forgotten = header.writer_term < state.previous_writer.term;
    return {is_forgotten ? Verdict::kUnknownOutcome : Verdict::kExpired, false};
  }
  if (sequence <= writer.last_sequence) {
    mark_rare_branch("volume.duplicate_write");
    if (writer.last_sequence - sequence >= kVerdictWindow) {
      return {Verdict::kUnknownOutcome, false};
    }
    return {was_refused(writer, sequence) ? Verdict::kNoSpace : Verdict::kOk, false};
  }
  if (!is_live(state, header)) {
    mark_rare_branch("volume.expired_write");
    return {Verdict::kExpired, false};
  }
  if (!is_renewed(state, header)) {
    mark_rare_branch("volume.unrenewed_write");
    return {Verdict::kRetry, false};
  }
  if (sequence > writer.last_sequence + 1) {
    mark_rare_branch("volume.sequence_gap");
    return {Verdict::kRetry, false};
  }
  const bool is_refused =
      (header.flags & EntryHeader::kExceedsQuota) != 0 ||
      ((header.flags & EntryHeader::kDependsOnPrevious) != 0 && was_refused(writer, sequence - 1));
  return {is_refused ? Verdict::kNoSpace : Verdict::kOk, true};
}

void record_write(VolumeState& state, LogIndex index, const EntryHeader& header, Verdict verdict) {
  const std::uint64_t bit = ++state.writer.last_sequence % kVerdictWindow;
  const std::uint64_t mask = std::uint64_t{1} << (bit % 64);
  std::uint64_t& bits = state.writer.refusal_bits[bit / 64];
  bits = verdict == Verdict::kOk ? bits & ~mask : bits | mask;
  if (verdict == Verdict::kOk && header.operation_count > 0) {
    state.last_write_index = index;
  }
}

Verdict apply_attachment_entry(VolumeState& state, LogIndex index, const EntryHeader& header,
                               Bytes body, bool is_private) {
  // A retired volume can remain as a layer.
  if (state.is_retired != 0 && header.kind != EntryKind::kVerify) {
    return Verdict::kRetired;
  }
  switch (header.kind) {
    case EntryKind::kGrant:
      return apply_grant(state, index, header, body, is_private);
    case EntryKind::kRenewal:
      return apply_renewal(state, index, header, load_record<Duration>(body));
    case EntryKind::kRelease:
      if (is_same_attachment(state.writer, header.writer_term, header.attachment_id)) {
        end_attachment(state, header.stamp);
      }
      return Verdict::kOk;
    case EntryKind::kLapse:
      apply_lapse(state, header);
      return Verdict::kOk;
    case EntryKind::kSeal:
      // Only the holder knows whether a private volume is complete.
      if (!is_writer_absent(state, header) || (is_private && state.is_sealed == 0)) {
        return Verdict::kBusy;
      }
      end_attachment(state, header.stamp);
      state.is_sealed = 1;
      return Verdict::kOk;
    case EntryKind::kSealByHolder:
    case EntryKind::kRetireByHolder:
      return apply_holder_action(state, header);
    case EntryKind::kReaderRenewal:
      state.reader_expiry_time = header.stamp + kAttachmentDuration;
      return Verdict::kOk;
    case EntryKind::kRetire:
      if (is_writer_absent(state, header)) {
        end_attachment(state, header.stamp);
        state.is_retired = 1;
      }
      return Verdict::kOk;
    default:
      return Verdict::kOk;
  }
}

}  // namespace ramvol
