#include "job/job_directory.h"

#include <linux/capability.h>

#include <fstream>

#include "job/fuse_directory.h"
#include "job/staging/staged_directory.h"
#include "os/host_settings.h"
#include "os/mount_users.h"
#include "os/thread_status.h"

namespace ramvol {
namespace {

std::uint64_t read_available_memory_bytes() {
  std::ifstream file("/proc/meminfo");
  for (std::string name; file >> name;) {
    if (std::uint64_t kibibytes = 0; name == "MemAvailable:" && file >> kibibytes) {
      return kibibytes * kKiB;
    }
  }
  return 0;
}

// The pages of a tmpfs cannot be evicted, and count toward the memory limit of the job. Even a full
// directory must leave the job nearly all of its limit, and the machine most of its free memory.
bool has_memory_for_staging(std::uint64_t size_bytes) {
  const HostSettings host = read_host_settings();
  return size_bytes <= read_available_memory_bytes() / 4 &&
         size_bytes <= host.memory_high_bytes / 16 &&
         std::ranges::all_of(host.memory_limits, [&](const MemoryLimit& limit) {
           return limit.cgroup.empty() || size_bytes <= limit.limit_bytes / 16;
         });
}

// The open files of another user's process are visible only with CAP_SYS_PTRACE.
bool can_inspect_writers() {
  const std::string capabilities = read_status_field(getpid(), "CapEff:").value_or("");
  return is_proc_of_own_namespace() &&
         ((std::strtoull(capabilities.c_str(), nullptr, 16) >> CAP_SYS_PTRACE) & 1) != 0;
}

}  // namespace

// journal/design/staged-directories.md has the measurements behind each condition.
std::unique_ptr<JobDirectory> create_job_directory(JobDirectoryContext context) {
  const MountOptions& options = context.mount.options;
  const std::uint64_t size_bytes = context.mount.volume->get_info().size_bytes;
  if (options.is_private && context.may_stage && geteuid() == 0 &&
      size_bytes >= kMinStagedVolumeBytes && has_memory_for_staging(size_bytes) &&
      can_inspect_writers()) {
    if (Result<std::unique_ptr<StagedDirectory>> directory = StagedDirectory::create(context)) {
      return std::move(*directory);
    }
  }
  return std::make_unique<FuseDirectory>(std::move(context));
}

}  // namespace ramvol
