#include "os/mount_users.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cctype>
#include <csignal>
#include <fstream>
#include <sstream>
#include <string>

#include "os/mount_table.h"

namespace ramvol {
namespace {

// Returns the first line of the file that has `value` as its field number `field_index`.
std::optional<std::string> find_line(const std::filesystem::path& path, int field_index,
                                     const std::string& value) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string field;
    for (int index = 0; index <= field_index; ++index) {
      fields >> field;
    }
    if (field == value) {
      return line;
    }
  }
  return std::nullopt;
}

// An error ends the search, because a process can exit at any time.
template <typename Predicate>
bool has_matching_entry(const std::filesystem::path& directory, Predicate predicate) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (predicate(entry->path())) {
      return true;
    }
  }
  return false;
}

bool has_mapping_on_device(const std::filesystem::path& process_directory, dev_t device) {
  return find_line(process_directory / "maps", 3,
                   fmt::format("{:02x}:{:02x}", major(device), minor(device)))
      .has_value();
}

bool is_used_by_process(const std::filesystem::path& process_directory, dev_t device) {
  const auto is_on_device = [device](const std::filesystem::path& link) {
    return read_device(AT_FDCWD, link.c_str()) == device;
  };
  return is_on_device(process_directory / "cwd") ||
         has_matching_entry(process_directory / "fd", is_on_device) ||
         find_mount_table_line(process_directory, device) ||
         has_mapping_on_device(process_directory, device);
}

}  // namespace

std::optional<struct statx> read_cached_status(int directory, const char* path) {
  struct statx status{};
  return statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, /*mask=*/0, &status) == 0
             ? std::optional(status)
             : std::nullopt;
}

dev_t read_device(int directory, const char* path) {
  const std::optional<struct statx> status = read_cached_status(directory, path);
  return status ? makedev(status->stx_dev_major, status->stx_dev_minor) : 0;
}

std::string format_device(dev_t device) {
  return fmt::format("{}:{}", major(device), minor(device));
}

std::optional<std::string> find_mount_table_line(const std::filesystem::path& process_directory,
                                                 dev_t device) {
  return MountTable(process_directory).find_line(format_device(device));
}

// The mode of a link in fd or map_files shows how its file was opened, whatever the protection of
// the mapping is now.
bool has_writable_file(const std::filesystem::path& process_directory, dev_t device) {
  const auto is_writable_file = [device](const std::filesystem::path& link) {
    struct stat link_status{};
    if (lstat(link.c_str(), &link_status) != 0 || (link_status.st_mode & S_IWUSR) == 0) {
      return false;
    }
    const std::optional<struct statx> status = read_cached_status(AT_FDCWD, link.c_str());
    return status && S_ISREG(status->stx_mode) &&
           makedev(status->stx_dev_major, status->stx_dev_minor) == device;
  };
  return has_matching_entry(process_directory / "fd", is_writable_file) ||
         (has_mapping_on_device(process_directory, device) &&
          has_matching_entry(process_directory / "map_files", is_writable_file));
}

std::vector<pid_t> list_numeric_entries(const std::filesystem::path& directory) {
  std::vector<pid_t> ids;
  has_matching_entry(directory, [&ids](const std::filesystem::path& path) {
    if (int id = 0; absl::SimpleAtoi(path.filename().native(), &id)) {
      ids.push_back(id);
    }
    return false;
  });
  return ids;
}

// kill() accepts the id of any thread.
bool may_thread_exist(pid_t thread_id) {
  return thread_id == 0 || (thread_id > 0 && (kill(thread_id, 0) == 0 || errno == EPERM));
}

bool is_proc_of_own_namespace() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
}

bool is_used_by_another_process(dev_t device) {
  const std::string own_name = std::to_string(getpid());
  return has_matching_entry("/proc", [&](const std::filesystem::path& path) {
    const std::string name = path.filename();
    struct stat status{};
    return std::isdigit(name.front()) != 0 && name != own_name &&
           stat(path.c_str(), &status) == 0 && status.st_uid == geteuid() &&
           is_used_by_process(path, device);
  });
}

}  // namespace ramvol
