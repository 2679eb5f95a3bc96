// Creates, publishes and aborts the outputs of jobs. docs/design/private-volumes.md has the rules.
// Not thread-safe.
#pragma once

#include <optional>

#include "controller/controller_context.h"

namespace ramvol {

inline bool is_output_request(const control::CreateVolumeRequest& request) {
  return !request.label().output_name().empty();
}

// Returns the lineage of a new output, and makes the parameters in `request` those of one. Fails if
// a volume has the output's name, unless the request replaces it. Never returns an empty optional.
Result<std::optional<control::Lineage>> prepare_output(ClusterState& state,
                                                       control::CreateVolumeRequest& request,
                                                       Time now);

// Idempotent. In one entry of the root's log, it either gives the output its name and deletes the
// volume that it replaces, or aborts the output because the name's generation has changed. Returns
// the id of the volume that had the name at the output's creation, or 0.
Result<VolumeId> publish_or_abort_output(ControllerContext& context, TenantId tenant_id,
                                         const control::PublishOutputRequest& request);

// Makes the record that of a published output. Call it inside ClusterState::update_volume().
void set_output_name(Volume& output, const std::string& name, std::uint64_t publication_id);

// Idempotent. If `volume` is a sealed output without its name, aborts it unless it is published
// within ControlTuning::publication_timeout.
void schedule_output_abort(ControllerContext& context, Volume& volume);

// Fails while the previous root may have published an output under `name`, which no volume has, and
// too few of that output's replicas have reported to know.
Result<void> check_inherited_outputs(ClusterState& state, const QualifiedName& name, Time now);

}  // namespace ramvol
