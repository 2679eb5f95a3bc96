// The file system's only access to its volume. Destroying it drops the pending callbacks.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/read_backoff.h"
#include "fs/tree/page_set.h"
#include "wire/clocked_volume_io.h"

namespace ramvol {

enum class ReadPriority : std::uint8_t { kForeground, kBulk };

class VolumeChannel {
 public:
  // `volume` must be a ClockedVolumeIo, as every attachment of a DataClient is.
  VolumeChannel(std::shared_ptr<VolumeIo> volume, std::function<Time()> get_time);

  void write_batch(WriteBatch batch, Callback<WriteResult> callback);

  [[nodiscard]] bool has_seen_seal() const { return volume_->has_seen_seal(); }

  // For a short time after a failed read, fails inside the call with the same error. The kernel
  // repeats a failed lookup, which would otherwise double the time until the system call fails.
  // With `min_log_index`, see ClockedVolumeIo::read_since_async().
  void read_extents(ReadRequest request, Callback<ReadResult> callback,
                    std::optional<std::uint64_t> min_log_index = {});

  // Reads a layer of a clone, with the same backoff for each. `depth` is not kOwnDepth. The result
  // has the extents concatenated.
  void read_layer(LayerDepth depth, std::vector<Extent> extents, ReadPriority priority,
                  Callback<Bytes> callback);

  // Returns a callback that does nothing once this object has been destroyed.
  template <typename T>
  [[nodiscard]] Callback<T> guard_callback(Callback<T> callback) const {
    return [lifetime = std::weak_ptr(lifetime_), callback = std::move(callback)](Result<T> result) {
      if (!lifetime.expired()) {
        callback(std::move(result));
      }
    };
  }

  // Remembers `error` for get_last_error().
  void record_error(const Error& error) { last_error_ = error; }

  [[nodiscard]] const std::optional<Error>& get_last_error() const { return last_error_; }
  [[nodiscard]] std::uint64_t get_completed_read_count() const { return completed_read_count_; }
  [[nodiscard]] ClockedVolumeIo& get_volume() const { return *volume_; }
  [[nodiscard]] const AttachmentInfo& get_info() const { return info_; }
  [[nodiscard]] const std::vector<LayerInfo>& get_layers() const { return layers_; }
  [[nodiscard]] Time get_time() const { return get_time_(); }

 private:
  std::shared_ptr<ClockedVolumeIo> volume_;
  AttachmentInfo info_;
  std::function<Time()> get_time_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::optional<Error> last_error_;
  std::uint64_t completed_read_count_ = 0;
  ReadBackoff read_backoff_;
  std::vector<LayerInfo> layers_;  // The parent is the last.
  std::vector<ReadBackoff> layer_backoffs_;
};

}  // namespace ramvol
