// A local directory as the source of an import. Its tree is untrusted, and must not change.
//
// The walk opens one name at a time, follows no symbolic link, and holds one directory open, so
// neither the depth nor the length of a path is limited. A mode that forbids reading needs
// CAP_DAC_READ_SEARCH or CAP_DAC_OVERRIDE.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "fs/import/volume_builder.h"

namespace ramvol {

// Maps the st_ino of a regular file to an inode of the builder that lacks only its names.
using StoredFiles = absl::flat_hash_map<ino_t, InodeId>;

class DirectorySource : public TreeSource {
 public:
  // `root_directory` is a descriptor, which must stay open. No other file system may be mounted
  // below it. `stored_files` are not opened.
  explicit DirectorySource(int root_directory, StoredFiles stored_files = {})
      : root_directory_(root_directory), stored_files_(std::move(stored_files)) {}

  Result<void> read_tree(VolumeBuilder& builder) override;

 private:
  struct Entry {
    std::string name;
    unsigned char type = 0;  // A d_type.
    ino_t local_id = 0;
  };

  // A directory on the path from the root to the current one.
  struct Level {
    InodeId inode_id = 0;
    ino_t local_id = 0;
    // In the order of its listing. The last is being imported. A mount lists the newest name first,
    // so it shows the same order.
    std::vector<Entry> remaining_entries;
  };

  Result<void> enter_directory(FileDescriptor directory, InodeId inode_id, ino_t local_id);
  Result<void> leave_directory();
  Result<void> import_entry(VolumeBuilder& builder);
  Result<InodeId> import_inode(VolumeBuilder& builder, int descriptor, const struct stat& status);
  [[nodiscard]] std::string format_current_path() const;

  int root_directory_;
  dev_t device_ = 0;
  StoredFiles stored_files_;
  absl::flat_hash_map<ino_t, InodeId> linked_inode_ids_;  // Of the files with several names.
  std::vector<Level> levels_;
  FileDescriptor directory_;  // That of the last level.
  std::vector<std::byte> listing_buffer_;
};

}  // namespace ramvol
