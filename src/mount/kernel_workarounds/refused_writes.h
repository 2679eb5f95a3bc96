// Removes the bytes of a refused write() from the kernel's page cache, before its reply.
//
// The kernel copies them into its pages before it sends FUSE_WRITE. After an error or a short reply
// it keeps those pages, or clears only a flag that mappings ignore. A probe cannot drop them: the
// kernel discards all attributes during an extending write. So a thread sends a notification, which
// waits only for pages that the write has just filled.
//
// Test: test_refused_overwrite_reaches_neither_a_read_nor_the_volume.
// Removable once the kernel drops the pages of a failed write itself.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/file_probes.h"
#include "mount/kernel_workarounds/notifier_thread.h"

namespace ramvol {

class RefusedWrites {
 public:
  RefusedWrites(EventLoop& loop, FuseSession& session, FileProbes& probes,
                std::unique_ptr<NotifierThread> thread)
      : loop_(loop), session_(session), probes_(probes), thread_(std::move(thread)) {}

  // Drops the pages of the FUSE_WRITE of `range` from `refused_offset` on. Its reply must wait for
  // `completion`, which gets 0 or an errno value. `may_have_last_page` is false if the page of its
  // last byte is beyond the end of the file, or was never filled.
  void drop_pages(const Extent& range, std::uint64_t refused_offset, bool may_have_last_page,
                  HelperThread::Completion completion);
  // Writes back and drops the pages of `range`, of which no withheld request may have one locked.
  void drop_range(const Extent& range, const HelperThread::Completion& completion);
  // Zeroes the cached bytes of `range` instead, which is within the size.
  void zero_range(const Extent& range, const HelperThread::Completion& completion);

  void poll();
  // Later calls complete with ENOTCONN.
  void stop() { is_stopped_ = true; }
  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const { return drops_.empty(); }

 private:
  struct Drop {
    Extent range;
    HelperThread::Completion completion;
    bool keeps_pages = false;
  };

  // `completion` gets ENODATA unless the page is cached and up to date.
  void check_cached_page(InodeId inode_id, std::uint64_t offset,
                         const HelperThread::Completion& completion);
  void complete_first_drop(int error);

  EventLoop& loop_;
  FuseSession& session_;
  FileProbes& probes_;
  std::deque<Drop> drops_;  // The thread works on the first.
  std::unique_ptr<NotifierThread> thread_;
  bool is_stopped_ = false;
};

class WriterMount;

// For the `status` of a write of `range` with Caller::has_cached_data. Calls `callback` once the
// kernel's pages have only the accepted part.
void drop_refused_pages(WriterMount& mount, const Extent& range,
                        const FileResult<FileStatus>& status,
                        const std::function<void(std::uint64_t accepted_bytes)>& callback);

}  // namespace ramvol
