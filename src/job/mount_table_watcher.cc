#include "job/mount_table_watcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "base/error.h"
#include "base/socket_pair.h"
#include "base/thread.h"
#include "base/thread_priority.h"
#include "fuse/thread_state.h"
#include "job/job_identity.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

// A `ramvol` unmounts through a descriptor, after a statx of the path. Release 0.2.0 does not
// refuse a directory inside a job's.
bool is_unmounting(pid_t thread_id) {
  const long call_number = read_system_call(thread_id).value_or(SystemCall()).number;
  std::string thread_name;
  if (call_number == SYS_statx) {
    std::getline(std::ifstream(fmt::format("/proc/{}/comm", thread_id)), thread_name);
  }
  return call_number == SYS_umount2 || thread_name == "ramvol";
}

}  // namespace

Result<void> MountTableWatcher::start_watching(EventLoop& loop, std::vector<MountEntry> mounts,
                                               Directories directories,
                                               std::vector<SymbolicLink> links) {
  mounts_ = std::move(mounts);
  locations_ = std::vector<MountLocation>(mounts_.begin(), mounts_.end());
  directories_ = std::move(directories);
  links_ = std::move(links);
  for (const MountEntry& mount : mounts_) {  // To read a covered link would send a request.
    std::erase_if(links_, [&](const SymbolicLink& link) {
      return is_within_directory(link.path, mount.directory);
    });
  }
  RAMVOL_RETURN_IF_ERROR(watch_renames(loop));
  mount_table_.reset(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  if (!mount_table_.is_valid()) {
    return make_system_error("open /proc/self/mountinfo");
  }
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  std::tie(stop_receiver_, stop_sender_) = std::move(*sockets);
  const InheritedPriority priority;
  return start_thread("ramvol-mounts", [this] { watch_mount_table(); })
      .map([this](std::jthread thread) { thread_ = std::move(thread); });
}

// A path in one of mounts_ is an ancestor of a nested mount. A rename there raises no event of the
// mount table. The rename of a mount point there shows in its ctime, which MountedVolumes checks.
Result<void> MountTableWatcher::watch_renames(EventLoop& loop) {
  std::vector<std::filesystem::path> paths;
  const auto add_path_and_ancestors = [&paths](std::filesystem::path path) {
    for (; path.has_relative_path(); path = path.parent_path()) {
      paths.push_back(path);
    }
  };
  std::ranges::for_each(links_, add_path_and_ancestors, &SymbolicLink::path);
  std::ranges::for_each(mounts_, add_path_and_ancestors, &MountEntry::directory);
  std::vector<std::filesystem::path> outer_paths;
  std::vector<std::filesystem::path> inner_directories;
  for (const std::filesystem::path& path : paths) {
    if (std::ranges::none_of(mounts_, [&](const MountEntry& mount) {
          return is_within_directory(path, mount.directory);
        })) {
      outer_paths.push_back(path);
    } else if (std::ranges::count(mounts_, path, &MountEntry::directory) == 0) {
      inner_directories.push_back(path);
    }
  }
  rename_watcher_.watch_paths(outer_paths);
  for (const auto& directory : directories_) {
    rename_watcher_.watch_mount_point(*directory);
  }
  return rename_watcher_.watch_inner_directories(loop, inner_directories);
}

void MountTableWatcher::check_path_walk(pid_t thread_id) {
  const MountEntry* mount = outer_mount_;
  if (mount == nullptr) {
    return;
  }
  if (std::exchange(last_walker_id_, thread_id) != thread_id) {
    is_last_walker_in_job_ =
        tgkill(getpid(), thread_id, 0) == 0 || is_ancestor_process(getpid(), thread_id);
  }
  const bool is_unmount = is_unmounting(thread_id);
  if (is_last_walker_in_job_) {
    has_own_unmount_ = has_own_unmount_ || is_unmount;
    return;
  }
  has_foreign_walk_ = true;
  if (is_unmount) {
    path_walk_result_ =
        make_error(ErrorCode::kSystem,
                   "pid={}, which the command did not start, unmounted another file system inside "
                   "directory={}, so writes there did not reach the volume",
                   thread_id, mount->directory.string());
  }
}

Result<void> MountTableWatcher::stop_watching() {
  stop_sender_.reset();
  thread_.join();
  if (may_have_changed()) {
    check_mount_table(MountTable());
  }
  check_links();
  RAMVOL_RETURN_IF_ERROR(path_walk_result_);
  RAMVOL_RETURN_IF_ERROR(table_result_);
  if (const auto path = rename_watcher_.find_renamed_path()) {
    return make_error(
        ErrorCode::kSystem,
        "path={} was moved while the command ran, so writes meanwhile did not reach the volume",
        path->string());
  }
  if (const auto path = rename_watcher_.find_replaced_link()) {
    return make_error(ErrorCode::kSystem,
                      "link={} was replaced twice in quick succession while the command ran, so "
                      "writes meanwhile may not have reached the volume",
                      path->string());
  }
  if (const MountEntry* mount = outer_mount_) {
    return make_error(ErrorCode::kSystem,
                      "another file system was mounted on {} when the command exited, so writes "
                      "there did not reach the volume of directory={}",
                      inner_directory_.string(), mount->directory.string());
  }
  return {};
}

bool MountTableWatcher::may_have_changed() const {
  return has_inner_mount() ||
         !std::ranges::all_of(locations_, &MountLocation::is_certainly_unchanged);
}

void MountTableWatcher::check_mount_table(const MountTable& table) {
  const MountEntry* outer_mount = nullptr;
  const bool had_other_file_system = std::exchange(has_other_file_system_, false);
  for (const MountEntry& mount : mounts_) {
    if (table.is_hidden(mount)) {
      hidden_mount_observer_();
      table_result_ =
          make_error(ErrorCode::kSystem,
                     "directory={} was covered by another mount, moved or unmounted while the "
                     "command ran, so later writes did not reach the volume",
                     mount.directory.string());
    } else if (const std::optional<MountEntry> inner_mount =
                   mount.is_staged
                       ? table.find_inner_mount(mount.mount_id, mounts_, /*includes_volumes=*/false)
                       : std::nullopt) {
      // A tmpfs has no request that would name the process which unmounts it.
      table_result_ =
          make_error(ErrorCode::kSystem,
                     "another file system was mounted on {} while the command ran, so writes there "
                     "did not reach directory={}; mount it under `unshare --mount`, or give the "
                     "output the option no-staging",
                     inner_mount->directory.string(), mount.directory.string());
    } else if (const auto entry = table.find_inner_mount(mount.mount_id, mounts_)) {
      outer_mount = &mount;
      inner_directory_ = entry->directory;
      has_other_file_system_ |=
          table.find_inner_mount(mount.mount_id, mounts_, /*includes_volumes=*/false).has_value();
    }
  }
  // An unmount through a descriptor or from an outer PID namespace shows no thread.
  if (had_other_file_system && !has_other_file_system_ && has_foreign_walk_ && !has_own_unmount_) {
    table_result_ =
        make_error(ErrorCode::kSystem,
                   "a process that the command did not start may have unmounted another "
                   "file system inside directory={}, so writes there did not reach the volume",
                   outer_mount_.load()->directory.string());
  }
  if (had_other_file_system ? !has_other_file_system_ : outer_mount == nullptr) {
    has_foreign_walk_ = has_own_unmount_ = false;
  }
  if (outer_mount_.exchange(outer_mount) != outer_mount) {
    inner_mount_observer_();
  }
}

void MountTableWatcher::check_links() {
  if (const auto link = std::ranges::find_if(links_, &SymbolicLink::is_replaced);
      link != links_.end()) {
    table_result_ = make_error(
        ErrorCode::kSystem,
        "link={} was replaced while the command ran, so later writes did not reach the volume",
        link->path.string());
  }
}

// The kernel keeps no record of a mount that has left, so nothing may delay a read of the table.
// A link in /proc changes without an event.
void MountTableWatcher::watch_mount_table() {
  constexpr Duration kRenameCheckInterval = 100ms;
  raise_thread_priority();
  std::array<pollfd, 4> descriptors{{{stop_receiver_.get(), POLLIN},
                                     {mount_table_.get(), POLLPRI, /*revents=*/POLLPRI},
                                     {rename_watcher_.get_descriptor(), POLLIN},
                                     {rename_watcher_.get_wakeup_descriptor(), POLLIN}}};
  const bool needs_samples = !rename_watcher_.has_all_events() || !links_.empty();
  for (Time sample_time = read_boot_clock(); descriptors[0].revents == 0;) {
    const bool has_path_event = descriptors[2].revents != 0 || descriptors[3].revents != 0;
    const bool is_sample_due = needs_samples && read_boot_clock() >= sample_time;
    if (has_path_event) {
      rename_watcher_.read_events();
    }
    const bool may_have_inner_rename =
        is_sample_due && rename_watcher_.has_unwatched_inner_directory();
    if (((descriptors[1].revents != 0 || may_have_inner_rename) && may_have_changed()) ||
        ((has_path_event || is_sample_due) &&
         std::ranges::any_of(directories_, &MountDirectory::has_moved))) {
      check_mount_table(MountTable());
    }
    check_links();
    rename_watcher_.confirm_links();
    if (is_sample_due) {
      rename_watcher_.sample_times();
      sample_time = read_boot_clock() + kRenameCheckInterval;
    }
    const timespec timeout = to_timespec(get_time_until(sample_time));
    ppoll(descriptors.data(), descriptors.size(),
          needs_samples && table_result_ ? &timeout : nullptr, nullptr);
  }
}

}  // namespace ramvol
