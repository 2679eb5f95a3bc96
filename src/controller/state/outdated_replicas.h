// Which replicas of a volume have yet to learn of its deletion, its cache key or its publication as
// an output.
#pragma once

#include <absl/container/inlined_vector.h>

#include "controller/state/cluster_state.h"

namespace ramvol {

// Returns the nodes of the members that lack the change. One on a removed node may still
// acknowledge writes, and counts unless the removals have declared the volume lost.
using OutdatedNodes = absl::InlinedVector<const Node*, kMaxMembers>;
[[nodiscard]] OutdatedNodes list_outdated_nodes(ClusterState& state, VolumeId volume_id);

// Returns whether every majority of the volume's replicas has one that knows of the change.
[[nodiscard]] bool is_change_replicated(ClusterState& state, VolumeId volume_id);

// Returns whether the end of the version's key is replicated, and then clears Lineage::ended_key.
// Call collect_garbage() first, which turns that end into a change of the version.
bool clear_replicated_key_end(ClusterState& state, Volume& version);

// Returns whether `volume` is deleted, and a majority of its replicas may still acknowledge writes.
[[nodiscard]] bool is_unfenced(ClusterState& state, const Volume& volume);

// Fails with kNoQuorum while an earlier volume of `name` is unfenced. Until then no answer may show
// that the name is free or has another volume, because the earlier one's writer would not notice.
Result<void> check_name_fence(ClusterState& state, const QualifiedName& name);

}  // namespace ramvol
