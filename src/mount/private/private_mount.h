// The mount of a private volume, which has no other writer, and no reader before its seal.
//
// It is a WriterMount, so files are written and mapped by the same code. Every change passes
// through this kernel, which therefore also caches attributes and listings. A call never waits for
// an acknowledgement, which only the publication gives. See docs/design/private-mounts.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <memory>

#include "fuse/kernel_behavior.h"
#include "mount/page_preloader.h"
#include "mount/private/attribute_validity.h"
#include "mount/writer/writer_mount.h"

namespace ramvol {

// What the kernel caches of one inode, beyond its KernelInode.
struct CachedInode {
  // Of a directory. The hash is of its state when the reader of its cached listing opened it.
  DirectoryAttributeValidity directory_validity;
  std::uint64_t cached_listing_hash = 0;
  bool has_cached_listing_reader = false;
  // Of any other inode.
  FileAttributeValidity file_validity;
  bool may_be_preloaded = true;  // Until its first open or change of attributes.
};

class PrivateMount final : public WriterMount {
 public:
  // Reads the metadata, which runs the loop.
  static Result<std::unique_ptr<MountBackend>> create(const MountContext& context);
  ~PrivateMount() override;

  Result<void> start() override;
  Result<void> stop() override;
  Time poll() override;
  void prepare_reply(const FileStatus& status, bool is_entry) override;
  Duration select_attribute_timeout(const FileStatus& status, pid_t thread_id) override;
  Duration select_entry_attribute_timeout(const FileStatus& status, pid_t thread_id) override;
  void prepare_writable_open(InodeId inode_id, int open_flags,
                             const std::function<void()>& reply) override;
  [[nodiscard]] bool may_apply_probe_status(InodeId inode_id) override;
  void reply_changed_status(const FuseRequest& request, const FileStatus& status) override;
  void drop_locked_pages(InodeId inode_id, HelperThread::Completion completion) override;

  // Precedes a change of a file's times or blocks without a reply that carries them.
  void record_modification(InodeId inode_id);
  // Calls `handler`, which changes the times of these inodes without a reply that carries them.
  // Unused elements are 0.
  using ChangedInodeIds = std::array<InodeId, 4>;
  void perform_change(pid_t thread_id, const ChangedInodeIds& inode_ids,
                      absl::FunctionRef<void()> handler);
  // Call it first for each open and each change of attributes. No preloaded page arrives
  // afterwards.
  void end_preloading(InodeId inode_id);
  // The result is valid until the next call. The kernel must have a reference to the inode.
  CachedInode& get_cached_inode(InodeId inode_id) { return cached_inodes_[inode_id]; }
  // For a FUSE_FORGET or a release, which can overtake each other.
  void erase_unused_inode(InodeId inode_id);

  fuse_lowlevel_ops writer_operations{};     // Those that this class replaces pass requests on.
  std::unique_ptr<PagePreloader> preloader;  // start() creates it.

 private:
  PrivateMount(const MountContext& context, FileClock clock);

  void replace_operations(fuse_lowlevel_ops& operations) override;
  [[nodiscard]] bool may_cache_attributes(InodeId inode_id);
  Duration select_directory_timeout(InodeId inode_id, bool may_cache, pid_t thread_id);
  Duration prepare_file_reply(InodeId inode_id, const FileAttributeValidity::Reply& reply);
  void replace_kernel_attributes(InodeId inode_id, const HelperThread::Completion& completion);

  const bool may_cache_evicted_attributes_ = may_cache_evicted_attributes();
  absl::flat_hash_map<InodeId, CachedInode> cached_inodes_;
  std::size_t queued_change_count_ = 0;  // Of perform_change().
  bool observes_path_walks_ = false;  // The kernel then caches no attributes of the root directory.
};

// The handlers have the same names as the writer's.
namespace private_mount {

inline PrivateMount& get_mount(const FuseRequest& request) {
  return static_cast<PrivateMount&>(request.get_backend());
}

// Each sets the handlers that one source file defines.
void add_directory_handlers(fuse_lowlevel_ops& operations);
void add_file_handlers(fuse_lowlevel_ops& operations);

}  // namespace private_mount
}  // namespace ramvol
