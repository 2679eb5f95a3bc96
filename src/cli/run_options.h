// The options of `ramvol run`, and the mounts that they ask for.
#pragma once

#include "cli/command_line.h"
#include "job/job_process.h"
#include "job/mount_request.h"

namespace ramvol {

struct RunOptions {
  std::vector<std::string> volume_arguments;
  std::vector<std::string> cache_arguments;
  std::vector<std::string> parsed_command;
  MountRequest defaults;
  VolumeOptions creation;
  bool seals_volumes = false;
  bool deletes_volumes = false;
  bool requires_existing_volumes = false;
  const CLI::Option* size_option = nullptr;
  const CLI::Option* ttl_option = nullptr;
  std::optional<JobUser> user;
  std::string result_path;
};

// Resolves the directories. The volumes are ordered by name, so that jobs that wait for
// the same volumes cannot deadlock. The caches follow, so that they are cloned after any such wait.
Result<std::vector<MountRequest>> parse_mount_requests(const RunOptions& options);

bool is_covered_by_mount(const std::filesystem::path& path,
                         const std::vector<MountRequest>& requests);

}  // namespace ramvol
