#include "unit/fs/memory_volume.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/bytes.h"
#include "wire/clocked_volume_io.h"

namespace ramvol {

class MemoryVolume::Attachment : public ClockedVolumeIo {
 public:
  Attachment(MemoryVolume& volume, std::uint64_t writer_term)
      : volume_(volume), writer_term_(writer_term) {}

  [[nodiscard]] AttachmentInfo get_info() const override {
    return {"memory", VolumeKind::kFiles, volume_.size_bytes_, writer_term_};
  }

  void write_async(WriteBatch batch, Callback<WriteResult> callback) override {
    volume_.written_extent_count += batch.get_operations().size();
    volume_.written_bytes += batch.get_payload_bytes();
    volume_.submitted_writes_.emplace_back(
        [&volume = volume_, term = writer_term_, callback = std::move(callback),
         batch = std::make_shared<WriteBatch>(std::move(batch))] {
          volume.applied_writes_.emplace_back(
              [callback, result = volume.apply_batch(*batch, term)] { callback(result); });
        });
  }

  void read_since_async(ReadRequest request, std::optional<std::uint64_t> min_log_index,
                        Callback<ReadResult> callback) override {
    ++volume_.read_count;
    volume_.confirmed_read_count += min_log_index ? 0 : 1;
    volume_.prefetch_count += request.is_prefetch ? 1 : 0;
    volume_.read_steps_.emplace_back([&volume = volume_, term = writer_term_,
                                      request = std::move(request),
                                      callback = std::move(callback)] {
      volume.execute_read(request, term, callback, volume.read_steps_);
    });
  }

  [[nodiscard]] std::vector<LayerInfo> get_layers() const override {
    std::vector<LayerInfo> layers;
    layers.reserve(volume_.layers.size());
    for (const std::shared_ptr<MemoryVolume>& layer : volume_.layers) {
      layers.push_back({.stored_bytes = layer->get_page_count() * kPageSize});
    }
    return layers;
  }

  void read_layer_async(std::size_t layer_index, ReadRequest request,
                        Callback<ReadResult> callback) override {
    const std::shared_ptr<MemoryVolume> layer = volume_.layers.at(layer_index);
    ++layer->read_count;
    volume_.read_steps_.emplace_back([&steps = volume_.read_steps_, layer,
                                      request = std::move(request),
                                      callback = std::move(callback)] {
      layer->execute_read(request, /*writer_term=*/0, callback, steps);
    });
  }

  void release_with_action(ReleaseAction /*action*/, Callback<void> callback) override {
    volume_.applied_writes_.emplace_back([callback = std::move(callback)] { callback({}); });
  }

  // Like a writer whose clock was frozen, so that only the volume's verdicts stop it.
  Result<void> check_attachment() override { return {}; }

  std::chrono::nanoseconds estimate_volume_time() override { return volume_.volume_time; }

  [[nodiscard]] bool has_readers() const override { return volume_.has_readers; }

 private:
  MemoryVolume& volume_;
  std::uint64_t writer_term_;
};

std::shared_ptr<VolumeIo> MemoryVolume::attach(bool is_writer) {
  return std::make_shared<Attachment>(*this, is_writer ? ++writer_term_ : 0);
}

std::shared_ptr<MemoryVolume> MemoryVolume::create_clone(
    const std::shared_ptr<MemoryVolume>& parent, std::uint64_t size_bytes) {
  auto clone = std::make_shared<MemoryVolume>(size_bytes == 0 ? parent->size_bytes_ : size_bytes,
                                              parent->random_());
  clone->layers = parent->layers;
  clone->layers.push_back(parent);
  clone->overwrite_bytes(/*stream_id=*/0, /*offset=*/0, get_clone_superblock());
  return clone;
}

bool MemoryVolume::run_step() {
  std::vector<std::deque<Task>*> queues = {&submitted_writes_, &applied_writes_, &read_steps_};
  std::erase_if(queues, [](const auto* queue) { return queue->empty(); });
  if (queues.empty() || is_paused) {
    return false;
  }
  std::deque<Task>& queue = *queues[random_() % queues.size()];
  if (&queue == &read_steps_) {
    std::swap(queue.front(), queue[random_() % queue.size()]);
  }
  const Task task = std::move(queue.front());
  queue.pop_front();
  task();
  return true;
}

void MemoryVolume::run_until_idle() {
  while (run_step()) {
  }
}

std::unique_ptr<MemoryVolume> MemoryVolume::clone_pages() const {
  auto clone = std::make_unique<MemoryVolume>(size_bytes_);
  clone->pages_ = pages_;
  clone->layers = layers;
  return clone;
}

void MemoryVolume::overwrite_bytes(std::uint64_t stream_id, std::uint64_t offset, Bytes data) {
  while (!data.empty()) {
    const std::size_t length = std::min(data.size(), kPageSize - offset % kPageSize);
    std::ranges::copy(data.first(length),
                      &pages_[{stream_id, offset / kPageSize}][offset % kPageSize]);
    data = data.subspan(length);
    offset += length;
  }
}

Result<WriteResult> MemoryVolume::apply_batch(const WriteBatch& batch, std::uint64_t writer_term) {
  if (writer_term != writer_term_) {
    return make_error(ErrorCode::kExpired, "writer_term={} is not current", writer_term);
  }
  EXPECT_LE(batch.get_payload_bytes(), kMaxBatchBytes);
  EXPECT_LE(batch.get_operations().size(), kMaxBatchExtents);
  for (const auto& [extent, data] : batch.get_operations()) {
    EXPECT_LE(extent.offset + extent.length, kMaxStreamBytes);
    if (data != nullptr) {
      overwrite_bytes(extent.stream_id, extent.offset, {data, extent.length});
    } else {
      pages_.erase(
          pages_.lower_bound({extent.stream_id, extent.offset / kPageSize}),
          pages_.lower_bound({extent.stream_id, (extent.offset + extent.length) / kPageSize}));
    }
  }
  EXPECT_LE(pages_.size() * kPageSize, size_bytes_) << "a real volume would refuse this batch";
  return WriteResult{++log_index_, pages_.size() * kPageSize};
}

void MemoryVolume::execute_read(const ReadRequest& request, std::uint64_t writer_term,
                                const Callback<ReadResult>& callback, std::deque<Task>& steps) {
  if (read_error || (writer_term != 0 && writer_term != writer_term_)) {
    callback(make_error(read_error.value_or(ErrorCode::kExpired), "the read was refused"));
    return;
  }
  ReadResult result{.log_index = log_index_,
                    .used_bytes = pages_.size() * kPageSize,
                    .is_unchanged = request.unchanged_since_index >= log_index_,
                    .is_sealed = is_sealed};
  std::vector<std::byte> data;
  for (auto [stream_id, offset, length] :
       result.is_unchanged ? std::vector<Extent>() : request.extents) {
    EXPECT_LE(offset + length, kMaxStreamBytes);
    while (length > 0) {
      static constexpr Page kZeros{};
      const auto page = pages_.find({stream_id, offset / kPageSize});
      const Bytes part =
          Bytes(page == pages_.end() ? kZeros : page->second)
              .subspan(offset % kPageSize, std::min(length, kPageSize - offset % kPageSize));
      data.insert(data.end(), part.begin(), part.end());
      offset += part.size();
      length -= part.size();
    }
  }
  read_bytes += data.size();
  EXPECT_LE(data.size(), kMaxBatchBytes);
  EXPECT_LE(request.extents.size(), kMaxBatchExtents);
  steps.emplace_back([callback, result, data = std::move(data)]() mutable {
    result.data = data;
    callback(result);
  });
}

}  // namespace ramvol
