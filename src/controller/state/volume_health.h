// The state of a volume, as a pure function of what the controller knows.
#pragma once

#include <string>
#include <string_view>

#include "controller/state/volume.h"

namespace ramvol {

// Silence only ever gives VOLUME_UNAVAILABLE. VOLUME_LOST needs proof that a majority is destroyed.
control::VolumeState assess_volume(const Volume& volume, Time now);

// Returns whether this controller has just created all replicas of `volume`, and lacks only the
// report that they follow their first leader. A node defers that while the root leader is busy.
bool awaits_first_leader_report(const Volume& volume, Time now);

// Returns the value of ReplicaSummary::condition.
std::string_view get_replica_condition(const Volume& volume, const PlacedReplica& replica);

// Says which replicas cause `state`, and what to do. Empty for a healthy volume.
std::string describe_volume_state(const Volume& volume, control::VolumeState state);

}  // namespace ramvol
