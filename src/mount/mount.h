// One attached files volume, mounted on a directory and served by an event loop. The thread of that
// loop must never access the directory itself.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "mount/mount_backend.h"
#include "net/event_loop.h"

namespace ramvol {

class Mount : private Poller {
 public:
  // Called when operations start to fail because of the volume.
  using ErrorHandler = std::function<void(const Error&)>;

  // A read attachment gives a read-only mount. The mounts of one loop share `affinity`.
  Mount(EventLoop& loop, CallerAffinity& affinity, std::shared_ptr<VolumeIo> volume,
        MountOptions options, ErrorHandler error_handler);
  ~Mount() override;

  // start() and stop() run the loop, so they must not be called from one of its callbacks.

  // Reads the metadata and mounts the directory.
  Result<void> start();
  // Saves the mapped stores and the changes in flight, and unmounts. Keeps the attachment. Must
  // be called once, also if start() failed. Returns the gravest error that ended a writer.
  Result<void> stop();
  // Replaces stop() for a started writer with may_publish whose volume is to be sealed. Also waits
  // for the copy of its layers if that is required.
  Result<CloneSummary> stop_for_publishing();
  // The same for any other started writer. Frees old orphans, and adds the metadata index.
  Result<void> stop_for_sealing();

  // Returns whether any process has a file open for writing, or a mapping of such a file. After
  // stop() it returns whether one had then.
  [[nodiscard]] bool has_writable_files() const {
    return backend_ ? backend_->has_writable_files() : had_writable_files_;
  }
  // Returns whether another process has unmounted the directory.
  [[nodiscard]] bool is_unmounted() const { return backend_->session->is_unmounted(); }
  [[nodiscard]] dev_t get_device() const {
    return backend_->session->get_mount_point().get_device();
  }
  // Asks the kernel whether the file system still exists, and so holds its device number.
  [[nodiscard]] bool is_connected() const { return backend_ && backend_->session->is_connected(); }
  // Also true after `umount -l` while the mount is still in use. Reads the mount table.
  [[nodiscard]] bool is_detached() const {
    return backend_->session->get_mount_point().is_detached();
  }
  // Returns the error that has ended a writer, or else the cause of the latest call that failed
  // because of the volume. Also valid after stop().
  [[nodiscard]] const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  Time poll() override;
  void report_errors();
  void destroy_backend();

  MountContext context_;
  std::unique_ptr<MountBackend> backend_;  // From a successful start() until stop().
  std::optional<Error> last_error_;
  std::optional<ErrorCode> reported_code_;  // Of the last call of the error handler.
  bool had_writable_files_ = false;
};

}  // namespace ramvol
