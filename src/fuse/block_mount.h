// Mounts a FUSE connection with the type fuseblk, on an empty loop device.
//
// Only for that type does the kernel send FUSE_SYNCFS. It then also makes the thread that drops the
// last mount wait for a reply to FUSE_DESTROY, even after SIGKILL. If that thread holds /dev/fuse,
// nothing ends the wait. So a detached second mount is kept for as long as a path lookup or the
// exit of this process could drop the first. See journal/bugs/syncfs-and-umount-save-nothing.md.
#pragma once

#include <fuse_lowlevel.h>

#include <functional>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "fuse/helper_thread.h"
#include "fuse/mount_table_events.h"
#include "os/mount_status.h"

namespace ramvol {

class BlockMount {
 public:
  // `session` has the options blkdev and fsname=`source`. Returns null, with nothing mounted,
  // without root, a loop device or a kernel that would send FUSE_SYNCFS.
  static std::unique_ptr<BlockMount> create(EventLoop& loop, MountTableEvents& table_events,
                                            fuse_session* session, const std::string& source,
                                            const std::string& mount_target,
                                            const std::string& directory);
  // /dev/fuse must be closed first.
  ~BlockMount();

  // Returns the root directory of the second mount, or -1 once the first has left the mount table.
  [[nodiscard]] int get_detached_root() const { return detached_root_.get(); }
  [[nodiscard]] int get_device_descriptor() const { return device_.get(); }
  // `observer` is called when the first mount has left the mount table. It must close this
  // process's other descriptors of the file system.
  void set_detach_observer(std::function<void()> observer) {
    detach_observer_ = std::move(observer);
  }

 private:
  BlockMount(EventLoop& loop, MountTableEvents& table_events)
      : loop_(loop), table_events_(table_events) {}

  bool mount_session(fuse_session* session, const std::string& source,
                     const std::string& mount_target);
  bool keep_superblock(const std::string& directory);
  void release_if_detached();

  EventLoop& loop_;
  MountTableEvents& table_events_;
  std::function<void()> detach_observer_ = [] {};
  dev_t device_number_ = 0;
  FileDescriptor device_;
  // Makes an exit close /dev/fuse before it can end the namespace, also without a second mount.
  FileDescriptor mount_namespace_;
  FileDescriptor detached_root_;
  MountedDevice mounted_device_;
  std::unique_ptr<HelperThread> thread_;  // Closes the last copy of detached_root_.
};

}  // namespace ramvol
