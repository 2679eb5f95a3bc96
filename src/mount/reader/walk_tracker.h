// Decides when a reader makes the kernel repeat a path walk, by ESTALE in place of ENOENT.
//
// A walk takes a round trip for each component. If the writer replaces a directory or a symbolic
// link that the walk has passed, and empties the old tree, the walk finds no entry although its
// path has always existed. The kernel repeats some calls only once, and no request shows that it
// belongs to a repetition. So this follows the requests of each thread. Performs no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "mount/reader/kernel_view.h"

namespace ramvol {

class WalkTracker {
 public:
  explicit WalkTracker(const KernelView& view) : view_(view) {}

  // Each step of a walk begins with such a request.
  void record_status_request(pid_t thread_id);
  void record_link(pid_t thread_id, InodeId link_id);
  void record_lookup(pid_t thread_id, const EntryName& entry, const FileStatus& status);
  // For each reply with ESTALE. `name` is that of a lookup.
  void record_retry(pid_t thread_id, LogIndex log_index, std::string_view name = {});
  // Call it instead of a reply with ENOENT to a lookup. Returns whether that must be ESTALE.
  bool request_retry(pid_t thread_id, const FileTree& tree, InodeId directory_id);

 private:
  enum class Phase : std::uint8_t {
    kFirstAttempt,
    kRestarting,  // The kernel repeats the failed lookup before it restarts the walk.
    kRepeated,
    kFailing,  // It also repeats the lookup that ends the repeated walk.
  };

  struct Link {
    [[nodiscard]] bool is_replaced(const FileTree& tree) const;

    InodeId inode_id = 0;
    std::optional<EntryName> entry;  // Empty if another thread has sent the lookup.
  };

  struct Walk {
    Phase phase = Phase::kFirstAttempt;
    LogIndex retry_index = 0;    // Of the tree at the thread's last retry.
    std::string missing_name;    // The repeated walk ends at the latest when it finds this.
    std::vector<Link> links;     // The last ones that the thread has read since then.
    std::uint64_t sequence = 0;  // The least recently used walks are evicted.
    Link found_link;             // The last one that a lookup of the thread has returned.
  };

  Walk& find_or_add_walk(pid_t thread_id);

  const KernelView& view_;
  absl::flat_hash_map<pid_t, Walk> walks_;
  std::uint64_t sequence_ = 0;
};

}  // namespace ramvol
