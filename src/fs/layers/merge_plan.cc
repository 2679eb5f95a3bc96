#include "fs/layers/merge_plan.h"

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <ranges>

#include "base/error.h"
#include "fs/tree/queries.h"

namespace ramvol {
namespace {

// Compares the job's final tree with the inherited one, which the final tree and the log imply.
class MergePlanner {
 public:
  // Writes each of `linked_ids` under all its names. Adds the files that it writes and that have
  // several names, if the log does not say so.
  MergePlanner(const FileTree& tree, const ChangeLog& log, const MergeWaiter& wait_until,
               absl::flat_hash_set<InodeId>& linked_ids)
      : tree_(tree), log_(log), wait_until_(wait_until), linked_ids_(linked_ids) {}

  Result<MergePlan> make_plan() {
    RAMVOL_RETURN_IF_ERROR(mark_ancestors());
    RAMVOL_RETURN_IF_ERROR(add_path(/*parent_index=*/0, "", {{kRootInodeId, true}, kRootInodeId}));
    for (; !pending_directories_.empty(); pending_directories_.pop_front()) {
      const PendingDirectory directory = pending_directories_.front();
      const Result<Comparisons> comparisons = directory.inherited_id == directory.final_id
                                                  ? list_changed_names(directory.final_id)
                                                  : list_all_names(directory);
      RAMVOL_RETURN_IF_ERROR(comparisons);
      for (const auto& [name, comparison] : *comparisons) {
        RAMVOL_RETURN_IF_ERROR(add_path(directory.change_index, name, comparison));
      }
    }
    for (const PathChange& change : std::views::reverse(plan_.changes)) {
      Kind& parent_kind = plan_.changes[change.parent_index].kind;
      if (parent_kind == Kind::kEnterDirectory &&
          (change.kind == Kind::kKeepDirectory || change.kind == Kind::kWriteDirectory ||
           change.kind == Kind::kWriteFile)) {
        parent_kind = Kind::kKeepDirectory;
      }
    }
    return std::move(plan_);
  }

 private:
  using Kind = PathChange::Kind;

  // What one path named at the start and at the end of the job. An id of 0 stands for nothing.
  struct Comparison {
    ChangeLog::InheritedEntry inherited;
    InodeId final_id = 0;
  };
  using Comparisons = absl::btree_map<std::string, Comparison>;

  struct PendingDirectory {
    std::size_t change_index;
    InodeId inherited_id;
    InodeId final_id;
  };

  Result<void> access_tree(const std::function<void()>& access) {
    return wait_for_access(tree_, wait_until_, access);
  }

  Result<void> mark_ancestors() {
    absl::flat_hash_set<InodeId> marked_ids;
    std::vector<InodeId> pending_ids;
    const auto mark_inode = [&](InodeId inode_id) {
      if (marked_ids.insert(inode_id).second) {
        pending_ids.push_back(inode_id);
      }
    };
    std::ranges::for_each(std::views::keys(log_.get_changed_inodes()), mark_inode);
    std::ranges::for_each(linked_ids_, mark_inode);
    for (const auto& [directory_id, entries] : log_.get_changed_names()) {
      if (!entries.empty()) {
        mark_inode(directory_id);
      }
    }
    // The misses of one access are loaded together, so a level takes few round trips.
    constexpr std::size_t kInodesPerAccess = 256;
    for (std::size_t first = 0, end = 0; first < pending_ids.size(); first = end) {
      end = std::min(pending_ids.size(), first + kInodesPerAccess);
      std::vector<std::pair<InodeId, InodeId>> links;
      RAMVOL_RETURN_IF_ERROR(access_tree([&] {
        links.clear();
        for (const InodeId inode_id : std::span(pending_ids).subspan(first, end - first)) {
          if (const Inode* inode = tree_.find_inode(inode_id)) {
            for (const InodeId parent_id : inode->parent_ids) {
              links.emplace_back(parent_id, inode_id);
            }
          }
        }
      }));
      for (const auto& [parent_id, inode_id] : links) {
        MarkedChildren& children = marked_children_[parent_id];
        children.inode_ids.insert(inode_id);
        ++children.name_count;
        mark_inode(parent_id);
      }
    }
    return {};
  }

