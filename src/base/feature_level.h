// The feature level of a cluster: what all its daemons understand, now and after any rollback.
// A new layout, entry kind, verdict or root record needs a higher level. docs/operations.md says
// how an upgraded cluster rises.
#pragma once

#include <cstdint>

namespace ramvol {

// Messages and records of release 0.1.0 have the value 0, which also means this level.
inline constexpr std::uint32_t kInitialFeatureLevel = 1;
// The first level that a group's log and replicated state record. See
// docs/design/feature-levels.md.
inline constexpr std::uint32_t kGroupFeatureLevel = 3;
// Followers that acknowledge entries while they copy.
inline constexpr std::uint32_t kCopyLogFeatureLevel = 3;
// Renewals that are quorum rounds.
inline constexpr std::uint32_t kRenewalRoundFeatureLevel = 3;
// Readers whose sessions start and end in the volume's log.
inline constexpr std::uint32_t kReaderSessionFeatureLevel = 3;
// A leader commits no write before the holders of read leases know of it.
inline constexpr std::uint32_t kReadLeaseFeatureLevel = 3;
// The lowest level of a cluster that this release serves. A group keeps a lower one until it has a
// leader, so the state of all levels remains readable.
inline constexpr std::uint32_t kMinFeatureLevel = 3;
// Idle groups replace their heartbeats by one between each two nodes.
inline constexpr std::uint32_t kDormantGroupFeatureLevel = 4;
// Sessions with the root leader whose envelopes are numbered, and may take a relay.
inline constexpr std::uint32_t kSessionRelayFeatureLevel = 4;
// A node renews sealed volumes for the readers of its machine.
inline constexpr std::uint32_t kNodeRenewalFeatureLevel = 4;
// A sealed volume that an output replaces remains for its readers.
inline constexpr std::uint32_t kReplacedVolumeFeatureLevel = 4;
// A job marks a version that has left it no space, if it must not delete that key.
inline constexpr std::uint32_t kFullVersionFeatureLevel = 4;
// A version inherits the limits of the publisher of the one that its job has restored.
inline constexpr std::uint32_t kInheritedPublisherFeatureLevel = 4;
// A recovered root frees no earlier layer while the previous count of nodes is unproven.
inline constexpr std::uint32_t kProvenNodeCountFeatureLevel = 4;
// The root holds the publication of a cache until its job's output is published.
inline constexpr std::uint32_t kPublicationConditionFeatureLevel = 4;
// The gateways of a saturated root leader send the queue notices for it.
inline constexpr std::uint32_t kSaturationFeatureLevel = 4;
// A replica lowers its own reservation when it has applied the seal.
inline constexpr std::uint32_t kLocalShrinkFeatureLevel = 4;
// An import publishes a volume without sealing it.
inline constexpr std::uint32_t kWritableOutputFeatureLevel = 4;
inline constexpr std::uint32_t kMaxFeatureLevel = 4;

}  // namespace ramvol
