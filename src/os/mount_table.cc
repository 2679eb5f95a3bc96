#include "os/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

namespace ramvol {

bool is_within_directory(const std::filesystem::path& path,
                         const std::filesystem::path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

std::optional<std::string> find_volume_source(const std::string& line) {
  static const std::string kStagedType =
      absl::StrCat(" - tmpfs ", std::string(kStagedSourcePrefix));
  if (absl::StrContains(line, "/ns//deleted ") && absl::StrContains(line, " - proc ")) {
    return "";
  }
  for (const std::string_view type :
       {" - fuse.ramvol ", " - fuseblk.ramvol ", kStagedType.c_str()}) {
    if (const std::size_t position = line.find(type); position != std::string::npos) {
      const std::size_t start = position + type.size();
      return line.substr(start, line.find(' ', start) - start);
    }
  }
  return std::nullopt;
}

// The kernel writes a space, tab, newline or backslash in a path as an octal escape.
MountTable::MountTable() {
  std::ifstream file("/proc/self/mountinfo");
  for (std::string line; std::getline(file, line);) {
    MountEntry entry{.is_shared = absl::StrContains(line, " shared:")};
    entry.volume_name = find_volume_source(line);
    entry.is_staged = entry.volume_name && absl::StrContains(line, " - tmpfs ");
    std::istringstream fields(line);
    std::string directory;
    fields >> entry.mount_id >> entry.parent_id >> entry.device >> std::ws;
    std::getline(fields, entry.root, ' ');
    std::getline(fields, directory, ' ');
    std::string options;
    fields >> options;
    entry.is_writable = options.starts_with("rw");
    if (std::string unescaped; absl::CUnescape(directory, &unescaped)) {
      entry.directory = unescaped;
      entries_.push_back(std::move(entry));
    }
  }
}

std::vector<MountEntry> MountTable::list_volumes() const {
  std::vector<MountEntry> volumes;
  std::ranges::copy_if(entries_, std::back_inserter(volumes),
                       [](const MountEntry& entry) { return entry.volume_name.has_value(); });
  return volumes;
}

const MountEntry* MountTable::find_entry(std::uint64_t mount_id) const {
  const auto entry = std::ranges::find(entries_, mount_id, &MountEntry::mount_id);
  return entry == entries_.end() ? nullptr : &*entry;
}

// A path crosses the chain of parents, unless one of them has another child on the way to the next.
// A lookup starts beneath any mount on top of "/".
bool MountTable::is_covered(std::uint64_t mount_id) const {
  const MountEntry* child = nullptr;
  const MountEntry* parent = find_entry(mount_id);
  // The table can change while it is read, so the chain's length is bounded.
  for (std::size_t depth = 0; parent != nullptr && parent != child && depth < entries_.size();
       ++depth) {
    const std::filesystem::path& path = (child != nullptr ? child : parent)->directory;
    if (std::ranges::any_of(entries_, [&](const MountEntry& other) {
          return other.parent_id == parent->mount_id && &other != child && other.directory != "/" &&
                 is_within_directory(path, other.directory);
        })) {
      return true;
    }
    child = std::exchange(parent, find_entry(parent->parent_id));
  }
  return false;
}

bool MountTable::is_hidden(const MountEntry& mount) const {
  return std::ranges::none_of(entries_, [&](const MountEntry& entry) {
    return entry.device == mount.device && entry.root == mount.root &&
           entry.directory == mount.directory && !is_covered(entry.mount_id);
  });
}

const MountEntry* MountTable::find_inner_mount(std::uint64_t mount_id,
                                               const std::vector<MountEntry>& ignored_mounts,
                                               bool includes_volumes) const {
  const MountEntry* mount = find_entry(mount_id);
  const auto inner_mount = std::ranges::find_if(entries_, [&](const MountEntry& entry) {
    const auto is_same_mount = [&](const MountEntry& other) {
      return other.device == entry.device && other.directory == entry.directory;
    };
    return mount != nullptr && entry.is_writable && (includes_volumes || !entry.volume_name) &&
           entry.device != mount->device && std::ranges::none_of(ignored_mounts, is_same_mount) &&
           is_within_directory(entry.directory, mount->directory) && !is_covered(entry.mount_id);
  });
  return inner_mount == entries_.end() ? nullptr : &*inner_mount;
}

}  // namespace ramvol
