// The FUSE_READ requests that a writer has not answered yet.
//
// The kernel's readahead keeps its file open after the last close. An unlinked file that is open
// keeps its space, so the removal of a name returns, and a change of another file's data begins,
// only once those requests are answered. The kernel has then queued FUSE_RELEASE, ahead of the
// caller's next request.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <vector>

#include "fs/tree/file_tree.h"

namespace ramvol {

class ActiveReads {
 public:
  // Returns the id for end_read(), which must follow the reply.
  std::uint64_t begin_read(InodeId inode_id) {
    reads_.emplace(++last_read_id_, Read{inode_id});
    return last_read_id_;
  }

  void end_read(std::uint64_t read_id) {
    const auto read = reads_.extract(read_id);
    for (const std::shared_ptr<Waiter>& waiter : read.mapped().waiters) {
      if (--waiter->read_count == 0) {
        waiter->callback();
      }
    }
  }

  [[nodiscard]] bool has_orphan_reads(const FileTree& tree, InodeId excluded_id) const {
    return std::ranges::any_of(reads_, [&](const auto& entry) {
      return entry.second.inode_id != excluded_id &&
             tree.get_orphan_ids().contains(entry.second.inode_id);
    });
  }

  // Calls `callback` once the present reads of the orphans of `tree` have ended.
  void await_orphan_reads(const FileTree& tree, std::function<void()> callback,
                          InodeId excluded_id = 0) {
    await_reads([&](InodeId id) { return id != excluded_id && tree.get_orphan_ids().contains(id); },
                std::move(callback));
  }

  void await_reads(const std::function<bool(InodeId)>& is_awaited, std::function<void()> callback) {
    if (reads_.empty()) {
      callback();
      return;
    }
    const auto waiter = std::make_shared<Waiter>(Waiter{std::move(callback)});
    for (auto& [read_id, read] : reads_) {
      if (is_awaited(read.inode_id)) {
        ++waiter->read_count;
        read.waiters.push_back(waiter);
      }
    }
    if (waiter->read_count == 0) {
      waiter->callback();
    }
  }

 private:
  struct Waiter {
    std::function<void()> callback;
    std::size_t read_count = 0;
  };

  struct Read {
    InodeId inode_id;
    std::vector<std::shared_ptr<Waiter>> waiters;
  };

  absl::btree_map<std::uint64_t, Read> reads_;
  std::uint64_t last_read_id_ = 0;
};

}  // namespace ramvol
