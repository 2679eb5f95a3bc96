#include "job/mount_service.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "base/error.h"
#include "base/socket_pair.h"
#include "fuse/helper_thread.h"
#include "job/job_supervisor.h"
#include "job/mounted_volumes.h"
#include "job/unmount_socket.h"

namespace ramvol {
namespace {

Result<void> serve_until_stopped(const std::string& config_path, MountRequest request,
                                 const std::function<Result<void>()>& report_ready) {
  RAMVOL_RETURN_IF_ERROR(request.resolve_directory(request.options.directory));
  request.options.may_be_unmounted = true;
  bool is_stop_requested = false;
  const auto created_volumes = MountedVolumes::create(
      config_path, [&](const signalfd_siginfo&) { is_stop_requested = true; });
  RAMVOL_RETURN_IF_ERROR(created_volumes);
  MountedVolumes& volumes = **created_volumes;

  std::optional<UnmountListener> listener;
  const auto serve_requests = [&]() -> Result<void> {
    RAMVOL_RETURN_IF_ERROR(volumes.mount_volumes({request}, [&] { return is_stop_requested; }));
    if (is_stop_requested) {
      return {};
    }
    RAMVOL_RETURN_IF_ERROR(
        UnmountListener::create(volumes.get_first_device()).map([&](UnmountListener created) {
          listener = std::move(created);
        }));
    RAMVOL_RETURN_IF_ERROR(volumes.get_loop().watch_descriptor(listener->get_descriptor(), [&] {
      is_stop_requested |= listener->accept_request(volumes.is_connected());
    }));
    RAMVOL_RETURN_IF_ERROR(report_ready());
    volumes.serve_until([&] { return is_stop_requested || volumes.find_unmounted_request(); });
    return {};
  };
  const Result<void> serve_result = serve_requests();
  Result<void> result = combine_results(serve_result, volumes.unmount_all());
  if (listener) {
    listener->send_result(result);
  }
  return result;
}

// Keeps neither the caller's pipes open nor its working directory busy.
Result<void> detach_from_parent(const FileDescriptor& socket) {
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  if (!null_device.is_valid() || chdir("/") != 0) {
    return make_system_error("detach the mount");
  }
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    dup2(null_device.get(), descriptor);
  }
  prctl(PR_SET_PDEATHSIG, 0);
  return send(socket.get(), "", 1, MSG_NOSIGNAL) == 1 ? Result<void>()
                                                      : make_system_error("report the mount");
}

}  // namespace

Result<void> serve_mount(const std::string& config_path, const MountRequest& request) {
  return serve_until_stopped(config_path, request, [] { return Result<void>(); });
}

Result<int> serve_detached_mount(const std::string& config_path, const MountRequest& request) {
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
    return serve_until_stopped(config_path, request,
                               [&] { return detach_from_parent(sockets->second); })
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
