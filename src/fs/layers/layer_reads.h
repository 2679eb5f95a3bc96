// Reads file data that a clone has inherited. The layers are sealed, so such a read needs no
// confirmation and no order with writes.
#pragma once

#include "fs/tree/file_tree.h"
#include "fs/volume_channel.h"

namespace ramvol {

// Returns whether some of the bytes `range` of `inode` are in a layer.
bool has_inherited_bytes(const Inode& inode, const Extent& range);
// Returns whether they are, and all others are in holes.
bool has_only_inherited_bytes(const Inode& inode, const Extent& range);

// Starts to read the bytes of `range` that `inode` inherits now. The result must be called once,
// with the bytes of `range` in the clone itself, or with none if has_only_inherited_bytes().
// `callback` then gets both combined, or the first error.
Callback<Bytes> read_inherited_bytes(VolumeChannel& channel, const Inode& inode,
                                     const Extent& range, Callback<Bytes> callback,
                                     ReadPriority priority = ReadPriority::kForeground);

}  // namespace ramvol
