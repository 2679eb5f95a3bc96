// Write fencing and duplicate detection. Verdicts depend only on committed log entries, never on a
// local clock, so every replica accepts and refuses the same requests.
#pragma once

#include "wire/client_messages.h"
#include "wire/volume_state.h"

namespace ramvol {

// Returns whether the attachment is the current one and has not ended at `time`. One that
// awaits its lapse has not, but may be past get_attachment_expiry_time().
bool is_attachment_live(const VolumeState& state, WriterTerm writer_term,
                        AttachmentId attachment_id, GroupTime time);

// Returns whether no attachment has kept the volume alive during the `ttl` before `time`.
bool is_ttl_over(const VolumeState& state, Duration ttl, GroupTime time);

// Returns the expiry time that the kRenewal request `header` gives, if it is accepted at `time`.
GroupTime get_renewed_expiry_time(const EntryHeader& header, GroupTime time);

// Makes an attachment that is live at `time` depend on renewal rounds.
void start_renewal_rounds(VolumeState& state, GroupTime time);

struct WriteDecision {
  Verdict verdict;
  bool is_new;  // Consumes the next sequence number. With kOk, its batch must be applied.
};

// Changes nothing, so an apply that a crash interrupted decides the same again.
WriteDecision decide_write(const VolumeState& state, const EntryHeader& header);

// Records a decision with is_new set.
void record_write(VolumeState& state, LogIndex index, const EntryHeader& header, Verdict verdict);

// Applies a grant, renewal, release, lapse, seal or retirement. Any other entry is kOk and has no
// effect. `is_private` is the same on every replica, because no update changes it.
Verdict apply_attachment_entry(VolumeState& state, LogIndex index, const EntryHeader& header,
                               Bytes body, bool is_private = false);

}  // namespace ramvol