  // Calls visit(name, inode_id) for the final entries of the directory, until it returns false.
  template <typename Visit>
  Result<void> scan_directory(InodeId directory_id, const Visit& visit) {
    constexpr std::size_t kEntriesPerAccess = 512;
    std::vector<std::pair<std::string, Directory::Entry>> entries;
    for (std::uint64_t end_cookie = UINT64_MAX;; end_cookie = entries.back().second.cookie) {
      RAMVOL_RETURN_IF_ERROR(access_tree([&] {
        entries.clear();
        if (const Inode* directory = tree_.find_inode(directory_id)) {
          tree_.visit_entries(*directory, end_cookie,
                              [&](std::string_view name, const auto& entry) {
                                entries.emplace_back(name, entry);
                                return entries.size() < kEntriesPerAccess;
                              });
        }
      }));
      for (const auto& [name, entry] : entries) {
        if (!visit(name, entry.inode_id)) {
          return {};
        }
      }
      if (entries.size() < kEntriesPerAccess) {
        return {};
      }
    }
  }

  // Calls `visit` with each logged name of the directory and what it has inherited.
  template <typename Visit>
  Result<void> visit_logged_names(InodeId directory_id, const Visit& visit) {
    if (const auto names = log_.get_changed_names().find(directory_id);
        names != log_.get_changed_names().end()) {
      for (const auto& [name, inherited] : names->second) {
        RAMVOL_RETURN_IF_ERROR(visit(name, inherited));
      }
    }
    return {};
  }

  // For a directory that still has its inherited path. The index cannot map an inode to its name,
  // so the names of the changed inodes need a scan.
  Result<Comparisons> list_changed_names(InodeId directory_id) {
    Comparisons comparisons;
    MarkedChildren children = std::move(marked_children_[directory_id]);
    RAMVOL_RETURN_IF_ERROR(
        visit_logged_names(directory_id, [&](const std::string& name, const auto& inherited) {
          Comparison& comparison = comparisons[name] = {inherited};
          return access_tree([&] {
                   const Inode* directory = tree_.find_inode(directory_id);
                   const auto entry =
                       directory != nullptr ? tree_.find_entry(*directory, name) : std::nullopt;
                   comparison.final_id = entry ? entry->inode_id : 0;
                 })
              .map([&] { children.name_count -= children.inode_ids.count(comparison.final_id); });
        }));
    if (children.name_count > 0) {
      RAMVOL_RETURN_IF_ERROR(
          scan_directory(directory_id, [&](const std::string& name, InodeId inode_id) {
            if (children.inode_ids.contains(inode_id) &&
                comparisons.try_emplace(name, Comparison{{inode_id}, inode_id}).second) {
              --children.name_count;
            }
            return children.name_count > 0;
          }));
    }
    return comparisons;
  }

  // For a path whose directory was created, removed or moved.
  Result<Comparisons> list_all_names(const PendingDirectory& directory) {
    Comparisons comparisons;
    if (directory.inherited_id != 0) {
      RAMVOL_RETURN_IF_ERROR(
          scan_directory(directory.inherited_id, [&](const std::string& name, InodeId inode_id) {
            comparisons[name].inherited.inode_id = inode_id;
            return true;
          }));
      for (auto& [name, comparison] : comparisons) {
        RAMVOL_RETURN_IF_ERROR(access_tree([this, &entry = comparison.inherited] {
          const Inode* inode = tree_.find_inode(entry.inode_id);
          entry.is_directory = inode != nullptr && inode->directory;
        }));
      }
      RAMVOL_RETURN_IF_ERROR(visit_logged_names(
          directory.inherited_id, [&](const std::string& name, const auto& inherited) {
            comparisons[name].inherited = inherited;
            return Result<void>();
          }));
    }
    if (directory.final_id != 0) {
      RAMVOL_RETURN_IF_ERROR(
          scan_directory(directory.final_id, [&](const std::string& name, InodeId inode_id) {
            comparisons[name].final_id = inode_id;
            return true;
          }));
    }
    return comparisons;
  }

