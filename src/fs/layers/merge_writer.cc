#include "fs/layers/merge_writer.h"

#include <cstring>
#include <deque>

#include "base/error.h"
#include "base/units.h"

namespace ramvol {
namespace {

// What is read ahead of the writes.
constexpr std::size_t kMaxMergeReadCount = 1024;
constexpr std::uint64_t kMaxMergeReadBytes = 16 * kMiB;

class MergeWriter {
 public:
  MergeWriter(const MergePlan& plan, FileSystem& source, FileSystem& target,
              const MergeWaiter& wait_until)
      : plan_(plan),
        source_(source),
        target_(target),
        wait_until_(wait_until),
        targets_(plan.changes.size()) {}

  // The removals come first, because they make space. The times of a directory come last.
  Result<void> apply_changes() {
    start_reads();
    RAMVOL_RETURN_IF_ERROR(find_targets());
    for (std::size_t index = targets_.size() - 1; index > 0; --index) {
      RAMVOL_RETURN_IF_ERROR(remove_target(index));
    }
    for (std::size_t index = 1; index < targets_.size(); ++index) {
      RAMVOL_RETURN_IF_ERROR(write_target(index));
    }
    for (std::size_t index = 0; index < targets_.size(); ++index) {
      if (targets_[index].needs_attributes || plan_.changes[index].kind == Kind::kWriteDirectory) {
        RAMVOL_RETURN_IF_ERROR(copy_attributes(get_source(index), targets_[index].inode_id));
      }
    }
    return {};
  }

 private:
  using Kind = PathChange::Kind;
  using ReadData = std::optional<FileResult<std::vector<std::byte>>>;

  // What the path of a change names in the target.
  struct Target {
    InodeId inode_id = 0;  // 0: nothing.
    bool is_directory = false;
    bool is_inherited_file = false;  // It has the size and the time that the job has restored.
    bool needs_attributes = false;
  };

  [[nodiscard]] tl::unexpected<Error> make_merge_error(int error) const {
    if (error == ENOSPC) {
      return make_error(ErrorCode::kNoSpace, "the merged files exceed size={}",
                        format_size(target_.get_channel().get_info().size_bytes));
    }
    if (const Result<void> state = target_.check_failure(); !state) {
      return tl::unexpected(state.error());
    }
    const std::optional<Error>& cause =
        target_.get_last_error() ? target_.get_last_error() : source_.get_last_error();
    return cause ? tl::unexpected(*cause)
                 : make_error(ErrorCode::kSystem, "a change has failed: {}", std::strerror(error));
  }

  // Calls a method of the target. Its `tolerated_error` gives a default value.
  template <typename T = FileStatus, typename Start>
  Result<T> call_target(const Start& start, int tolerated_error = 0) {
    return wait_for_value<FileResult<T>>(wait_until_, start)
        .and_then([&](FileResult<T> result) -> Result<T> {
          if (result || result.error() == tolerated_error) {
            return std::move(result).value_or(T());
          }
          return make_merge_error(result.error());
        });
  }

  [[nodiscard]] EntryName get_entry(std::size_t index) const {
    const PathChange& change = plan_.changes[index];
    return {targets_[change.parent_index].inode_id, change.name};
  }
  [[nodiscard]] const MergedInode& get_source(std::size_t index) const {
    return plan_.inodes.at(plan_.changes[index].source_id);
  }

  // The lookups of one access miss together, so each level of paths takes few round trips.
  Result<void> find_targets() {
    constexpr std::size_t kPathsPerAccess = 256;
    const FileTree& tree = target_.get_tree();
    targets_[0] = {kRootInodeId, /*is_directory=*/true};
    for (std::size_t first = 1; first < targets_.size(); first += kPathsPerAccess) {
      const auto access = [&] {
        for (std::size_t index = first; index < std::min(first + kPathsPerAccess, targets_.size());
             ++index) {
          targets_[index] = find_target(tree, index);
        }
      };
      RAMVOL_RETURN_IF_ERROR(wait_for_access(tree, wait_until_, access));
    }
    return {};
  }

