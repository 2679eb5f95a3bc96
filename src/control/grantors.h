// The nodes that grant the root's lease on its names. See docs/design/root-recovery.md.
#pragma once

#include "control/encoding.h"

namespace ramvol {

using GrantorList = google::protobuf::RepeatedPtrField<control::Grantor>;

// If a random 30% of a large fleet stops, half of this many grantors are among them with a
// probability of 1%, and three of the five root voters with 16%. A new leader invites them at once.
inline constexpr std::size_t kMaxGrantorCount = 31;
inline constexpr std::size_t kMaxGrantorSetBytes = 2600;  // With both of its lists.

[[nodiscard]] control::Grantor make_grantor(const Incarnation& incarnation, const Address& address);

// Returns the first grantors of an epoch: the voters of its root group, ordered by incarnation.
[[nodiscard]] GrantorList list_voters(const Configuration& configuration);

}  // namespace ramvol
