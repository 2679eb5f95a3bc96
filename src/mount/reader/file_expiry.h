// Ends the kernel's use of a reader's open files before the lease of its ReaderSession expires. It
// drops their pages, and then raises their sizes, so that a call at the old end of a file sends a
// request too. The PageWatchdog does the same for a mount that is paused or killed.
//
// From the start of an expiry, the kernel gets no page and no size of a file that a new lease does
// not cover.
#pragma once

#include <absl/container/btree_set.h>

#include "fs/reader/reader_session.h"
#include "mount/mount_options.h"
#include "mount/reader/kernel_view.h"
#include "mount/reader/page_invalidator.h"
#include "mount/reader/page_watchdog.h"

namespace ramvol {

class FileExpiry {
 public:
  // `lease_observer` is that of MountOptions.
  FileExpiry(FileSystem& file_system, ReaderSession& reader_session, KernelView& view,
             PageInvalidator& invalidator, PageWatchdog& watchdog, LeaseObserver lease_observer)
      : file_system_(file_system),
        reader_session_(reader_session),
        view_(view),
        invalidator_(invalidator),
        watchdog_(watchdog),
        lease_observer_(std::move(lease_observer)) {}

  // Call it before each decision to send a page or a size, because the mount may just have been
  // paused. Starts an expiry that is due, and records the sizes that the watchdog has raised.
  void check_expiry();
  // Returns whether the size of the file has yet to be raised. No page may be filled until then.
  [[nodiscard]] bool is_expiring(InodeId inode_id) const {
    return expiring_ids_.contains(inode_id);
  }

  // Call the first before the kernel gets a page or a size from the present tree, and the second
  // before an update of a registered file, which needs no TreeLease.
  void schedule_expiry();
  void schedule_size_expiry();
  // Call it when the kernel has the recorded size of an open file.
  void record_size(InodeId inode_id);
  // lseek() reads the kernel's size only once its thread runs again, and would return a raised one.
  // So its request needs a new lease while the first returns true. The second follows its reply.
  [[nodiscard]] bool is_expiry_near() const;
  void record_seek();
  // Call it before a short reply. A larger size would expose the zeros with which it is padded.
  void record_partial_page(InodeId inode_id);
  // Call it when the kernel can have no such page of the file.
  void record_dropped_pages(InodeId inode_id);
  // For a file that has been closed, or deleted on the volume.
  void remove_file(InodeId inode_id);
  // For when no file is open.
  void cancel_expiry() { expiry_time_ = kNever; }

  // Returns when to call again.
  Time poll();
  // Starts an expiry at once.
  void expire_files() { start_expiry(get_time()); }
  // Starts no further expiry.
  void stop() { is_stopping_ = true; }
  [[nodiscard]] bool is_idle() const { return expiring_ids_.empty(); }

 private:
  [[nodiscard]] Time get_time() const { return file_system_.get_channel().get_time(); }
  void advance_expiry(Time lease_expiry_time);
  void start_expiry(Time due_time);
  void record_raised_size(InodeId inode_id);
  void publish_expiry_time();
  void notify_lease_observer();

  FileSystem& file_system_;
  ReaderSession& reader_session_;
  KernelView& view_;
  PageInvalidator& invalidator_;
  PageWatchdog& watchdog_;
  LeaseObserver lease_observer_;
  Time observed_expiry_time_ = kNever;  // The last argument of lease_observer_.
  LogIndex observed_index_ = 0;         // The current index at that call.
  Time lease_retry_deadline_ = kNever;  // Set while that time has passed, and there is no lease.
  Time expiry_time_ = kNever;
  absl::btree_set<InodeId> expiring_ids_;  // Their sizes are raised once the pages are dropped.
  Time raise_time_{};
  bool is_stopping_ = false;
};

}  // namespace ramvol
