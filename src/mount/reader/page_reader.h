// Answers the reads that fill a reader's page cache, for mappings and for sendfile.
//
// The kernel pads a short read with zeros up to its own size. So after a truncation the reply waits
// until a probe has lowered that size. That probe then waits for the page that the read has locked,
// so a second one reports the new size.
//
// A file with cached pages is part of the TreeLease. Its pages are dropped before a write to it
// commits, and are filled again only once that write is in the tree.
//
// One call can wait for the locks of several reads of a file, so those share the earliest deadline.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "fs/prefetch/prefetcher.h"
#include "fuse/fuse_session.h"
#include "mount/reader/call_deadlines.h"
#include "mount/reader/file_expiry.h"

namespace ramvol {

class PageReader {
 public:
  // `request_update` is called with each file that has been truncated.
  PageReader(FileSystem& file_system, ReaderSession& reader_session, Prefetcher& prefetcher,
             FuseSession& session, KernelView& view, ProbePool& probes,
             PageInvalidator& invalidator, PageWatchdog& watchdog, FileExpiry& expiry,
             CallDeadlines& deadlines, std::function<void(InodeId)> request_update)
      : file_system_(file_system),
        reader_session_(reader_session),
        prefetcher_(prefetcher),
        session_(session),
        view_(view),
        probes_(probes),
        invalidator_(invalidator),
        watchdog_(watchdog),
        expiry_(expiry),
        deadlines_(deadlines),
        request_update_(std::move(request_update)) {}

  void read_pages(const Extent& range, FileCallback<Bytes> callback);
  // See ReaderCache::drop_changed_data().
  bool drop_changed_pages(const TreeLease::Changes& changes);
  // For an update of the file. Returns false if it must be called again after the next poll().
  bool start_page_drop(InodeId inode_id);
  // For a file that has been closed, or deleted on the volume. Its pages then stay.
  void remove_file(InodeId inode_id);

  // Returns when to call again.
  Time poll();

  // Fails the reads that wait and all later ones, and expires the files unless they are sealed.
  void disable_cache();

 private:
  struct Read {
    Extent range;
    FileCallback<Bytes> callback;
    Duration start_time{};  // This and the next are running times.
    // Of its first wait for a lease or a commit. On a slow link, the first fetch can take any time.
    std::optional<Duration> first_wait_time;
    std::optional<std::uint64_t> file_size;  // Is set while the read waits for a truncation.
    std::shared_ptr<std::atomic<bool>> has_truncation_ended;
    std::vector<std::byte> data;
    // Of the file: when the fetch began, or else that of `data`. Empty if `data` is invalid.
    std::optional<std::uint64_t> version;
    Time commit_wait_time = kNever;  // Of its first wait for a commit.
  };

  [[nodiscard]] Time get_time() const { return file_system_.get_channel().get_time(); }
  void fetch_data(std::uint64_t read_id);
  void handle_data(std::uint64_t read_id, const FileResult<Bytes>& data);
  void fill_pages(std::uint64_t read_id, Bytes data);
  [[nodiscard]] bool may_fill_pages(const Read& read) const;
  [[nodiscard]] bool is_notice_delayed_by(const Read& read) const;
  // Returns false if the read has waited for too long, and has failed.
  bool continue_wait(Read& read);
  void await_lease(std::uint64_t read_id, Bytes data);
  Time resume_reads();
  void truncate_file(std::uint64_t read_id, InodeId inode_id, std::uint64_t size);
  void end_truncation(std::uint64_t read_id, InodeId inode_id, std::uint64_t kernel_size,
                      int error);
  void cancel_expired_truncations();
  void complete_read(std::uint64_t read_id, const FileResult<Bytes>& data);
  void send_reply(const Read& read, const FileResult<Bytes>& data);
  void fail_reads(absl::FunctionRef<bool(const Read&)> predicate);
  void time_out_file(InodeId inode_id);
  void record_dropped_pages();
  void release_idle_files();

  FileSystem& file_system_;
  TreeLease& tree_lease_ = file_system_.get_lease();
  ReaderSession& reader_session_;
  Prefetcher& prefetcher_;
  FuseSession& session_;
  KernelView& view_;
  ProbePool& probes_;
  PageInvalidator& invalidator_;
  PageWatchdog& watchdog_;
  FileExpiry& expiry_;
  CallDeadlines& deadlines_;
  std::function<void(InodeId)> request_update_;
  absl::btree_map<std::uint64_t, Read> reads_;
  std::uint64_t next_read_id_ = 0;
  std::vector<std::uint64_t> waiting_read_ids_;  // They wait until may_fill_pages().
  Time confirmation_time_{};   // Of the next confirmation for them. kNever while one is in flight.
  Time notice_time_ = kNever;  // When the unacknowledged changes of tree_lease_ arrived.
  Time page_use_end_time_{};   // Until then, callers use the pages for which that notice waited.
  bool refuses_reads_ = false;
};

}  // namespace ramvol
