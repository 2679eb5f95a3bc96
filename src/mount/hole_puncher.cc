#include "mount/hole_puncher.h"

#include <algorithm>
#include <cerrno>
#include <utility>

namespace ramvol {

void HolePuncher::punch_hole(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                             std::uint64_t length, FileCallback<FileStatus> callback) {
  if (offset + length > kMaxFileBytes) {
    callback(tl::unexpected(EFBIG));
    return;
  }
  holes_[inode_id] = {
      .caller = caller, .offset = offset, .end = offset + length, .callback = std::move(callback)};
  probes_.drop_pages(inode_id, [this, inode_id](int error) {
    holes_.at(inode_id).probe_error = error;
    complete_if_ready(inode_id);
  });
}

void HolePuncher::commit_hole(InodeId inode_id) {
  const auto entry = holes_.find(inode_id);
  if (entry == holes_.end() || std::exchange(entry->second.is_committed, true)) {
    return;
  }
  Hole& hole = entry->second;
  file_system_.allocate_range(hole.caller, inode_id, hole.offset, hole.end - hole.offset,
                              AllocateMode::kPunchHole,
                              [this, inode_id, &hole](const FileResult<FileStatus>& result) {
                                hole.result = result;
                                complete_if_ready(inode_id);
                              });
}

void HolePuncher::complete_if_ready(InodeId inode_id) {
  if (const Hole& hole = holes_.at(inode_id);
      hole.probe_error && (hole.result || !hole.is_committed)) {
    const Hole completed = std::move(holes_.extract(inode_id).mapped());
    completed.callback(*completed.probe_error == 0 ? completed.result.value()
                                                   : tl::unexpected(*completed.probe_error));
  }
}

Bytes HolePuncher::apply_hole(InodeId inode_id, std::uint64_t offset, Bytes data) {
  const auto entry = holes_.find(inode_id);
  if (entry == holes_.end() || !entry->second.is_committed ||
      (entry->second.result && !*entry->second.result)) {
    return data;
  }
  const std::uint64_t data_end = offset + data.size();
  const std::uint64_t first = std::clamp(entry->second.offset, offset, data_end);
  const std::uint64_t end = std::clamp(entry->second.end, offset, data_end);
  buffer_.assign(data.begin(), data.end());
  std::ranges::fill(std::span(buffer_).subspan(first - offset, end - first), std::byte{0});
  return buffer_;
}

}  // namespace ramvol
