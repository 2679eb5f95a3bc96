#include "mount/kernel_workarounds/caller_privileges.h"

#include <linux/capability.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

#include "fuse/thread_state.h"
#include "os/thread_status.h"

namespace ramvol {
namespace {

std::vector<std::uint64_t> parse_numbers(std::istream& input) {
  return {std::istream_iterator<std::uint64_t>(input), std::istream_iterator<std::uint64_t>()};
}

std::vector<std::uint64_t> read_status_ids(pid_t thread_id, std::string_view name) {
  std::istringstream text(read_status_field(thread_id, name).value_or(""));
  return parse_numbers(text);
}

bool uses_own_credentials(const FuseRequest& request) {
  const std::vector<std::uint64_t> uids = read_status_ids(request.get_thread_id(), "Uid:");
  return !uids.empty() && uids.back() == request.get_caller().uid;
}

bool has_effective_capability(pid_t thread_id, int capability) {
  std::uint64_t mask = 0;
  std::istringstream(read_status_field(thread_id, "CapEff:").value_or("")) >> std::hex >> mask;
  return ((mask >> capability) & 1) != 0;
}

// Returns nothing for a thread with the same map as this process.
std::optional<std::vector<std::uint64_t>> read_foreign_id_map(pid_t thread_id,
                                                              std::string_view name) {
  std::ifstream file(fmt::format("/proc/{}/{}", thread_id, name));
  std::ifstream own_file(fmt::format("/proc/self/{}", name));
  const std::vector<std::uint64_t> numbers = parse_numbers(file);
  return numbers == parse_numbers(own_file) ? std::nullopt : std::optional(numbers);
}

bool is_id_mapped(pid_t thread_id, std::string_view map_name, std::uint64_t id) {
  const auto map = read_foreign_id_map(thread_id, map_name);
  for (std::size_t index = 0; map && index + 2 < map->size(); index += 3) {
    if (id - (*map)[index + 1] < (*map)[index + 2]) {
      return true;
    }
  }
  return !map;
}

bool are_file_ids_mapped(pid_t thread_id, const FileStatus& status) {
  return is_id_mapped(thread_id, "uid_map", status.uid) &&
         is_id_mapped(thread_id, "gid_map", status.gid);
}

bool has_capability_for_file(pid_t thread_id, int capability, const FileStatus& status) {
  return has_effective_capability(thread_id, capability) && are_file_ids_mapped(thread_id, status);
}

bool is_group_member(pid_t thread_id, std::uint64_t gid) {
  const std::vector<std::uint64_t> gids = read_status_ids(thread_id, "Gid:");
  return gids.empty() || gids.back() == gid ||
         std::ranges::count(read_status_ids(thread_id, "Groups:"), gid) > 0;
}

// overlayfs passes on its caller's change with its mounter's credentials, and /proc still shows the
// caller's. A copy-up must keep the mode. Returns nothing without root.
std::optional<bool> is_change_through_overlay(pid_t thread_id) {
  const std::optional<bool> is_change = has_stack_frame(thread_id, "] ovl_setattr");
  if (!is_change.value_or(false)) {
    return is_change;
  }
  return !has_stack_frame(thread_id, "] ovl_copy_up").value_or(true);
}

// A write sends this change first, but only if it must remove setgid or capabilities.
bool is_empty_change(const AttributeChange& change) {
  return !change.mode && !change.uid && !change.gid && !change.size &&
         change.access_time.kind == TimeChange::Kind::kKeep &&
         change.modification_time.kind == TimeChange::Kind::kKeep;
}

// A copy-up sets the size before the mode, and always sets the owner together with the group.
bool is_unlike_copy_up(const AttributeChange& change) {
  return is_empty_change(change) || change.size || change.uid.has_value() != change.gid.has_value();
}

// For a sender that /proc does not show. A supplementary member of the group sends the same
// request, and then loses the bit too. chown(-1, -1) and a write also send the same request, so
// that one counts only for a caller that could clear setgid with a write or chmod.
bool may_be_change_of_non_member(const Caller& caller, const FileStatus& status,
                                 const AttributeChange& change) {
  if (caller.uid == 0 || caller.gid == status.gid) {
    return false;
  }
  if (is_empty_change(change)) {
    return caller.uid == status.uid || (status.mode & S_IWOTH) != 0;
  }
  const bool removes_only_setuid =
      change.mode && ((*change.mode ^ status.mode) & ALLPERMS) == (status.mode & S_ISUID) &&
      (status.mode & S_ISUID) != 0;
  return change.size || change.uid || change.gid || removes_only_setuid;
}

}  // namespace

bool may_search_directory(const FuseRequest& request, InodeId inode_id) {
  constexpr std::uint32_t kAllSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  const FileResult<FileStatus> status = request.get_file_system().get_known_status(inode_id);
  if (!status || (status->mode & kAllSearchBits) == kAllSearchBits) {
    return true;
  }
  const Caller caller = request.get_caller();
  const pid_t thread_id = request.get_thread_id();
  std::uint32_t search_bit = S_IXUSR;
  if (caller.uid != request.get_shown_uid(*status)) {
    search_bit =
        caller.gid == status->gid || is_group_member(thread_id, status->gid) ? S_IXGRP : S_IXOTH;
  }
  if ((status->mode & search_bit) != 0 || !uses_own_credentials(request)) {
    return true;
  }
  // In another user namespace, overlayfs may act with its mounter's capabilities and the same uid.
  return are_file_ids_mapped(thread_id, *status) &&
         (read_foreign_id_map(thread_id, "uid_map") ||
          has_effective_capability(thread_id, CAP_DAC_READ_SEARCH) ||
          has_effective_capability(thread_id, CAP_DAC_OVERRIDE));
}

// overlayfs lists with its mounter's credentials, and would not copy up an omitted attribute.
bool may_list_trusted_attributes(const FuseRequest& request) {
  const pid_t thread_id = request.get_thread_id();
  return request.get_caller().uid == 0 && (!uses_own_credentials(request) ||
                                           (has_effective_capability(thread_id, CAP_SYS_ADMIN) &&
                                            !read_foreign_id_map(thread_id, "uid_map")) ||
                                           has_stack_frame(thread_id, "] ovl_").value_or(true));
}

// A write sends an empty FUSE_SETATTR first, and so does chown(-1, -1).
FileResult<AttributeChange> apply_setgid_rule(const FuseRequest& request, InodeId inode_id,
                                              AttributeChange change) {
  const FileStatus status =
      request.get_file_system().get_known_status(inode_id).value_or(FileStatus());
  const std::uint32_t mode = change.mode.value_or(status.mode);
  const bool sets_only_times =
      !change.size && (change.access_time.kind != TimeChange::Kind::kKeep ||
                       change.modification_time.kind != TimeChange::Kind::kKeep);
  const pid_t thread_id = request.get_thread_id();
  if (S_ISDIR(status.mode) || (mode & (S_ISGID | S_IXGRP)) != S_ISGID || sets_only_times) {
    return change;
  }
  if (may_be_change_of_non_member(request.get_caller(), status, change) &&
      !read_status_field(thread_id, "Gid:")) {
    change.mode = mode & ~S_ISGID;
    return change;
  }
  if (is_group_member(thread_id, status.gid) ||
      has_capability_for_file(thread_id, CAP_FSETID, status)) {
    return change;
  }
  if (request.get_caller().gid == status.gid || !uses_own_credentials(request) ||
      has_stack_frame(thread_id, "] ovl_").value_or(false)) {
    if (!is_change_through_overlay(thread_id).value_or(is_unlike_copy_up(change))) {
      return change;
    }
  } else if (request.get_caller().uid != status.uid &&
             !has_capability_for_file(thread_id, CAP_FOWNER, status) &&
             has_stack_frame(thread_id, "chown").value_or(false)) {
    return tl::unexpected(EPERM);
  }
  change.mode = mode & ~S_ISGID;
  return change;
}

}  // namespace ramvol
