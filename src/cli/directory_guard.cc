#include "cli/directory_guard.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <iterator>

#include "base/error.h"
#include "base/process_stat.h"
#include "base/thread.h"
#include "base/time.h"
#include "cli/mount_directory.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;
using Ownership = DirectoryLocks::Ownership;

bool is_ancestor_process(pid_t ancestor_id) {
  for (std::int64_t id = getppid(); id > 0;) {
    if (id == ancestor_id) {
      return true;
    }
    std::ifstream file(fmt::format("/proc/{}/stat", id));
    const std::string text(std::istreambuf_iterator<char>(file), {});
    id = parse_stat_field(text, StatField::kParentId).value_or(0);
  }
  return false;
}

// The ids of the runs that a process descends from, separated by spaces.
constexpr const char* kJobIdsVariable = "RAMVOL_JOB_IDS";

std::string read_job_ids() {
  const char* ids = std::getenv(kJobIdsVariable);
  return ids != nullptr ? ids : "";
}

std::string get_own_job_id() {
  std::error_code error;
  return fmt::format("{}{}", fs::read_symlink("/proc/self/ns/pid", error).string(), getpid());
}

// A mount whose process is paused never answers, and counts as live.
Result<bool> probe_dead_mount(const fs::path& directory) {
  constexpr Duration kProbeTimeout = 2s;
  const auto is_dead = std::make_shared<std::promise<bool>>();
  std::future<bool> answer = is_dead->get_future();
  return start_thread("ramvol-statfs", [=] { is_dead->set_value(is_dead_mount(directory)); })
      .map([&](std::jthread thread) {
        thread.detach();
        return answer.wait_for(kProbeTimeout) == std::future_status::ready && answer.get();
      });
}

}  // namespace

Result<void> DirectoryGuard::reserve_directories(const std::vector<fs::path>& directories) {
  Result<void> result;
  for (const fs::path& directory : directories) {
    result = locks_.try_lock_directory(directory)
                 ? check_directory(directory)
                 : make_error(ErrorCode::kBusy,
                              "another process is about to mount a volume on, above or below "
                              "directory={}",
                              directory.string());
    if (!result) {
      release_directories();
      break;
    }
  }
  return result;
}

// A mount in another namespace reaches the job only by propagation. An owner outside this PID
// namespace cannot be shown to be an ancestor, so the environment also identifies its command.
Result<void> DirectoryGuard::check_enclosing_mount(const MountEntry& mount,
                                                   const fs::path& directory) const {
  const std::optional<pid_t> pid =
      locks_.find_owner(mount, mount.is_shared ? Ownership::kJob : Ownership::kJobInNamespace);
  const std::vector<std::string> job_ids = absl::StrSplit(read_job_ids(), ' ', absl::SkipEmpty());
  const auto is_owner_id = [&](const std::string& job_id) {
    return locks_.find_owner(mount, Ownership::kJob, job_id).has_value();
  };
  if (!pid || is_ancestor_process(*pid) || std::ranges::any_of(job_ids, is_owner_id)) {
    return {};
  }
  return make_error(ErrorCode::kBusy,
                    "directory={} is inside {}, where the `ramvol run` with pid={} has mounted a "
                    "volume; only its command may mount there",
                    directory.string(), mount.directory.string(), *pid);
}

// A process that is ending closes its connection before it unmounts its path. Its lock keeps that
// mount from being replaced in between.
Result<void> DirectoryGuard::remove_unused_mount(const MountEntry& mount,
                                                 const fs::path& directory) const {
  const std::optional<pid_t> pid = locks_.find_owner(mount, Ownership::kServer);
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
Result<void> DirectoryGuard::check_directory(const fs::path& directory) {
  const auto get_rank = [this](const MountEntry& mount) {
    return locks_.find_owner(mount, Ownership::kServer) ? 0 : mount.directory.native().size();
  };
  while (true) {
    const MountTable table;
    checked_mounts_ = table.list_volumes();
    const MountEntry* obstacle = nullptr;
    for (const MountEntry& mount : checked_mounts_) {
      if (is_within_directory(mount.directory, directory)) {
        if (!table.is_covered(mount.mount_id) &&
            (obstacle == nullptr || get_rank(mount) < get_rank(*obstacle))) {
          obstacle = &mount;
        }
      } else if (is_within_directory(directory, mount.directory)) {
        RAMVOL_RETURN_IF_ERROR(check_enclosing_mount(mount, directory));
      }
    }
    if (obstacle == nullptr) {
      return {};
    }
    RAMVOL_RETURN_IF_ERROR(remove_unused_mount(*obstacle, directory));
  }
}

void DirectoryGuard::export_job_id() {
  setenv(kJobIdsVariable, fmt::format("{} {}", get_own_job_id(), read_job_ids()).c_str(), 1);
}

// Propagation can give one file system several entries. The user of a plain mount sees it in the
// mount table, and may already have covered, moved or detached it.
Result<MountEntry> DirectoryGuard::confirm_mount(const fs::path& directory,
                                                 std::optional<uid_t> job_uid) {
  const MountTable table;
  std::vector<MountEntry> mounts = table.list_volumes();
  std::erase_if(mounts, [&](const MountEntry& mount) {
    return !is_within_directory(mount.directory, directory) ||
           std::ranges::find(checked_mounts_, mount) != checked_mounts_.end();
  });
  if (mounts.empty() && !job_uid) {
    return MountEntry();
  }
  const auto mount = std::ranges::find_if(mounts, [&](const MountEntry& entry) {
    return entry.directory == directory && !(job_uid && table.is_covered(entry.mount_id));
  });
  if (mount == mounts.end() ||
      std::ranges::count(mounts, mount->device, &MountEntry::device) != std::ssize(mounts)) {
    return make_error(ErrorCode::kBusy,
                      "another process changed the mounts of directory={} while it was mounted",
                      directory.string());
  }
  locks_.declare_ownership(*mount, Ownership::kServer);
  if (job_uid) {
    locks_.share_ownership_with_user(*job_uid);
    locks_.declare_ownership(*mount, Ownership::kJob, get_own_job_id());
    locks_.declare_ownership(*mount, Ownership::kJob);
    locks_.declare_ownership(*mount, Ownership::kJobInNamespace);
  }
  return *mount;
}

}  // namespace ramvol
