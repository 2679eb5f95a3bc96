#include "fuse/abort_watchdog.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/error.h"
#include "fuse/mount_access.h"

namespace ramvol {
namespace {

// Returns -1 after a failure. A fork would make each page of the MemoryReserve fault again.
pid_t spawn_abort_shell(int input, int abort_file) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, abort_file, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::array<std::string, 3> words = {"ramvol-watchdog", "-c", "read line; echo 1"};
  const std::array<char*, 4> arguments = {words[0].data(), words[1].data(), words[2].data()};
  const std::array<char*, 1> environment{};
  pid_t child_id = 0;
  const int error = posix_spawn(&child_id, "/bin/sh", &actions, &attributes, arguments.data(),
                                environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error == 0 ? child_id : -1;
}

}  // namespace

FileDescriptor AbortWatchdog::open_abort_file(dev_t device) {
  constexpr int kKernelMinorBitCount = 20;
  const FileDescriptor directory =
      geteuid() == 0 ? create_detached_mount("fusectl")
                     : FileDescriptor(open("/sys/fs/fuse/connections", O_PATH | O_CLOEXEC));
  const std::string path =
      fmt::format("{}/abort", (major(device) << kKernelMinorBitCount) | minor(device));
  return FileDescriptor(openat(directory.get(), path.c_str(), O_WRONLY | O_CLOEXEC));
}

std::unique_ptr<AbortWatchdog> AbortWatchdog::start(EventLoop& loop,
                                                    const FileDescriptor& abort_file) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    return nullptr;
  }
  const FileDescriptor read_end(ends[0]);
  const FileDescriptor write_end(ends[1]);
  std::unique_ptr<AbortWatchdog> self(new AbortWatchdog);
  self->pipe_thread_ =
      HelperThread::start(loop, {read_end.get(), write_end.get(), abort_file.get()})
          .value_or(nullptr);
  if (!self->pipe_thread_) {
    return nullptr;
  }
  // The shell's files can be on a mount that the present thread serves.
  self->pipe_thread_->submit_task(
      [&child_id = self->child_id_, input = read_end.get(), output = abort_file.get()] {
        child_id = spawn_abort_shell(input, output);
        return 0;
      },
      [](int /*error*/) {});
  return self;
}

AbortWatchdog::~AbortWatchdog() {
  pipe_thread_.reset();
  if (child_id_ > 0 && waitpid(child_id_, nullptr, WNOHANG) == 0) {
    kill(child_id_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(child_id_, nullptr, 0));
  }
}

}  // namespace ramvol
