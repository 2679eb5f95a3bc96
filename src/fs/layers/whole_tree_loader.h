// Loads all of a tree that has started from an index, as a checkpoint and a flattening need. It
// works in slices, between which the mount answers other calls.
#pragma once

#include <vector>

#include "fs/tree/file_tree.h"
#include "fs/volume_channel.h"

namespace ramvol {

class WholeTreeLoader {
 public:
  WholeTreeLoader(VolumeChannel& channel, FileTree& tree) : channel_(channel), tree_(tree) {}

  // Calls `callback` once the tree is whole, or with the error that prevents it. That can be inside
  // this call.
  void await_tree(Callback<void> callback);
  // Like await_tree(), without a callback.
  void start_loading();

 private:
  void load_slice();
  void finish_loading(const Result<void>& result);

  VolumeChannel& channel_;
  FileTree& tree_;
  std::vector<Callback<void>> callbacks_;
  bool is_loading_ = false;
};

}  // namespace ramvol
