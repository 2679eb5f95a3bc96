#include "fs/volume_channel.h"

namespace ramvol {
namespace {

constexpr Duration kReadBackoff = 250ms;

}  // namespace

VolumeChannel::VolumeChannel(std::shared_ptr<VolumeIo> volume, std::function<Time()> get_time)
    : volume_(std::move(volume)), info_(volume_->get_info()), get_time_(std::move(get_time)) {}

void VolumeChannel::write_batch(WriteBatch batch, Callback<WriteResult> callback) {
  volume_->write_async(std::move(batch),
                       [lifetime = std::weak_ptr(lifetime_),
                        callback = std::move(callback)](Result<WriteResult> result) {
                         if (!lifetime.expired()) {
                           callback(std::move(result));
                         }
                       });
}

void VolumeChannel::read_extents(ReadRequest request, Callback<ReadResult> callback) {
  if (last_error_ && get_time() < next_read_time_) {
    callback(tl::unexpected(*last_error_));
    return;
  }
  volume_->read_async(std::move(request),
                      [this, lifetime = std::weak_ptr(lifetime_),
                       callback = std::move(callback)](Result<ReadResult> result) {
                        if (lifetime.expired()) {
                          return;
                        }
                        if (!result) {
                          record_error(result.error());
                          next_read_time_ = get_time() + kReadBackoff;
                        }
                        callback(std::move(result));
                      });
}

}  // namespace ramvol
