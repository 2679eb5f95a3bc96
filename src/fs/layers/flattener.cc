#include "fs/layers/flattener.h"

#include <algorithm>
#include <utility>

#include "base/coverage.h"

namespace ramvol {
namespace {

// The job's changes and its publishing wait behind the writes of the copy. So unless the copy is
// required, its window shrinks while they take longer than kMaxWriteLatency.
constexpr std::uint64_t kMinCopyWindowBytes = 64 * kKiB;
constexpr std::uint64_t kMaxCopyWindowBytes = 8 * kMiB;
constexpr Duration kMaxWriteLatency = 25ms;
constexpr std::uint64_t kReadsPerWindow = 8;
static_assert(kMaxCopyWindowBytes / kReadsPerWindow / kPageSize <= kMaxBatchExtents);

}  // namespace

Flattener::Flattener(VolumeChannel& channel, JournalWriter& writer, const FlatteningBounds& bounds)
    : channel_(channel),
      writer_(writer),
      bounds_(bounds),
      earliest_start_time_(channel.get_time() + bounds.start_delay),
      window_bytes_(kMinCopyWindowBytes) {
  for (const LayerInfo& layer : channel.get_layers()) {
    layer_bytes_ += layer.stored_bytes;
  }
}

bool Flattener::exceeds_bounds(std::uint64_t factor) const {
  const TreeSize& size = writer_.get_tree().get_named_size();
  const std::uint64_t needed_bytes = size.inherited_page_count * kPageSize + size.metadata_bytes;
  const std::uint64_t dead_bytes = layer_bytes_ - std::min(layer_bytes_, needed_bytes);
  const std::uint64_t live_bytes = size.page_count * kPageSize + size.metadata_bytes;
  return channel_.get_layers().size() > factor * bounds_.layer_count ||
         dead_bytes > factor * std::max(live_bytes, bounds_.min_dead_bytes);
}

bool Flattener::is_complete() const {
  return !channel_.get_layers().empty() && writer_.get_tree().get_inherited_page_count() == 0 &&
         !writer_.inherits_checkpoint();
}

// An unchanged clone is never published, so its copy would be wasted.
Time Flattener::poll() {
  if (state_ == State::kIdle && writer_.has_changes() && exceeds_bounds(/*factor=*/1)) {
    if (channel_.get_time() < earliest_start_time_ && !exceeds_bounds(/*factor=*/2)) {
      return earliest_start_time_;
    }
    mark_rare_branch("fs.flattening_starts");
    state_ = State::kCopying;
  }
  if (state_ == State::kCopying && !start_reads() && reading_bytes_ == 0) {
    state_ = read_error_ ? State::kEnded : State::kCheckpointing;
    if (!read_error_) {
      writer_.get_checkpointer().start_checkpoint();
    }
  }
  if (state_ == State::kCheckpointing && !writer_.get_checkpointer().is_checkpointing()) {
    state_ = State::kEnded;
  }
  if (finish_callback_) {
    if (const Result<void> result = writer_.check_failure(); !result || state_ == State::kEnded) {
      std::exchange(finish_callback_,
                    nullptr)(result && read_error_ ? tl::unexpected(*read_error_) : result);
    }
  }
  return kNever;
}

void Flattener::stop_copy() {
  if (state_ != State::kCheckpointing) {
    state_ = State::kEnded;
  }
}

// A required copy scans from the start, since stop_copy() or an error has dropped some reads.
void Flattener::finish_copy(Callback<void> callback) {
  stop_copy();
  read_error_.reset();
  if (state_ == State::kEnded && writer_.has_changes() && exceeds_bounds(/*factor=*/2) &&
      !is_complete()) {
    mark_rare_branch("fs.publishing_waits_for_copy");
    state_ = State::kCopying;
    next_inode_id_ = next_page_ = 0;
  }
  finish_callback_ = std::move(callback);
  poll();
}

bool Flattener::load_tree() {
  if (!writer_.get_tree().is_whole() && !read_error_ && !std::exchange(is_loading_tree_, true)) {
    writer_.get_checkpointer().await_whole_tree([this](const Result<void>& result) {
      is_loading_tree_ = false;
      if (!result && state_ == State::kCopying) {
        read_error_ = result.error();
      }
    });
  }
  return writer_.get_tree().is_whole();
}

bool Flattener::start_reads() {
  if (!load_tree()) {
    return !read_error_;
  }
  const FileTree::Inodes& inodes = writer_.get_tree().get_inodes();
  const std::uint64_t window_bytes =
      exceeds_bounds(/*factor=*/2) ? kMaxCopyWindowBytes : window_bytes_;
  const std::uint64_t max_page_count = window_bytes / kReadsPerWindow / kPageSize;
  while (!read_error_ && writer_.check_failure()) {
    if (reading_bytes_ + writer_.get_unacknowledged_bytes() >= window_bytes) {
      return true;
    }
    absl::btree_map<LayerDepth, std::vector<Extent>> extents_by_depth;
    std::uint64_t page_count = 0;
    for (auto iterator = inodes.lower_bound(next_inode_id_);
         iterator != inodes.end() && page_count < max_page_count;) {
      const auto& [inode_id, inode] = *iterator;
      next_page_ = std::exchange(next_inode_id_, inode_id) == inode_id ? next_page_ : 0;
      const StoredRange range = inode->pages.find_next_range(next_page_);
      if (inode->pages.get_inherited_count() == 0 || range.end == 0) {
        ++iterator;
        continue;
      }
      const std::uint64_t first_page = std::max(next_page_, range.first);
      next_page_ = range.end;
      if (range.depth != kOwnDepth) {
        next_page_ = std::min(range.end, first_page + max_page_count - page_count);
        page_count += next_page_ - first_page;
        const std::uint64_t size = inode->attributes.size;
        const std::uint64_t end = next_page_ == count_pages(size) ? size : next_page_ * kPageSize;
        extents_by_depth[range.depth].push_back(
            {inode_id, first_page * kPageSize, end - first_page * kPageSize});
      }
    }
    if (page_count == 0) {
      break;
    }
    for (const auto& [depth, extents] : extents_by_depth) {
      start_read(depth, extents);
    }
  }
  return false;
}

void Flattener::start_read(LayerDepth depth, const std::vector<Extent>& extents) {
  for (const Extent& extent : extents) {
    reading_bytes_ += extent.length;
  }
  channel_.read_layer(depth, extents, ReadPriority::kBulk,
                      [this, extents](const Result<Bytes>& data) { handle_read(extents, data); });
}

void Flattener::handle_read(const std::vector<Extent>& extents, const Result<Bytes>& data) {
  if (!data && state_ == State::kCopying) {
    read_error_ = data.error();
  }
  std::uint64_t position = 0;
  for (const Extent& extent : extents) {
    if (data && state_ == State::kCopying) {
      writer_.copy_inherited_pages(extent, data->subspan(position, extent.length));
    }
    position += extent.length;
  }
  reading_bytes_ -= position;
  writer_.await_changes([this, position, start_time = channel_.get_time()](const Result<void>&) {
    update_window(position, channel_.get_time() - start_time);
  });
}

// Doubles or halves it within one window.
void Flattener::update_window(std::uint64_t byte_count, Duration write_latency) {
  window_bytes_ = std::clamp(write_latency <= kMaxWriteLatency
                                 ? window_bytes_ + byte_count
                                 : window_bytes_ - std::min(window_bytes_, byte_count / 2),
                             kMinCopyWindowBytes, kMaxCopyWindowBytes);
}

}  // namespace ramvol
