// The file of `ramvol run --result-file`, which tells the command's exit code from a volume's
// error.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "job/job_cache.h"
#include "job/mount_directory.h"
#include "job/named_output.h"
#include "wire/volume_route.h"

namespace ramvol {

struct JobVolume {
  VolumeRoute route;
  std::string directory;
  bool is_read_only = false;
};

struct JobResult {
  std::optional<int> command_exit_code;  // Empty if the command did not run.
  std::vector<JobVolume> volumes;        // Those that were attached.
  std::vector<CacheResult> caches;
  std::vector<OutputResult> outputs;  // All that were requested.
};

class ResultFile {
 public:
  // Removes the result of an earlier run, and keeps the directory open, so that the job cannot
  // redirect the file. Refuses a `path` that exists and is not a regular file.
  static Result<ResultFile> prepare(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_directory() const {
    return directory_.get_canonical_path();
  }
  Result<void> write_result(const JobResult& job, const Result<void>& outcome) const;

 private:
  MountDirectory directory_;
  std::filesystem::path path_;
};

}  // namespace ramvol
