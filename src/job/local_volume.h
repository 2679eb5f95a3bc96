// A private volume on the heap or in an unnamed file, for a cache that the cluster cannot provide.
// It starts empty, has the quota of a clone, and ends with the process. Not thread-safe.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>

#include "base/file_descriptor.h"
#include "base/timer_queue.h"
#include "wire/batch.h"
#include "wire/clocked_volume_io.h"
#include "wire/volume_route.h"

namespace ramvol {

class LocalVolume : public ClockedVolumeIo {
 public:
  // Takes only the name and the size from `route`. The pages are on the heap, unless they could
  // exceed a memory limit and the file system of `directory` can hold it. `directory` may be empty.
  static Result<std::shared_ptr<LocalVolume>> create(Runtime& runtime, const VolumeRoute& route,
                                                     const std::string& directory);

  LocalVolume(Runtime& runtime, const VolumeRoute& route, FileDescriptor file)
      : runtime_(runtime),
        timers_(runtime),
        info_{route.name, VolumeKind::kFiles, route.parameters.size_bytes, /*writer_term=*/1},
        file_(std::move(file)) {}

  [[nodiscard]] AttachmentInfo get_info() const override { return info_; }
  [[nodiscard]] Result<void> check_attachment() override { return {}; }
  [[nodiscard]] Duration get_remaining_time() override { return 1h; }
  [[nodiscard]] Duration estimate_volume_time() override {
    return runtime_.get_time().time_since_epoch();
  }
  [[nodiscard]] bool has_readers() const override { return false; }
  [[nodiscard]] std::vector<LayerInfo> get_layers() const override { return {}; }

  // The file system refuses the changes that exceed the size, so this fails only with the file.
  void write_async(WriteBatch batch, Callback<WriteResult> callback) override;
  void read_since_async(ReadRequest request, std::optional<std::uint64_t> min_log_index,
                        Callback<ReadResult> callback) override;
  void read_layer_async(std::size_t layer_index, ReadRequest request,
                        Callback<ReadResult> callback) override;
  void release_with_action(ReleaseAction action, Callback<void> callback) override;

 private:
  [[nodiscard]] std::uint64_t get_used_bytes() const { return pages_.size() * kPageSize; }
  std::byte* find_heap_bytes(off_t offset) {
    return &heap_pages_[offset / kPageSize][offset % kPageSize];
  }
  Result<void> write_piece(const Piece& piece, const std::byte* data);
  Result<void> apply_operation(const WriteBatch::Operation& operation);

  Runtime& runtime_;
  TimerQueue timers_;
  AttachmentInfo info_;
  FileDescriptor file_;
  std::deque<std::array<std::byte, kPageSize>> heap_pages_;  // In place of an invalid file_.
  std::map<PageKey, off_t> pages_;                           // The offset of each in file_.
  Result<void> file_result_;  // Its first error fails all later calls.
  std::vector<off_t> free_offsets_;
  std::uint64_t log_index_ = 1;
};

}  // namespace ramvol
