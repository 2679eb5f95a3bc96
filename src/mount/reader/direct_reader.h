// Answers the requests of a reader's read calls, each call from one version of its file.
//
// A request has at most 256 pieces of pages, so the kernel splits a call of up to 1 MiB whose
// buffers are not aligned. The first request of such a call fetches all its bytes, and the
// remainder answers the thread's next requests. /proc shows whether those belong to the same read,
// pread or readv. For an asynchronous read it does not, so that remainder is treated like a cached
// page: no change to its file is acknowledged while it exists.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "fs/prefetch/prefetcher.h"
#include "fs/reader/reader_session.h"

namespace ramvol {

class DirectReader {
 public:
  DirectReader(FileSystem& file_system, ReaderSession& reader_session, Prefetcher& prefetcher)
      : file_system_(file_system), reader_session_(reader_session), prefetcher_(prefetcher) {}

  void read_file(pid_t thread_id, const Extent& range, const FileCallback<Bytes>& callback);
  // Calls `callback` once no asynchronous read can get bytes that are older than `tree`.
  void await_remainders(const FileTree& tree, const std::function<void()>& callback);
  // Returns when to call again.
  Time poll();

 private:
  struct Remainder {
    std::optional<std::uint64_t> call_offset;  // Empty for an asynchronous read.
    Extent range;                              // Up to the end of the call's first MiB.
    std::vector<std::byte> data;               // Shorter than `range` at the end of the file.
    std::uint64_t version = 0;                 // Of the file.
    LogIndex log_index = 0;
    std::uint64_t sequence = 0;  // The oldest remainder is evicted first.
    Time expiry_time = kNever;
    std::vector<std::function<void()>> end_callbacks;
  };

  struct DeferredRead {
    pid_t thread_id = 0;
    Extent range;
    FileCallback<Bytes> callback;
  };

  void defer_read(pid_t thread_id, const Extent& range, const FileCallback<Bytes>& callback);
  void read_first_part(pid_t thread_id, const Extent& range, const FileCallback<Bytes>& callback);
  // Returns false, without a read, unless the kernel may have split the thread's call after
  // `range`.
  bool read_split_call(pid_t thread_id, const Extent& range, const FileCallback<Bytes>& callback);
  void continue_asynchronous_read(pid_t thread_id, const Extent& range,
                                  const FileCallback<Bytes>& callback);
  [[nodiscard]] const Remainder* find_remainder(pid_t thread_id, const Extent& range) const;
  // Passes the first `length` bytes of the thread's remainder to `callback`.
  void consume_remainder(pid_t thread_id, std::size_t length, const FileCallback<Bytes>& callback);
  void drop_remainder(pid_t thread_id);
  [[nodiscard]] Time get_time() const { return file_system_.get_channel().get_time(); }

  FileSystem& file_system_;
  ReaderSession& reader_session_;
  Prefetcher& prefetcher_;
  absl::btree_map<pid_t, Remainder> remainders_;
  std::vector<DeferredRead> deferred_reads_;  // Their threads have not begun to sleep.
  std::uint64_t remainder_count_ = 0;
  Time retry_time_ = kNever;
};

}  // namespace ramvol
