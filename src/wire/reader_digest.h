// What a leader of release 0.3.0 or 0.4.0 logs about the leases of readers without a session. This
// release grants no such lease, but a new leader lets the earlier ones expire.
#pragma once

#include "wire/entry.h"
#include "wire/reader_session.h"
#include "wire/volume_state.h"

namespace ramvol {

// Part of the segment format.
struct ReaderDigest {
  std::uint64_t id_sum = 0;  // Of all readers with a lease, modulo 2^64.
  // The part of that sum which had not reported to the previous leader either, and its expiry.
  std::uint64_t missing_id_sum = 0;
  GroupTime missing_expiry_time{};
  GroupTime expiry_time{};  // A lease beyond this would have needed a later digest.
};

static_assert(Record<ReaderDigest>);

// Returns the digest of an entry with EntryHeader::kHasReaderDigest.
ReaderDigest decode_reader_digest(const EntryHeader& header);

// For a replica that has received `state` by a copy, which has no digest.
ReaderDigest create_unknown_digest(const VolumeState& state);

}  // namespace ramvol
