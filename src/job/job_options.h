// The options of `ramvol run`, and the mounts that they ask for.
#pragma once

#include "job/job_supervisor.h"
#include "job/mount_request.h"

namespace ramvol {

struct VolumeArgument {
  std::string name;
  std::string directory;
  bool is_read_only = false;
};

struct CacheArgument {
  std::vector<std::string> keys;
  std::string directory;
  bool may_publish = true;
};

struct JobOptions {
  std::string config_path;
  std::vector<std::string> command;
  std::vector<VolumeArgument> volumes;
  std::vector<CacheArgument> caches;
  MountRequest defaults;
  VolumeOptions creation;
  bool has_explicit_size = false;
  bool has_explicit_ttl = false;
  bool seals_volumes = false;
  bool deletes_volumes = false;
  bool requires_existing_volumes = false;
  std::optional<JobUser> user;
};

// Validates the options, and resolves the directories. The volumes are ordered by name, so that
// jobs that wait for the same volumes cannot deadlock. The caches follow, so that they are cloned
// after any such wait.
Result<std::vector<MountRequest>> make_mount_requests(const JobOptions& options);

bool is_covered_by_mount(const std::filesystem::path& path,
                         const std::vector<MountRequest>& requests);

}  // namespace ramvol
