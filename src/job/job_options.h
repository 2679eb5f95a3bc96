// The options of `ramvol run` and `ramvol mount`, and the mounts that they ask for.
#pragma once

#include "job/job_supervisor.h"
#include "job/mount_request.h"

namespace ramvol {

// One --volume, --cache or --output. Each kind has only some of the flags.
struct MountArgument {
  std::string name;  // Of a cache: its keys, separated by commas.
  std::string directory;
  std::optional<std::uint64_t> size_bytes;  // These two take precedence over those of JobOptions.
  std::optional<Duration> ttl;
  bool is_read_only = false;
  bool has_read_lease = false;
  bool skips_publication = false;
  bool is_required = false;
  bool replaces_existing = false;
  bool forbids_staging = false;
};

struct JobOptions {
  std::string config_path;
  std::vector<std::string> command;
  std::vector<MountArgument> volumes;
  std::vector<MountArgument> caches;
  std::vector<MountArgument> outputs;
  MountRequest defaults;
  VolumeOptions creation;
  CloneTimeouts cache_timeouts;
  bool has_explicit_size = false;
  bool has_explicit_ttl = false;
  bool seals_volumes = false;
  bool deletes_volumes = false;
  bool requires_existing_volumes = false;
  std::optional<JobUser> user;
};

// These two validate the argument, and leave its directory unresolved.
Result<MountRequest> make_cache_request(const MountArgument& argument, const JobOptions& options);
Result<MountRequest> make_output_request(const MountArgument& argument, const JobOptions& options);

// Validates the options, and resolves the directories. The outputs come first, so that the volumes
// that they replace are those from before any wait. The volumes are ordered by name, so that jobs
// that wait for the same volumes cannot deadlock. The caches follow, so that they are cloned after
// any such wait.
Result<std::vector<MountRequest>> make_mount_requests(const JobOptions& options);

bool is_covered_by_mount(const std::filesystem::path& path,
                         const std::vector<MountRequest>& requests);

}  // namespace ramvol
