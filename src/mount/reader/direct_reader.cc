#include "mount/reader/direct_reader.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "fuse/thread_state.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxPieceCount = kMaxTransferBytes / kPageSize;
// The request of an asynchronous read does not show its number of buffers.
constexpr std::size_t kAssumedBufferCount = 16;
// An asynchronous read that was not split after all delays a change to its file by this much.
constexpr Duration kAsynchronousRemainderTimeout = 500ms;
// Any other remainder is left by a vectored call that has ended, or by a call that has failed.
constexpr Duration kRemainderTimeout = 60s;
constexpr Duration kInspectionRetryDelay = 1ms;
constexpr std::size_t kMaxRemainderCount = 512;  // Each has less than 1 MiB.

// Returns whether `buffer_count` buffers with `length` bytes can fill all pieces of a request.
bool may_be_split(std::size_t length, std::size_t buffer_count) {
  return length >= kMaxPieceCount && length < kMaxTransferBytes &&
         length + (2 * buffer_count - 1) * kPageSize > kMaxTransferBytes;
}

bool is_scalar_read(const SystemCall& call) {
  return call.number == SYS_read || call.number == SYS_pread64;
}

bool is_vectored_read(const SystemCall& call) {
  return call.number == SYS_readv || call.number == SYS_preadv || call.number == SYS_preadv2;
}

// Returns an upper bound of the call's length, up to kMaxTransferBytes. The lengths of a vectored
// call are in the caller's memory. Reading that needs the lock of its address space, which another
// of its threads can hold while it waits for this mount.
std::size_t get_max_call_length(const SystemCall& call, std::size_t request_length) {
  if (is_scalar_read(call)) {
    return std::min<std::uint64_t>(call.arguments[2], kMaxTransferBytes);
  }
  return may_be_split(request_length, std::min<std::uint64_t>(call.arguments[2], UIO_MAXIOV))
             ? kMaxTransferBytes
             : request_length;
}

// The kernel advances the position of a descriptor only at the end of the call.
std::optional<std::uint64_t> read_call_offset(pid_t thread_id, const SystemCall& call) {
  if (!is_scalar_read(call) && !is_vectored_read(call)) {
    return std::nullopt;
  }
  if (call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINT64_MAX) {
    return call.arguments[3];
  }
  const auto file = read_open_file(thread_id, static_cast<int>(call.arguments[0]));
  return file ? std::optional(file->position) : std::nullopt;
}

}  // namespace

// A request after the start of the thread's call follows an earlier request of that call, which has
// left the remainder.
void DirectReader::read_file(pid_t thread_id, const Extent& range,
                             const FileCallback<Bytes>& callback) {
  const Remainder* remainder = find_remainder(thread_id, range);
  bool is_running = false;
  const auto call = remainder != nullptr ? read_system_call(thread_id, &is_running) : std::nullopt;
  if (is_running) {
    defer_read(thread_id, range, callback);
  } else if (call && remainder->call_offset &&
             remainder->call_offset == read_call_offset(thread_id, *call)) {
    consume_remainder(thread_id, range.length, callback);
  } else if (call && !remainder->call_offset && !is_scalar_read(*call) &&
             !is_vectored_read(*call)) {
    continue_asynchronous_read(thread_id, range, callback);
  } else {
    read_first_part(thread_id, range, callback);
  }
}

// Most requests are whole calls, so the thread is inspected only if its read has not reached the
// end of the file. A length that suggests a split saves that first fetch.
void DirectReader::read_first_part(pid_t thread_id, const Extent& range,
                                   const FileCallback<Bytes>& callback) {
  drop_remainder(thread_id);
  const bool is_likely_split = may_be_split(range.length, kAssumedBufferCount);
  if (is_likely_split && read_split_call(thread_id, range, callback)) {
    return;
  }
  auto handle_data = [=, this](const FileResult<Bytes>& data) {
    const FileResult<FileStatus> status = file_system_.get_known_status(range.stream_id);
    if (!data || data->size() < range.length || is_likely_split ||
        !may_be_split(range.length, UIO_MAXIOV) ||
        (status && status->size == range.offset + range.length) ||
        !read_split_call(thread_id, range, callback)) {
      callback(data);
    }
  };
  prefetcher_.read_file(range.stream_id, range.offset, range.length, std::move(handle_data));
}

