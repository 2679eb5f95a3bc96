// The mount of a private volume, which has no other writer, and no reader before its seal.
//
// Every change passes through this kernel, so it caches names, attributes, listings and pages. A
// call never waits for an acknowledgement, which only the publication gives. Each write still sends
// a request, because only the mount knows whether it fits. See docs/design/private-mounts.md.
#pragma once

#include <memory>

#include "mount/fuse_request.h"
#include "mount/page_preloader.h"
#include "mount/private/page_cache_guard.h"
#include "mount/private/private_inodes.h"
#include "mount/writable/writable_mount.h"

namespace ramvol {

class PrivateMount final : public WritableMount {
 public:
  // Reads the metadata, which runs the loop.
  static Result<std::unique_ptr<MountBackend>> create(const MountContext& context);
  ~PrivateMount() override;

  Result<void> start() override;
  Result<void> stop() override;
  Time poll() override;
  [[nodiscard]] bool has_writable_files() const override { return inodes.has_writable_files(); }
  void prepare_reply(const FileStatus& status, bool is_entry) override;
  Duration select_attribute_timeout(const FileStatus& status, pid_t thread_id) override;
  [[nodiscard]] std::uint64_t count_reported_pages(const FileStatus& status) override;

  // Like select_attribute_timeout(), for the reply to FUSE_SETATTR or FUSE_LINK.
  Duration select_changed_attribute_timeout(const FileStatus& status, pid_t thread_id);
  // Call it first for each open and each change of attributes. No preloaded page arrives
  // afterwards.
  void end_preloading(InodeId inode_id);
  // Call it before a change of a file's data.
  PrivateInode& record_modification(InodeId inode_id);
  // Call it with the status after each write-back. Reports a file that has become incomplete.
  void record_write_back_status(const FileStatus& status);
  [[nodiscard]] std::uint64_t get_file_size(InodeId inode_id) const {
    return file_system->get_known_status(inode_id).value_or(FileStatus()).size;
  }
  // Returns the errno value of a close or an fsync, or 0.
  [[nodiscard]] int check_saved_file(InodeId inode_id);

  PrivateInodes inodes;
  std::unique_ptr<PageCacheGuard> page_cache_guard;  // start() creates it.
  std::unique_ptr<PagePreloader> preloader;          // The same.

 private:
  PrivateMount(const MountContext& context, FileClock clock);

  [[nodiscard]] InodeUse get_inode_use(InodeId inode_id) const override {
    return inodes.get_use(inode_id);
  }
  [[nodiscard]] bool may_have_dirty_pages() const override {
    return !inodes.get_read_write_ids().empty();
  }

  bool observes_path_walks_ = false;  // The kernel then caches no attributes of the root directory.
};

// The handlers have the same names as the writer's.
namespace private_mount {

inline PrivateMount& get_mount(const FuseRequest& request) {
  return static_cast<PrivateMount&>(request.get_backend());
}

// Counts the open file of a FUSE_OPEN or FUSE_CREATE, and returns the reply's part for it.
fuse_file_info add_open_file(PrivateMount& mount, InodeId inode_id, int open_flags);

// Each sets the handlers that one source file defines.
void add_attribute_handlers(fuse_lowlevel_ops& operations);
void add_directory_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations);
void add_write_handlers(fuse_lowlevel_ops& operations);

}  // namespace private_mount
}  // namespace ramvol
