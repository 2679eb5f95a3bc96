#include "fs/layers/layer_reads.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/coverage.h"

namespace ramvol {
namespace {

using ExtentsByDepth = absl::btree_map<LayerDepth, std::vector<Extent>>;

class CombinedRead {
 public:
  CombinedRead(const Extent& range, std::size_t part_count, Callback<Bytes> callback)
      : range_(range), pending_count_(part_count), callback_(std::move(callback)) {}

  // `data` has the bytes of `extents`: at their offsets in the range, or else concatenated.
  void complete_part(const std::vector<Extent>& extents, const Result<Bytes>& data,
                     bool is_whole_range) {
    if (!callback_) {
      return;
    }
    const bool is_last = --pending_count_ == 0;
    if (!data || (is_last && buffer_.empty() && data->size() == range_.length)) {
      std::exchange(callback_, nullptr)(data);
      return;
    }
    std::uint64_t position = 0;
    for (const Extent& extent : extents) {
      const std::uint64_t range_offset = extent.offset - range_.offset;
      buffer_.resize(range_.length);
      copy_bytes(data->subspan(is_whole_range ? range_offset : position, extent.length),
                 &buffer_[range_offset]);
      position += extent.length;
    }
    if (is_last) {
      callback_(Bytes(buffer_));
    }
  }

 private:
  Extent range_;
  std::size_t pending_count_;
  Callback<Bytes> callback_;  // Null after an error.
  std::vector<std::byte> buffer_;
};

}  // namespace

bool has_inherited_bytes(const Inode& inode, const Extent& range) {
  return range.length > 0 &&
         inode.pages.count_inherited(get_touched_pages(range.offset, range.length)) > 0;
}

bool has_only_inherited_bytes(const Inode& inode, const Extent& range) {
  const PageRange pages = get_touched_pages(range.offset, range.length);
  return has_inherited_bytes(inode, range) &&
         inode.pages.count_inherited(pages) == inode.pages.count_present(pages);
}

Callback<Bytes> read_inherited_bytes(VolumeChannel& channel, const Inode& inode,
                                     const Extent& range, Callback<Bytes> callback,
                                     ReadPriority priority) {
  mark_rare_branch("fs.reads_layer");
  ExtentsByDepth extents_by_depth{{kOwnDepth, {}}};
  inode.pages.visit_ranges(
      get_touched_pages(range.offset, range.length), [&](const StoredRange& pages) {
        const std::uint64_t offset = std::max(pages.first * kPageSize, range.offset);
        const std::uint64_t end = std::min(pages.end * kPageSize, range.offset + range.length);
        extents_by_depth[pages.depth].push_back({range.stream_id, offset, end - offset});
      });
  const auto read =
      std::make_shared<CombinedRead>(range, extents_by_depth.size(), std::move(callback));
  std::vector<Extent> own_extents = std::move(extents_by_depth.extract(kOwnDepth).mapped());
  for (const auto& [depth, extents] : extents_by_depth) {
    channel.read_layer(depth, extents, priority,
                       [&channel, read, extents = extents](const Result<Bytes>& data) {
                         if (!data) {
                           channel.record_error(data.error());
                         }
                         read->complete_part(extents, data, /*is_whole_range=*/false);
                       });
  }
  return [read, extents = std::move(own_extents)](const Result<Bytes>& data) {
    read->complete_part(extents, data, /*is_whole_range=*/true);
  };
}

}  // namespace ramvol
