// A store to a shared mapping can make the kernel write a page back at any time, also in the middle
// of another call that changes this page or the size of its file.
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <utility>

#include "fuse/kernel_behavior.h"
#include "fuse/revocable_page.h"
#include "fuse/thread_state.h"
#include "mount/private/page_cache_guard.h"

namespace ramvol {
namespace {

Extent intersect_range(const Extent& range, std::uint64_t offset, std::uint64_t end) {
  offset = std::max(offset, range.offset);
  end = std::max(offset, std::min(end, range.offset + range.length));
  return {range.stream_id, offset, end - offset};
}

int store_zeros(const FuseSession& session, const Extent& range) {
  return range.length == 0 ? 0
                           : session.store_bytes(range.stream_id, range.offset,
                                                 std::vector<std::byte>(range.length));
}

// Returns whether the thread is known to be in a call that writes `data` at `offset` of its file.
bool is_in_write_buffer(pid_t thread_id, std::uint64_t file_size, std::uint64_t offset,
                        Bytes data) {
  const SystemCall call = read_system_call(thread_id).value_or(SystemCall());
  const std::optional<OpenFileState> file =
      call.number == SYS_write || call.number == SYS_pwrite64
          ? read_open_file(thread_id, static_cast<int>(call.arguments[0]))
          : std::nullopt;
  if (!file) {
    return false;
  }
  const std::uint64_t call_offset = (file->flags & O_APPEND) != 0 ? file_size
                                    : call.number == SYS_write    ? file->position
                                                                  : call.arguments[3];
  std::vector<std::byte> buffer(data.size());
  const iovec destination{buffer.data(), buffer.size()};
  const iovec source{std::bit_cast<void*>(call.arguments[1] + offset - call_offset), buffer.size()};
  return process_vm_readv(thread_id, &destination, 1, &source, 1, 0) == std::ssize(data) &&
         std::ranges::equal(buffer, data);
}

}  // namespace

// A write-back zeroes the last page beyond the kernel's size, which lacks an append in progress.
bool PageCacheGuard::is_mapped_append(const Extent& range) const {
  const PrivateInode& inode = inodes_.get_inode(range.stream_id);
  if (!may_zero_beyond_size()) {
    return false;
  }
  const std::uint64_t size = get_file_size(range.stream_id);
  return inode.may_cache_byte(size) &&
         intersect_range(range, size, round_up_to_page(size)).length > 0;
}

bool PageCacheGuard::may_zero_append(InodeId inode_id, pid_t thread_id) const {
  return may_lack_size(inode_id, thread_id) && may_zero_beyond_size() &&
         inodes_.get_inode(inode_id).may_have_shared_mapping();
}

// The retrieval tells whether the write keeps the page locked, and follows earlier write-backs.
void PageCacheGuard::append_to_mapped_file(const Caller& caller, const Extent& range, Bytes data,
                                           FileSystem::ChangeCallback callback) {
  session_.retrieve_bytes(
      {range.stream_id, get_file_size(range.stream_id) - 1, 1},
      [=, this, copy = std::vector(data.begin(), data.end()), callback = std::move(callback)](
          Bytes last_byte) { commit_append(caller, range, copy, !last_byte.empty(), callback); });
}

// A write-back before the request has zeroed the only copy of the append, which then fails. The
// zeros reach the end of the page, and only the caller's buffer tells them from real ones.
void PageCacheGuard::commit_append(const Caller& caller, const Extent& range, Bytes data,
                                   bool is_page_unlocked,
                                   const FileSystem::ChangeCallback& callback) {
  const InodeId inode_id = range.stream_id;
  const std::uint64_t size = get_file_size(inode_id);
  const Extent tail = intersect_range(range, size, round_up_to_page(size));
  const Bytes tail_data = data.subspan(tail.offset - range.offset, tail.length);
  if (session_.is_unmounted()) {
    callback(tl::unexpected(ENOTCONN));
    return;
  }
  if (is_page_unlocked && tail_data.back() == std::byte{0} &&
      inodes_.get_inode(inode_id).has_last_page_write_back &&
      !is_in_write_buffer(caller.thread_id, size, tail.offset, tail_data)) {
    callback(tl::unexpected(EINTR));
    return;
  }
  const PendingChange change{tail, {tail_data.begin(), tail_data.end()}};
  file_system_.write_file(
      caller, inode_id, range.offset, data, [=, this](const FileResult<FileStatus>& status) {
        if (!status || !is_page_unlocked || status->size < tail.offset + tail.length) {
          callback(status);
          return;
        }
        apply_change(
            change, [=, this] { return session_.store_bytes(inode_id, tail.offset, change.data); },
            [=] { callback(status); });
      });
}

// Dropping those pages instead would write a dirty one back over the new bytes.
void PageCacheGuard::write_cached_file(const Caller& caller, const Extent& range, Bytes data,
                                       const FileSystem::ChangeCallback& callback) {
  const InodeId inode_id = range.stream_id;
  file_system_.write_file(
      caller, inode_id, range.offset, data,
      [=, this, change = PendingChange{range, {data.begin(), data.end()}}](
          const FileResult<FileStatus>& status) {
        PrivateInode& inode = inodes_.get_inode(inode_id);
        if (!status ||
            inode.filled_pages.count_present(get_touched_pages(range.offset, range.length)) == 0) {
          callback(status);
          return;
        }
        inode.add_filled_bytes(range.offset, range.offset + range.length);
        apply_change(
            change, [=, this] { return session_.store_bytes(inode_id, range.offset, change.data); },
            [=] { callback(status); });
      });
}

// The kernel zeroes its pages only after the reply, and a write-back before that has the old bytes.
// Dropping the pages at the edges would lose what a direct read is putting into their other bytes.
void PageCacheGuard::punch_mapped_file(const Caller& caller, const Extent& range,
                                       const FileSystem::ChangeCallback& callback) {
  const auto update_pages = [=, this](const FileStatus& status) {
    const Extent hole = intersect_range(range, 0, status.size);
    const Extent head = intersect_range(hole, 0, round_up_to_page(hole.offset));
    const Extent inner_pages = intersect_range(hole, round_up_to_page(hole.offset),
                                               round_down_to_page(hole.offset + hole.length));
    const Extent tail = intersect_range(hole, inner_pages.offset + inner_pages.length, status.size);
    inodes_.get_inode(range.stream_id).add_filled_bytes(tail.offset, tail.offset + tail.length);
    apply_change(
        {hole},
        [=, this] {
          return std::max({store_zeros(session_, head), store_zeros(session_, tail),
                           inner_pages.length == 0 ? 0 : session_.invalidate_pages(inner_pages)});
        },
        [=] { callback(status); });
  };
  file_system_.allocate_range(caller, range.stream_id, range.offset, range.length,
                              AllocateMode::kPunchHole, [=](const FileResult<FileStatus>& status) {
                                status ? update_pages(*status) : callback(status);
                              });
}

// The answer to the retrieval follows the write-backs that have copied the old bytes.
void PageCacheGuard::apply_change(PendingChange change, HelperThread::Task task,
                                  const Handler& handler) {
  const InodeId inode_id = change.range.stream_id;
  pending_changes_[inode_id] = std::move(change);
  change_notifier_.submit_task(std::move(task), [=, this](int /*error*/) {
    session_.retrieve_bytes({inode_id, 0, 1}, [=, this](Bytes /*data*/) {
      pending_changes_.erase(inode_id);
      handler();
    });
  });
}

Bytes PageCacheGuard::correct_write_back(const Extent& range, Bytes data) {
  inodes_.get_inode(range.stream_id).has_last_page_write_back |=
      (range.offset + range.length) % getpagesize() != 0;
  const auto entry = pending_changes_.find(range.stream_id);
  if (entry == pending_changes_.end()) {
    return data;
  }
  const PendingChange& change = entry->second;
  const Extent overlap = intersect_range(change.range, range.offset, range.offset + range.length);
  corrected_data_.assign(data.begin(), data.end());
  for (std::uint64_t offset = overlap.offset; offset < overlap.offset + overlap.length; ++offset) {
    corrected_data_[offset - range.offset] =
        change.data.empty() ? std::byte{0} : change.data[offset - change.range.offset];
  }
  return corrected_data_;
}

// The rest of the old last page can hold stores beyond the end, and no notification zeroes it
// before it raises the size. Another thread that waits for that size could store there in between,
// and its store counts for more.
void PageCacheGuard::extend_mapped_file(InodeId inode_id, std::uint64_t old_size, pid_t thread_id,
                                        const Handler& handler) {
  check_killed_writes();
  const PrivateInode& inode = inodes_.get_inode(inode_id);
  const Extent tail =
      intersect_range({inode_id, 0, get_file_size(inode_id)}, old_size, round_up_to_page(old_size));
  if (inode.filled_pages.get_page_count() == 0) {
    handler();
  } else if (tail.length == 0 || !inode.may_cache_byte(old_size) ||
             (inode.is_queried_beside(thread_id) &&
              !killed_write_drop_counts_.contains(inode_id))) {
    raise_size(inode_id, handler);
  } else {
    // A store that is blocked must not overwrite what follows the reply.
    const auto zeros = std::make_shared<RevocablePage>();
    size_notifier_.submit_blocking_task(
        [=, this, data = zeros->assign_bytes(std::vector<std::byte>(tail.length)), owner = zeros] {
          return session_.store_bytes(inode_id, tail.offset, data);
        },
        [=, this](int /*error*/) {
          zeros->revoke_access();
          raise_size(inode_id, handler);
        });
  }
}

// Only a notification that also drops the pages can start their write-back.
void PageCacheGuard::write_back_stores(InodeId inode_id, const Handler& handler) {
  drop_pages({inode_id, 0, inodes_.get_inode(inode_id).filled_pages.get_end_page() * kPageSize},
             [=](int /*error*/) { handler(); });
}

bool PageCacheGuard::may_lack_size(InodeId inode_id, pid_t thread_id) const {
  const PrivateInode& inode = inodes_.get_inode(inode_id);
  return inode.may_be_extending && (thread_id == 0 || thread_id != inode.extending_thread_id);
}

// The notification raises the size before it waits for the lock of the last page.
void PageCacheGuard::raise_size(InodeId inode_id, const Handler& handler) {
  const std::uint64_t size = get_file_size(inode_id);
  ++size_updates_[inode_id].task_count;
  size_notifier_.submit_blocking_task(
      [=, this] {
        session_.raise_size(inode_id, size);
        return 0;
      },
      [=, this](int /*error*/) {
        inodes_.get_inode(inode_id).may_be_extending &= get_file_size(inode_id) != size;
        handler();
        if (--size_updates_.at(inode_id).task_count == 0) {
          const SizeUpdate update = std::move(size_updates_.extract(inode_id).mapped());
          update.truncation_handler();
        }
      });
}

// The truncation holds the inode's lock, so no other call is extending the file.
void PageCacheGuard::prepare_truncation(InodeId inode_id, const Handler& handler) {
  inodes_.get_inode(inode_id).may_be_extending = false;
  if (const auto entry = size_updates_.find(inode_id); entry != size_updates_.end()) {
    entry->second.truncation_handler = handler;
  } else {
    handler();
  }
}

}  // namespace ramvol
