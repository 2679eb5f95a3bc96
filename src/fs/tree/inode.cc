#include "fs/tree/inode.h"

#include <algorithm>

namespace ramvol {
namespace {

bool is_valid_time(const Timestamp& time) {
  return time.nanoseconds >= 0 && time.nanoseconds < 1'000'000'000;
}

bool is_valid_mode(std::uint32_t mode) {
  return mode <= (S_IFMT | ALLPERMS) &&
         (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) || S_ISSOCK(mode) ||
          S_ISCHR(mode) || S_ISBLK(mode));
}

}  // namespace

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && name != "." && name != ".." &&
         name.find('/') == std::string_view::npos && name.find('\0') == std::string_view::npos;
}

bool are_attributes_valid(const InodeAttributes& attributes) {
  return is_valid_mode(attributes.mode) && attributes.size <= kMaxFileBytes &&
         is_valid_time(attributes.access_time) && is_valid_time(attributes.modification_time) &&
         is_valid_time(attributes.change_time);
}

const Directory::Entry* Directory::find_entry(std::string_view name) const {
  const auto iterator = entries.find(absl::string_view(name.data(), name.size()));
  return iterator == entries.end() ? nullptr : &iterator->second;
}

FileStatus Inode::get_status() const {
  FileStatus status{attributes, parent_ids.size(), pages.get_page_count()};
  if (directory) {
    status.link_count = is_orphan() ? 0 : 2 + directory->subdirectory_count;
    status.size = kPageSize;
  }
  return status;
}

std::uint64_t Inode::clamp_length(std::uint64_t offset, std::uint64_t length) const {
  return offset < attributes.size ? std::min(length, attributes.size - offset) : 0;
}

bool Inode::has_lost_bytes(std::uint64_t offset, std::uint64_t length) const {
  if (!attributes.is_incomplete() || clamp_length(offset, length) == 0) {
    return false;
  }
  const PageRange range = get_touched_pages(offset, clamp_length(offset, length));
  return pages.count_present(range) < range.end - range.first;
}

}  // namespace ramvol
