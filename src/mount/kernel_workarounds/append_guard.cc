#include "mount/kernel_workarounds/append_guard.h"

#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <thread>
#include <utility>

#include "fuse/notifications.h"
#include "fuse/thread_state.h"

namespace ramvol {
namespace {

// The append can wait for a failover, or for the withheld page if its buffer maps that.
constexpr Duration kAppendTimeout = 12s;
// The holder of the caller's mmap lock can be waiting for the append.
constexpr Duration kBufferTimeout = 1s;
constexpr Duration kAppendPollInterval = 200us;

// Fills `output` from `offset` in the data of the thread's call, which must write `length` bytes. A
// request of that length is the whole call. A worker of io_uring has no stack pointer, and shows
// the other registers of the thread that created it. Waits for the thread's mmap lock.
int read_written_bytes(pid_t thread_id, std::size_t length, std::size_t offset,
                       MutableBytes output) {
  bool is_running = false;
  const std::optional<SystemCall> call = read_system_call(thread_id, &is_running);
  if (!call || call->stack_pointer == 0) {
    return is_running ? EAGAIN : EINTR;
  }
  std::vector<iovec> sources;
  std::size_t call_length = 0;
  for (const auto& [base, size] : read_write_buffers(thread_id, *call)) {
    const std::size_t skipped_length = std::min(size, offset - std::min(offset, call_length));
    sources.push_back({static_cast<char*>(base) + skipped_length, size - skipped_length});
    call_length += size;
  }
  const iovec destination{output.data(), output.size()};
  return call_length == length && process_vm_readv(thread_id, &destination, 1, sources.data(),
                                                   sources.size(), 0) == std::ssize(output)
             ? 0
             : EINTR;
}

// Returns the part of `range` that is beyond `file_size`, in the page of that size.
Extent get_appended_tail(const Extent& range, std::uint64_t file_size) {
  const std::uint64_t page_bytes = getpagesize();
  const std::uint64_t offset = std::max(range.offset, file_size);
  const std::uint64_t end =
      std::min(range.offset + range.length, divide_rounding_up(file_size, page_bytes) * page_bytes);
  return {range.stream_id, offset, std::max(offset, end) - offset};
}

}  // namespace

std::uint64_t AppendGuard::get_file_size(InodeId inode_id) const {
  return file_system_.get_known_status(inode_id).value_or(FileStatus()).size;
}

// The last mapping can have ended between the copy and this request.
bool AppendGuard::record_write(const Extent& range, pid_t thread_id) {
  const Extent tail = get_appended_tail(range, get_file_size(range.stream_id));
  if (tail.length == 0) {
    return false;
  }
  KernelInode& inode = kernel_inodes_.get_inode(range.stream_id);
  inode.appended_tail_end = tail.offset + tail.length;
  return inode.is_mapped() || inode.last_page_write_back.follows_query(thread_id);
}

// The retrieval tells whether the write keeps the page locked, and follows earlier write-backs.
void AppendGuard::write_file(const Caller& caller, const Extent& range, Bytes data,
                             const FileSystem::ChangeCallback& callback) {
  const InodeId inode_id = range.stream_id;
  const std::uint64_t size = get_file_size(inode_id);
  const Extent tail = get_appended_tail(range, size);
  Append& append = appends_[inode_id] = {.caller = caller,
                                         .offset = range.offset,
                                         .data = {data.begin(), data.end()},
                                         .callback = callback,
                                         .tail_offset = tail.offset};
  append.tail = MutableBytes(append.data).subspan(tail.offset - range.offset, tail.length);
  session_.retrieve_bytes({inode_id, size - 1, 1}, [=, this](Bytes last_byte) {
    check_append(inode_id, !last_byte.empty());
  });
}

// The kernel zeroes up to the end of the page, so intact data that ends with a zero is suspect too.
void AppendGuard::check_append(InodeId inode_id, bool is_page_unlocked) {
  Append& append = appends_.at(inode_id);
  if (session_.is_unmounted()) {
    complete_append(inode_id, tl::unexpected(ENOTCONN));
  } else if (is_page_unlocked && append.tail.back() == std::byte{0} &&
             kernel_inodes_.get_inode(inode_id).last_page_write_back.follows_query(
                 append.caller.thread_id)) {
    append.original_tail = std::make_shared<std::vector<std::byte>>(append.tail.size());
    append.deadline = loop_.get_time() + kBufferTimeout;
    restore_tail(inode_id);
  } else {
    commit_append(inode_id, is_page_unlocked);
  }
}

void AppendGuard::restore_tail(InodeId inode_id) {
  const Append& append = appends_.at(inode_id);
  probes_.submit_task(
      [thread_id = append.caller.thread_id, length = append.data.size(),
       offset = append.tail_offset - append.offset, tail = append.original_tail](
          InodeProbe& /*probe*/) { return read_written_bytes(thread_id, length, offset, *tail); },
      [this, inode_id, tail = append.original_tail](int error) {
        const auto entry = appends_.find(inode_id);
        if (entry == appends_.end() || entry->second.original_tail != tail) {
          return;  // It has timed out.
        }
        if (error == EAGAIN) {
          restore_tail(inode_id);
        } else if (error != 0) {
          complete_append(inode_id, tl::unexpected(EINTR));
        } else {
          entry->second.deadline = kNever;
          copy_bytes(*tail, entry->second.tail.data());
          commit_append(inode_id, /*is_page_unlocked=*/true);
        }
      });
}

void AppendGuard::commit_append(InodeId inode_id, bool is_page_unlocked) {
  Append& append = appends_.at(inode_id);
  file_system_.write_file(append.caller, inode_id, append.offset, append.data,
                          [=, this, &append](const FileResult<FileStatus>& result) {
                            if (!result || !is_page_unlocked ||
                                result->size < append.tail_offset + append.tail.size()) {
                              complete_append(inode_id, result);
                              return;
                            }
                            append.status = *result;
                            kernel_inodes_.get_inode(inode_id).size_limit = append.tail_offset;
                            accepted_ids_.push_back(inode_id);
                            loop_.request_poll();
                          });
}

void AppendGuard::complete_append(InodeId inode_id, const FileResult<FileStatus>& result) {
  kernel_inodes_.get_inode(inode_id).size_limit = kMaxFileBytes;
  const FileSystem::ChangeCallback callback = std::move(appends_.at(inode_id).callback);
  appends_.erase(inode_id);
  callback(result);
}

Bytes AppendGuard::apply_append(InodeId inode_id, std::uint64_t offset, Bytes data) {
  const std::uint64_t end = offset + data.size();
  if (end % getpagesize() != 0) {
    kernel_inodes_.get_inode(inode_id).last_page_write_back.record_write_back();
  }
  const auto entry = appends_.find(inode_id);
  if (entry == appends_.end() || !entry->second.status || entry->second.tail_offset < offset ||
      entry->second.tail_offset >= end) {
    return data;
  }
  const Append& append = entry->second;
  buffer_.assign(data.begin(), data.end());
  copy_bytes(append.tail.first(std::min(append.tail.size(), end - append.tail_offset)),
             buffer_.data() + (append.tail_offset - offset));
  return buffer_;
}

void AppendGuard::schedule_read(const Extent& range, pid_t thread_id,
                                const std::function<void()>& handler) {
  const KernelInode& inode = kernel_inodes_.get_inode(range.stream_id);
  if (inode.extended_size != 0 && (thread_id == 0 || thread_id != inode.extending_thread_id) &&
      inode.is_mapped() && range.offset < inode.appended_tail_end &&
      inode.appended_tail_end <= range.offset + range.length) {
    await_kernel_size(range.stream_id, loop_.get_time() + kAppendTimeout, handler);
  } else {
    handler();
  }
}

void AppendGuard::schedule_open(InodeId inode_id, const std::function<void()>& handler) {
  const KernelInode& inode = kernel_inodes_.get_inode(inode_id);
  if (inode.extended_size != 0 && inode.appended_tail_end != 0) {
    await_kernel_size(inode_id, loop_.get_time() + kAppendTimeout, handler);
  } else {
    handler();
  }
}

// After a refusal or a truncation, the kernel reaches only the size of the volume's file.
void AppendGuard::await_kernel_size(InodeId inode_id, Time deadline,
                                    const std::function<void()>& handler) {
  const std::uint64_t size =
      std::min(kernel_inodes_.get_inode(inode_id).appended_tail_end,
               file_system_.get_known_status(inode_id).value_or(FileStatus()).size);
  probes_.submit_task(
      [=](InodeProbe& probe) {
        if (probe.read_kernel_size(inode_id).value_or(size) >= size) {
          return 0;
        }
        std::this_thread::sleep_for(kAppendPollInterval);
        return EINPROGRESS;
      },
      [=, this](int error) {
        error == EINPROGRESS&& loop_.get_time() < deadline
            ? await_kernel_size(inode_id, deadline, handler)
            : handler();
      },
      FileProbes::Dependency::kNothing);
}

Time AppendGuard::poll() {
  thread_->poll();
  while (!accepted_ids_.empty() && thread_->is_idle()) {
    const InodeId inode_id = accepted_ids_.front();
    accepted_ids_.pop_front();
    const Append& append = appends_.at(inode_id);
    session_.start_abort_watchdog(loop_);
    thread_->submit_task(
        [inode_id, &append](int device) {
          return store_cached_bytes(device, inode_id, append.tail_offset, append.tail);
        },
        [this, inode_id, status = *append.status](int /*error*/) {
          complete_append(inode_id, status);
        });
  }
  const auto first = std::ranges::min_element(
      appends_, {}, [](const auto& entry) { return entry.second.deadline; });
  const Time deadline = first == appends_.end() ? kNever : first->second.deadline;
  if (deadline != kNever && loop_.get_time() >= deadline) {
    complete_append(first->first, tl::unexpected(EINTR));
  }
  return deadline;
}

}  // namespace ramvol
