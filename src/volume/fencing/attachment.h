// Write fencing and duplicate detection. Verdicts depend only on committed log entries, never on a
// local clock, so every replica accepts and refuses the same requests.
#pragma once

#include "wire/client_messages.h"
#include "wire/volume_state.h"

namespace ramvol {

// Returns whether the attachment is the current one and has not ended at `time`.
bool is_attachment_live(const VolumeState& state, WriterTerm writer_term,
                        AttachmentId attachment_id, GroupTime time);

// Returns whether no attachment has kept the volume alive during the `ttl` before `time`.
bool is_ttl_over(const VolumeState& state, Duration ttl, GroupTime time);

// Returns an upper bound of the time at which the client sent a renewal, on this node's unadjusted
// clock. A successor waits the full duration from then. The bound precedes `arrival_time` only as
// far as two sources agree that the renewal was delayed:
// - The client's clock ran for `client_interval` since the previous renewal, whose bound is
//   `previous_time`. A jump in group time does not affect this.
// - The client's estimate of group time corresponds to `estimated_time`. It recovers from a stop of
//   the client's clock.
Time bound_renewal_time(Time previous_time, Duration client_interval, Time estimated_time,
                        Time arrival_time);

struct WriteDecision {
  Verdict verdict;
  bool is_new;  // Consumes the next sequence number. With kOk, its batch must be applied.
};

// Changes nothing, so an apply that a crash interrupted decides the same again.
WriteDecision decide_write(const VolumeState& state, const EntryHeader& header);

// Records a decision with is_new set.
void record_write(VolumeState& state, LogIndex index, const EntryHeader& header, Verdict verdict);

// Applies a grant, renewal, release, seal or retirement. Any other entry is kOk and has no effect.
Verdict apply_attachment_entry(VolumeState& state, LogIndex index, const EntryHeader& header,
                               Bytes body);

}  // namespace ramvol
