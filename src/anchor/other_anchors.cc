#include "anchor/other_anchors.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cctype>
#include <fstream>
#include <optional>
#include <set>

#include "base/error.h"
#include "base/units.h"

namespace ramvol {
namespace {

namespace fs = std::filesystem;

// A process can exit at any time, so an error only ends the listing.
std::vector<fs::path> list_directory(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

std::string read_first_line(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

std::optional<struct stat> find_segment(const fs::path& process_directory) {
  const std::string expected_target = fmt::format("/memfd:{} (deleted)", kSegmentFileName);
  for (const fs::path& link : list_directory(process_directory / "fd")) {
    std::error_code error;
    if (struct stat status{};
        fs::read_symlink(link, error) == expected_target && stat(link.c_str(), &status) == 0) {
      return status;
    }
  }
  return std::nullopt;
}

// The path of a cgroup outside this process's cgroup namespace starts with "/..".
bool is_under_limit(const fs::path& cgroup, const MemoryLimit& limit) {
  return limit.cgroup.empty() || *cgroup.lexically_relative(limit.cgroup).begin() != "..";
}

}  // namespace

// A child that an anchor has just forked has its name and its segment.
std::vector<OtherAnchor> list_other_anchors() {
  const std::set<std::string> names{"ramvol-anchor", read_first_line("/proc/self/comm")};
  std::set<ino_t> segment_ids;
  if (const std::optional<struct stat> own_segment = find_segment("/proc/self")) {
    segment_ids.insert(own_segment->st_ino);
  }
  std::vector<OtherAnchor> anchors;
  for (const fs::path& directory : list_directory("/proc")) {
    const std::string pid = directory.filename();
    if (std::isdigit(pid.front()) == 0 || !names.contains(read_first_line(directory / "comm"))) {
      continue;
    }
    const std::optional<struct stat> segment = find_segment(directory);
    if (segment && segment->st_uid == geteuid() && segment_ids.insert(segment->st_ino).second) {
      const bool is_sparse =
          absl::StrContains(read_first_line(directory / "cmdline"), "--allow-overcommit");
      const off_t size_bytes = is_sparse ? segment->st_blocks * S_BLKSIZE : segment->st_size;
      anchors.push_back(
          {pid, read_memory_cgroup(directory), static_cast<std::uint64_t>(size_bytes)});
    }
  }
  return anchors;
}

Result<void> check_shared_limits(const std::vector<MemoryLimit>& limits,
                                 const std::vector<OtherAnchor>& anchors,
                                 std::uint64_t segment_bytes) {
  for (const MemoryLimit& limit : limits) {
    std::uint64_t other_bytes = 0;
    std::vector<std::string> pids;
    for (const OtherAnchor& anchor : anchors) {
      if (is_under_limit(anchor.cgroup, limit)) {
        other_bytes += anchor.segment_bytes;
        pids.push_back(anchor.pid);
      }
    }
    if (other_bytes > 0 && other_bytes + segment_bytes >= limit.limit_bytes) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "memory_limit={} of {} cannot hold segment_size={} beside the {} of the anchors with "
          "pid={}, so the kernel may kill several nodes as they fill; lower segment_size, raise "
          "the limit, or pass --allow-overcommit",
          format_size(limit.limit_bytes),
          limit.cgroup.empty() ? "the RAM" : "cgroup=" + limit.cgroup.string(),
          format_size(segment_bytes), format_size(other_bytes), fmt::join(pids, ","));
    }
  }
  return {};
}

}  // namespace ramvol