  [[nodiscard]] Target find_target(const FileTree& tree, std::size_t index) const {
    const PathChange& change = plan_.changes[index];
    const Inode* inode = targets_[change.parent_index].is_directory
                             ? resolve_entry(tree, get_entry(index)).value_or(ResolvedEntry()).inode
                             : nullptr;
    if (inode == nullptr) {
      return {};
    }
    Target target{inode->get_id(), inode->directory != nullptr};
    if (change.kind == Kind::kSetTimes) {
      const MergedInode& source = get_source(index);
      target.is_inherited_file =
          inode->attributes.mode == source.attributes.mode &&
          inode->attributes.size == source.change.inherited_size &&
          inode->attributes.modification_time == source.change.inherited_modification_time;
    }
    return target;
  }

  Result<void> remove_entry(const EntryName& entry, bool is_directory, int tolerated_error = 0) {
    return call_target(
               [&](const auto& callback) {
                 target_.remove_entry({}, entry, is_directory, callback);
               },
               tolerated_error)
        .map([](const FileStatus& /*status*/) {});
  }

  Result<void> remove_tree(const EntryName& root_entry, InodeId root_id) {
    constexpr std::size_t kEntriesPerListing = 256;
    constexpr std::uint64_t kLastDotCookie = kFirstEntryCookie - 1;
    for (std::vector<std::pair<EntryName, InodeId>> stack = {{root_entry, root_id}};
         !stack.empty();) {
      const InodeId directory_id = stack.back().second;
      const auto entries = call_target<std::vector<DirectoryEntry>>([&](const auto& callback) {
        target_.list_directory(directory_id, kLastDotCookie, kEntriesPerListing, callback);
      });
      RAMVOL_RETURN_IF_ERROR(entries);
      if (entries->empty()) {
        RAMVOL_RETURN_IF_ERROR(remove_entry(stack.back().first, /*is_directory=*/true));
        stack.pop_back();
      }
      for (const DirectoryEntry& entry : *entries) {
        if (S_ISDIR(entry.status.mode)) {
          stack.emplace_back(EntryName{directory_id, entry.name}, entry.status.inode_id);
        } else {
          RAMVOL_RETURN_IF_ERROR(remove_entry({directory_id, entry.name}, /*is_directory=*/false));
        }
      }
    }
    return {};
  }

  // Removes what the job has removed, and what is in the way of what it has written.
  Result<void> remove_target(std::size_t index) {
    const Kind kind = plan_.changes[index].kind;
    Target& target = targets_[index];
    if (target.inode_id == 0 || kind == Kind::kEnterDirectory || kind == Kind::kSetTimes) {
      return {};
    }
    if (!target.is_directory) {
      target = {};
      return kind == Kind::kRemoveDirectory
                 ? Result<void>()
                 : remove_entry(get_entry(index), /*is_directory=*/false);
    }
    if (kind == Kind::kWriteFile) {
      return remove_tree(get_entry(index), target.inode_id);
    }
    return kind == Kind::kRemoveDirectory
               ? remove_entry(get_entry(index), /*is_directory=*/true, ENOTEMPTY)
               : Result<void>();
  }

  Result<InodeId> create_inode(std::size_t index) {
    const MergedInode& source = get_source(index);
    const InodeAttributes& attributes = source.attributes;
    return call_target([&](const auto& callback) {
             target_.create_inode({attributes.uid, attributes.gid}, get_entry(index),
                                  {attributes.mode, attributes.device_number, source.link_target},
                                  callback);
           })
        .map([](const FileStatus& status) { return status.inode_id; });
  }

  Result<void> write_target(std::size_t index) {
    const Kind kind = plan_.changes[index].kind;
    Target& target = targets_[index];
    if (kind == Kind::kWriteFile) {
      return write_file(index);
    }
    if (target.is_inherited_file) {
      return change_attributes(target.inode_id, make_time_change(get_source(index).attributes));
    }
    if (target.inode_id != 0 || (kind != Kind::kKeepDirectory && kind != Kind::kWriteDirectory)) {
      return {};
    }
    return create_inode(index).map([&](InodeId inode_id) {
      target = {.inode_id = inode_id, .is_directory = true, .needs_attributes = true};
    });
  }

