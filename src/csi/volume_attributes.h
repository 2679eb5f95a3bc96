// Translates the volumeAttributes of a pod into the options of `ramvol run`.
#pragma once

#include "csi/pod_volume.h"
#include "job/job_options.h"

namespace ramvol {

// Returns options with exactly one mount, which is on `directory` whatever the attributes are.
// make_mount_requests() makes the remaining checks.
Result<JobOptions> parse_volume_attributes(const VolumeAttributes& attributes, bool is_read_only,
                                           const std::string& directory);

}  // namespace ramvol
