#include "fs/writer/change_queue.h"

#include "base/coverage.h"
#include "fs/layers/layer_reads.h"

namespace ramvol {

// The bytes after the end of a file are zeros, and stay so while their page is inherited.
PartialPages find_partial_pages(const FileTree& tree, InodeId inode_id, std::uint64_t offset,
                                std::uint64_t end) {
  PartialPages result{inode_id};
  if (tree.get_inherited_page_count() == 0 || offset >= end) {
    return result;
  }
  const Inode* inode = tree.find_inode(inode_id);
  if (inode == nullptr) {
    if (!tree.is_inode_loaded(inode_id)) {
      result.pages = {offset / kPageSize, (end - 1) / kPageSize};
    }
    return result;
  }
  for (const std::uint64_t page : {offset / kPageSize, (end - 1) / kPageSize}) {
    const std::uint64_t first_byte = page * kPageSize;
    const std::uint64_t end_byte = std::min(first_byte + kPageSize, inode->attributes.size);
    const bool keeps_bytes = first_byte < end_byte && (first_byte < offset || end < end_byte);
    if (keeps_bytes && inode->pages.count_inherited({page, page + 1}) > 0 &&
        (result.pages.empty() || result.pages.front() != page)) {
      result.pages.push_back(page);
    }
  }
  return result;
}

void ChangeQueue::add_call(const PartialPages& partial_pages, FileCallback<void> call) {
  Call& entry = calls_.emplace_back(Call{std::move(call), partial_pages.inode_id, 1});
  const FileTree& tree = writer_.get_tree();
  tree.retry_access(
      [&tree, partial_pages] {
        std::ignore = partial_pages.pages.empty() || tree.find_inode(partial_pages.inode_id);
      },
      [this, &entry, partial_pages](const Result<void>& result) {
        if (result) {
          read_pages(entry, partial_pages);
        }
        finish_wait(entry, result);
      });
}

void ChangeQueue::finish_wait(Call& entry, const Result<void>& result) {
  if (!result) {
    channel_.record_error(result.error());
    entry.result = tl::unexpected(get_file_errno(result.error()));
  }
  --entry.pending_count;
  run_ready_calls();
}

// The count of the caller keeps `entry` in the queue if a read fails inside the loop.
void ChangeQueue::read_pages(Call& entry, const PartialPages& partial_pages) {
  for (const std::uint64_t page : partial_pages.pages) {
    const Inode* inode = writer_.get_tree().find_inode(entry.inode_id);
    if (inode == nullptr || inode->pages.count_inherited({page, page + 1}) == 0) {
      continue;
    }
    mark_rare_branch("fs.change_waits_for_inherited_page");
    ++entry.pending_count;
    read_inherited_bytes(channel_, *inode, {entry.inode_id, page * kPageSize, kPageSize},
                         [this, &entry, page](const Result<Bytes>& data) {
                           if (data) {
                             entry.pages.emplace_back(page,
                                                      std::vector(data->begin(), data->end()));
                           }
                           finish_wait(entry, data.map([](Bytes) {}));
                         })(Bytes());
  }
}

void ChangeQueue::retry_call(FileCallback<void> call) {
  Call& entry = calls_.emplace_front(Call{.run = std::move(call), .pending_count = 1});
  writer_.await_retry([this, &entry](const Result<void>& result) { finish_wait(entry, result); });
}

void ChangeQueue::run_ready_calls() {
  while (!calls_.empty() && calls_.front().pending_count == 0) {
    Call call = std::move(calls_.front());
    calls_.pop_front();
    for (const auto& [page, data] : call.pages) {
      writer_.copy_inherited_pages({call.inode_id, page * kPageSize, kPageSize}, data);
    }
    call.run(call.result);
  }
}

}  // namespace ramvol
