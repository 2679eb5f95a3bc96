#include "fs/import/directory_source.h"

#include <dirent.h>
#include <fcntl.h>

#include "base/error.h"
#include "fs/import/local_file.h"

namespace ramvol {
namespace {

// Opening any other type of file for reading could have an effect. A file system that reports no
// type costs one more call.
Result<FileDescriptor> open_local_entry(int directory, const char* name, unsigned char type,
                                        struct stat& status) {
  const bool is_readable_type = type == DT_REG || type == DT_DIR;
  const int flags = is_readable_type ? O_RDONLY | O_NONBLOCK | O_NOCTTY : O_PATH;
  FileDescriptor file(openat(directory, name, flags | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_valid() || fstat(file.get(), &status) != 0) {
    return make_system_error("open");
  }
  if (type == DT_UNKNOWN) {
    return open_local_entry(directory, name, IFTODT(status.st_mode), status);
  }
  if (type != IFTODT(status.st_mode)) {
    return make_error(ErrorCode::kSystem, "it was replaced during the import");
  }
  return file;
}

}  // namespace

Result<void> DirectorySource::read_tree(VolumeBuilder& builder) {
  struct stat status{};
  Result<void> result =
      open_local_entry(root_directory_, ".", DT_DIR, status).and_then([&](FileDescriptor root) {
        device_ = status.st_dev;
        return read_local_inode(root.get(), status)
            .and_then([&](const auto& inode) { return builder.update_inode(kRootInodeId, inode); })
            .and_then(
                [&] { return enter_directory(std::move(root), kRootInodeId, status.st_ino); });
      });
  while (result && !levels_.empty()) {
    RAMVOL_RETURN_IF_ERROR(builder.check_import());
    result = levels_.back().remaining_entries.empty() ? leave_directory() : import_entry(builder);
  }
  if (!result) {
    return make_error(result.error().code, "cannot import path={}: {}",
                      quote_name(format_current_path()), result.error().message);
  }
  // A stored file that the walk has not found is outside the root directory.
  for (const auto& [local_id, inode_id] : stored_files_) {
    if (builder.get_tree().get_inode(inode_id).is_orphan()) {
      RAMVOL_RETURN_IF_ERROR(builder.delete_inode(inode_id));
    }
  }
  return {};
}

Result<void> DirectorySource::enter_directory(FileDescriptor directory, InodeId inode_id,
                                              ino_t local_id) {
  Level level{inode_id, local_id};
  listing_buffer_.resize(64 * kKiB);
  while (true) {
    const ssize_t length =
        getdents64(directory.get(), listing_buffer_.data(), listing_buffer_.size());
    if (length < 0) {
      return make_system_error("getdents");
    }
    if (length == 0) {
      break;
    }
    for (ssize_t offset = 0; offset < length;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&listing_buffer_[offset]);
      if (const std::string_view name = entry->d_name; name != "." && name != "..") {
        level.remaining_entries.push_back({std::string(name), entry->d_type, entry->d_ino});
      }
      offset += entry->d_reclen;
    }
  }
  levels_.push_back(std::move(level));
  directory_ = std::move(directory);
  return {};
}

Result<void> DirectorySource::leave_directory() {
  levels_.pop_back();
  if (levels_.empty()) {
    return {};
  }
  struct stat status{};
  Result<FileDescriptor> parent = open_local_entry(directory_.get(), "..", DT_DIR, status);
  RAMVOL_RETURN_IF_ERROR(parent);
  if (status.st_ino != levels_.back().local_id || status.st_dev != device_) {
    return make_error(ErrorCode::kSystem, "it was moved during the import");
  }
  directory_ = std::move(*parent);
  levels_.back().remaining_entries.pop_back();
  return {};
}

Result<void> DirectorySource::import_entry(VolumeBuilder& builder) {
  Level& level = levels_.back();
  const Entry& entry = level.remaining_entries.back();
  if (const auto stored_file = stored_files_.find(entry.local_id);
      stored_file != stored_files_.end()) {
    return builder.add_entry(level.inode_id, entry.name, stored_file->second).map([&] {
      level.remaining_entries.pop_back();
    });
  }
  struct stat status{};
  Result<FileDescriptor> file =
      open_local_entry(directory_.get(), entry.name.c_str(), entry.type, status);
  RAMVOL_RETURN_IF_ERROR(file);
  if (status.st_dev != device_) {
    return make_error(ErrorCode::kSystem, "another file system is mounted on it");
  }
  const Result<InodeId> inode_id = import_inode(builder, file->get(), status);
  RAMVOL_RETURN_IF_ERROR(inode_id);
  RAMVOL_RETURN_IF_ERROR(builder.add_entry(level.inode_id, entry.name, *inode_id));
  if (S_ISDIR(status.st_mode)) {
    return enter_directory(std::move(*file), *inode_id, status.st_ino);
  }
  level.remaining_entries.pop_back();
  return {};
}

Result<InodeId> DirectorySource::import_inode(VolumeBuilder& builder, int descriptor,
                                              const struct stat& status) {
  const bool has_other_names = !S_ISDIR(status.st_mode) && status.st_nlink > 1;
  if (const auto link =
          has_other_names ? linked_inode_ids_.find(status.st_ino) : linked_inode_ids_.end();
      link != linked_inode_ids_.end()) {
    return link->second;
  }
  const Result<ImportedInode> inode = read_local_inode(descriptor, status);
  RAMVOL_RETURN_IF_ERROR(inode);
  Result<InodeId> inode_id = builder.add_inode(*inode);
  RAMVOL_RETURN_IF_ERROR(inode_id);
  if (has_other_names) {
    linked_inode_ids_.emplace(status.st_ino, *inode_id);
  }
  if (S_ISREG(status.st_mode)) {
    const Result<std::vector<Extent>> extents = list_data_extents(descriptor, status);
    RAMVOL_RETURN_IF_ERROR(extents);
    for (const Extent& extent : *extents) {
      RAMVOL_RETURN_IF_ERROR(builder.write_data(*inode_id, extent.offset, extent.length,
                                                std::bind_front(read_local_bytes, descriptor)));
    }
  }
  return inode_id;
}

std::string DirectorySource::format_current_path() const {
  std::string path = ".";
  for (const Level& level : levels_) {
    path += "/" + level.remaining_entries.back().name;
  }
  return path;
}

}  // namespace ramvol
