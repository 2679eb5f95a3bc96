#include "job/directory_guard.h"

#include <algorithm>
#include <future>

#include "base/error.h"
#include "base/thread.h"
#include "base/thread_priority.h"
#include "base/time.h"
#include "job/job_identity.h"
#include "job/mount_directory.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

// A mount whose process is paused never answers, and counts as live.
Result<bool> probe_dead_mount(const fs::path& directory) {
  constexpr Duration kProbeTimeout = 2s;
  const auto is_dead = std::make_shared<std::promise<bool>>();
  std::future<bool> answer = is_dead->get_future();
  const InheritedPriority priority;
  return start_thread("ramvol-statfs", [=] { is_dead->set_value(is_dead_mount(directory)); })
      .map([&](std::jthread thread) {
        thread.detach();
        return answer.wait_for(kProbeTimeout) == std::future_status::ready && answer.get();
      });
}

}  // namespace

Result<void> DirectoryGuard::reserve_directories(const std::vector<fs::path>& directories) {
  const auto busy_directory = std::ranges::find_if_not(
      directories,
      [this](const fs::path& directory) { return locks_.try_lock_directory(directory); });
  Result<void> result =
      busy_directory == directories.end()
          ? check_directories(directories)
          : make_error(ErrorCode::kBusy,
                       "another process is about to mount a volume on, above or below "
                       "directory={}",
                       busy_directory->string());
  if (!result) {
    release_directories();
  }
  return result;
}

Result<void> DirectoryGuard::check_enclosing_job(const MountTable& table,
                                                 const fs::path& directory) const {
  const std::optional<JobMount> job = find_enclosing_job(table, directory);
  if (!job) {
    return {};
  }
  const fs::path& job_directory = job->entry.directory;
  const Result<bool> is_dead =
      locks_.find_owner(job->entry) ? false : probe_dead_mount(job_directory);
  RAMVOL_RETURN_IF_ERROR(is_dead);
  return make_error(ErrorCode::kBusy,
                    "directory={} is inside {}, where the `ramvol run` with pid={} has mounted a "
                    "volume; {}",
                    directory.string(), job_directory.string(), job->pid,
                    *is_dead ? "it has died, so remove its mount with `fusermount3 -u`"
                             : "only its command may mount there");
}

// A process that is ending closes its connection before it unmounts its path. Its lock keeps that
// mount from being replaced in between.
Result<void> DirectoryGuard::remove_unused_mount(const MountEntry& mount,
                                                 const fs::path& directory) const {
  const std::optional<pid_t> pid = locks_.find_owner(mount);
  const Result<bool> is_dead = pid ? false : probe_dead_mount(mount.directory);
  RAMVOL_RETURN_IF_ERROR(is_dead);
  if (*is_dead) {
    return remove_dead_mount(mount.directory);
  }
  return make_error(ErrorCode::kBusy,
                    "directory={} would cover the volume that {} has mounted on {}; use another "
                    "directory, or --wait",
                    directory.string(), pid ? fmt::format("pid={}", *pid) : "another process",
                    mount.directory.string());
}

// The removal of a mount can uncover another one. No path leads through a dead mount, so the
// outermost is removed first. That detaches those inside it, so none of them may have an owner.
Result<void> DirectoryGuard::check_directories(const std::vector<fs::path>& directories) {
  const auto get_rank = [this](const MountEntry& mount) {
    return locks_.find_owner(mount) ? 0 : mount.directory.native().size();
  };
  std::optional<MountTable> table(std::in_place);
  for (auto directory = directories.begin(); directory != directories.end();) {
    RAMVOL_RETURN_IF_ERROR(check_enclosing_job(*table, *directory));
    checked_mounts_ = table->list_volumes(*directory);
    const MountEntry* obstacle = nullptr;
    for (const MountEntry& mount : checked_mounts_) {
      if (is_within_directory(mount.directory, *directory) && !table->is_covered(mount.mount_id) &&
          (obstacle == nullptr || get_rank(mount) < get_rank(*obstacle))) {
        obstacle = &mount;
      }
    }
    if (obstacle == nullptr) {
      ++directory;
      continue;
    }
    RAMVOL_RETURN_IF_ERROR(remove_unused_mount(*obstacle, *directory));
    table.emplace();
  }
  return {};
}

// Propagation can give one file system several entries. The user of a plain mount sees it in the
// mount table, and may already have covered, moved or detached it.
Result<MountEntry> DirectoryGuard::confirm_mount(const fs::path& directory, bool is_job) {
  const MountTable table;
  RAMVOL_RETURN_IF_ERROR(check_enclosing_job(table, directory));
  std::vector<MountEntry> mounts = table.list_volumes(directory);
  std::erase_if(mounts, [&](const MountEntry& mount) {
    return !is_within_directory(mount.directory, directory) ||
           std::ranges::find(checked_mounts_, mount) != checked_mounts_.end();
  });
  if (mounts.empty() && !is_job) {
    return MountEntry();
  }
  const auto mount = std::ranges::find_if(mounts, [&](const MountEntry& entry) {
    return entry.directory == directory && !(is_job && table.is_covered(entry.mount_id));
  });
  if (mount == mounts.end() ||
      std::ranges::count(mounts, mount->device, &MountEntry::device) != std::ssize(mounts)) {
    return make_error(ErrorCode::kBusy,
                      "another process changed the mounts of directory={} while it was mounted",
                      directory.string());
  }
  locks_.declare_ownership(*mount);
  return *mount;
}

}  // namespace ramvol
