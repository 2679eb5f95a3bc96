// Encodes a FileTree, without its orphans, as the index of a volume that is about to be sealed.
#pragma once

#include <vector>

#include "fs/tree/file_tree.h"

namespace ramvol {

struct IndexParameters {
  // The journal that builds the tree, to which nothing will be added.
  std::uint64_t epoch = 0;
  std::uint64_t journal_bytes = 0;
  // Encodes only the changes since the tree's IndexBase, and refers to the layers for the rest.
  // Otherwise the tree must be whole.
  bool extends_base = false;
  std::size_t node_bytes = kDefaultIndexNodeBytes;
};

// Returns the contents of the stream get_index_stream_id(epoch). Its first sizeof(IndexHeader)
// bytes must be written last. Returns nothing for a tree that an index cannot describe, such as one
// with an incomplete file. With `extends_base`, this is an access for FileTree::try_access().
std::vector<std::byte> encode_index(const FileTree& tree, const IndexParameters& parameters);

}  // namespace ramvol
