// A VolumeIo that records every operation in a history, and checks the contract of the callbacks:
// each runs once, in time, not inside the submitting call, and for writes in submission order.
#pragma once

#include <memory>

#include "sim/check/history.h"
#include "sim/runtime/host.h"
#include "wire/clocked_volume_io.h"

namespace ramvol::sim {

class RecordingVolumeIo : public ClockedVolumeIo {
 public:
  // `attachment` is an element of history.attachments.
  RecordingVolumeIo(Host& host, std::shared_ptr<VolumeIo> volume_io, VolumeHistory& history,
                    AttachmentRecord& attachment, SimulatedTime attach_time,
                    Duration max_operation_duration);

  // Destroys the wrapped VolumeIo, which stops its renewal. Later operations never complete.
  void drop_attachment() { volume_io_.reset(); }

  // Records that the attachment has lapsed by now.
  void record_lapse();

  // Its operations are not recorded. Invalid after drop_attachment().
  [[nodiscard]] ClockedVolumeIo& get_wrapped_volume_io() const {
    return dynamic_cast<ClockedVolumeIo&>(*volume_io_);
  }

  [[nodiscard]] AttachmentInfo get_info() const override { return info_; }
  void write_async(WriteBatch batch, Callback<WriteResult> callback) override;
  void read_since_async(ReadRequest request, std::optional<std::uint64_t> min_log_index,
                        Callback<ReadResult> callback) override;
  [[nodiscard]] std::vector<LayerInfo> get_layers() const override {
    return volume_io_ ? dynamic_cast<ClockedVolumeIo&>(*volume_io_).get_layers()
                      : std::vector<LayerInfo>();
  }
  // A layer's contents are not part of this volume's history.
  void read_layer_async(std::size_t layer_index, ReadRequest request,
                        Callback<ReadResult> callback) override {
    if (volume_io_) {
      dynamic_cast<ClockedVolumeIo&>(*volume_io_)
          .read_layer_async(layer_index, std::move(request), std::move(callback));
    }
  }
  void release_with_action(ReleaseAction action, Callback<void> callback) override;
  [[nodiscard]] Result<void> check_attachment() override;
  [[nodiscard]] Duration get_remaining_time() override {
    return volume_io_ ? volume_io_->get_remaining_time() : Duration::zero();
  }
  [[nodiscard]] Duration estimate_volume_time() override {
    return volume_io_ ? dynamic_cast<ClockedVolumeIo&>(*volume_io_).estimate_volume_time()
                      : Duration::zero();
  }
  [[nodiscard]] bool has_readers() const override {
    return volume_io_ && dynamic_cast<ClockedVolumeIo&>(*volume_io_).has_readers();
  }
  ReaderSessionIo* get_reader_session_io() override {
    return volume_io_ ? dynamic_cast<ClockedVolumeIo&>(*volume_io_).get_reader_session_io()
                      : nullptr;
  }

 private:
  // Outlives this object in the callbacks, so that they do not keep the attachment alive.
  struct Recorder;

  std::shared_ptr<VolumeIo> volume_io_;
  AttachmentInfo info_;
  SimulatedTime attach_time_;
  std::shared_ptr<Recorder> recorder_;
};

}  // namespace ramvol::sim