  Result<void> write_file(std::size_t index) {
    const InodeId source_id = plan_.changes[index].source_id;
    if (const auto link = written_ids_.find(source_id); link != written_ids_.end()) {
      return call_target([&](const auto& callback) {
               target_.link_inode({}, link->second, get_entry(index), callback);
             })
          .map([](const FileStatus& /*status*/) {});
    }
    const Result<InodeId> inode_id = create_inode(index);
    RAMVOL_RETURN_IF_ERROR(inode_id);
    written_ids_[source_id] = *inode_id;
    while (!reads_.empty() && plan_.extents[written_extent_count_].stream_id == source_id) {
      const std::shared_ptr<ReadData> data = reads_.front();
      RAMVOL_RETURN_IF_ERROR(wait_until_([&] { return data->has_value(); }));
      if (!**data) {
        return make_merge_error((*data)->error());
      }
      const Extent& extent = plan_.extents[written_extent_count_++];
      reads_.pop_front();
      reading_bytes_ -= extent.length;
      start_reads();
      RAMVOL_RETURN_IF_ERROR(call_target([&](const auto& callback) {
        target_.write_file({}, *inode_id, extent.offset, ***data, callback);
      }));
    }
    return copy_attributes(get_source(index), *inode_id);
  }

  void start_reads() {
    while (written_extent_count_ + reads_.size() < plan_.extents.size() &&
           reads_.size() < kMaxMergeReadCount && reading_bytes_ < kMaxMergeReadBytes) {
      const Extent& extent = plan_.extents[written_extent_count_ + reads_.size()];
      reading_bytes_ += extent.length;
      source_.read_file(
          {}, extent.stream_id, extent.offset, extent.length,
          [data =
               reads_.emplace_back(std::make_shared<ReadData>())](const FileResult<Bytes>& result) {
            *data = result.map([](Bytes bytes) { return std::vector(bytes.begin(), bytes.end()); });
          });
    }
  }

  static AttributeChange make_time_change(const InodeAttributes& attributes) {
    return {.access_time = {TimeChange::Kind::kExplicit, attributes.access_time},
            .modification_time = {TimeChange::Kind::kExplicit, attributes.modification_time}};
  }

  Result<void> change_attributes(InodeId inode_id, const AttributeChange& change) {
    return call_target([&](const auto& callback) {
             target_.change_attributes({}, inode_id, change, callback);
           })
        .map([](const FileStatus& /*status*/) {});
  }

  Result<void> copy_attributes(const MergedInode& source, InodeId inode_id) {
    const auto previous_values = call_target<ExtendedAttributes::Values>([&](const auto& callback) {
      target_.get_extended_attributes({}, inode_id, std::nullopt, callback);
    });
    RAMVOL_RETURN_IF_ERROR(previous_values);
    std::vector<ExtendedAttributeChange> changes;
    for (const auto& [name, value] : *previous_values) {
      changes.push_back({name});
    }
    for (const auto& [name, value] : source.extended_attributes) {
      changes.push_back({name, value});
    }
    for (const ExtendedAttributeChange& change : changes) {
      RAMVOL_RETURN_IF_ERROR(call_target([&](const auto& callback) {
        target_.change_extended_attribute({}, inode_id, change, callback);
      }));
    }
    const InodeAttributes& attributes = source.attributes;
    AttributeChange change = make_time_change(attributes);
    change.mode = attributes.mode;
    change.uid = attributes.uid;
    change.gid = attributes.gid;
    if (S_ISREG(attributes.mode) &&
        target_.get_known_status(inode_id).value().size != attributes.size) {
      change.size = attributes.size;
    }
    return change_attributes(inode_id, change);
  }

  const MergePlan& plan_;
  FileSystem& source_;
  FileSystem& target_;
  const MergeWaiter& wait_until_;
  std::vector<Target> targets_;                        // One for each change.
  absl::flat_hash_map<InodeId, InodeId> written_ids_;  // From the source's id to the target's.
  std::deque<std::shared_ptr<ReadData>> reads_;        // Of the extents after those written.
  std::size_t written_extent_count_ = 0;
  std::uint64_t reading_bytes_ = 0;
};

}  // namespace

Result<void> apply_merge_plan(const MergePlan& plan, FileSystem& source, FileSystem& target,
                              const MergeWaiter& wait_until) {
  return MergeWriter(plan, source, target, wait_until).apply_changes();
}

}  // namespace ramvol
