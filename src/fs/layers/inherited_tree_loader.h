// Builds the tree that a clone starts from. Until its first checkpoint, a clone's journal holds
// only its own changes and continues the journal of its parent, which can continue another. So this
// finds the nearest layer that has a checkpoint, and applies the journals from there on.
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

// Also fails if a layer before that checkpoint does not answer, since it may hold the files' data.
// Gives `version` to all inodes. `callback` can run inside this call.
void load_inherited_tree(VolumeChannel& channel, std::uint64_t version,
                         Callback<InheritedTree> callback);

}  // namespace ramvol
