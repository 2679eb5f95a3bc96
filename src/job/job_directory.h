// The directory on which a job, or `ramvol mount`, uses one attached volume. MountedVolumes owns
// the attachment, the seal and the publication. An implementation owns everything between the
// directory and the writes of that attachment.
#pragma once

#include <sys/types.h>

#include <memory>
#include <optional>

#include "job/mount_activity.h"
#include "mount/mount_backend.h"

namespace ramvol {

// The evidence from which JobCompletion decides whether a directory is complete. The times are of
// the boot clock, and Time() before the first such event.
struct DirectoryActivity {
  // Any process, of any user or namespace, has a file open for writing, or a mapping of one.
  bool has_writable_files = false;
  bool has_pending_request = false;    // A process waits for the answer to a system call.
  bool may_last_writer_exist = false;  // The thread of the last change may still run.
  pid_t last_writer_id = 0;            // That thread, or 0 if it is unknown.
  Time last_change_time;
  Time last_writable_file_time;  // Of the last close on FUSE while has_writable_files held.
  Time last_refusal_time;        // Of the last change that failed with ENOSPC.
};

// prepare(), finish() and discard() run the event loop, so its callbacks must not call them. After
// prepare(), whatever its result, exactly one of finish() and discard() is called.
class JobDirectory {
 public:
  virtual ~JobDirectory() = default;

  // Shows the volume's contents on MountOptions::directory. An error other than kSystem means that
  // these contents cannot be read.
  virtual Result<void> prepare() = 0;
  // Ends the directory of a volume that is to be sealed. Success means that the volume's group has
  // acknowledged exactly what the directory held at its end. get_activity() must afterwards show a
  // change or a writable file that overlapped this call, because that forbids the seal.
  virtual Result<CloneSummary> finish() = 0;
  // Ends the directory of a volume that is not to be sealed. A private volume is then deleted, so
  // its changes need not be saved. Those of any other volume must be.
  virtual Result<void> discard() = 0;

  // These three are also valid after the end of the directory. The first call of get_activity() can
  // make all later changes slower, so it must not precede the command's exit.
  [[nodiscard]] virtual DirectoryActivity get_activity() const = 0;
  // get_activity() brings it up to date.
  [[nodiscard]] virtual WriterHistory& get_writers() = 0;
  // Returns the error that has ended the writer, or else the cause of the latest system call that
  // failed because of the volume.
  [[nodiscard]] virtual std::optional<Error> get_last_error() const = 0;

  // Returns whether a close has since shown that a file was open for writing at `time`. It is for a
  // directory whose has_writable_files can miss one, and is complete after finish().
  [[nodiscard]] virtual bool had_writable_file_at(Time /*time*/) const { return false; }

  // For a directory whose has_writable_files can miss a file. Returns false if one is open for
  // writing. Otherwise finish() waits for no writer, unless thaw_tree() comes first.
  virtual bool try_freeze_tree() { return true; }
  virtual void thaw_tree() {}

  // Returns the st_dev of the mount on the directory.
  [[nodiscard]] virtual dev_t get_device() const = 0;
  // Returns whether the file system still exists, and so holds that device number.
  [[nodiscard]] virtual bool is_connected() const = 0;
  // Returns whether another process has unmounted the directory. It is called in every iteration of
  // the loop, so it must make no system call.
  [[nodiscard]] virtual bool is_unmounted() const = 0;
  // Also true after `umount -l` while the mount is still in use. May read the mount table.
  [[nodiscard]] virtual bool is_detached() const = 0;
};

struct JobDirectoryContext {
  MountContext mount;
  // Must be called for each lookup in a FUSE mount. Empty if nobody asks for the directory's
  // activity, apart from has_writable_files.
  MountActivity::PathWalkHandler path_walk_handler;
  // Becomes true with a signal that cancels the job. finish() may then fail without saving.
  std::function<bool()> is_cancelled;
  bool may_stage = false;       // The volume is an empty output, and has no option `no-staging`.
  bool is_step_output = false;  // It is an output of `ramvol mount`.
};

// Chooses the implementation. Only a volume with MountOptions::is_private may be staged locally.
std::unique_ptr<JobDirectory> create_job_directory(JobDirectoryContext context);

}  // namespace ramvol
