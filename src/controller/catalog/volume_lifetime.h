// When a volume's data may be freed. Deletion always ends a volume's name and attachments, but the
// volume stays active, under another name, for as long as a clone or a cache may need it. Every
// decision follows from the root's records and from reports of committed entries, never from the
// absence of a report.
#pragma once

#include "controller/state/cluster_state.h"

namespace ramvol {

// Idempotent. Unless the volume is needed, the reconciler then deletes its replicas.
void delete_volume(ClusterState& state, Volume& volume);
void delete_expired_volume(ClusterState& state, Volume& volume);

// Returns whether a salvage could copy the lost `volume`, and someone may need its data: it is
// neither a cache nor the temporary volume of a job.
bool is_worth_salvaging(ClusterState& state, const Volume& volume);
// Ends the ttl of such a volume. That frees its name, but keeps its replicas.
void retain_lost_volume(ClusterState& state, Volume& volume);

// Returns the volume's name if no volume has that, and otherwise a free one like "NAME.<id>".
std::string make_unique_volume_name(ClusterState& state, const Volume& volume);

// Also frees a sealed volume from before a recovery of the root, once every node has reported and
// no clone needs it.
void delete_volume_on_request(ClusterState& state, Volume& volume);

// Frees the volume's name for an output. From kReplacedVolumeFeatureLevel on, a sealed volume
// remains under another name for the readers that it has. Any other is deleted.
void replace_volume(ClusterState& state, Volume& volume);

// Idempotent. From now on no record of a previous root deletes the volume.
void mark_looked_up(ClusterState& state, Volume& volume);

// Idempotent. From now on the volume has no ttl, and lives as long as its key.
void mark_published(ClusterState& state, Volume& volume);

// Deletes an active volume that was deleted while it was needed, or has lost its key.
void collect_garbage(ClusterState& state, Volume& volume);

}  // namespace ramvol
