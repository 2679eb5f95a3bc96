#include "mount/hole_puncher.h"

#include <algorithm>
#include <cerrno>

namespace ramvol {
namespace {

// The probe needs the lock of the root directory, whose holder may be waiting for the file's lock
// in order to unlink or rename it.
constexpr Duration kProbeLookupTimeout = 1s;

}  // namespace

void HolePuncher::punch_hole(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                             std::uint64_t length, FileCallback<FileStatus> callback) {
  if (offset + length > kMaxFileBytes) {
    callback(tl::unexpected(EFBIG));
    return;
  }
  Hole& hole = holes_[inode_id] = {.offset = offset,
                                   .end = offset + length,
                                   .callback = std::move(callback),
                                   .deadline = loop_.get_time() + kProbeLookupTimeout};
  const auto is_decided = hole.is_decided;
  file_system_.allocate_range(caller, inode_id, offset, length, AllocateMode::kPunchHole,
                              [this, inode_id](const FileResult<FileStatus>& result) {
                                holes_.at(inode_id).result = result;
                                complete_if_ready(inode_id);
                              });
  probes_.submit_task(
      [inode_id, is_decided](InodeProbe& probe) {
        return probe.drop_pages_if(inode_id, [&] { return !is_decided->test_and_set(); });
      },
      [this, inode_id, is_decided](int /*error*/) {
        if (const auto entry = holes_.find(inode_id);
            entry != holes_.end() && entry->second.is_decided == is_decided) {
          entry->second.awaits_probe = false;
          complete_if_ready(inode_id);
        }
      });
}

void HolePuncher::complete_if_ready(InodeId inode_id) {
  if (const Hole& hole = holes_.at(inode_id); hole.result && !hole.awaits_probe) {
    const auto node = holes_.extract(inode_id);
    node.mapped().callback(*node.mapped().result);
  }
}

Bytes HolePuncher::apply_hole(InodeId inode_id, std::uint64_t offset, Bytes data) {
  const auto entry = holes_.find(inode_id);
  if (entry == holes_.end()) {
    return data;
  }
  const std::uint64_t data_end = offset + data.size();
  const std::uint64_t first = std::clamp(entry->second.offset, offset, data_end);
  const std::uint64_t end = std::clamp(entry->second.end, offset, data_end);
  buffer_.assign(data.begin(), data.end());
  std::ranges::fill(std::span(buffer_).subspan(first - offset, end - first), std::byte{0});
  return buffer_;
}

Time HolePuncher::poll() {
  Time next_time = kNever;
  for (auto entry = holes_.begin(); entry != holes_.end();) {
    auto& [inode_id, hole] = *entry++;
    if (loop_.get_time() < hole.deadline) {
      next_time = std::min(next_time, hole.deadline);
    } else if (!hole.is_decided->test_and_set()) {
      hole.awaits_probe = false;
      complete_if_ready(inode_id);
    }
  }
  return next_time;
}

}  // namespace ramvol
