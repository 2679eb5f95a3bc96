// `ramvol run`: creates and mounts volumes, runs a command on them, and releases them.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>

#include <algorithm>

#include "api/temporary_volume.h"
#include "base/error.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/mount_options.h"
#include "cli/output.h"
#include "cli/run_options.h"
#include "fuse/mount_point.h"
#include "job/job_identity.h"
#include "job/mounted_volumes.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

// The kernel takes the highest id for "unchanged".
JobUser parse_user(const std::string& text) {
  const std::vector<std::string> ids = absl::StrSplit(text, ':');
  JobUser user;
  if (ids.size() != 2 || !absl::SimpleAtoi(ids[0], &user.uid) ||
      !absl::SimpleAtoi(ids[1], &user.gid) ||
      std::max(user.uid, user.gid) == std::numeric_limits<uid_t>::max()) {
    throw CLI::ValidationError("--user",
                               fmt::format("{:?} is not UID:GID, with two numbers", text));
  }
  return user;
}

// Returns the working directory if a mount covers it, or will. The command must enter it again, or
// its relative paths would lead beneath the mount.
std::optional<fs::path> find_covered_working_directory(const std::vector<MountRequest>& requests) {
  std::error_code error;
  const fs::path path = fs::current_path(error);
  const dev_t device = read_device(AT_FDCWD, path.c_str());
  const bool is_covered = !error && device != 0 && device != read_device(AT_FDCWD, "");
  return is_covered || is_covered_by_mount(path, requests) ? std::optional(path) : std::nullopt;
}

// A token, or a --rm of release 0.2.0, leads here with a temporary volume. Its ttl is reported
// even without --ttl.
void warn_of_other_parameters(const JobVolume& volume, const RunOptions& options) {
  const std::uint64_t size_bytes = volume.route.parameters.size_bytes;
  const Duration ttl = volume.route.parameters.ttl;
  const bool has_other_size =
      options.size_option->count() > 0 && size_bytes != options.creation.size_bytes;
  const bool has_other_ttl =
      !options.deletes_volumes && ttl != options.creation.ttl &&
      (options.creation.ttl != 0s || std::chrono::abs(ttl - kTemporaryVolumeTtl) < 1ms);
  if (!volume.is_read_only && (has_other_size || has_other_ttl)) {
    print_warning(fmt::format("volume={} exists, and keeps its size={} and ttl={}",
                              volume.route.name, format_size(size_bytes),
                              ttl == 0s ? "none" : format_duration(ttl)));
  }
}

class JobRun {
 public:
  explicit JobRun(JobProcess process) : process_(std::move(process)) {}

  void handle_signal(const signalfd_siginfo& signal) {
    const auto signal_number = static_cast<int>(signal.ssi_signo);
    if (!is_started_) {
      exit_code_ = exit_code_.value_or(kSignalExitCodeBase + signal_number);
    } else if (signal.ssi_code == SI_KERNEL && signal_number != SIGHUP) {
      process_.forward_terminal_signal(signal_number);
    } else {
      process_.forward_signal(signal_number);
    }
  }

  Result<void> mount_and_execute(const std::vector<MountRequest>& requests,
                                 const RunOptions& options, MountedVolumes& volumes) {
    RAMVOL_RETURN_IF_ERROR(volumes.mount_volumes(requests, [this] { return has_ended(); }));
    if (has_ended()) {
      return {};
    }
    for (const JobVolume& volume : volumes.list_volumes()) {
      warn_of_other_parameters(volume, options);
    }
    Result<void> result = execute_command(volumes);
    if (!may_have_descendants_) {
      return result;
    }
    MountPoint::keep_all_mounted();  // It would write to the directories beneath.
    return combine_results(
        result, make_error(ErrorCode::kSystem,
                           "a descendant of the command may still run, so its directories stay "
                           "mounted and return ENOTCONN; end it before the next job"));
  }

  [[nodiscard]] int get_exit_code() const { return exit_code_.value_or(0); }
  [[nodiscard]] bool is_started() const { return is_started_; }

 private:
  [[nodiscard]] bool has_ended() const { return exit_code_.has_value(); }

  Result<void> execute_command(MountedVolumes& volumes) {
    RAMVOL_RETURN_IF_ERROR(volumes.watch_mounts());
    EventLoop& loop = volumes.get_loop();
    RAMVOL_RETURN_IF_ERROR(loop.watch_descriptor(process_.get_descriptor(), [this, &loop] {
      if (const std::optional<JobExit> exit = process_.receive_exit()) {
        exit_code_ = exit->exit_code;
        may_have_descendants_ = exit->may_have_descendants;
        loop.unwatch_descriptor(process_.get_descriptor());
      }
    }));
    is_started_ = true;
    process_.start_command();

    volumes.serve_until([&] { return has_ended() || volumes.find_unmounted_request(); });
    if (const MountRequest* request = volumes.find_detached_request()) {
      process_.forward_signal(SIGKILL);
      volumes.serve_until([this] { return has_ended(); });
      return make_error(ErrorCode::kSystem,
                        "directory={} was unmounted while the command ran, so later writes did not "
                        "reach the volume",
                        request->options.directory);
    }
    return combine_results(volumes.check_operations(), volumes.check_visibility());
  }

