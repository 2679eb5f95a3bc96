#include "job/mount_service.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/error.h"
#include "base/socket_pair.h"
#include "fuse/helper_thread.h"
#include "job/descendant_reaper.h"
#include "job/mounted_volumes.h"
#include "job/step_publication.h"
#include "job/unmount_socket.h"
#include "net/boot_clock.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

// The caller shares that working directory, and its relative paths would lead beneath the mount.
Result<void> check_working_directory(const MountRequest& request) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::current_path(error);
  if (error || request.is_read_only || !is_within_directory(path, request.options.directory)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the mount on directory={} would cover the working directory, so files with "
                    "relative paths would not reach it; leave the directory, and enter it again "
                    "after the mount",
                    request.options.directory);
}

class MountService {
 public:
  Result<void> serve_until_stopped(const std::string& config_path, MountRequest request,
                                   const std::function<Result<void>()>& report_ready) {
    RAMVOL_RETURN_IF_ERROR(request.resolve_directory(MountTable(), request.options.directory));
    RAMVOL_RETURN_IF_ERROR(check_working_directory(request));
    request.options.may_be_unmounted = true;
    auto volumes = MountedVolumes::create(config_path, [this](const signalfd_siginfo& signal) {
      is_stop_requested_ = true;
      completion_.record_cancellation(static_cast<int>(signal.ssi_signo));
    });
    RAMVOL_RETURN_IF_ERROR(volumes);
    volumes_ = std::move(*volumes);
    Result<void> result = serve_requests(request, report_ready);
    const bool should_publish = result && completion_.has_command_succeeded();
    result =
        combine_results(result, volumes_->unmount_all(should_publish ? &completion_ : nullptr));
    const std::vector<CacheResult> caches = volumes_->list_caches();
    const std::string warning = caches.empty() ? "" : caches.front().publication_warning;
    if (end_listener_) {
      end_listener_->send_result(result, warning);
    }
    if (publish_listener_) {
      publish_listener_->send_result(
          should_publish || !result
              ? result
              : make_error(ErrorCode::kNotFound, "directory={} was unmounted and discarded first",
                           request.options.directory),
          warning);
    }
    return result;
  }

 private:
  Result<void> start_listener(UnmountAction action, std::optional<UnmountListener>& listener,
                              bool& is_requested) {
    Result<UnmountListener> created = UnmountListener::create(volumes_->get_first_device(), action);
    RAMVOL_RETURN_IF_ERROR(created);
    listener = std::move(*created);
    return volumes_->get_loop().watch_descriptor(
        listener->get_descriptor(), [this, &listener, &is_requested] {
          is_requested |= listener->accept_request(volumes_->is_connected());
        });
  }

  Result<void> serve_requests(const MountRequest& request,
                              const std::function<Result<void>()>& report_ready) {
    RAMVOL_RETURN_IF_ERROR(
        volumes_->mount_volumes({request}, [this] { return is_stop_requested_; }));
    if (is_stop_requested_) {
      return {};
    }
    RAMVOL_RETURN_IF_ERROR(start_listener(UnmountAction::kEnd, end_listener_, is_stop_requested_));
    if (request.is_private()) {
      RAMVOL_RETURN_IF_ERROR(
          start_listener(UnmountAction::kPublish, publish_listener_, is_publish_requested_));
      RAMVOL_RETURN_IF_ERROR(volumes_->watch_mounts());
    }
    RAMVOL_RETURN_IF_ERROR(report_ready());
    while (true) {
      volumes_->serve_until([this] { return has_ended() || is_publish_requested_; });
      if (has_ended()) {
        return {};
      }
      if (accept_publication()) {
        return combine_results(volumes_->check_operations(),
                               volumes_->check_visibility().and_then(
                                   [this] { return volumes_->check_covered_directories(); }));
      }
    }
  }

  [[nodiscard]] bool has_ended() const {
    return is_stop_requested_ || volumes_->find_unmounted_request() != nullptr;
  }

  // Returns false, and leaves the directory mounted, if a process still writes there or the
  // requester has exited.
  bool accept_publication() {
    first_request_time_ = std::min(first_request_time_, read_boot_clock());
    const std::vector<JobOutput> outputs = volumes_->list_outputs();
    Result<void> result;
    for (const JobOutput& output : outputs) {
      result = result.and_then([&] {
        return wait_for_step_writers(volumes_->get_loop(), output,
                                     publish_listener_->get_requester_pid());
      });
    }
    if (has_ended()) {
      return false;
    }
    // A cancellation of the step kills the writers together with `ramvol unmount`.
    if (result && !publish_listener_->has_waiting_requester()) {
      result = make_error(ErrorCode::kSystem, "the request for the publication was cancelled");
    }
    if (!result) {
      for (const JobOutput& output : outputs) {
        output.mount->thaw_tree();
        if (publish_listener_->has_waiting_requester()) {
          output.mount->get_writers().acknowledge_step_writers();
        }
      }
      is_publish_requested_ = false;
      publish_listener_->send_result(result);
      return false;
    }
    for (const JobOutput& output : outputs) {
      completion_.add_output(output);
    }
    completion_.record_last_step(first_request_time_);
    return true;
  }

  std::unique_ptr<MountedVolumes> volumes_;
  std::optional<UnmountListener> end_listener_;
  std::optional<UnmountListener> publish_listener_;  // Only of a private directory.
  JobCompletion completion_;
  Time first_request_time_ = kNever;  // Of `unmount --publish`, which is repeated after kBusy.
  bool is_stop_requested_ = false;
  bool is_publish_requested_ = false;
};

// Those that this process has opened itself have FD_CLOEXEC.
std::vector<int> list_inherited_descriptors() {
  std::vector<int> descriptors = list_numeric_entries("/proc/self/fd");
  std::erase_if(descriptors, [](int descriptor) { return fcntl(descriptor, F_GETFD) != 0; });
  return descriptors;
}

// Keeps neither the caller's pipes and locks open nor its working directory busy. Until now a path
// such as that of --config could lead through one of `inherited_descriptors`.
Result<void> detach_from_parent(const FileDescriptor& socket,
                                const std::vector<int>& inherited_descriptors) {
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device.is_valid() || chdir("/") != 0) {
    return make_system_error("detach the mount");
  }
  for (const int descriptor : inherited_descriptors) {
    dup2(null_device.get(), descriptor);
  }
  prctl(PR_SET_PDEATHSIG, 0);
  return send(socket.get(), "", 1, MSG_NOSIGNAL) == 1 ? Result<void>()
                                                      : make_system_error("report the mount");
}

}  // namespace

Result<void> serve_mount(const std::string& config_path, const MountRequest& request) {
  return MountService().serve_until_stopped(config_path, request, [] { return Result<void>(); });
}

Result<int> serve_detached_mount(const std::string& config_path, const MountRequest& request) {
  const std::vector<int> inherited_descriptors = list_inherited_descriptors();
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  std::signal(SIGCHLD, SIG_DFL);  // SIG_IGN would discard the exit code.
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("fork");
  }
  if (pid == 0) {
    sockets->first.reset();
    setsid();
    HelperThread::omit_standard_streams();
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    return MountService()
        .serve_until_stopped(
            config_path, request,
            [&] { return detach_from_parent(sockets->second, inherited_descriptors); })
        .map([] { return 0; });
  }
  sockets->second.reset();
  if (char byte = 0; recv(sockets->first.get(), &byte, 1, 0) != 1) {
    int status = 0;
    waitpid(pid, &status, 0);
    return status == 0 ? kSignalExitCodeBase + SIGTERM : to_shell_exit_code(status);
  }
  return 0;
}

}  // namespace ramvol
