#include "job/job_run.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "api/temporary_volume.h"
#include "base/error.h"
#include "base/terminal_text.h"
#include "base/units.h"
#include "fuse/mount_point.h"
#include "job/job_identity.h"
#include "job/job_shutdown.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLeaseCheckTimeout = 10s;

// Returns the working directory if a mount covers it, or will. The command must enter it again, or
// its relative paths would lead beneath the mount.
std::optional<fs::path> find_covered_working_directory(const std::vector<MountRequest>& requests) {
  std::error_code error;
  const fs::path path = fs::current_path(error);
  const dev_t device = read_device(AT_FDCWD, path.c_str());
  const bool is_covered = !error && device != 0 && device != read_device(AT_FDCWD, "");
  return is_covered || is_covered_by_mount(path, requests) ? std::optional(path) : std::nullopt;
}

// A token can lead here with a temporary volume. Its ttl is reported even without --ttl.
void warn_of_other_parameters(const JobVolume& volume, const MountRequest& request) {
  const VolumeOptions creation = request.creation.value_or(VolumeOptions{});
  const std::uint64_t size_bytes = volume.route.parameters.size_bytes;
  const Duration ttl = volume.route.parameters.ttl;
  const bool has_other_size =
      request.creation && request.has_explicit_size && size_bytes != creation.size_bytes;
  const bool has_other_ttl =
      request.release_action != ReleaseAction::kRetire && ttl != creation.ttl &&
      (creation.ttl != 0s || std::chrono::abs(ttl - kTemporaryVolumeTtl) < 1ms);
  if (!volume.is_read_only && (has_other_size || has_other_ttl)) {
    print_warning(fmt::format("volume={} exists, and keeps its size={} and ttl={}",
                              volume.route.name, format_size(size_bytes),
                              ttl == 0s ? "none" : format_duration(ttl)));
  }
}

class JobRun {
 public:
  explicit JobRun(JobProcess process) : process_(std::move(process)) {}

  Result<int> execute_job(const JobOptions& options, std::vector<MountRequest> requests,
                          JobResult& job_result) {
    for (MountRequest& request : requests) {
      request.options.lease_observer =
          std::bind_front(&JobRun::record_lease, this, request.options.directory);
    }
    const auto created_volumes =
        MountedVolumes::create(options.config_path, std::bind_front(&JobRun::handle_signal, this));
    RAMVOL_RETURN_IF_ERROR(created_volumes);
    MountedVolumes& volumes = **created_volumes;
    Result<void> result =
        volumes.mount_volumes(requests, [this] { return early_signal_number_.has_value(); });
    if (result && !early_signal_number_) {
      for (const JobVolume& volume : volumes.list_volumes()) {
        warn_of_other_parameters(
            volume, *std::ranges::find(requests, volume.directory, [](const auto& request) {
              return request.options.directory;
            }));
      }
      result = execute_command(volumes);
    }
    const bool has_succeeded = result && completion_.has_command_succeeded();
    result = combine_results(result, volumes.unmount_all(has_succeeded ? &completion_ : nullptr));
    job_result.command_exit_code = status_.exit_code;
    job_result.volumes = volumes.list_volumes();
    job_result.caches = volumes.list_caches();
    for (const OutputResult& output : volumes.list_named_outputs()) {
      *std::ranges::find(job_result.outputs, output.name, &OutputResult::name) = output;
    }
    RAMVOL_RETURN_IF_ERROR(result);
    return status_.exit_code.value_or(kSignalExitCodeBase + early_signal_number_.value_or(0));
  }

 private:
  void handle_signal(const signalfd_siginfo& signal) {
    const auto signal_number = static_cast<int>(signal.ssi_signo);
    if (signal_number != SIGUSR1 && signal_number != SIGUSR2) {
      completion_.record_cancellation(signal_number);
    }
    if (!is_started_) {
      early_signal_number_ = early_signal_number_.value_or(signal_number);
    } else if (signal.ssi_code == SI_KERNEL && signal_number != SIGHUP) {
      process_.forward_terminal_signal(signal_number);
    } else {
      process_.forward_signal(signal_number);
    }
  }

  void record_lease(const std::string& directory, Time expiry_time, bool has_missed_write) {
    lease_expiry_times_[directory] = expiry_time;
    process_.set_lease_expiry_time(std::ranges::min(lease_expiry_times_ | std::views::values),
                                   has_missed_write);
  }

