// Keeps a writer's calls in order while one of them waits for an inherited page or inode, or for
// the space of an orphan.
//
// A replica fills the rest of a partly written page with zeros. So before a change writes part of
// an inherited page, the whole page is copied into the clone, which takes a read of its layer. The
// calls that arrive meanwhile wait: the kernel relies on the order of its requests.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>
#include <vector>

#include "fs/writer/journal_writer.h"

namespace ramvol {

// The pages that a change overwrites only in part.
struct PartialPages {
  InodeId inode_id = 0;
  absl::InlinedVector<std::uint64_t, 2> pages;
};

// Returns the inherited pages in which a change of the bytes [offset, end) of a file leaves some of
// its bytes as they are. For an inode that is not loaded, returns the first and the last page.
PartialPages find_partial_pages(const FileTree& tree, InodeId inode_id, std::uint64_t offset,
                                std::uint64_t end);

class ChangeQueue {
 public:
  ChangeQueue(VolumeChannel& channel, JournalWriter& writer) : channel_(channel), writer_(writer) {}

  // Runs `call` after the calls before it, once the clone itself stores `partial_pages` or with the
  // errno value that prevents it. That can be inside this call.
  void add_call(const PartialPages& partial_pages, FileCallback<void> call);

  // For a call that has just got EAGAIN from the writer. Runs it again, before all others.
  void retry_call(FileCallback<void> call);

  [[nodiscard]] bool is_empty() const { return calls_.empty(); }

 private:
  struct Call {
    FileCallback<void> run;
    InodeId inode_id = 0;
    std::size_t pending_count = 0;
    FileResult<void> result;
    std::vector<std::pair<std::uint64_t, std::vector<std::byte>>> pages;  // By page number.
  };

  void read_pages(Call& entry, const PartialPages& partial_pages);
  void finish_wait(Call& entry, const Result<void>& result);
  void run_ready_calls();

  VolumeChannel& channel_;
  JournalWriter& writer_;
  std::deque<Call> calls_;
};

}  // namespace ramvol
