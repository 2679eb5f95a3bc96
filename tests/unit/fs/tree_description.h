// Describes what the calls of a TestMount show, as text that two mounts can be compared by.
#pragma once

#include "unit/fs/test_mount.h"

namespace ramvol {

inline std::string describe_status(const FileResult<FileStatus>& status) {
  if (!status) {
    return fmt::format("error={}", status.error());
  }
  std::string text =
      fmt::format("id={} mode={:o} owner={}:{} device={} size={} links={} pages={}",
                  status->inode_id, status->mode, status->uid, status->gid, status->device_number,
                  status->size, status->link_count, status->page_count);
  for (const Timestamp& time :
       {status->access_time, status->modification_time, status->change_time}) {
    text += fmt::format(" {}.{}", time.seconds, time.nanoseconds);
  }
  return text;
}

// Lists a few entries at a time, so that it resumes at cookies.
inline std::vector<DirectoryEntry> list_in_parts(TestMount& mount, InodeId directory_id) {
  std::vector<DirectoryEntry> entries;
  for (std::vector<DirectoryEntry> part = mount.list(directory_id, /*cookie=*/0, 7); !part.empty();
       part = mount.list(directory_id, entries.back().cookie, 7)) {
    entries.insert(entries.end(), part.begin(), part.end());
  }
  return entries;
}

inline std::string describe_listing(TestMount& mount, InodeId directory_id, bool has_cookies) {
  std::string text;
  for (const DirectoryEntry& entry : list_in_parts(mount, directory_id)) {
    text += fmt::format("{} cookie={} {}\n", entry.name, has_cookies ? entry.cookie : 0,
                        describe_status(entry.status));
  }
  return text;
}

// The cookies of two writers differ once only one of them has loaded a checkpoint.
inline std::string describe_files(TestMount& mount, bool has_cookies = true,
                                  InodeId directory_id = kRootInodeId) {
  std::string text = describe_listing(mount, directory_id, has_cookies);
  if (directory_id == kRootInodeId) {
    text += fmt::format("free_pages={}\n", mount.get_free_pages());
  }
  for (const DirectoryEntry& entry : mount.list(directory_id)) {
    const InodeId inode_id = entry.status.inode_id;
    text += describe_status(mount.look_up(entry.name, directory_id));
    for (const auto& [name, value] : mount.read_extended_attributes(inode_id)) {
      text += fmt::format(" {}={}", name, compute_crc32c(to_bytes(value)));
    }
    if (S_ISREG(entry.status.mode)) {
      text += fmt::format(" data={}", compute_crc32c(to_bytes(mount.read(inode_id).value())));
    } else if (S_ISLNK(entry.status.mode)) {
      text += mount
                  .wait_for<FileResult<std::string>>(
                      [&](auto done) { mount.file_system.read_link({}, inode_id, done); })
                  .value();
    } else if (S_ISDIR(entry.status.mode)) {
      text += "{\n" + describe_files(mount, has_cookies, inode_id) + "}";
    }
    text += "\n";
  }
  return text;
}

}  // namespace ramvol