  Result<void> execute_command(MountedVolumes& volumes) {
    RAMVOL_RETURN_IF_ERROR(volumes.watch_mounts());
    EventLoop& loop = volumes.get_loop();
    RAMVOL_RETURN_IF_ERROR(loop.watch_descriptor(process_.get_descriptor(), [this, &loop] {
      process_.receive_messages();
      if (status_.has_ended) {
        loop.unwatch_descriptor(process_.get_descriptor());
      }
    }));
    for (JobOutput& output : volumes.list_outputs()) {
      completion_.add_output(std::move(output));
    }
    is_started_ = true;
    process_.start_command();

    volumes.serve_until([&] {
      return status_.exit_code || volumes.find_unmounted_request() || loop.find_credential_error();
    });
    if (status_.exit_code) {
      completion_.record_command_exit(*status_.exit_code, status_.exit_time, status_.command_id);
      shut_down_job(process_, volumes, completion_);
    } else {
      process_.kill_descendants();
      volumes.serve_until([this] { return status_.has_ended; });
    }
    volumes.serve_for(kLeaseCheckTimeout, [this] { return !process_.is_lease_check_pending(); });
    Result<void> result = combine_results(check_mounts(volumes), check_supervisor());
    if (const Error* error = loop.find_credential_error()) {
      result = combine_results(tl::unexpected(*error), result);
    }
    if (!status_.may_have_descendants) {
      return result;
    }
    MountPoint::keep_all_mounted();  // It would write to the directories beneath.
    return combine_results(
        result, make_error(ErrorCode::kSystem,
                           "a descendant of the command may still run, so its directories stay "
                           "mounted and return ENOTCONN; end it before the next job"));
  }

  static Result<void> check_mounts(MountedVolumes& volumes) {
    if (const MountRequest* request = volumes.find_detached_request()) {
      return make_error(ErrorCode::kSystem,
                        "directory={} was unmounted while the command ran, so later writes did not "
                        "reach the volume",
                        request->options.directory);
    }
    // This can fail because of an outer volume, whose own error then comes first.
    const Result<void> result =
        volumes.check_visibility().and_then([&] { return volumes.check_covered_directories(); });
    return combine_results(volumes.check_operations(), result);
  }

  [[nodiscard]] Result<void> check_supervisor() const {
    if (status_.has_run_without_lease) {
      return make_error(
          ErrorCode::kExpired,
          "the job has failed, because `ramvol run` was paused beyond the lease "
          "of a read-only mount and could not stop the command in time. The volume may have been "
          "written meanwhile, so the command's open files may have been out of date");
    }
    if (status_.has_helper_died && completion_.has_command_succeeded()) {
      return make_error(ErrorCode::kSystem,
                        "ramvol-job or ramvol-guard has died, so the command's descendants were "
                        "killed, and its output may be incomplete");
    }
    return {};
  }

  JobProcess process_;
  const JobStatus& status_ = process_.get_status();
  JobCompletion completion_;
  std::map<std::string, Time> lease_expiry_times_;  // By directory.
  bool is_started_ = false;
  std::optional<int> early_signal_number_;  // The first one before the command's start.
};

Result<int> start_job(const JobOptions& options, const std::optional<ResultFile>& result_file,
                      JobResult& job_result) {
  for (const MountArgument& output : options.outputs) {
    job_result.outputs.push_back({output.name});
  }
  Result<std::vector<MountRequest>> requests = make_mount_requests(options);
  RAMVOL_RETURN_IF_ERROR(requests);
  if (result_file && is_covered_by_mount(result_file->get_directory(), *requests)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--result-file is in {:?}, the directory of a volume, which is unmounted first",
        result_file->get_directory().string());
  }
  export_job_id();
  Result<JobProcess> process = JobProcess::create(
      {options.command, find_covered_working_directory(*requests), options.user});
  RAMVOL_RETURN_IF_ERROR(process);
  return JobRun(std::move(*process)).execute_job(options, std::move(*requests), job_result);
}

}  // namespace

Result<int> run_job(const Result<JobOptions>& options, const std::string& result_path) {
  std::optional<ResultFile> result_file;
  if (!result_path.empty()) {
    RAMVOL_RETURN_IF_ERROR(ResultFile::prepare(result_path).map([&](ResultFile file) {
      result_file = std::move(file);
    }));
  }
  JobResult job_result;
  Result<int> exit_code = options.and_then(
      [&](const JobOptions& value) { return start_job(value, result_file, job_result); });
  if (result_file) {
    const Result<void> outcome = exit_code.map([](int /*code*/) {});
    RAMVOL_RETURN_IF_ERROR(
        combine_results(outcome, result_file->write_result(job_result, outcome)));
  }
  return exit_code;
}

}  // namespace ramvol
