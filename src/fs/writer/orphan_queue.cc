#include "fs/writer/orphan_queue.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace ramvol {

// The age continues from the unlink, or a series of short jobs would never end a grace period. It
// is measured on the volume's clock, because the wall clocks of two writers may differ.
OrphanQueue::OrphanQueue(const FileTree& tree, const FileSystemOptions& options,
                         OrphanReaders& readers, Duration volume_time)
    : tree_(tree), options_(options), readers_(readers) {
  constexpr Duration kMaxAge = std::chrono::years(10);
  const Time grace_end_time = options_.get_time() + options_.orphan_grace_period;
  for (const InodeId inode_id : tree_.get_orphan_ids()) {
    if (tree_.get_inode(inode_id).is_unnamed()) {
      add_unnamed_file(inode_id);
      continue;
    }
    const Duration unlink_time =
        std::clamp(tree_.get_inode(inode_id).unlink_time, volume_time - kMaxAge, volume_time);
    readers_.add_orphan(inode_id);
    recent_orphans_.emplace(grace_end_time - (volume_time - unlink_time), inode_id);
  }
}

void OrphanQueue::add_orphan(InodeId inode_id, bool is_private) {
  const AgeKey key(options_.get_time() + options_.orphan_grace_period, inode_id);
  recent_orphans_.insert(key);
  if (is_private) {
    private_orphans_.push_back(key);
  } else {
    readers_.add_orphan(inode_id);
  }
}

void OrphanQueue::add_unnamed_file(InodeId inode_id) {
  unnamed_ids_.insert(inode_id);
  unchecked_unnamed_ids_.insert(inode_id);
}

void OrphanQueue::remove_unnamed_file(InodeId inode_id) {
  unnamed_ids_.erase(inode_id);
  unchecked_unnamed_ids_.erase(inode_id);
}

void OrphanQueue::record_use_change(InodeId inode_id) {
  if (unnamed_ids_.contains(inode_id)) {
    unchecked_unnamed_ids_.insert(inode_id);
  } else if (const auto entry = used_grace_end_times_.extract(inode_id)) {
    recent_orphans_.emplace(entry.mapped(), inode_id);
  }
}

std::optional<InodeId> OrphanQueue::take_unnamed_file(InodeId excluded_id) {
  for (auto entry = unchecked_unnamed_ids_.begin(); entry != unchecked_unnamed_ids_.end();) {
    const InodeId inode_id = *entry;
    if (inode_id == excluded_id) {
      ++entry;
    } else if (is_in_use(inode_id)) {
      entry = unchecked_unnamed_ids_.erase(entry);
    } else {
      remove_unnamed_file(inode_id);
      return inode_id;
    }
  }
  return std::nullopt;
}

std::optional<InodeId> OrphanQueue::take_private_orphan() {
  while (!private_orphans_.empty()) {
    const AgeKey key = private_orphans_.back();
    private_orphans_.pop_back();
    if (options_.get_inode_use(key.second) == InodeUse::kUnused && recent_orphans_.erase(key) > 0) {
      return key.second;
    }
  }
  return take_unnamed_file();
}

bool OrphanQueue::is_in_use(InodeId inode_id) const {
  return options_.get_inode_use(inode_id) != InodeUse::kUnused;
}

std::optional<InodeId> OrphanQueue::take_oldest_orphan(InodeId excluded_id) {
  std::optional<InodeId> inode_id = take_unnamed_file(excluded_id);
  if (inode_id) {
    return inode_id;
  }
  const auto is_deletable = [&](InodeId id) {
    return id != excluded_id && readers_.get_use(id) == ReaderUse::kUnused;
  };
  const auto old = std::ranges::find_if(
      old_page_counts_, [&](const auto& entry) { return is_deletable(entry.first.second); });
  if (old != old_page_counts_.end()) {
    inode_id = old->first.second;
    old_orphans_by_size_.erase({old->second, old->first});
    old_page_counts_.erase(old);
    return inode_id;
  }
  // The search ends at the first unchecked orphan, since those after it are younger.
  for (auto key = recent_orphans_.begin();
       key != recent_orphans_.end() && readers_.get_use(key->second) != ReaderUse::kUnchecked;) {
    if (is_in_use(key->second)) {
      used_grace_end_times_.emplace(key->second, key->first);
      key = recent_orphans_.erase(key);
    } else if (is_deletable(key->second)) {
      inode_id = key->second;
      recent_orphans_.erase(key);
      break;
    } else {
      ++key;
    }
  }
  return inode_id;
}

std::optional<InodeId> OrphanQueue::take_revocable_orphan(InodeId excluded_id) {
  for (const auto& [key, page_count] : std::exchange(old_page_counts_, {})) {
    recent_orphans_.insert(key);
  }
  old_orphans_by_size_.clear();
  for (const ReaderUse use : {ReaderUse::kUnknown, ReaderUse::kRevocable}) {
    for (const AgeKey& key : recent_orphans_ | std::views::reverse) {
      if (const InodeId inode_id = key.second;
          inode_id != excluded_id && !is_in_use(inode_id) && readers_.get_use(inode_id) == use) {
        recent_orphans_.erase(AgeKey(key));
        return inode_id;
      }
    }
  }
  return std::nullopt;
}

std::vector<InodeId> OrphanQueue::take_closed_orphans(bool keeps_recent_orphans) {
  std::vector<InodeId> inode_ids;
  std::ranges::copy_if(unnamed_ids_, std::back_inserter(inode_ids),
                       [&](InodeId id) { return options_.get_inode_use(id) != InodeUse::kOpen; });
  for (const InodeId inode_id : inode_ids) {
    remove_unnamed_file(inode_id);
  }
  for (const auto& [key, page_count] : std::exchange(old_page_counts_, {})) {
    inode_ids.push_back(key.second);
  }
  old_orphans_by_size_.clear();
  for (const auto& [inode_id, end_time] : std::exchange(used_grace_end_times_, {})) {
    recent_orphans_.emplace(end_time, inode_id);
  }
  const Time max_end_time = keeps_recent_orphans ? options_.get_time() : kNever;
  absl::erase_if(recent_orphans_, [&](const AgeKey& key) {
    if (key.first > max_end_time || options_.get_inode_use(key.second) == InodeUse::kOpen) {
      return false;
    }
    inode_ids.push_back(key.second);
    return true;
  });
  return inode_ids;
}

Time OrphanQueue::get_excess_time() const {
  return old_page_counts_.size() + recent_orphans_.size() > options_.max_old_orphan_count
             ? recent_orphans_.begin()->first
             : kNever;
}

std::optional<InodeId> OrphanQueue::take_excess_orphan() {
  const AgeKey key = *recent_orphans_.begin();
  recent_orphans_.erase(recent_orphans_.begin());
  if (is_in_use(key.second) || readers_.get_use(key.second) != ReaderUse::kUnused) {
    recent_orphans_.emplace(options_.get_time() + options_.orphan_grace_period, key.second);
    return std::nullopt;
  }
  const std::uint64_t page_count = tree_.get_inode(key.second).pages.get_page_count();
  old_page_counts_.emplace(key, page_count);
  old_orphans_by_size_.emplace(page_count, key);
  if (old_page_counts_.size() <= options_.max_old_orphan_count) {
    return std::nullopt;
  }
  const AgeKey smallest = old_orphans_by_size_.begin()->second;
  old_orphans_by_size_.erase(old_orphans_by_size_.begin());
  old_page_counts_.erase(smallest);
  return smallest.second;
}

}  // namespace ramvol
