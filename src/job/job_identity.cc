#include "job/job_identity.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/process_status.h"

namespace ramvol {
namespace {

// The ids of the runs that a process descends from, separated by spaces.
constexpr const char* kJobIdsVariable = "RAMVOL_JOB_IDS";

std::string read_job_ids() {
  const char* ids = std::getenv(kJobIdsVariable);
  return ids != nullptr ? ids : "";
}

std::string read_namespace_id(std::string_view type) {
  struct stat status{};
  std::ignore = stat(fmt::format("/proc/self/ns/{}", type).c_str(), &status);
  return std::to_string(status.st_ino);
}

std::string format_own_job_id() {
  return fmt::format("{}.{}.{}", getpid(), read_namespace_id("pid"), read_namespace_id("mnt"));
}

}  // namespace

bool is_ancestor_process(pid_t ancestor_id, pid_t thread_id) {
  for (pid_t id = thread_id; id > 0;) {
    if (id == ancestor_id) {
      return true;
    }
    id = read_process_status(id).value_or(ProcessStatus()).parent_id;
  }
  return false;
}

std::string format_job_source_suffix() { return "@" + format_own_job_id(); }

void export_job_id() {
  setenv(kJobIdsVariable, fmt::format("{} {}", format_own_job_id(), read_job_ids()).c_str(), 1);
}

// A mount in another namespace reaches the job only by propagation. A descendant can have lost its
// environment, or be in another PID namespace, so either proof is enough.
std::optional<JobMount> find_enclosing_job(const MountTable& table,
                                           const std::filesystem::path& directory) {
  for (const MountEntry& mount : table.list_volumes(directory)) {
    const std::pair<std::string, std::string> source = absl::StrSplit(*mount.volume_name, '@');
    const std::string& job_id = source.second;
    const std::vector<std::string> fields = absl::StrSplit(job_id, '.');
    pid_t pid = 0;
    if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &pid) || directory == mount.directory ||
        !is_within_directory(directory, mount.directory) || table.is_covered(mount.mount_id)) {
      continue;
    }
    const bool is_visible_to_job = mount.is_shared || fields[2] == read_namespace_id("mnt");
    const bool is_descendant =
        absl::StrContains(" " + read_job_ids() + " ", " " + job_id + " ") ||
        (fields[1] == read_namespace_id("pid") && is_ancestor_process(pid, getppid()));
    if (is_visible_to_job && !is_descendant) {
      return JobMount{mount, pid};
    }
  }
  return std::nullopt;
}

}  // namespace ramvol
