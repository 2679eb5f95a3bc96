// A private volume in this process's memory, for a cache that the cluster cannot provide. It starts
// empty, has the quota of a clone, and ends with the process. Not thread-safe.
#pragma once

#include <array>
#include <map>

#include "base/timer_queue.h"
#include "wire/batch.h"
#include "wire/clocked_volume_io.h"
#include "wire/volume_route.h"

namespace ramvol {

class LocalVolume : public ClockedVolumeIo {
 public:
  // Takes only the name and the size from `route`.
  LocalVolume(Runtime& runtime, const VolumeRoute& route)
      : runtime_(runtime),
        timers_(runtime),
        info_{route.name, VolumeKind::kFiles, route.parameters.size_bytes, /*writer_term=*/1} {}

  [[nodiscard]] AttachmentInfo get_info() const override { return info_; }
  [[nodiscard]] Result<void> check_attachment() override { return {}; }
  [[nodiscard]] Duration get_remaining_time() override { return 1h; }
  [[nodiscard]] Duration estimate_volume_time() override {
    return runtime_.get_time().time_since_epoch();
  }
  [[nodiscard]] bool has_readers() const override { return false; }
  [[nodiscard]] std::vector<LayerInfo> get_layers() const override { return {}; }

  // The file system refuses the changes that exceed the size, so this accepts every batch.
  void write_async(WriteBatch batch, Callback<WriteResult> callback) override;
  void read_since_async(ReadRequest request, std::optional<std::uint64_t> min_log_index,
                        Callback<ReadResult> callback) override;
  void read_layer_async(std::size_t layer_index, ReadRequest request,
                        Callback<ReadResult> callback) override;
  void release_with_action(ReleaseAction action, Callback<void> callback) override;

 private:
  using Page = std::array<std::byte, kPageSize>;

  [[nodiscard]] std::uint64_t get_used_bytes() const { return pages_.size() * kPageSize; }
  void apply_operation(const WriteBatch::Operation& operation);

  Runtime& runtime_;
  TimerQueue timers_;
  AttachmentInfo info_;
  std::map<PageKey, Page> pages_;
  std::uint64_t log_index_ = 1;
};

}  // namespace ramvol
