#include "fs/writer/data_reader.h"

#include <algorithm>

#include "base/coverage.h"

namespace ramvol {

void DataReader::read_data(const Request& request, Callback<Bytes> callback) {
  const Extent& range = request.range;
  auto buffer = std::make_shared<StreamBuffer>(range, std::vector<std::byte>(range.length));
  const ContentsCache::Gaps gaps = cache_.copy_data(range, buffer->data);
  if (gaps.empty() && !request.needs_confirmation) {
    complete_read(request, std::move(buffer), std::move(callback));
    return;
  }

  ReadRequest volume_read{.is_prefetch = request.priority == ReadPriority::kBulk};
  if (!gaps.empty()) {
    volume_read.extents = {{range.stream_id, gaps.front().offset,
                            gaps.back().offset + gaps.back().length - gaps.front().offset}};
  }
  ++active_read_counts_[range.stream_id];
  auto handle_result = [this, request, buffer, gaps, read_id = pipeline_.begin_read(),
                        callback = std::move(callback)](const Result<ReadResult>& result) mutable {
    if (result && !gaps.empty()) {
      mark_rare_branch("fs.writer_reads_volume");
      for (const Extent& gap : gaps) {
        copy_bytes(result->data.subspan(gap.offset - gaps.front().offset, gap.length),
                   &buffer->data[gap.offset - request.range.offset]);
      }
      // A later change of this range is still in the cache, since its batch waits for end_read().
      if (request.fills_cache) {
        cache_.fill_gaps(buffer);
      }
    }
    if (--active_read_counts_[request.range.stream_id] == 0) {
      active_read_counts_.erase(request.range.stream_id);
    }
    pipeline_.end_read(read_id);
    if (result) {
      complete_read(request, std::move(buffer), std::move(callback));
    } else {
      callback(tl::unexpected(result.error()));
    }
  };
  channel_.read_extents(
      std::move(volume_read), std::move(handle_result),
      request.needs_confirmation ? std::nullopt : std::optional(pipeline_.get_log_index()));
}

void DataReader::complete_read(const Request& request, std::shared_ptr<const StreamBuffer> buffer,
                               Callback<Bytes> callback) {
  pipeline_.await_batch(
      request.awaited_sequence,
      [buffer = std::move(buffer), callback = std::move(callback)](const Result<void>& result) {
        callback(result.map([&] { return Bytes(buffer->data); }));
      });
}

}  // namespace ramvol
