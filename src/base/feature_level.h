// The feature level of a cluster: what all its daemons understand, now and after any rollback.
// A new layout, entry kind, verdict or root record needs a higher level. docs/operations.md says
// how an upgraded cluster rises.
#pragma once

#include <cstdint>

namespace ramvol {

// Messages and records of release 0.1.0 have the value 0, which also means this level.
inline constexpr std::uint32_t kInitialFeatureLevel = 1;
// The holder of the write attachment can seal or retire the volume.
inline constexpr std::uint32_t kHolderActionFeatureLevel = 2;
// Clones, caches, and changes to the parameters of a volume.
inline constexpr std::uint32_t kCloneFeatureLevel = 2;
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
// Tenants, credentials with claims, revocations and the key ring.
inline constexpr std::uint32_t kTenantFeatureLevel = 3;
// The root's lease on its names, and the fence with which a recovery ends it.
inline constexpr std::uint32_t kRootLeaseFeatureLevel = 3;
// Private volumes, and the outputs of jobs.
inline constexpr std::uint32_t kPrivateVolumeFeatureLevel = 3;
// Nodes that forward their clients' requests to the root leader.
inline constexpr std::uint32_t kGatewayFeatureLevel = 3;
// Idle groups replace their heartbeats by one between each two nodes.
inline constexpr std::uint32_t kDormantGroupFeatureLevel = 4;
// Sessions with the root leader whose envelopes are numbered, and may take a relay.
inline constexpr std::uint32_t kSessionRelayFeatureLevel = 4;
// A node renews sealed volumes for the readers of its machine.
inline constexpr std::uint32_t kNodeRenewalFeatureLevel = 4;
// Member::kRetained.
inline constexpr std::uint32_t kEarlyCopyFeatureLevel = 3;
// The node cache of sealed data, and the directory of the nodes.
inline constexpr std::uint32_t kNodeCacheFeatureLevel = 3;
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
inline constexpr std::uint32_t kMaxFeatureLevel = 4;

}  // namespace ramvol
