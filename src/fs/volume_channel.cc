#include "fs/volume_channel.h"

#include "base/check.h"
#include "base/error.h"

namespace ramvol {

VolumeChannel::VolumeChannel(std::shared_ptr<VolumeIo> volume, std::function<Time()> get_time)
    : volume_(std::dynamic_pointer_cast<ClockedVolumeIo>(std::move(volume))),
      get_time_(std::move(get_time)) {
  RAMVOL_CHECK(volume_ != nullptr, "volume is not a ClockedVolumeIo");
  info_ = volume_->get_info();
  layers_ = volume_->get_layers();
  layer_backoffs_.resize(layers_.size());
}

void VolumeChannel::write_batch(WriteBatch batch, Callback<WriteResult> callback) {
  volume_->write_async(std::move(batch),
                       [lifetime = std::weak_ptr(lifetime_),
                        callback = std::move(callback)](Result<WriteResult> result) {
                         if (!lifetime.expired()) {
                           callback(std::move(result));
                         }
                       });
}

void VolumeChannel::read_extents(ReadRequest request, Callback<ReadResult> callback,
                                 std::optional<std::uint64_t> min_log_index) {
  if (const auto& error = read_backoff_.find_error(get_time_)) {
    callback(tl::unexpected(*error));
    return;
  }
  volume_->read_since_async(std::move(request), min_log_index,
                            [this, lifetime = std::weak_ptr(lifetime_),
                             callback = std::move(callback)](Result<ReadResult> result) {
                              if (lifetime.expired()) {
                                return;
                              }
                              ++completed_read_count_;
                              if (!result) {
                                record_error(result.error());
                                read_backoff_.record_failure(result.error(), get_time());
                              }
                              callback(std::move(result));
                            });
}

void VolumeChannel::read_layer(LayerDepth depth, std::vector<Extent> extents, ReadPriority priority,
                               Callback<Bytes> callback) {
  if (depth > layers_.size()) {
    callback(make_error(ErrorCode::kSystem,
                        "volume {} has layer_count={}, but its journal has pages at depth={}",
                        info_.volume_name, layers_.size(), depth));
    return;
  }
  const std::size_t layer_index = layers_.size() - depth;
  if (const auto& error = layer_backoffs_[layer_index].find_error(get_time_)) {
    callback(tl::unexpected(*error));
    return;
  }
  volume_->read_layer_async(
      layer_index, {.extents = std::move(extents), .is_prefetch = priority == ReadPriority::kBulk},
      [this, layer_index, lifetime = std::weak_ptr(lifetime_),
       callback = std::move(callback)](const Result<ReadResult>& result) {
        if (lifetime.expired()) {
          return;
        }
        ++completed_read_count_;
        if (!result) {
          layer_backoffs_[layer_index].record_failure(result.error(), get_time());
        }
        callback(result.map([](const ReadResult& read) { return read.data; }));
      });
}

}  // namespace ramvol
