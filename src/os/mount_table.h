// A snapshot of this process's mount namespace. No method sends a request to a file system.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace ramvol {

// The source of the tmpfs of a staged directory is this, followed by that of a FUSE mount.
inline constexpr std::string_view kStagedSourcePrefix = "ramvol:";

// Returns the source in a `line` of mountinfo, if that is the mount of a volume. It is empty for
// the dead stub that a staged directory leaves when its process is killed.
std::optional<std::string> find_volume_source(std::string_view line);

bool is_within_directory(const std::filesystem::path& path, const std::filesystem::path& directory);

struct MountEntry {
  std::uint64_t mount_id = 0;
  std::uint64_t parent_id = 0;
  std::string device;  // "MAJOR:MINOR".
  std::string root;    // Within the file system.
  std::filesystem::path directory;
  std::optional<std::string> volume_name;  // Only of a volume. Includes the id of a job.
  bool is_shared = false;                  // A mount inside it propagates to its peers.
  bool is_writable = false;
  bool is_staged = false;  // The tmpfs of a staged directory.

  bool operator==(const MountEntry&) const = default;
};

class MountTable {
 public:
  // `process_directory` is /proc/PID.
  explicit MountTable(const std::filesystem::path& process_directory = "/proc/self");
  MountTable(const MountTable&) = delete;
  MountTable& operator=(const MountTable&) = delete;

  // Returns those at, above and below the canonical path `directory`, even if they are covered.
  [[nodiscard]] std::vector<MountEntry> list_volumes(const std::filesystem::path& directory) const;
  // Returns the first line of mountinfo for `device`, which is "MAJOR:MINOR".
  [[nodiscard]] std::optional<std::string> find_line(std::string_view device) const;
  // Returns whether another mount is on top of that one, or on a directory of its path.
  [[nodiscard]] bool is_covered(std::uint64_t mount_id) const;
  // Returns whether the path of `mount`, which is from an earlier table, no longer leads to its
  // files. It may have been covered, unmounted or moved, or an ancestor renamed.
  [[nodiscard]] bool is_hidden(const MountEntry& mount) const;
  // Returns a writable mount of another file system inside the directory of that one.
  // Ignores a mount with the device and the directory of one in `ignored_mounts`.
  [[nodiscard]] std::optional<MountEntry> find_inner_mount(
      std::uint64_t mount_id, const std::vector<MountEntry>& ignored_mounts,
      bool includes_volumes = true) const;

 private:
  // Most mounts belong to other jobs, so only the fields that a search compares are parsed.
  struct Row {
    [[nodiscard]] MountEntry parse_entry() const;

    std::uint64_t mount_id = 0;
    std::uint64_t parent_id = 0;
    std::string_view line;
    std::string_view device;
    std::string_view root;
    std::string directory;
    bool is_writable = false;
  };

  [[nodiscard]] const Row* find_row(std::uint64_t mount_id) const;

  std::string text_;
  std::vector<Row> rows_;  // They refer to text_.
};

}  // namespace ramvol
