#include "job/result_file.h"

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
  if ((unlink(file.path_.c_str()) != 0 && errno != ENOENT) ||
      access(file.path_.parent_path().c_str(), W_OK) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot replace --result-file {:?}: {}",
                      path.string(), std::generic_category().message(errno));
  }
  return file;
}

Result<void> ResultFile::write_result(const JobResult& job, const Result<void>& outcome) const {
  Json result = {
      {"command_exit_code", job.command_exit_code ? Json(*job.command_exit_code) : Json()},
      {"error", outcome ? Json() : Json(get_error_name(outcome.error().code))},
      {"message", outcome ? Json() : Json(outcome.error().message)},
      {"volumes", Json::array()},
      {"caches", Json::array()},
      {"outputs", Json::array()}};
  for (const MountReport& mount : job.mounts) {
    const char* array_name = mount.cache ? "caches" : mount.output ? "outputs" : "volumes";
    result[array_name].push_back(convert_to_json(mount));
  }
  return write_small_file(path_, format_json(result), 0644, ExistingFile::kReplace);
}

}  // namespace ramvol
