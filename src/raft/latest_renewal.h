// The latest renewal that a replica knows: the later of the one in its applied log, and the one
// that it has stored for a renewal round (docs/design/renewals.md).
#pragma once

#include "segment/replica_store.h"

namespace ramvol {

// Returns an upper bound of the time at which the client sent a renewal, on this node's unadjusted
// clock. A successor waits the full duration from then. The bound precedes `arrival_time` only as
// far as two sources agree that the renewal was delayed:
// - The client's clock ran for `client_interval` since the previous renewal, whose bound is
//   `previous_time`. A jump in group time does not affect this.
// - The client's estimate of group time corresponds to `estimated_time`. It recovers from a stop of
//   the client's clock.
Time bound_renewal_time(Time previous_time, Duration client_interval, Time estimated_time,
                        Time arrival_time);

// Returns when the attachment of the applied state ends or has ended, as far as `store` knows.
GroupTime get_attachment_expiry_time(const ReplicaStore& store);

// Returns bound_renewal_time() of that attachment's latest grant or renewal.
Time get_renewal_send_time(const ReplicaStore& store);

// Returns whether the stored renewal is one of `writer_term`, and lasts beyond `time`.
bool is_renewed_at(const ReplicaStore& store, WriterTerm writer_term, GroupTime time);

// Returns the stored renewal, or the grant of an attachment that has had no renewal round yet.
StoredRenewal get_latest_renewal(const ReplicaStore& store);

// Returns the message for another replica's store_renewal().
RenewalMessage describe_renewal(const StoredRenewal& renewal, Time now);

// Merges `renewal`, which has arrived at `now`, into the stored one, and commits. Unlike
// renewal.age, `reportable_age` includes no jump of the sender's clock.
void store_renewal(ReplicaStore& store, const RenewalMessage& renewal, Time now,
                   Duration reportable_age = {});

}  // namespace ramvol
