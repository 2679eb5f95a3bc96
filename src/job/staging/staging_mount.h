// The tmpfs of a staged directory, mounted so that it cannot outlive this process.
//
// Linux detaches every mount whose mount point is removed, in all namespaces, and it removes the
// directories of a thread in /proc when that thread ends. So the job's directory first gets a bind
// mount of such a directory, the stub, and the tmpfs is mounted on that. After SIGKILL only the
// dead stub remains, in which nothing can be created. See docs/design/staged-directories.md.
#pragma once

#include <sys/types.h>

#include <future>
#include <memory>
#include <optional>
#include <thread>

#include "base/file_descriptor.h"
#include "fuse/mount_point.h"
#include "job/staging/staging_limits.h"
#include "mount/mount_options.h"

namespace ramvol {

struct TmpfsState {
  TmpfsCounts usage;
  TmpfsCounts limits;
};

class StagingMount {
 public:
  // Creates a tmpfs that is mounted nowhere. Fails without the privilege, and if a tmpfs cannot
  // hold the extended attributes of users, as before Linux 6.6.
  static Result<std::unique_ptr<StagingMount>> create(const std::string& volume_name,
                                                      const MountOptions& options,
                                                      TmpfsCounts limits);
  ~StagingMount() { unmount_directory(); }

  Result<void> mount_directory(const MountOptions& options);
  // Leaves the directory to a dead stub if MountPoint::keep_all_mounted() was called. Closes
  // get_root().
  void unmount_directory();

  // Makes the file system read-only in all of its mounts. Returns false, without any effect, while
  // a process has a file open for writing or mapped from such a descriptor, or uses a removed one.
  Result<bool> freeze_files();
  void thaw_files();
  // Fails, without any effect, if the usage exceeds `limits`.
  Result<void> set_limits(TmpfsCounts limits);
  [[nodiscard]] TmpfsState read_state() const;

  // Returns a descriptor of the root directory. After mount_directory() it is in a mount of its
  // own, which has no inner mounts and does not keep the job's directory busy.
  [[nodiscard]] int get_root() const { return root_.get(); }
  [[nodiscard]] dev_t get_device() const { return device_; }

 private:
  Result<FileDescriptor> start_stub_thread();

  FileDescriptor root_;
  dev_t device_ = 0;
  std::string directory_;
  std::string mount_target_;
  std::optional<MountPoint> stub_point_;
  std::promise<void> stub_release_;
  std::jthread stub_thread_;
};

}  // namespace ramvol
