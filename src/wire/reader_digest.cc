#include "wire/reader_digest.h"

#include <array>
#include <bit>

namespace ramvol {
namespace {

// From the stamp of a digest to its expiry_time.
constexpr Duration kDigestDuration = kRenewalInterval + kReaderLeaseDuration;
constexpr std::uint64_t kUnknownIdSum = UINT64_MAX;

}  // namespace

ReaderDigest decode_reader_digest(const EntryHeader& header) {
  const auto values = std::bit_cast<std::array<std::uint64_t, 2>>(header.attachment_id);
  return {header.argument, values[0], std::bit_cast<GroupTime>(values[1]),
          header.stamp + kDigestDuration};
}

// A group above kMinFeatureLevel has had no leader of those releases for longer than a lease.
ReaderDigest create_unknown_digest(const VolumeState& state) {
  const GroupTime expiry_time = state.reader_expiry_time - kAttachmentDuration + kDigestDuration;
  return state.reader_expiry_time == GroupTime{} || state.feature_level > kMinFeatureLevel
             ? ReaderDigest{}
             : ReaderDigest{kUnknownIdSum, kUnknownIdSum, expiry_time, expiry_time};
}

}  // namespace ramvol
