// The header of a log entry. Part of the wire and segment formats.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace ramvol {

inline constexpr std::size_t kMaxHolderNameBytes = 63;

enum class EntryKind : std::uint8_t {
  kNoOp = 0,
  kConfiguration = 1,  // Body: a Configuration.
  kGrant = 2,          // Body: the holder's name. Argument: the aged renewal index.
  // Argument: the client's estimate of the group time at which it sent this. Body: the Duration
  // since it sent the grant, on its own clock.
  kRenewal = 3,
  kRelease = 4,
  kWrite = 5,          // Body: a batch (see batch.h). Argument: the sequence number.
  kSeal = 6,           // Argument: the aged renewal index.
  kReaderRenewal = 7,  // Keeps a volume with a ttl alive for a read attachment.
  // Ends a volume whose ttl has passed. The leader decides that with all earlier entries applied,
  // because replicas learn a new ttl at different indexes. Argument: the aged renewal index.
  kRetire = 8,
  kVerify = 9,
  // Each of these two ends a live attachment, and is refused
  // otherwise.
  kSealByHolder = 10,  // Argument: 1 to empty the list of layers.
  kRetireByHolder = 11,
  // All later entries follow the rules of a higher feature level. Argument: that level.
  kFeatureLevel = 12,
  // Ends the attachment with this writer_term, which was not renewed in time. Argument: its expiry
  // time. Needs kRenewalRoundFeatureLevel.
  kLapse = 13,
  kReaderSession = 16,  // Needs kReaderSessionFeatureLevel. Body: a SessionRecord.
};

// The "aged renewal index" is the index of the last accepted grant or renewal if the leader has
// seen the full attachment duration pass since then on its unadjusted clock, and 0 otherwise.
struct EntryHeader {
  static constexpr std::uint8_t kDependsOnPrevious = 1;
  static constexpr std::uint8_t kExceedsQuota = 2;  // The leader's verdict. The batch is omitted.
  static constexpr std::uint8_t kIsUnfenced = 4;    // A write of the root group.
  // On a kReaderRenewal: argument and attachment_id hold a ReaderDigest.
  static constexpr std::uint8_t kHasReaderDigest = 8;
  // The leader has stored a renewal of this writer_term that lasts beyond the stamp.
  static constexpr std::uint8_t kIsRenewed = 16;

  RaftTerm term{};
  GroupTime stamp{};
  WriterTerm writer_term{};
  AttachmentId attachment_id;
  std::uint64_t argument = 0;
  EntryKind kind = EntryKind::kNoOp;
  std::uint8_t flags = 0;
  std::uint16_t operation_count = 0;
  std::uint32_t reserved = 0;
};
static_assert(Record<EntryHeader>);

// Returns whether `body` and `payload_bytes` are well-formed for `header`.
bool is_valid_entry(const EntryHeader& header, Bytes body, std::size_t payload_bytes);

}  // namespace ramvol
