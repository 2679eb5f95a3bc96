// Protects an append to a mapped file from a kernel that zeroes the last page beyond its size at
// each write-back, and raises that size only at the end of the write().
//
// If that happens after the mount has read the append, the mount restores the bytes before its
// reply, with a notification that also raises the size. If it happens before, the mount reads
// them from the caller's buffer. A page that was not cached is not read until the kernel has the
// size.
// See journal/bugs/append-becomes-zeros.md.
//
// Test: test_append_survives_a_write_back_between_its_requests.
// Removable once fuse_perform_write() raises the size before it unlocks a page.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "fs/file_system.h"
#include "fuse/fuse_session.h"
#include "mount/kernel_workarounds/file_probes.h"
#include "mount/kernel_workarounds/notifier_thread.h"
#include "mount/writer/kernel_inodes.h"

namespace ramvol {

class AppendGuard {
 public:
  AppendGuard(EventLoop& loop, FuseSession& session, FileSystem& file_system,
              KernelInodes& kernel_inodes, FileProbes& probes,
              std::unique_ptr<NotifierThread> thread)
      : loop_(loop),
        session_(session),
        file_system_(file_system),
        kernel_inodes_(kernel_inodes),
        probes_(probes),
        thread_(std::move(thread)) {}

  // Call it for each FUSE_WRITE of a write(). Returns whether that needs the next method.
  bool record_write(const Extent& range, pid_t thread_id);
  // Like FileSystem::write_file(). Fails with EINTR and appends nothing if the kernel may have
  // zeroed a part of `data`, and the caller's buffer cannot be read.
  void write_file(const Caller& caller, const Extent& range, Bytes data,
                  const FileSystem::ChangeCallback& callback);
  // Returns `data` of a write-back, or a copy with the append that is valid until the next call.
  Bytes apply_append(InodeId inode_id, std::uint64_t offset, Bytes data);
  // Calls `handler` once the kernel would not zero any append in the pages of a FUSE_READ.
  void schedule_read(const Extent& range, pid_t thread_id, const std::function<void()>& handler);
  // The same for a FUSE_OPEN that has made the file mapped, since no earlier append is protected.
  void schedule_open(InodeId inode_id, const std::function<void()>& handler);

  // Returns when to call again.
  Time poll();
  // Requests must be handled until this returns true; only then may the object be destroyed.
  [[nodiscard]] bool is_idle() const { return appends_.empty(); }

 private:
  struct Append {
    Caller caller;
    std::uint64_t offset = 0;
    std::vector<std::byte> data;
    FileSystem::ChangeCallback callback;
    // The part of `data` that is beyond the previous size, in the page of that size.
    std::uint64_t tail_offset = 0;
    MutableBytes tail;
    std::optional<FileStatus> status;  // Once it is accepted.
    // While a probe reads the caller's buffer: its output, and the end of the wait for it.
    std::shared_ptr<std::vector<std::byte>> original_tail;
    Time deadline = kNever;
  };

  [[nodiscard]] std::uint64_t get_file_size(InodeId inode_id) const;
  void await_kernel_size(InodeId inode_id, Time deadline, const std::function<void()>& handler);
  void check_append(InodeId inode_id, bool is_page_unlocked);
  void restore_tail(InodeId inode_id);
  void commit_append(InodeId inode_id, bool is_page_unlocked);
  void complete_append(InodeId inode_id, const FileResult<FileStatus>& result);

  EventLoop& loop_;
  FuseSession& session_;
  FileSystem& file_system_;
  KernelInodes& kernel_inodes_;
  FileProbes& probes_;
  absl::node_hash_map<InodeId, Append> appends_;
  std::deque<InodeId> accepted_ids_;  // They wait for the thread.
  std::unique_ptr<NotifierThread> thread_;
  std::vector<std::byte> buffer_;
};

}  // namespace ramvol
