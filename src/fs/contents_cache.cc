#include "fs/contents_cache.h"

#include <algorithm>

namespace ramvol {
namespace {

constexpr std::size_t kOverheadBytesPerFile = 64;

}  // namespace

void ContentsCache::apply_transaction(const Transaction& transaction, const FileTree& tree) {
  const Inode* inode = tree.find_inode(transaction.inode_id);
  auto file = files_.find(transaction.inode_id);
  if (file == files_.end()) {
    if (inode == nullptr || !inode->is_regular_file() || inode->attributes.size > 0 ||
        capacity_bytes_ == 0) {
      return;
    }
    file = files_.try_emplace(transaction.inode_id).first;
    used_bytes_ += kOverheadBytesPerFile;
  }
  if (inode == nullptr || inode->attributes.size > capacity_bytes_ / 4) {
    evict_file(file);
    return;
  }

  std::vector<std::byte>& contents = file->second;
  used_bytes_ -= contents.capacity();
  contents.resize(inode->attributes.size);
  used_bytes_ += contents.capacity();
  for (const auto& [extent, data] : transaction.operations) {
    const std::uint64_t length = inode->clamp_length(extent.offset, extent.length);
    if (extent.stream_id != transaction.inode_id || length == 0) {
      continue;
    }
    if (data.empty()) {
      std::fill_n(&contents[extent.offset], length, std::byte{0});
    } else {
      std::ranges::copy(data.first(length), &contents[extent.offset]);
    }
  }
  while (used_bytes_ > capacity_bytes_) {
    evict_file(files_.begin());
  }
}

std::optional<Bytes> ContentsCache::find_data(const Extent& range) const {
  const auto file = files_.find(range.stream_id);
  if (file == files_.end()) {
    return std::nullopt;
  }
  return Bytes(file->second).subspan(range.offset, range.length);
}

void ContentsCache::evict_file(Files::iterator file) {
  used_bytes_ -= file->second.capacity() + kOverheadBytesPerFile;
  files_.erase(file);
}

}  // namespace ramvol
