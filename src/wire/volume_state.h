// The replicated state of a volume apart from its pages and configuration. It is a function of the
// log alone. Part of the wire and segment formats.
#pragma once

#include <array>
#include <cstdint>

#include "base/feature_level.h"
#include "base/ids.h"
#include "base/time.h"
#include "wire/configuration.h"
#include "wire/entry.h"

namespace ramvol {

// The failover term is 10 s; the last 0.5 s is left for a successor to attach and write.
inline constexpr Duration kAttachmentDuration = 9500ms;
inline constexpr Duration kRenewalInterval = 2500ms;
// A write attachment outlasts any outage that is shorter than the timeout of a call.
inline constexpr Duration kWriterRenewalInterval = kRenewalInterval / 2;

// Two clocks are expected to differ in rate by at most one part in this many. NTP's limit for each
// is 500 ppm. No promise depends on it.
inline constexpr int kClockRateTolerance = 1000;

// The number of most recent batches whose verdicts are kept, and so the client's pipeline limit.
inline constexpr std::uint64_t kVerdictWindow = 256;

struct WriterRecord {
  WriterTerm term{};
  AttachmentId attachment_id;
  std::uint64_t last_sequence = 0;
  // Bit (sequence % kVerdictWindow) is set if that batch was refused for lack of space.
  std::array<std::uint64_t, kVerdictWindow / 64> refusal_bits{};
};

struct VolumeState {
  LogIndex applied_index = 0;
  RaftTerm applied_term{};
  GroupTime applied_stamp{};
  LogIndex last_write_index = 0;

  WriterRecord writer;
  WriterRecord previous_writer;
  GroupTime expiry_time{};     // Exclusive: a write with this stamp is refused.
  LogIndex renewal_index = 0;  // The last accepted grant or renewal; 0 once released.
  Duration attachment_age{};   // At that renewal, on the client's clock.
  GroupTime reader_expiry_time{};

  std::array<char, kMaxHolderNameBytes + 1> holder_name{};  // Zero-terminated.
  std::uint8_t is_sealed = 0;
  // The attachment is renewed outside the log, so expiry_time is only a lower bound. It lasts until
  // an entry ends it. Set only from kRenewalRoundFeatureLevel on.
  std::uint8_t awaits_lapse = 0;
  std::uint16_t has_dropped_layers = 0;  // With the seal.
  std::uint16_t is_retired = 0;
  // Of the last applied kFeatureLevel entry. 0 in a group below kGroupFeatureLevel.
  std::uint16_t feature_level = 0;
};

// Returns whether the volume is private and not sealed, so that only its writer may read it.
inline bool excludes_readers(const VolumeParameters& parameters, const VolumeState& state) {
  return parameters.is_private() && state.is_sealed == 0;
}

// Returns whether the volume is a sealed output without its name. Only the root may end it.
inline bool awaits_publication(const VolumeParameters& parameters, const VolumeState& state) {
  return parameters.is_unpublished_output() && state.is_sealed != 0;
}

// The replicated state that kGroupFeatureLevel adds, since the layout of VolumeState is fixed by
// release 0.3.0. It has its default value until the group applies its kFeatureLevel entry. A copy
// pass captures and installs it together with the VolumeState.
struct ExtendedVolumeState {
  LogIndex feature_level_index = 0;  // Of the entry that set VolumeState::feature_level.
};
static_assert(Record<ExtendedVolumeState>);

// What a copy pass captures at its start and installs at its end.
struct Snapshot {
  VolumeState state;
  Configuration configuration;
  Duration renewal_age{};  // On the source's unadjusted clock.
};
static_assert(Record<Snapshot>);

}  // namespace ramvol
