#include "job/result_file.h"

#include <sys/stat.h>

#include "base/error.h"
#include "base/json.h"
#include "base/small_file.h"

namespace ramvol {

Result<ResultFile> ResultFile::prepare(const std::filesystem::path& path) {
  Result<MountDirectory> directory = MountDirectory::open(
      path.has_parent_path() ? path.parent_path() : ".", /*creates_missing=*/false);
  RAMVOL_RETURN_IF_ERROR(directory);
  ResultFile file;
  file.directory_ = std::move(*directory);
  file.path_ = file.directory_.get_mount_target() / path.filename();
  if (struct stat status{}; lstat(file.path_.c_str(), &status) == 0 && !S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--result-file {:?} would be replaced, but is not a regular file",
                      path.string());
  }
  if ((unlink(file.path_.c_str()) != 0 && errno != ENOENT) ||
      access(file.path_.parent_path().c_str(), W_OK) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot replace --result-file {:?}: {}",
                      path.string(), std::generic_category().message(errno));
  }
  return file;
}

Result<void> ResultFile::write_result(const JobResult& job, const Result<void>& outcome) const {
  Json volumes = Json::array();
  for (const auto& [route, directory, is_read_only] : job.volumes) {
    volumes.push_back({{"name", route.name},
                       {"directory", directory},
                       {"read_only", is_read_only},
                       {"created", route.is_created}});
  }
  Json caches = Json::array();
  for (const CacheResult& cache : job.caches) {
    caches.push_back({{"key", cache.key},
                      {"restored_key", cache.restored_key ? Json(*cache.restored_key) : Json()},
                      {"published", cache.is_published}});
  }
  Json outputs = Json::array();
  for (const auto& [name, is_published] : job.outputs) {
    outputs.push_back({{"name", name}, {"published", is_published ? Json(*is_published) : Json()}});
  }
  const Json result = {
      {"command_exit_code", job.command_exit_code ? Json(*job.command_exit_code) : Json()},
      {"error", outcome ? Json() : Json(get_error_name(outcome.error().code))},
      {"message", outcome ? Json() : Json(outcome.error().message)},
      {"volumes", volumes},
      {"caches", caches},
      {"outputs", outputs}};
  return write_small_file(path_, format_json(result), 0644, ExistingFile::kReplace);
}

}  // namespace ramvol
