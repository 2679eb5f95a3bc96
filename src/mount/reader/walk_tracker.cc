#include "mount/reader/walk_tracker.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include "base/error.h"

namespace ramvol {
namespace {

// An inspection of a thread takes about 20 us, so it saves nothing on a faster network.
constexpr Duration kMinSharedConfirmationDuration = 150us;
// It only bounds memory, and the registration of a file that is not opened after all.
constexpr Duration kWalkTimeout = 1s;
constexpr std::size_t kMaxWalkedPathBytes = 1024;

// Returns an empty string if the path is unreadable or too long. A read ends at the first buffer
// that is not mapped, so the first one ends with its page.
std::string read_walked_path(pid_t thread_id, std::uint64_t address) {
  std::array<char, kMaxWalkedPathBytes> buffer;
  const std::size_t first_bytes = std::min(kPageSize - address % kPageSize, buffer.size());
  const iovec destination{buffer.data(), buffer.size()};
  const std::array sources = {
      iovec{std::bit_cast<void*>(address), first_bytes},
      iovec{std::bit_cast<void*>(address + first_bytes), buffer.size() - first_bytes}};
  for (std::size_t count = 1; count <= sources.size(); ++count) {
    const ssize_t length = process_vm_readv(thread_id, &destination, 1, sources.data(), count, 0);
    const std::string_view text(buffer.data(), std::max<ssize_t>(length, 0));
    if (const std::size_t end = text.find('\0'); end != text.npos) {
      return std::string(text.substr(0, end));
    }
  }
  return {};
}

// It is conservative, because the request has neither the groups nor the capabilities.
bool may_search(const Inode& directory, uid_t uid) {
  const std::uint32_t required_bits = directory.attributes.uid == uid ? S_IXUSR : S_IXGRP | S_IXOTH;
  return (directory.attributes.mode & required_bits) == required_bits;
}

}  // namespace

std::optional<WalkTracker::PathCall> WalkTracker::read_path_call(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call ||
      (call->number != SYS_openat && call->number != SYS_newfstatat && call->number != SYS_statx)) {
    return std::nullopt;
  }
  PathCall result{call->number, call->arguments, static_cast<int>(call->arguments[0]),
                  read_walked_path(thread_id, call->arguments[1]), call->number == SYS_openat};
  return result.path.empty() ? std::nullopt : std::optional(std::move(result));
}

// With AT_STATX_DONT_SYNC the kernel sends no request.
InodeId WalkTracker::find_start_directory(pid_t thread_id, const PathCall& call) const {
  const std::string link = call.directory == AT_FDCWD
                               ? fmt::format("/proc/{}/cwd", thread_id)
                               : fmt::format("/proc/{}/fd/{}", thread_id, call.directory);
  struct statx status{};
  const bool is_in_mount =
      !call.path.starts_with('/') &&
      statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0 &&
      makedev(status.stx_dev_major, status.stx_dev_minor) == device_;
  return is_in_mount ? status.stx_ino : 0;
}

// A path that starts outside the mount enters it at an unknown component, so the longest suffix
// that the tree has is only a guess. A guess never predicts the directory with which the next call
// would begin.
std::deque<InodeId> WalkTracker::predict_requests(const Thread& thread, const Walk& walk,
                                                  InodeId inode_id) const {
  const FileTree& tree = file_system_.get_tree();
  const std::vector<absl::string_view> names =
      absl::StrSplit(walk.call.path, '/', absl::SkipEmpty());
  std::deque<InodeId> longest_ids;
  if (std::ranges::find(names, "..") != names.end()) {
    return longest_ids;
  }
  const bool is_at_start = walk.start_id == inode_id;
  for (std::size_t first = 0; first < (is_at_start ? 1 : names.size()); ++first) {
    std::deque<InodeId> inode_ids;
    const Inode* inode = tree.find_inode(inode_id);
    for (std::size_t index = first; index < names.size() && inode != nullptr && inode->directory &&
                                    may_search(*inode, thread.uid);
         ++index) {
      const std::string_view name(names[index].data(), names[index].size());
      const Directory::Entry* entry = inode->directory->find_entry(name);
      const bool is_repeated = name == "." && is_at_start && index + 1 < names.size();
      inode = is_repeated ? inode : entry != nullptr ? tree.find_inode(entry->inode_id) : nullptr;
      if (inode != nullptr && inode->get_id() == walk.start_id && !is_repeated) {
        break;
      }
      if (inode != nullptr && (inode->directory || inode->is_regular_file())) {
        inode_ids.push_back(inode->get_id());
      }
    }
    if (inode_ids.size() > longest_ids.size()) {
      longest_ids = std::move(inode_ids);
    }
  }
  return longest_ids;
}

bool WalkTracker::needs_registration(InodeId inode_id) const {
  return inode_id != kRootInodeId && view_.has_directory(inode_id) &&
         !session_.is_confirmed(inode_id, InodeRegistration::kIsDirectory);
}