  Result<void> load_inode(InodeId inode_id, MergedInode& copy, PageSet& pages,
                          std::size_t& name_count) {
    bool exists = false;
    RAMVOL_RETURN_IF_ERROR(access_tree([&] {
      const Inode* inode = tree_.find_inode(inode_id);
      if (exists = inode != nullptr; exists) {
        copy = {inode->attributes, std::string(inode->get_link_target()),
                copy_extended_attributes(tree_, inode_id, std::nullopt).value()};
        pages = inode->pages;
        name_count = inode->parent_ids.size();
      }
    }));
    if (!exists || copy.attributes.is_incomplete()) {
      return make_error(ErrorCode::kSystem, "inode_id={} of the job's clone is {}", inode_id,
                        exists ? "incomplete" : "missing");
    }
    return {};
  }

  void add_extents(const InodeAttributes& attributes, const PageSet& pages) {
    for (const auto& [end_page, start] : pages.get_ranges()) {
      const std::uint64_t end = std::min(end_page * kPageSize, attributes.size);
      for (std::uint64_t offset = start.first * kPageSize; offset < end;
           offset += kMaxTransferBytes) {
        plan_.extents.push_back({attributes.inode_id, offset,
                                 std::min<std::uint64_t>(end - offset, kMaxTransferBytes)});
      }
    }
  }

  Result<void> add_path(std::size_t parent_index, const std::string& name,
                        const Comparison& comparison) {
    const auto& [inherited, final_id] = comparison;
    const std::size_t change_index = plan_.changes.size();
    if (final_id == 0) {
      if (inherited.inode_id != 0) {
        plan_.changes.push_back(
            {inherited.is_directory ? Kind::kRemoveDirectory : Kind::kRemoveFile, parent_index,
             name});
      }
      if (inherited.is_directory) {
        pending_directories_.push_back({change_index, inherited.inode_id, 0});
      }
      return {};
    }
    MergedInode inode;
    PageSet pages;
    std::size_t name_count = 0;
    RAMVOL_RETURN_IF_ERROR(load_inode(final_id, inode, pages, name_count));
    const auto change = log_.get_changed_inodes().find(final_id);
    const bool is_logged = change != log_.get_changed_inodes().end();
    inode.change = is_logged ? change->second : ChangeLog::InodeChange();
    const bool is_same = final_id == inherited.inode_id;
    const bool is_written =
        !is_same || inode.change.has_new_contents || linked_ids_.contains(final_id);
    if (is_written && name_count > 1 && !inode.change.has_new_contents &&
        log_.is_inherited(final_id)) {
      linked_ids_.insert(final_id);
    }
    Kind kind = is_written ? Kind::kWriteFile : Kind::kSetTimes;
    if (S_ISDIR(inode.attributes.mode)) {
      kind = is_written ? Kind::kWriteDirectory : Kind::kEnterDirectory;
      pending_directories_.push_back(
          {change_index, is_same || inherited.is_directory ? inherited.inode_id : 0, final_id});
    } else if (!is_written && !is_logged) {
      return {};
    } else if (is_written && written_ids_.insert(final_id).second) {
      add_extents(inode.attributes, pages);
    }
    plan_.changes.push_back({kind, parent_index, name, final_id});
    plan_.inodes.try_emplace(final_id, std::move(inode));
    return {};
  }

  // The entries of one directory that have changed, or have a change below them.
  struct MarkedChildren {
    absl::flat_hash_set<InodeId> inode_ids;
    std::size_t name_count = 0;
  };

  const FileTree& tree_;
  const ChangeLog& log_;
  const MergeWaiter& wait_until_;
  absl::flat_hash_set<InodeId>& linked_ids_;
  absl::flat_hash_map<InodeId, MarkedChildren> marked_children_;
  absl::flat_hash_set<InodeId> written_ids_;
  std::deque<PendingDirectory> pending_directories_;
  MergePlan plan_;
};

}  // namespace

Result<MergePlan> plan_merge(const FileTree& tree, const ChangeLog& log,
                             const MergeWaiter& wait_until) {
  // A file in a moved directory can have another name outside, which only a second plan includes.
  absl::flat_hash_set<InodeId> linked_ids;
  Result<MergePlan> plan = MergePlanner(tree, log, wait_until, linked_ids).make_plan();
  return plan && !linked_ids.empty() ? MergePlanner(tree, log, wait_until, linked_ids).make_plan()
                                     : std::move(plan);
}

}  // namespace ramvol
