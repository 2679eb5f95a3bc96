// A snapshot of this process's mount namespace. No method sends a request to a file system.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace ramvol {

// The source of the tmpfs of a staged directory is this, followed by that of a FUSE mount.
inline constexpr std::string_view kStagedSourcePrefix = "ramvol:";

// Returns the source in a `line` of mountinfo, if that is the mount of a volume. It is empty for
// the dead stub that a staged directory leaves when its process is killed.
std::optional<std::string> find_volume_source(const std::string& line);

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
  MountTable();

  // Includes the mounts that are covered.
  [[nodiscard]] std::vector<MountEntry> list_volumes() const;
  // Returns whether another mount is on top of that one, or on a directory of its path.
  [[nodiscard]] bool is_covered(std::uint64_t mount_id) const;
  // Returns whether the path of `mount`, which is from an earlier table, no longer leads to its
  // files. It may have been covered, unmounted or moved, or an ancestor renamed.
  [[nodiscard]] bool is_hidden(const MountEntry& mount) const;
  // Returns a writable mount of another file system inside the directory of that one, or null.
  // Ignores a mount with the device and the directory of one in `ignored_mounts`.
  [[nodiscard]] const MountEntry* find_inner_mount(std::uint64_t mount_id,
                                                   const std::vector<MountEntry>& ignored_mounts,
                                                   bool includes_volumes = true) const;

 private:
  [[nodiscard]] const MountEntry* find_entry(std::uint64_t mount_id) const;

  std::vector<MountEntry> entries_;
};

}  // namespace ramvol
