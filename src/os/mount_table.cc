#include "os/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <sstream>
#include <utility>

namespace ramvol {
namespace {

bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

// Removes the first field and its separator from `text`.
std::string_view take_field(std::string_view& text, char separator = ' ') {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

// is_within_directory() for the text of two canonical paths.
bool has_path_prefix(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || directory == "/" || path[directory.size()] == '/');
}

}  // namespace

bool is_within_directory(const std::filesystem::path& path,
                         const std::filesystem::path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

std::optional<std::string> find_volume_source(std::string_view line) {
  static const std::string kStagedType =
      absl::StrCat(" - tmpfs ", std::string(kStagedSourcePrefix));
  if (contains_text(line, "/ns//deleted ") && contains_text(line, " - proc ")) {
    return "";
  }
  for (const std::string_view type :
       {" - fuse.ramvol ", " - fuseblk.ramvol ", kStagedType.c_str()}) {
    if (const std::size_t position = line.find(type); position != std::string::npos) {
      line.remove_prefix(position + type.size());
      return std::string(take_field(line));
    }
  }
  return std::nullopt;
}

// The kernel writes a space, tab, newline or backslash in a path as an octal escape.
MountTable::MountTable(const std::filesystem::path& process_directory)
    : text_(
          (std::ostringstream() << std::ifstream(process_directory / "mountinfo").rdbuf()).str()) {
  for (std::string_view lines = text_; !lines.empty();) {
    std::string_view fields = take_field(lines, '\n');
    Row row{.line = fields};
    for (std::uint64_t* id : {&row.mount_id, &row.parent_id}) {
      const std::string_view digits = take_field(fields);
      std::from_chars(digits.data(), digits.data() + digits.size(), *id);
    }
    row.device = take_field(fields);
    row.root = take_field(fields);
    row.directory = take_field(fields);
    row.is_writable = fields.starts_with("rw");
    if (!contains_text(row.directory, "\\") || absl::CUnescape(row.directory, &row.directory)) {
      rows_.push_back(std::move(row));
    }
  }
}

MountEntry MountTable::Row::parse_entry() const {
  const std::optional<std::string> volume_name = find_volume_source(line);
  return {.mount_id = mount_id,
          .parent_id = parent_id,
          .device = std::string(device),
          .root = std::string(root),
          .directory = directory,
          .volume_name = volume_name,
          .is_shared = contains_text(line, " shared:"),
          .is_writable = is_writable,
          .is_staged = volume_name && contains_text(line, " - tmpfs ")};
}

std::vector<MountEntry> MountTable::list_volumes(const std::filesystem::path& directory) const {
  std::vector<MountEntry> volumes;
  for (const Row& row : rows_) {
    if ((has_path_prefix(row.directory, directory.native()) ||
         has_path_prefix(directory.native(), row.directory)) &&
        find_volume_source(row.line)) {
      volumes.push_back(row.parse_entry());
    }
  }
  return volumes;
}

std::optional<std::string> MountTable::find_line(std::string_view device) const {
  const auto row = std::ranges::find(rows_, device, &Row::device);
  return row == rows_.end() ? std::nullopt : std::optional(std::string(row->line));
}

const MountTable::Row* MountTable::find_row(std::uint64_t mount_id) const {
  const auto row = std::ranges::find(rows_, mount_id, &Row::mount_id);
  return row == rows_.end() ? nullptr : &*row;
}

// A path crosses the chain of parents, unless one of them has another child on the way to the next.
// A lookup starts beneath any mount on top of "/". In a chroot, the last parent can have no row.
bool MountTable::is_covered(std::uint64_t mount_id) const {
  const auto has_other_child = [this](std::uint64_t parent_id, const Row& child) {
    return std::ranges::any_of(rows_, [&](const Row& other) {
      return other.parent_id == parent_id && &other != &child && other.directory != "/" &&
             has_path_prefix(child.directory, other.directory);
    });
  };
  const Row* row = find_row(mount_id);
  if (row != nullptr && has_other_child(mount_id, *row)) {
    return true;
  }
  // The table can change while it is read, so the chain's length is bounded.
  for (std::size_t depth = 0; row != nullptr && depth < rows_.size(); ++depth) {
    if (has_other_child(row->parent_id, *row)) {
      return true;
    }
    row = row->parent_id != row->mount_id ? find_row(row->parent_id) : nullptr;
  }
  return false;
}

bool MountTable::is_hidden(const MountEntry& mount) const {
  return std::ranges::none_of(rows_, [&](const Row& row) {
    return row.device == mount.device && row.root == mount.root &&
           row.directory == mount.directory.native() && !is_covered(row.mount_id);
  });
}

std::optional<MountEntry> MountTable::find_inner_mount(
    std::uint64_t mount_id, const std::vector<MountEntry>& ignored_mounts,
    bool includes_volumes) const {
  const Row* mount = find_row(mount_id);
  const auto inner_mount = std::ranges::find_if(rows_, [&](const Row& row) {
    const auto is_same_mount = [&](const MountEntry& other) {
      return other.device == row.device && other.directory.native() == row.directory;
    };
    return mount != nullptr && has_path_prefix(row.directory, mount->directory) &&
           row.is_writable && (includes_volumes || !find_volume_source(row.line)) &&
           row.device != mount->device && std::ranges::none_of(ignored_mounts, is_same_mount) &&
           !is_covered(row.mount_id);
  });
  return inner_mount == rows_.end() ? std::nullopt : std::optional(inner_mount->parse_entry());
}

}  // namespace ramvol
