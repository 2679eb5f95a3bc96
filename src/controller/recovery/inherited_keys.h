// The cache keys that a recovered root takes over. Until it serves names, its table holds the
// latest version that any node has reported for each key. It then keeps only those that are
// provably the latest. See docs/design/root-recovery.md.
#pragma once

#include <string>

#include "controller/state/cluster_state.h"

namespace ramvol {

// Returns the label by which the replicas of `version` keep its key for a recovered root.
std::string encode_version_label(const Volume& version, const control::CacheRecord& record);

// Both propose a key of an earlier epoch. A version that does not get its key is deleted.
void restore_key(ClusterState& state, const control::CacheRecord& record);
void restore_key_from_label(ClusterState& state, VolumeId volume_id,
                            const control::VolumeLabel& label);

// Withdraws the proposed key of a version that turns out to be deleted.
void erase_inherited_key(ClusterState& state, VolumeId volume_id);

// Publishes each provable key in this epoch, and deletes the others. `view` is this root's.
void settle_inherited_keys(ClusterState& state, const control::ClusterView& view);

}  // namespace ramvol
