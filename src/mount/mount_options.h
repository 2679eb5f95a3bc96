// How a volume is mounted.
#pragma once

#include <unistd.h>

#include <string>

#include "fs/file_system_options.h"
#include "fuse/fuse_session.h"

namespace ramvol {

// `expiry_time` is the boot clock's time after which a reader's kernel can answer with an old size
// or page, unless the mount has called again. kNever: the kernel has no such state.
// `has_missed_write` is set if the previous time has passed, and the volume may have been written
// meanwhile.
using LeaseObserver = std::function<void(Time expiry_time, bool has_missed_write)>;

struct MountOptions {
  std::string directory;
  std::string mount_target;   // Names `directory` for the system calls that mount and unmount.
  std::string source_suffix;  // Follows the volume's name in the mount table.
  MountTableEvents* table_events = nullptr;  // Must outlive the mount.
  // The user for whom the volume is mounted. See FileSystemOptions, and get_shown_uid().
  uid_t root_uid = geteuid();
  gid_t root_gid = getegid();
  WriterMode mode = WriterMode::kStrict;  // A reader ignores it.
  bool may_publish = false;               // For these two, see FileSystemOptions.
  std::shared_ptr<ChangeLog> change_log;
  // The group enforces that the volume has no other writer, ever, and no reader before its seal.
  bool is_private = false;
  // A reader answers from memory under a read lease, which saves the round trips of each call. It
  // is off by default, because it assumes clocks of about the same rate, and makes each write wait
  // for the reader. Use it for many small reads (journal/design/read-leases.md).
  bool has_read_lease = false;
  bool may_be_unmounted = false;  // An unmount by another process is a regular end.
  std::shared_ptr<RequestObserver> request_observer;  // May be null.
  // While this returns true, each path that leads through the mount must send a request.
  std::function<bool()> needs_path_walks = [] { return false; };
  // Gets the time without a completed read while a writer loads its metadata. An error ends the
  // start of the mount. May be empty.
  std::function<Result<void>(Duration stall_time)> check_load_stall;
  LeaseObserver lease_observer;  // May be empty. Only an unsealed reader calls it.
};

}  // namespace ramvol
