// What one mount has restored and published. It is an element of an array of the result file, and
// the output of `ramvol mount --json` and `ramvol unmount --json`.
#pragma once

#include <optional>
#include <string>

#include "base/json.h"
#include "job/job_cache.h"
#include "job/mount_statistics.h"
#include "job/named_output.h"
#include "wire/volume_route.h"

namespace ramvol {

struct MountReport {
  [[nodiscard]] bool is_private() const { return cache || output; }

  std::string directory;
  VolumeRoute route;  // The name of a private volume is generated, and is not reported.
  bool is_read_only = false;
  std::optional<CacheResult> cache;
  std::optional<OutputResult> output;
  MountStatistics statistics;
  Duration job_time{};  // From the start of the first mount until the last is released, or now.
};

// Returns one line if the stalls of the mount were a significant part of its job's time.
std::optional<std::string> describe_stall(const MountReport& report);

Json convert_to_json(const MountReport& report);

}  // namespace ramvol
