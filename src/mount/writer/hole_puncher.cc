#include "mount/writer/hole_puncher.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "mount/writer/writer_mount.h"

namespace ramvol {

void HolePuncher::punch_hole(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                             std::uint64_t length, FileCallback<FileStatus> callback) {
  if (offset + length > kMaxFileBytes) {
    callback(tl::unexpected(EFBIG));
    return;
  }
  const bool is_mapped = mount_.kernel_inodes.get_inode(inode_id).is_mapped();
  holes_[inode_id] = {.caller = caller,
                      .offset = offset,
                      .end = offset + length,
                      .callback = std::move(callback),
                      .keeps_pages = is_mapped};
  is_mapped ? commit_hole(inode_id) : drop_pages(inode_id);
}

void HolePuncher::drop_pages(InodeId inode_id) {
  mount_.drop_locked_pages(inode_id, [this, inode_id](int error) {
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
  mount_.file_system->allocate_range(
      hole.caller, inode_id, hole.offset, hole.end - hole.offset, AllocateMode::kPunchHole,
      [this, inode_id, &hole](const FileResult<FileStatus>& result) {
        hole.result = result;
        hole.keeps_pages ? zero_cached_pages(inode_id) : complete_if_ready(inode_id);
      });
}

void HolePuncher::zero_cached_pages(InodeId inode_id) {
  Hole& hole = holes_.at(inode_id);
  std::vector<Extent> edges;
  if (const FileResult<FileStatus> status = hole.result.value()) {
    const std::uint64_t page_bytes = getpagesize();
    const std::uint64_t inner_offset =
        std::min(divide_rounding_up(hole.offset, page_bytes) * page_bytes, hole.end);
    const std::uint64_t inner_end = std::max(hole.end / page_bytes * page_bytes, inner_offset);
    if (inner_offset < inner_end) {
      get_punched_pages(inode_id).add_range({inner_offset / kPageSize, inner_end / kPageSize});
    }
    for (const auto& [offset, end] :
         {std::pair(hole.offset, inner_offset), {inner_end, hole.end}}) {
      if (offset < std::min(end, status->size) &&
          mount_.kernel_inodes.get_inode(inode_id).filled_pages.contains(offset / kPageSize)) {
        edges.push_back({inode_id, offset, std::min(end, status->size) - offset});
      }
    }
  }
  if (edges.empty()) {
    hole.probe_error = 0;
    complete_if_ready(inode_id);
  } else {
    mount_.active_reads.await_reads([=](InodeId id) { return id == inode_id; },
                                    [=, this] { zero_edges(inode_id, edges); });
  }
}

// The answer to the retrieval follows the write-backs that have copied the old bytes.
void HolePuncher::zero_edges(InodeId inode_id, std::vector<Extent> edges) {
  const Extent edge = edges.back();
  edges.pop_back();
  mount_.refused_writes->zero_range(edge, [=, this](int error) {
    if (error == 0 && !edges.empty()) {
      zero_edges(inode_id, edges);
      return;
    }
    mount_.session->retrieve_bytes(edge, [=, this](Bytes /*data*/) {
      holes_.at(inode_id).probe_error = error;
      complete_if_ready(inode_id);
    });
  });
}

PageSet& HolePuncher::get_punched_pages(InodeId inode_id) {
  KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
  if (const std::uint64_t count = mount_.session->get_withdrawal_count();
      std::exchange(inode.punch_withdrawal_count, count) != count) {
    inode.punched_pages = {};
  }
  return inode.punched_pages;
}

void HolePuncher::complete_if_ready(InodeId inode_id) {
  if (const Hole& hole = holes_.at(inode_id);
      hole.probe_error && (hole.result || !hole.is_committed)) {
    const Hole completed = std::move(holes_.extract(inode_id).mapped());
    if (*completed.probe_error != 0) {  // The kernel then keeps its pages.
      get_punched_pages(inode_id) = {};
    }
    completed.callback(*completed.probe_error == 0 ? completed.result.value()
                                                   : tl::unexpected(*completed.probe_error));
  }
}

Bytes HolePuncher::apply_hole(InodeId inode_id, std::uint64_t offset, Bytes data) {
  const std::uint64_t data_end = offset + data.size();
  buffer_.clear();
  const auto zero_range = [&](std::uint64_t first, std::uint64_t end) {
    if (buffer_.empty()) {
      buffer_.assign(data.begin(), data.end());
    }
    first = std::clamp(first, offset, data_end);
    end = std::clamp(end, offset, data_end);
    std::ranges::fill(std::span(buffer_).subspan(first - offset, end - first), std::byte{0});
  };
  if (const auto entry = holes_.find(inode_id); entry != holes_.end() &&
                                                entry->second.is_committed &&
                                                (!entry->second.result || *entry->second.result)) {
    zero_range(entry->second.offset, entry->second.end);
  }
  get_punched_pages(inode_id).visit_ranges(
      get_touched_pages(offset, data.size()), [&](const StoredRange& pages) {
        zero_range(pages.first * kPageSize, pages.end * kPageSize);
      });
  return buffer_.empty() ? data : buffer_;
}

}  // namespace ramvol
