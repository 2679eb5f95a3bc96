// Builds the tree that a clone starts from. Until its first checkpoint, a clone's journal holds
// only its own changes and continues the journal of its parent, which can continue another. So this
// finds the nearest layer that has a checkpoint or an index, and applies the journals from there
// on.
//
// A sealed journal cannot change, so its windows are read in parallel.
#pragma once

#include "fs/tree/file_tree.h"
#include "fs/volume_channel.h"

namespace ramvol {

struct InheritedTree {
  FileTree tree;                   // Without orphans.
  std::uint64_t change_bytes = 0;  // Of the frames after the checkpoint, in all layers.
};

struct TreeSources {
  // The volumes to search. kOwnDepth is allowed if the volume itself is sealed at `log_index`.
  LayerDepth first_depth = 1;
  LayerDepth last_depth = 0;
  std::uint64_t log_index = 0;  // Becomes the version of all inodes.
  bool reads_index = false;     // See FileSystemOptions.
};

// Also fails if a layer before that checkpoint does not answer, since it may hold the files' data.
// `callback` can run inside this call. The result must be kept until it has run.
[[nodiscard]] std::shared_ptr<void> load_inherited_tree(VolumeChannel& channel,
                                                        const TreeSources& sources,
                                                        Callback<InheritedTree> callback);

}  // namespace ramvol
