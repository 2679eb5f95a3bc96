// Reads files through a FileSystem, and fetches what the caller will probably read next: the rest
// of a file that it reads in order, and the neighbours of the files that it has read. The volume
// fetched is bounded by a multiple of the volume that was used. See journal/design/prefetching.md.
//
// A result is what FileSystem::read_file() could have returned: prefetched data is used only while
// its inode has the same version, and on a reader only after a confirmation or under its lease. Not
// thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fs/file_system.h"
#include "fs/prefetch/chunk_cache.h"
#include "fs/prefetch/tree_cursor.h"

namespace ramvol {

struct PrefetchedFile {
  InodeId inode_id;
  std::size_t size;
  std::shared_ptr<const std::byte[]> data;
};

class Prefetcher {
 public:
  static constexpr std::size_t kDefaultCapacityBytes = 64 * kMiB;

  // `file_system` has just loaded its metadata, and must be destroyed first.
  explicit Prefetcher(FileSystem& file_system, std::size_t capacity_bytes = kDefaultCapacityBytes)
      : file_system_(file_system),
        loaded_version_(file_system.get_known_log_index()),
        max_kept_file_bytes_(capacity_bytes / 2),
        cache_(capacity_bytes, [this](InodeId inode_id) {
          cursor_.restore_file(file_system_.get_tree(), inode_id);
        }) {}

  // Like FileSystem::read_file() for a caller that has confirmed its write attachment.
  void read_file(InodeId inode_id, std::uint64_t offset, std::size_t length,
                 FileCallback<Bytes> callback);
  // Returns whether a writer has prefetched the whole file, so that read_file() of at most
  // kMaxTransferBytes completes inside the call.
  [[nodiscard]] bool is_file_prefetched(InodeId inode_id) const;

  // The next three let a writer or the reader of a sealed volume pass files on before their reads.
  // Returns whether the start of the file is prefetched or on its way.
  [[nodiscard]] bool has_started_file(InodeId inode_id) const;
  // Visits up to `max_count` whole files that were prefetched after such a file, in that order.
  void visit_following_files(InodeId inode_id, std::size_t max_count,
                             absl::FunctionRef<void(PrefetchedFile)> visitor) const;
  // Drops such a file, if it is still here, and counts it as read.
  void release_file(InodeId inode_id);

 private:
  struct Stream {
    std::uint64_t version = 0;
    std::uint64_t next_offset = 0;
    std::uint64_t window_bytes = 0;
  };

  [[nodiscard]] bool is_live_reader() const;
  [[nodiscard]] bool needs_confirmation() const;
  // Returns whether the file's chunks stay after they have been read.
  [[nodiscard]] bool is_kept(const Inode* inode) const;
  [[nodiscard]] bool is_prefetchable(const Inode* inode) const;
  [[nodiscard]] bool is_evicted_small_file(const Inode* inode) const;
  [[nodiscard]] bool is_cached(const Inode& inode, const Extent& range) const;
  void read_volume(const Extent& range, FileCallback<Bytes> callback, bool is_prefetch = false);
  void read_and_keep(const Inode& inode, const Extent& range, FileCallback<Bytes> callback);
  void read_cache(const Extent& range, const FileCallback<Bytes>& callback);
  void prefetch_stream(const Inode& inode, const Extent& range);
  // Returns the credit that the read earns if it is a miss.
  std::size_t count_first_read(const Inode& inode);
  void add_hit_credit(const Inode& inode);
  void record_first_read(const Inode& inode, bool is_hit);
  void prefetch_neighbours(bool may_evict);
  bool fetch_chunk(const Inode& inode, std::uint64_t offset, std::size_t length, bool may_evict);

  FileSystem& file_system_;
  std::uint64_t loaded_version_;
  std::size_t max_kept_file_bytes_;
  ChunkCache cache_;
  absl::flat_hash_map<InodeId, Stream> streams_;
  TreeCursor cursor_;
  std::uint64_t read_file_count_ = 0;
  std::uint64_t repeated_miss_count_ = 0;  // In a row, of files that the cursor has passed.
  absl::flat_hash_map<InodeId, std::uint64_t> read_counts_by_directory_;
  std::size_t credit_bytes_ = 0;  // For the neighbours.
};

}  // namespace ramvol
