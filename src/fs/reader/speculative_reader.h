// Starts a reader's read when only its file is known, with the range that follows the last read of
// that file. The result is used if the request that arrives later asks for that range. This hides
// the time for which a ReadInterceptor holds a call back. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "fs/prefetch/prefetcher.h"

namespace ramvol {

class SpeculativeReader {
 public:
  // The FileSystem must be destroyed first.
  SpeculativeReader(FileSystem& file_system, Prefetcher& prefetcher)
      : file_system_(file_system), prefetcher_(prefetcher) {}

  // Returns the id of the speculation, or 0 if the reads of this file are not predictable.
  std::uint64_t start_speculation(InodeId inode_id);
  // `speculation_id` is 0, or that of a speculation which started during the caller's system call.
  void read_file(std::uint64_t speculation_id, const Extent& range,
                 const FileCallback<Bytes>& callback);
  // The next read of the file is expected at offset 0.
  void record_open(InodeId inode_id) { positions_.erase(inode_id); }

 private:
  struct Position {
    std::uint64_t next_offset = 0;
    bool is_predictable = true;
  };

  struct Speculation {
    Extent range;
    std::optional<FileResult<std::vector<std::byte>>> result;  // If it preceded the request.
    FileCallback<Bytes> callback;                              // If the request came first.
  };

  void complete_speculation(std::uint64_t speculation_id, const FileResult<Bytes>& data);
  [[nodiscard]] bool is_usable(const Extent& speculated, const Extent& range) const;
  void read_range(const Extent& range, FileCallback<Bytes> callback);

  FileSystem& file_system_;
  Prefetcher& prefetcher_;
  absl::flat_hash_map<InodeId, Position> positions_;
  absl::btree_map<std::uint64_t, Speculation> speculations_;
  std::uint64_t next_speculation_id_ = 1;
  std::size_t last_length_ = 0;  // Of any file, since one tool reads all with the same buffer.
};

}  // namespace ramvol
