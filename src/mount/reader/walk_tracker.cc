#include "mount/reader/walk_tracker.h"

namespace ramvol {
namespace {

constexpr std::size_t kMaxTrackedWalkCount = 16384;
constexpr std::size_t kMaxTrackedLinkCount = 8;

}  // namespace

bool WalkTracker::Link::is_replaced(const FileTree& tree) const {
  if (!entry) {
    return !has_name(tree, inode_id);
  }
  const Inode* parent = tree.find_inode(entry->parent_id);
  return parent == nullptr || !has_entry(*parent, entry->name, inode_id);
}

WalkTracker::Walk& WalkTracker::find_or_add_walk(pid_t thread_id) {
  if (walks_.size() >= kMaxTrackedWalkCount) {
    absl::erase_if(walks_, [this](const auto& entry) {
      return entry.second.sequence + kMaxTrackedWalkCount / 2 < sequence_;
    });
  }
  Walk& walk = walks_[thread_id];
  walk.sequence = ++sequence_;
  return walk;
}

void WalkTracker::record_status_request(pid_t thread_id) {
  if (const auto entry = walks_.find(thread_id); entry != walks_.end()) {
    Phase& phase = entry->second.phase;
    phase = phase == Phase::kRestarting ? Phase::kRepeated
            : phase == Phase::kFailing  ? Phase::kFirstAttempt
                                        : phase;
  }
}

void WalkTracker::record_link(pid_t thread_id, InodeId link_id) {
  Walk& walk = find_or_add_walk(thread_id);
  std::erase_if(walk.links, [=](const Link& link) { return link.inode_id == link_id; });
  if (walk.links.size() == kMaxTrackedLinkCount) {
    walk.links.erase(walk.links.begin());
  }
  walk.links.push_back(walk.found_link.inode_id == link_id ? walk.found_link : Link{link_id});
}

void WalkTracker::record_lookup(pid_t thread_id, const EntryName& entry, const FileStatus& status) {
  if (S_ISLNK(status.mode)) {
    find_or_add_walk(thread_id).found_link = {status.inode_id, entry};
  }
  if (const auto walk = walks_.find(thread_id);
      walk != walks_.end() && ((!S_ISDIR(status.mode) && !S_ISLNK(status.mode)) ||
                               entry.name == walk->second.missing_name)) {
    walk->second.phase = Phase::kFirstAttempt;
  }
}

void WalkTracker::record_retry(pid_t thread_id, LogIndex log_index, std::string_view name) {
  Walk& walk = find_or_add_walk(thread_id);
  walk = {Phase::kRestarting, log_index, std::string(name), {}, walk.sequence};
}

// The threads of another pid namespace all have the id 0. A call that starts in the old tree
// returns there, and gets one retry for each change of it.
bool WalkTracker::request_retry(pid_t thread_id, const FileTree& tree, InodeId directory_id) {
  const auto entry = walks_.find(thread_id);
  Walk new_walk;
  Walk& walk = entry != walks_.end() ? entry->second : new_walk;
  if (thread_id == 0 || walk.phase == Phase::kRestarting) {
    return thread_id != 0 && !walk.missing_name.empty();
  }
  if (walk.phase != Phase::kFirstAttempt) {
    walk.phase = Phase::kFailing;
    return false;
  }
  const Inode* ancestor = tree.find_inode(view_.find_named_ancestor(tree, directory_id));
  return (ancestor != nullptr && ancestor->version > walk.retry_index &&
          view_.is_path_replaced(tree, *ancestor)) ||
         std::ranges::any_of(walk.links, [&](const Link& link) { return link.is_replaced(tree); });
}

}  // namespace ramvol
