// Keeps an unaligned write() in one request, and so makes it one change.
//
// The kernel ends a FUSE_WRITE after a partly written page that is not up to date, and the
// request does not say that more follows. Before each write it asks for the file's capabilities.
// That reply waits while the mount stores the first page of the call in the kernel. If the kernel
// has all other pages of a small file, that can only be the last one. Otherwise /proc shows which.
// docs/design/page-stores.md has the argument that a store overwrites nothing.
//
// Test: test_file_unaligned_writes.py.
// Removable once fuse_fill_write_pages() can keep more than one page locked.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "fs/file_types.h"
#include "fuse/revocable_page.h"
#include "fuse/thread_state.h"
#include "mount/kernel_workarounds/notifier_thread.h"

namespace ramvol {

class WriterMount;

struct PlannedWrite {
  std::uint64_t offset = 0;
  std::uint64_t max_length = kMaxTransferBytes;
  // A probe would break a write lease, which only the caller's own open file can have.
  bool may_open_file = false;
  bool may_have_lease = false;  // The probe must then read the kernel's table of locks.
};

class FirstPageLoader {
 public:
  using Handler = std::function<void()>;

  // `thread` has the descriptor of the session.
  FirstPageLoader(WriterMount& mount, std::unique_ptr<NotifierThread> thread);
  ~FirstPageLoader();

  // For a query of capabilities by `thread_id`. Also calls `handler` if the page cannot be loaded.
  void prepare_change(InodeId inode_id, pid_t thread_id, const Handler& handler);
  // The same for a write of `range` whose sender holds the inode's lock, and has copied nothing.
  void prepare_write(const Extent& range, pid_t thread_id, const Handler& handler);

  // Calls `handler` once no page of the file is being stored. For each request after which its
  // sender may change pages: a query of capabilities, FUSE_SETATTR, and an open with O_RDWR.
  void await_store(InodeId inode_id, Handler handler);
  // For each FUSE_READ and FUSE_WRITE, which can hold the lock of the page that a store waits for.
  void cancel_store(const Extent& range);

  void poll();
  // Cancels all stores, now and later. Requests must be handled until this returns true; only then
  // may the object be destroyed.
  bool stop();

 private:
  struct Store {
    Extent range;  // One page, up to the end of the file.
    std::vector<std::byte> data;
    std::vector<Handler> handlers;
    bool is_cancelled = false;
  };

  void load_last_page(InodeId inode_id, pid_t thread_id, const Handler& handler);
  void inspect_call(InodeId inode_id, pid_t thread_id, const Handler& handler);
  void load_first_page(InodeId inode_id, pid_t thread_id, const PlannedWrite& write,
                       const Handler& handler);
  // Calls `fallback` instead of `handler` if no store is allowed.
  void load_absent_page(InodeId inode_id, std::uint64_t page_offset, pid_t thread_id,
                        const Handler& handler, const Handler& fallback);
  [[nodiscard]] bool may_store_page(const Extent& range, pid_t thread_id) const;
  void read_page(InodeId inode_id, pid_t thread_id);
  void send_page(Store& store, pid_t thread_id, Bytes data);
  void complete_store(InodeId inode_id);

  WriterMount& mount_;
  absl::node_hash_map<InodeId, Store> stores_;
  std::deque<InodeId> queued_ids_;  // Their data is read. The thread works on the first.
  RevocablePage source_page_;
  std::unique_ptr<NotifierThread> thread_;
  bool is_stopped_ = false;
};

}  // namespace ramvol