bool DirectReader::read_split_call(pid_t thread_id, const Extent& range,
                                   const FileCallback<Bytes>& callback) {
  bool is_running = false;
  const std::optional<SystemCall> call = read_system_call(thread_id, &is_running);
  if (is_running) {
    defer_read(thread_id, range, callback);
  }
  if (!call) {
    return is_running;
  }
  Remainder whole{.range = {range.stream_id, range.offset, kMaxTransferBytes}};
  if (is_scalar_read(*call) || is_vectored_read(*call)) {
    whole.range.length = get_max_call_length(*call, range.length);
    whole.call_offset = range.offset;
    if (whole.range.length <= range.length || read_call_offset(thread_id, *call) != range.offset) {
      return false;
    }
  } else if (!may_be_split(range.length, kAssumedBufferCount)) {
    return false;
  }
  auto handle_data = [=, this](const FileResult<Bytes>& data) {
    if (!data) {
      callback(data);
      return;
    }
    drop_remainder(thread_id);  // That of an ended thread with the same id.
    if (remainders_.size() == kMaxRemainderCount) {
      drop_remainder(std::ranges::min_element(remainders_, {}, [](const auto& entry) {
                       return entry.second.sequence;
                     })->first);
    }
    Remainder& remainder = remainders_[thread_id] = whole;
    remainder.data.assign(data->begin(), data->end());
    remainder.version = file_system_.get_known_version(range.stream_id);
    remainder.sequence = ++remainder_count_;
    remainder.log_index = file_system_.get_known_log_index();
    remainder.expiry_time =
        get_time() + (whole.call_offset ? kRemainderTimeout : kAsynchronousRemainderTimeout);
    consume_remainder(thread_id, range.length, callback);
  };
  prefetcher_.read_file(range.stream_id, range.offset, whole.range.length, std::move(handle_data));
  return true;
}

// /proc shows the system call only of a thread that sleeps. A thread that was preempted after it
// had queued its request, or that a signal has woken, sleeps as soon as it gets a CPU: the kernel
// waits for every direct read, because the connection has no FUSE_ASYNC_DIO.
void DirectReader::defer_read(pid_t thread_id, const Extent& range,
                              const FileCallback<Bytes>& callback) {
  deferred_reads_.push_back({thread_id, range, callback});
  retry_time_ = std::min(retry_time_, get_time() + kInspectionRetryDelay);
}

// The request may begin a new call. If the file has changed, only the lease shows that the change
// has not been acknowledged.
void DirectReader::continue_asynchronous_read(pid_t thread_id, const Extent& range,
                                              const FileCallback<Bytes>& callback) {
  file_system_.confirm_tree([=, this](const FileResult<const FileTree*>& tree) {
    const Remainder* remainder = find_remainder(thread_id, range);
    if (!tree) {
      callback(tl::unexpected(tree.error()));
    } else if (remainder != nullptr &&
               (remainder->version == file_system_.get_known_version(range.stream_id) ||
                get_time() < reader_session_.get_expiry_time(remainder->log_index))) {
      consume_remainder(thread_id, range.length, callback);
    } else {
      read_first_part(thread_id, range, callback);
    }
  });
}

const DirectReader::Remainder* DirectReader::find_remainder(pid_t thread_id,
                                                            const Extent& range) const {
  const auto entry = remainders_.find(thread_id);
  if (entry == remainders_.end()) {
    return nullptr;
  }
  const Extent& remaining = entry->second.range;
  const bool is_continued = remaining.stream_id == range.stream_id &&
                            remaining.offset == range.offset && remaining.length >= range.length;
  return is_continued ? &entry->second : nullptr;
}

void DirectReader::consume_remainder(pid_t thread_id, std::size_t length,
                                     const FileCallback<Bytes>& callback) {
  Remainder& remainder = remainders_.at(thread_id);
  const std::vector<std::byte> data = std::exchange(remainder.data, {});
  if (data.size() >= length && remainder.range.length > length) {
    remainder.range.offset += length;
    remainder.range.length -= length;
    remainder.data.assign(data.begin() + static_cast<std::ptrdiff_t>(length), data.end());
  } else {
    drop_remainder(thread_id);
  }
  callback(Bytes(data).first(std::min(length, data.size())));
}

void DirectReader::drop_remainder(pid_t thread_id) {
  if (const auto node = remainders_.extract(thread_id)) {
    for (const std::function<void()>& callback : node.mapped().end_callbacks) {
      callback();
    }
  }
}

// A remainder of the present version that is created later has a later log index.
void DirectReader::await_remainders(const FileTree& tree, const std::function<void()>& callback) {
  const auto pending_count = std::make_shared<std::size_t>(1);
  const auto count_end = [=] {
    if (--*pending_count == 0) {
      callback();
    }
  };
  for (auto& [thread_id, remainder] : remainders_) {
    const Inode* inode = tree.find_inode(remainder.range.stream_id);
    if (!remainder.call_offset && inode != nullptr && inode->version != remainder.version) {
      ++*pending_count;
      remainder.end_callbacks.emplace_back(count_end);
    }
  }
  count_end();
}

Time DirectReader::poll() {
  if (retry_time_ != kNever && get_time() >= retry_time_) {
    retry_time_ = kNever;
    for (const auto& [thread_id, range, callback] : std::exchange(deferred_reads_, {})) {
      read_file(thread_id, range, callback);
    }
  }
  Time poll_time = retry_time_;
  std::vector<pid_t> expired_ids;
  for (const auto& [thread_id, remainder] : remainders_) {
    if (get_time() >= remainder.expiry_time) {
      expired_ids.push_back(thread_id);
    } else {
      poll_time = std::min(poll_time, remainder.expiry_time);
    }
  }
  for (const pid_t thread_id : expired_ids) {
    drop_remainder(thread_id);
  }
  return poll_time;
}

}  // namespace ramvol
