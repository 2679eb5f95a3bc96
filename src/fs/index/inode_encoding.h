// An inode as the values of an index. It is split into chunks of at most kMaxIndexValueBytes, and
// the first starts with their number. Any further chunk is left from an earlier version.
#pragma once

#include <memory>
#include <string>

#include "fs/index/index_format.h"
#include "fs/tree/inode.h"

namespace ramvol {

inline constexpr std::size_t kInodeChunkBytes = kMaxIndexValueBytes - 16;
inline constexpr std::size_t kMaxInodeChunkCount = 4096;

// Appends `inode` to `output`, without the entries of a directory. See IndexHeader::own_height.
void encode_inode(const Inode& inode, std::uint64_t own_height, std::string& output);

// Returns null unless `bytes` is a valid inode with a name, or the root. `own_height` is from the
// header of the index, which is in the volume at `depth`.
std::unique_ptr<Inode> decode_inode(InodeId inode_id, std::string_view bytes,
                                    std::uint64_t own_height, LayerDepth depth);

}  // namespace ramvol
