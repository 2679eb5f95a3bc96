#include "fs/prefetch/prefetcher.h"

#include <algorithm>

namespace ramvol {
namespace {

// About twice what a link of 10 Gbit/s carries in two round trips of 1.5 ms. A confirmation waits
// behind the chunks, and needs one of the 8 reads that a JournalReader has in flight.
constexpr std::size_t kMaxLoadingBytes = 8 * kMiB;
constexpr std::size_t kMaxLoadingBytesBeforeConfirmation = 4 * kMiB;
// Smaller reads of a volume that can change travel with their confirmation at no cost.
constexpr std::size_t kMinConfirmedStreamReadBytes = 64 * kKiB;
constexpr std::size_t kMaxStreamCount = 1024;

// Each byte that is used earns this many bytes of prefetching.
constexpr std::size_t kGrowthFactor = 3;
// A miss earns credit only once the caller has read more than one in this many files: of the tree,
// or else of the file's directory. Even a small wrong guess delays the next miss of a sparse
// reader.
constexpr std::uint64_t kDenseFileRatio = 50;
constexpr std::size_t kTreeMissCreditBytes = 512 * kKiB;
constexpr std::size_t kDirectoryMissCreditBytes = 64 * kKiB;
constexpr std::uint64_t kMinDenseFileCount = 3;
constexpr std::size_t kMaxCreditBytes = 16 * kMiB;
// The kernel's largest read for its page cache. The start of a neighbour is a multiple of it.
constexpr std::size_t kKernelReadBytes = 128 * kKiB;

}  // namespace

bool Prefetcher::is_live_reader() const {
  return !file_system_.is_writer() && !file_system_.is_sealed();
}

bool Prefetcher::needs_confirmation() const {
  return is_live_reader() && !file_system_.is_tree_leased();
}

// The kernel caches nothing for the read calls on such a reader.
bool Prefetcher::is_kept(const Inode* inode) const {
  return is_live_reader() && is_prefetchable(inode) &&
         inode->attributes.size <= max_kept_file_bytes_;
}

// The changes of a writer can share a version.
bool Prefetcher::is_prefetchable(const Inode* inode) const {
  return inode != nullptr && inode->is_regular_file() &&
         (!file_system_.is_writer() || inode->version <= loaded_version_);
}

// Reading such a file puts it back into the writer's own cache. The kernel keeps larger ones.
bool Prefetcher::is_evicted_small_file(const Inode* inode) const {
  return inode != nullptr && inode->is_regular_file() && !is_prefetchable(inode) &&
         inode->attributes.size <= kKernelReadBytes &&
         !file_system_.is_file_cached(inode->get_id());
}

bool Prefetcher::is_cached(const Inode& inode, const Extent& range) const {
  const std::uint64_t end = range.offset + inode.clamp_length(range.offset, range.length);
  return end > range.offset &&
         cache_.find_end(inode.get_id(), inode.version, range.offset, end) >= end;
}

bool Prefetcher::is_file_prefetched(InodeId inode_id) const {
  const Inode* inode = file_system_.get_tree().find_inode(inode_id);
  return file_system_.is_writer() && file_system_.check_failure() && is_prefetchable(inode) &&
         cache_.has_complete_chunk({inode_id, 0, inode->attributes.size}, inode->version);
}

bool Prefetcher::has_started_file(InodeId inode_id) const {
  const Inode* inode = file_system_.get_tree().find_inode(inode_id);
  return is_prefetchable(inode) && is_cached(*inode, {inode_id, 0, 1});
}

void Prefetcher::visit_following_files(InodeId inode_id, std::size_t max_count,
                                       absl::FunctionRef<void(PrefetchedFile)> visitor) const {
  cache_.visit_later_chunks(
      inode_id, max_count, [&](const Extent& range, std::uint64_t version, const auto& data) {
        const Inode* inode = file_system_.get_tree().find_inode(range.stream_id);
        if (is_prefetchable(inode) && inode->version == version && range.offset == 0 &&
            range.length == inode->attributes.size) {
          visitor({range.stream_id, range.length, data});
        }
      });
}

void Prefetcher::release_file(InodeId inode_id) {
  const Inode* inode = file_system_.get_tree().find_inode(inode_id);
  const Extent range{inode_id, 0, inode != nullptr ? inode->attributes.size : 0};
  if (inode != nullptr && cache_.has_complete_chunk(range, inode->version)) {
    cache_.consume_range(range, /*keeps_chunks=*/false, [](const FileResult<Bytes>& /*data*/) {});
    add_hit_credit(*inode);
    prefetch_neighbours(/*may_evict=*/false);
  }
}

void Prefetcher::read_file(InodeId inode_id, std::uint64_t offset, std::size_t length,
                           FileCallback<Bytes> callback) {
  const Extent range{inode_id, offset, length};
  const Inode* inode = file_system_.get_tree().find_inode(inode_id);
  const bool is_hit =
      length <= kMaxTransferBytes && is_prefetchable(inode) && is_cached(*inode, range);
  if (!is_hit) {
    is_kept(inode) ? read_and_keep(*inode, range, std::move(callback))
                   : read_volume(range, std::move(callback));
  } else if (is_live_reader()) {
    file_system_.confirm_inode(inode_id, [=, this](const FileResult<const FileTree*>& tree) {
      tree ? read_cache(range, callback) : callback(tl::unexpected(tree.error()));
    });
  } else {
    read_cache(range, callback);
  }
  // The callback may have run, and changed the tree.
  inode = file_system_.get_tree().find_inode(inode_id);
  if (is_evicted_small_file(inode)) {  // At any offset: the kernel may lack only the last page.
    record_first_read(*inode, /*is_hit=*/false);
    return;
  }
  if (!is_prefetchable(inode) || length > kMaxTransferBytes ||
      inode->clamp_length(offset, length) == 0 ||
      (needs_confirmation() && length < kMinConfirmedStreamReadBytes)) {
    return;
  }
  prefetch_stream(*inode, range);
  if (offset == 0 && !needs_confirmation()) {
    record_first_read(*inode, is_hit);
  }
}

void Prefetcher::read_volume(const Extent& range, FileCallback<Bytes> callback, bool is_prefetch) {
  file_system_.read_file({.has_confirmed = true, .is_prefetch = is_prefetch}, range.stream_id,
                         range.offset, range.length, std::move(callback));
}

void Prefetcher::read_and_keep(const Inode& inode, const Extent& range,
                               FileCallback<Bytes> callback) {
  read_volume(range, [this, range, version = inode.version,
                      callback = std::move(callback)](const FileResult<Bytes>& data) {
    if (data && !data->empty() && file_system_.get_known_version(range.stream_id) == version) {
      cache_.keep_range({range.stream_id, range.offset, data->size()}, version, *data);
    }
    callback(data);
  });
}

// A reader's tree is whole here: it is sealed, or this runs in the callback of a successful read. A
// failed one has dropped its chunk.
void Prefetcher::read_cache(const Extent& range, const FileCallback<Bytes>& callback) {
  const Inode* inode = file_system_.get_tree().find_inode(range.stream_id);
  if (inode == nullptr || !is_cached(*inode, range) || !file_system_.check_failure()) {
    read_volume(range, callback);
    return;
  }
  const Extent available{range.stream_id, range.offset,
                         inode->clamp_length(range.offset, range.length)};
  if (!cache_.await_range(available, [=, this] { read_cache(range, callback); })) {
    cache_.consume_range(available, is_kept(inode), callback);
  }
}

// Chunks are multiples of the caller's reads, so that a read needs no copy from two of them.
void Prefetcher::prefetch_stream(const Inode& inode, const Extent& range) {
  const std::uint64_t end = range.offset + range.length;
  if (end >= inode.attributes.size) {
    streams_.erase(inode.get_id());
    return;
  }
  if (streams_.size() >= kMaxStreamCount) {
    streams_.clear();
  }
  Stream& stream = streams_[inode.get_id()];
  const bool is_sequential = stream.version == inode.version && stream.next_offset == range.offset;
  const std::uint64_t window_bytes =
      is_sequential
          ? std::min(stream.window_bytes + (kGrowthFactor - 1) * range.length, kMaxLoadingBytes)
          : 0;
  stream = {inode.version, end, window_bytes};
  const std::uint64_t chunk_bytes =
      std::max<std::uint64_t>(std::min(window_bytes / 2, kMaxTransferBytes) / range.length, 1) *
      range.length;
  const std::uint64_t window_end = end + window_bytes;
  for (std::uint64_t offset = cache_.find_end(inode.get_id(), inode.version, end, window_end);
       offset + chunk_bytes <= window_end && offset < inode.attributes.size &&
       fetch_chunk(inode, offset, chunk_bytes, /*may_evict=*/true);) {
    offset += chunk_bytes;
  }
}

std::size_t Prefetcher::count_first_read(const Inode& inode) {
  const auto is_dense = [](std::uint64_t read_count, std::uint64_t file_count) {
    return read_count >= kMinDenseFileCount && read_count * kDenseFileRatio > file_count;
  };
  const FileTree& tree = file_system_.get_tree();
  if (is_dense(++read_file_count_, tree.get_named_size().inode_count)) {
    return kTreeMissCreditBytes;
  }
  const Inode* parent = tree.find_parent(inode);
  return parent != nullptr && is_dense(++read_counts_by_directory_[parent->get_id()],
                                       parent->directory->entry_count)
             ? kDirectoryMissCreditBytes
             : 0;
}

void Prefetcher::add_hit_credit(const Inode& inode) {
  const std::size_t used_bytes =
      ChunkCache::get_cost(std::min<std::uint64_t>(inode.attributes.size, kKernelReadBytes));
  credit_bytes_ = std::min(credit_bytes_ + kGrowthFactor * used_bytes, kMaxCreditBytes);
}

// Only a miss may evict, because otherwise the prefetching would overtake its own unread chunks.
void Prefetcher::record_first_read(const Inode& inode, bool is_hit) {
  repeated_miss_count_ =
      !is_hit && is_live_reader() && cursor_.is_skipped(inode) ? repeated_miss_count_ + 1 : 0;
  if (repeated_miss_count_ == kMinDenseFileCount) {  // The caller reads the tree once more.
    cursor_ = {};
  }
  const std::size_t miss_credit_bytes = count_first_read(inode);
  if (is_hit) {
    add_hit_credit(inode);
  } else {
    credit_bytes_ = std::min(credit_bytes_ + miss_credit_bytes, kMaxCreditBytes);
  }
  if (is_hit || credit_bytes_ < kPageSize) {
    cursor_.record_access(inode);
  } else {
    cursor_.move_to_file(file_system_.get_tree(), inode);
  }
  prefetch_neighbours(/*may_evict=*/!is_hit);
}

void Prefetcher::prefetch_neighbours(bool may_evict) {
  while (credit_bytes_ >= kPageSize) {
    const Inode* file = cursor_.find_next_file(file_system_.get_tree());
    if (file == nullptr) {
      return;
    }
    const std::uint64_t size = file->attributes.size;
    if (size > 0 && is_prefetchable(file) && !is_cached(*file, {file->get_id(), 0, 1})) {
      const std::size_t max_length = std::min(credit_bytes_, kMaxTransferBytes);
      const std::size_t length =
          size <= max_length ? size : max_length / kKernelReadBytes * kKernelReadBytes;
      // The rest of a file would cost a miss. With a lead on the caller, more credit comes in time.
      const bool awaits_credit = length < std::min<std::uint64_t>(size, kMaxTransferBytes) &&
                                 !may_evict && cache_.get_used_bytes() >= kMaxTransferBytes;
      if (length == 0 || awaits_credit || !fetch_chunk(*file, 0, length, may_evict)) {
        return;
      }
      credit_bytes_ -= ChunkCache::get_cost(length);
    } else if (size > 0 && is_evicted_small_file(file)) {
      if (size > credit_bytes_) {
        return;
      }
      credit_bytes_ -= ChunkCache::get_cost(size);
      read_volume(
          {file->get_id(), 0, size}, [](const FileResult<Bytes>& /*data*/) {},
          /*is_prefetch=*/true);
    }
    cursor_.skip_file(*file);
  }
}

bool Prefetcher::fetch_chunk(const Inode& inode, std::uint64_t offset, std::size_t length,
                             bool may_evict) {
  const Extent range{inode.get_id(), offset, inode.clamp_length(offset, length)};
  if (cache_.get_loading_bytes() >=
          (needs_confirmation() ? kMaxLoadingBytesBeforeConfirmation : kMaxLoadingBytes) ||
      !cache_.add_chunk(range, inode.version, may_evict)) {
    return false;
  }
  read_volume(
      range, [this, range](const FileResult<Bytes>& data) { cache_.complete_chunk(range, data); },
      /*is_prefetch=*/true);
  return true;
}

}  // namespace ramvol