void WalkTracker::confirm_inode(const Thread& thread, InodeId inode_id,
                                FileCallback<const FileTree*> callback) {
  TreeLease& lease = file_system_.get_lease();
  const auto walk = walks_.find(thread.thread_id);
  const bool is_predicted = walk != walks_.end() && !walk->second.inode_ids.empty() &&
                            walk->second.inode_ids.front() == inode_id;
  std::optional<PathCall> call;
  if (!lease.covers_inode(inode_id) && !file_system_.is_sealed() &&
      confirmation_duration_ >= kMinSharedConfirmationDuration &&
      (is_predicted || view_.has_directory(inode_id))) {
    call = read_path_call(thread.thread_id);
  }
  if (is_predicted && call == walk->second.call) {
    walk->second.inode_ids.pop_front();
    needs_registration(inode_id) ? confirm_alone(inode_id, std::move(callback))
                                 : file_system_.get_known_tree(std::move(callback));
    return;
  }
  end_walk(thread.thread_id);
  if (!call) {
    confirm_alone(inode_id, std::move(callback));
  } else if (call->is_open && view_.has_directory(inode_id) &&
             lease.covers_subdirectories(inode_id) && !needs_registration(inode_id)) {
    file_system_.get_known_tree(std::move(callback));
  } else {
    start_walk(thread, std::move(*call), inode_id, std::move(callback));
  }
}

// A directory becomes a working directory only after such a request, so that registers it.
void WalkTracker::confirm_alone(InodeId inode_id, FileCallback<const FileTree*> callback) {
  if (!file_system_.get_lease().covers_inode(inode_id)) {
    callback = [this, start_time = get_time(),
                callback = std::move(callback)](const FileResult<const FileTree*>& tree) {
      constexpr int kSampleCount = 8;
      confirmation_duration_ +=
          (std::min<Duration>(get_time() - start_time, 1ms) - confirmation_duration_) /
          kSampleCount;
      callback(tree);
    };
  }
  if (inode_id != kRootInodeId && view_.has_directory(inode_id)) {
    session_.confirm_directory(inode_id, std::move(callback));
  } else {
    file_system_.confirm_inode(inode_id, std::move(callback));
  }
}

// The poll that registers the file of an open also confirms the tree, so FUSE_OPEN needs none.
void WalkTracker::start_walk(const Thread& thread, PathCall call, InodeId inode_id,
                             FileCallback<const FileTree*> callback) {
  Walk& walk = walks_[thread.thread_id];
  walk.start_id = find_start_directory(thread.thread_id, call);
  walk.call = std::move(call);
  walk.expiry_time = get_time() + kWalkTimeout;
  cleanup_time_ = std::min(cleanup_time_, walk.expiry_time);
  const std::deque<InodeId> inode_ids =
      walk.call.is_open && file_system_.is_tree_current() && !file_system_.is_tree_leased()
          ? predict_requests(thread, walk, inode_id)
          : std::deque<InodeId>();
  auto handle_tree = [=, this, callback = std::move(callback)](const auto& tree) {
    if (const auto entry = walks_.find(thread.thread_id); tree && entry != walks_.end()) {
      entry->second.inode_ids = predict_requests(thread, entry->second, inode_id);
    }
    callback(tree);
  };
  if (inode_ids.empty() || !file_system_.get_tree().get_inode(inode_ids.back()).is_regular_file() ||
      session_.is_confirmed(inode_ids.back(), InodeRegistration::kIsOpen)) {
    confirm_alone(inode_id, std::move(handle_tree));
    return;
  }
  walk.registered_file_id = inode_ids.back();
  session_.add_registration(walk.registered_file_id, InodeRegistration::kIsOpen);
  if (needs_registration(inode_id)) {
    session_.add_registration(inode_id, InodeRegistration::kIsDirectory);
  }
  session_.confirm_by_poll(std::move(handle_tree));
}

void WalkTracker::end_walk(pid_t thread_id) {
  if (const auto node = walks_.extract(thread_id);
      node && node.mapped().registered_file_id != 0 &&
      !view_.is_open(node.mapped().registered_file_id)) {
    session_.remove_registration(node.mapped().registered_file_id, InodeRegistration::kIsOpen);
  }
}

Time WalkTracker::poll() {
  if (cleanup_time_ != kNever && get_time() >= cleanup_time_) {
    std::vector<pid_t> expired_ids;
    for (const auto& [thread_id, walk] : walks_) {
      if (get_time() >= walk.expiry_time) {
        expired_ids.push_back(thread_id);
      }
    }
    for (const pid_t thread_id : expired_ids) {
      end_walk(thread_id);
    }
    cleanup_time_ = walks_.empty() ? kNever : get_time() + kWalkTimeout;
  }
  return cleanup_time_;
}

}  // namespace ramvol
