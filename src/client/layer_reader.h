// Reads the layers of one attached clone. A layer never changes, so any complete replica that has
// applied its seal answers alone, with or without a leader.
#pragma once

#include <memory>
#include <vector>

#include "client/channel.h"
#include "wire/layers.h"

namespace ramvol {

class LayerReader {
 public:
  // Starts connecting to the replicas of each layer of `clone` that no node cache will serve.
  LayerReader(Dispatcher& dispatcher, const VolumeRoute& clone);

  [[nodiscard]] std::size_t get_count() const { return channels_.size(); }
  [[nodiscard]] std::vector<LayerInfo> get_layers() const;

  // `read` is a kRead call without a callback, and `layer_index` must be in the list.
  void submit_read(std::size_t layer_index, Call read, bool may_use_node_cache,
                   Callback<ReadResult> callback);

 private:
  Dispatcher& dispatcher_;
  std::vector<std::shared_ptr<Channel>> channels_;
};

}  // namespace ramvol
