// What the client's attachments offer to the file system, beyond the public VolumeIo.
#pragma once

#include "base/time.h"
#include "ramvol/volume_io.h"
#include "wire/layers.h"
#include "wire/reader_session_io.h"

namespace ramvol {

// What happens to the volume in the log entry that ends a write attachment.
// kSealWithoutLayers also empties the list of layers, so the volume must hold a complete copy.
enum class ReleaseAction : std::uint8_t { kKeep, kSeal, kRetire, kSealWithoutLayers };

class ClockedVolumeIo : public VolumeIo {
 public:
  void release_async(Callback<void> callback) final {
    release_with_action(ReleaseAction::kKeep, std::move(callback));
  }

  // Like release_async(). An action other than kKeep needs the cluster secret, and fails with
  // kExpired unless the attachment is still live.
  virtual void release_with_action(ReleaseAction action, Callback<void> callback) = 0;

  // Returns a write attachment's estimate of the volume's own clock, which has an arbitrary origin,
  // is the same for all writers, and does not follow the steps of any wall clock.
  [[nodiscard]] virtual Duration estimate_volume_time() = 0;

  // Returns whether a reader was attached at this writer's grant or latest renewal.
  [[nodiscard]] virtual bool has_readers() const = 0;

  // Returns whether a replica has shown the seal. Performs no I/O.
  [[nodiscard]] virtual bool has_seen_seal() const { return false; }

  // Without `min_log_index`, the same as read_async(). With it, the result may be of any log index
  // from that one on, and confirms no attachment, which saves the round trip to a second voter. It
  // suits a caller that knows of no later write to the extents.
  virtual void read_since_async(ReadRequest request, std::optional<std::uint64_t> min_log_index,
                                Callback<ReadResult> callback) = 0;
  void read_async(ReadRequest request, Callback<ReadResult> callback) final {
    read_since_async(std::move(request), std::nullopt, std::move(callback));
  }

  // Returns the layers as of the attach, in the order of wire/layers.h. Performs no I/O.
  [[nodiscard]] virtual std::vector<LayerInfo> get_layers() const = 0;

  // Like read_async(), on the streams of get_layers()[layer_index]. It confirms no attachment. A
  // layer that cannot be read gives an error, never zeros.
  virtual void read_layer_async(std::size_t layer_index, ReadRequest request,
                                Callback<ReadResult> callback) = 0;

  // Returns null if this volume can have no reader sessions.
  virtual ReaderSessionIo* get_reader_session_io() { return nullptr; }
};

}  // namespace ramvol
