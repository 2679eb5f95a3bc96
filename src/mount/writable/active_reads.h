// The FUSE_READ requests that a writer has not answered yet.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "fs/file_types.h"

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

  // Calls `callback` once the present reads of the selected inodes have ended.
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
