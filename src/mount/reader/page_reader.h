// Answers the reads that fill a reader's page cache, for mappings and for sendfile, and empties
// that cache before the lease of its ReaderSession expires.
//
// The kernel pads a short read with zeros up to its own size. So after a truncation the reply waits
// until a probe has lowered that size. That probe then waits for the page that the read has locked,
// so a second one reports the new size.
//
// A file with cached pages is part of the TreeLease. Its pages are dropped before a write to it
// commits, and are filled again only once that write is in the tree.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "fs/prefetch/prefetcher.h"
#include "fs/reader/reader_session.h"
#include "mount/mount_options.h"
#include "mount/reader/kernel_view.h"
#include "mount/reader/page_invalidator.h"
#include "mount/reader/page_watchdog.h"

namespace ramvol {

class PageReader {
 public:
  // `request_update` is called with each file that has been truncated. `lease_observer` is that of
  // MountOptions.
  PageReader(FileSystem& file_system, ReaderSession& reader_session, Prefetcher& prefetcher,
             FuseSession& session, KernelView& view, ProbePool& probes,
             PageInvalidator& invalidator, PageWatchdog& watchdog,
             std::function<void(InodeId)> request_update, LeaseObserver lease_observer)
      : file_system_(file_system),
        reader_session_(reader_session),
        prefetcher_(prefetcher),
        session_(session),
        view_(view),
        probes_(probes),
        invalidator_(invalidator),
        watchdog_(watchdog),
        request_update_(std::move(request_update)),
        lease_observer_(std::move(lease_observer)) {}

  void read_pages(const Extent& range, FileCallback<Bytes> callback);
  // See ReaderCache::drop_changed_data().
  bool drop_changed_pages(const TreeLease::Changes& changes);

  // Call it whenever the kernel gets the size of an open file from the present tree.
  void record_size(InodeId inode_id);
  // For a file that has been closed, or deleted on the volume. Its pages then stay.
  void remove_file(InodeId inode_id);
  // For when no file is open.
  void cancel_expiry() { expiry_time_ = kNever; }

  // Returns when to call again.
  Time poll();

  // Fails the reads that wait and all later ones, and expires the files unless they are sealed.
  void disable_cache();
  // Also starts no further expiry.
  void stop();
  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const { return invalidator_.is_idle() && expiring_ids_.empty(); }

 private:
  struct Read {
    Extent range;
    FileCallback<Bytes> callback;
    Time retry_deadline = kNever;
    std::optional<std::uint64_t> file_size;  // Is set while the read waits for a truncation.
    std::vector<std::byte> data;
    std::uint64_t version = 0;      // Of the file: when the fetch began, or else that of `data`.
    Time wait_start_time = kNever;  // Of its first wait for a commit.
  };

  [[nodiscard]] Time get_time() const { return file_system_.get_channel().get_time(); }
  void fetch_data(std::uint64_t read_id);
  void handle_data(std::uint64_t read_id, const FileResult<Bytes>& data);
  [[nodiscard]] bool may_fill_pages(const Read& read) const;
  void await_commit(std::uint64_t read_id, Bytes data);
  Time resume_reads();
  Time poll_expiry();
  void await_lease(std::uint64_t read_id, Bytes data);
  void truncate_file(std::uint64_t read_id, InodeId inode_id, std::uint64_t size);
  void complete_truncated_reads(InodeId inode_id, std::uint64_t kernel_size);
  void complete_read(std::uint64_t read_id, const FileResult<Bytes>& data);
  void send_reply(const Read& read, const FileResult<Bytes>& data);
  void schedule_expiry();
  void publish_expiry_time();
  void notify_lease_observer();
  void record_raised_size(InodeId inode_id);
  void expire_files();
  void fail_blocking_reads();

  FileSystem& file_system_;
  TreeLease& tree_lease_ = file_system_.get_lease();
  ReaderSession& reader_session_;
  Prefetcher& prefetcher_;
  FuseSession& session_;
  KernelView& view_;
  ProbePool& probes_;
  PageInvalidator& invalidator_;
  PageWatchdog& watchdog_;
  std::function<void(InodeId)> request_update_;
  LeaseObserver lease_observer_;
  Time observed_expiry_time_ = kNever;  // The last argument of lease_observer_.
  LogIndex observed_index_ = 0;         // The current index at that call.
  Time lease_retry_deadline_ = kNever;  // Set while that time has passed, and there is no lease.
  absl::btree_map<std::uint64_t, Read> reads_;
  std::uint64_t next_read_id_ = 0;
  std::vector<std::uint64_t> waiting_read_ids_;  // They wait for the lease or for a commit.
  Time confirmation_time_{};   // Of the next confirmation for them. kNever while one is in flight.
  Time notice_time_ = kNever;  // When the unacknowledged changes of tree_lease_ arrived.
  Time expiry_time_ = kNever;
  std::vector<InodeId> expiring_ids_;  // Their sizes are raised once the pages are dropped.
  Time raise_time_{};
  Time block_check_time_ = kNever;
  std::uint64_t checked_batch_count_ = 0;
  bool refuses_reads_ = false;
  bool is_stopping_ = false;
};

}  // namespace ramvol
