#include "job/local_volume.h"

#include <algorithm>

#include "base/check.h"

namespace ramvol {

// WriteBatch has turned the unaligned edges of a discard into writes.
void LocalVolume::apply_operation(const WriteBatch::Operation& operation) {
  const Extent& extent = operation.extent;
  if (operation.data == nullptr) {
    const PageKey first_key{extent.stream_id, extent.offset / kPageSize};
    pages_.erase(pages_.lower_bound(first_key),
                 pages_.lower_bound(first_key.advance(extent.length / kPageSize)));
    return;
  }
  const std::byte* data = operation.data;
  visit_pieces(extent, [&](const Piece& piece) {
    std::copy_n(data, piece.length, pages_[piece.key].begin() + piece.offset);
    data += piece.length;
  });
}

void LocalVolume::write_async(WriteBatch batch, Callback<WriteResult> callback) {
  for (const WriteBatch::Operation& operation : batch.get_operations()) {
    apply_operation(operation);
  }
  timers_.schedule(0s, [result = WriteResult{++log_index_, get_used_bytes()},
                        callback = std::move(callback)] { callback(result); });
}

void LocalVolume::read_since_async(ReadRequest request,
                                   std::optional<std::uint64_t> /*min_log_index*/,
                                   Callback<ReadResult> callback) {
  timers_.schedule(0s, [this, request = std::move(request), callback = std::move(callback)] {
    if (request.unchanged_since_index >= log_index_) {
      return callback(ReadResult{log_index_, get_used_bytes(), /*is_unchanged=*/true});
    }
    std::vector<std::byte> data;
    for (const Extent& extent : request.extents) {
      visit_pieces(extent, [&](const Piece& piece) {
        const std::size_t data_offset = data.size();
        data.resize(data_offset + piece.length);
        if (const auto page = pages_.find(piece.key); page != pages_.end()) {
          std::copy_n(page->second.begin() + piece.offset, piece.length, &data[data_offset]);
        }
      });
    }
    callback(ReadResult{.log_index = log_index_, .used_bytes = get_used_bytes(), .data = data});
  });
}

void LocalVolume::read_layer_async(std::size_t layer_index, ReadRequest /*request*/,
                                   Callback<ReadResult> /*callback*/) {
  RAMVOL_CHECK(false, "layer_index={}, but a local volume has no layers", layer_index);
}

void LocalVolume::release_with_action(ReleaseAction /*action*/, Callback<void> callback) {
  timers_.schedule(0s, [callback = std::move(callback)] { callback({}); });
}

}  // namespace ramvol
