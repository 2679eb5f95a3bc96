// One attached files volume, mounted on a directory and served by an event loop. The thread of that
// loop must never access the directory itself.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "mount/fuse_request.h"
#include "mount/writer/unmount_guard.h"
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

  // Call it before stop() if the volume is to be sealed.
  void delete_old_orphans() { state_.file_system->delete_old_orphans(); }

  // Returns whether any process has a file open for writing, or a mapping of such a file.
  [[nodiscard]] bool has_writable_files() const {
    return state_.kernel_inodes.has_writable_files();
  }
  // Returns whether another process has unmounted the directory.
  [[nodiscard]] bool is_unmounted() const { return state_.session->is_unmounted(); }
  [[nodiscard]] dev_t get_device() const { return state_.session->get_mount_point().get_device(); }
  // Asks the kernel whether the file system still exists, and so holds its device number.
  [[nodiscard]] bool is_connected() const;
  // Also true after `umount -l` while the mount is still in use. Reads the mount table.
  [[nodiscard]] bool is_detached() const { return state_.session->get_mount_point().is_detached(); }
  // Returns the error that has ended a writer, or else the cause of the latest call that failed
  // because of the volume. Also valid after stop().
  [[nodiscard]] const std::optional<Error>& get_last_error() const { return last_error_; }

 private:
  Time poll() override;
  Result<void> create_writer_components();
  void handle_request();
  void handle_watchdog_exit();
  void poll_memory_reserve();
  void report_errors();
  void update_unmount_guard();
  Result<void> unmount_directory();
  void release_resources();
  // Makes the kernel queue its dirty pages.
  Result<void> save_mapped_stores();
  // Handles the queued requests, and waits until their changes are acknowledged.
  Result<void> drain_requests();
  Result<void> run_until_complete(const std::function<void(Callback<void>)>& start_operation);

  EventLoop& loop_;
  CallerAffinity& affinity_;
  ErrorHandler error_handler_;
  std::unique_ptr<PageWatchdog> watchdog_;  // Of a reader whose volume is not sealed.
  MountState state_;
  std::optional<UnmountGuard> unmount_guard_;
  std::optional<Error> last_error_;
  std::optional<ErrorCode> reported_code_;  // Of the last call of error_handler_.
  std::size_t prefetch_bytes_ = 0;
  bool is_serving_ = false;
  bool has_evicted_pages_ = false;
  bool is_queue_paused_ = false;  // By the MemoryReserve.
};

}  // namespace ramvol