  JobProcess process_;
  bool is_started_ = false;
  bool may_have_descendants_ = false;
  std::optional<int> exit_code_;
};

Result<void> execute_job(CommandContext& context, const RunOptions& options,
                         const std::optional<ResultFile>& result_file, JobResult& job_result) {
  if (context.trailing_arguments.empty() ||
      context.trailing_arguments.front() != options.parsed_command.front()) {
    return make_error(ErrorCode::kInvalidArgument, "the command must follow \"--\"");
  }
  if (options.user && geteuid() != 0) {
    return make_error(ErrorCode::kPermissionDenied, "--user needs root");
  }
  const Result<std::vector<MountRequest>> requests = parse_mount_requests(options);
  RAMVOL_RETURN_IF_ERROR(requests);
  if (result_file && is_covered_by_mount(result_file->get_directory(), *requests)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--result-file {:?} is in the directory of a volume, which is unmounted first",
        options.result_path);
  }
  export_job_id();
  Result<JobProcess> process = JobProcess::create(
      {context.trailing_arguments, find_covered_working_directory(*requests), options.user});
  RAMVOL_RETURN_IF_ERROR(process);
  JobRun job(std::move(*process));
  const auto volumes = MountedVolumes::create(
      context.config_path, [&](const signalfd_siginfo& signal) { job.handle_signal(signal); });
  RAMVOL_RETURN_IF_ERROR(volumes);
  const Result<void> run_result = job.mount_and_execute(*requests, options, **volumes);
  context.exit_code = job.get_exit_code();
  Result<void> result =
      combine_results(run_result, (*volumes)->unmount_all(run_result && context.exit_code == 0));
  job_result = {job.is_started() ? std::optional(context.exit_code) : std::nullopt,
                (*volumes)->list_volumes(), (*volumes)->list_caches()};
  return result;
}

Result<void> run_job(CommandContext& context, const RunOptions& options) {
  std::optional<ResultFile> result_file;
  if (!options.result_path.empty()) {
    RAMVOL_RETURN_IF_ERROR(ResultFile::prepare(options.result_path).map([&](ResultFile file) {
      result_file = std::move(file);
    }));
  }
  JobResult job_result;
  Result<void> result = execute_job(context, options, result_file, job_result);
  return result_file ? combine_results(result, result_file->write_result(job_result, result))
                     : result;
}

}  // namespace

void add_run_command(CommandLine& command_line) {
  auto [command, options] = command_line.add_command(
      "run", "Create and mount volumes, run a command, and release them", run_job);
  command
      .add_option("--volume", options.volume_arguments,
                  "A volume and its directory; a writable volume is created if absent")
      ->type_name("NAME:DIR[:ro]")
      ->allow_extra_args(false);
  command
      .add_option("--cache", options.cache_arguments,
                  "A private clone of the first key that has a version; exit code 0 publishes it")
      ->type_name("KEY[,FALLBACK_KEY]...:DIR[:no-save]")
      ->allow_extra_args(false);
  options.size_option = add_size_option(command, "--size", options.creation.size_bytes,
                                        "The size of a new volume or clone");
  options.ttl_option = add_duration_option(
      command, "--ttl", options.creation.ttl,
      "Delete a new volume or a key this long after its last use; for a key, 168h by default");
  command.add_option("--near", options.creation.near_node,
                     "A node for one replica of a new volume");
  add_mount_options(command, options.defaults);
  command.add_flag("--seal", options.seals_volumes,
                   "Seal the writable volumes if the command exits with 0");
  command
      .add_flag("--rm", options.deletes_volumes,
                "Delete the volumes that this run creates, whatever the exit code")
      ->excludes("--seal");
  command.add_flag("--no-create", options.requires_existing_volumes,
                   "Fail with not_found if a volume is missing");
  command
      .add_option_function<std::string>(
          "--user", [&user = options.user](const std::string& text) { user = parse_user(text); },
          "Run the command with these ids, which also own a new volume")
      ->type_name("UID:GID");
  command
      .add_option("--result-file", options.result_path,
                  "Write the command's exit code and any error there, as JSON")
      ->type_name("PATH");
  command.add_option("COMMAND", options.parsed_command, "The command and its arguments, after --")
      ->required();
}

}  // namespace ramvol
