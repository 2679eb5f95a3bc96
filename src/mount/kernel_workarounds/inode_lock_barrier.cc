#include "mount/kernel_workarounds/inode_lock_barrier.h"

#include <linux/fuse.h>

#include <algorithm>
#include <utility>

#include "mount/writer/writer_mount.h"

namespace ramvol {
namespace {

// Most capability queries precede a write(), whose request makes the probe needless.
constexpr Duration kLockProbeDelay = 200us;
// A thread that has suspended write-backs resumes them as soon as it runs after the last reply. So
// any later holder of the lock waits for something else, such as the lock of a held change.
constexpr Duration kResumptionTimeout = 2s;
// Exceeds the time for which a truncation can wait for a failover.
constexpr Duration kSuspensionTimeout = 12s;

// The kernel terminates each name.
std::string_view load_name(Bytes bytes) { return reinterpret_cast<const char*>(bytes.data()); }

// Includes each regular file whose lock the sender of a change holds.
std::vector<InodeId> list_locked_inodes(const FileTree& tree, const fuse_in_header& header,
                                        Bytes body) {
  std::vector<InodeId> inode_ids = {header.nodeid};
  const auto add_entry = [&](InodeId parent_id, std::string_view name) {
    if (const auto inode = look_up_inode(tree, {parent_id, std::string(name)})) {
      inode_ids.push_back((*inode)->get_id());
    }
  };
  if (header.opcode == FUSE_LINK) {
    inode_ids.push_back(load_record<fuse_link_in>(body).oldnodeid);
  } else if (header.opcode == FUSE_UNLINK) {
    add_entry(header.nodeid, load_name(body));
  } else if (header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2) {
    const Bytes names = body.subspan(header.opcode == FUSE_RENAME ? sizeof(fuse_rename_in)
                                                                  : sizeof(fuse_rename2_in));
    add_entry(header.nodeid, load_name(names));
    add_entry(load_record<fuse_rename_in>(body).newdir,
              load_name(names.subspan(load_name(names).size() + 1)));
  }
  return inode_ids;
}

}  // namespace

bool InodeLockBarrier::hold_request(Bytes request) {
  const auto header = load_record<fuse_in_header>(request);
  const Bytes body = request.subspan(sizeof(header));
  if (!is_stopped_ && mount_.kernel_inodes.get_mapped_inode_count() > 0) {
    if (is_write_back_request(header, body)) {
      record_activity(header);
    } else if (header.opcode == FUSE_GETXATTR &&
               mount_.kernel_inodes.get_inode(header.nodeid).is_mapped() &&
               load_name(body.subspan(sizeof(fuse_getxattr_in))) == "security.capability") {
      if (header.pid != 0) {
        take_capability_query(header);
      }
      queries_.push_back({header.pid, header.nodeid, header.unique, loop_.get_time()});
    } else if (changes_or_acknowledges(header.opcode) && hold_change(header, request)) {
      return true;
    }
  }
  return mount_.write_back_barrier->hold_request(request);
}

// A change waits for another held one only if that is a truncation which began earlier, so they
// form no cycle. No store that a later truncation is holding can precede an earlier one.
bool InodeLockBarrier::hold_change(const fuse_in_header& header, Bytes request) {
  const Bytes body = request.subspan(sizeof(header));
  Change change{.request_id = header.unique,
                .locked_ids = list_locked_inodes(mount_.file_system->get_tree(), header, body),
                .arrival_time = loop_.get_time()};
  const std::uint64_t start_id =
      header.opcode == FUSE_REMOVEXATTR ? header.unique : take_capability_query(header);
  change.awaited_ids = list_suspendable_inodes();
  for (const InodeId inode_id : change.locked_ids) {
    std::erase(change.awaited_ids, inode_id);
    if (const auto entry = activities_.find(inode_id);
        entry != activities_.end() && entry->second.unanswered_count == 0) {
      activities_.erase(entry);
    }
  }
  if (header.opcode == FUSE_SETATTR &&
      (load_record<fuse_setattr_in>(body).valid & FATTR_SIZE) != 0) {
    change.truncation_start_id = start_id;
    record_activity(header);
  }
  const auto apply_locks = [](const Change& holder, Change& waiter) {
    if (holder.truncation_start_id >= waiter.truncation_start_id) {
      for (const InodeId inode_id : holder.locked_ids) {
        std::erase(waiter.awaited_ids, inode_id);
      }
    }
  };
  for (Change& held_change : held_changes_) {
    apply_locks(change, held_change);
    apply_locks(held_change, change);
  }
  if (change.awaited_ids.empty() ||
      mount_.probes->find_probe(static_cast<pid_t>(header.pid)) != nullptr) {
    return false;
  }
  change.request.assign(request.begin(), request.end());
  held_changes_.push_back(std::move(change));
  return true;
}

// All threads outside the mount's PID namespace have the id 0.
std::uint64_t InodeLockBarrier::take_capability_query(const fuse_in_header& header) {
  const auto query = std::ranges::find_if(queries_, [&](const CapabilityQuery& candidate) {
    return candidate.thread_id == header.pid &&
           (header.pid != 0 || candidate.inode_id == header.nodeid);
  });
  if (query == queries_.end()) {
    return header.unique;
  }
  const std::uint64_t request_id = query->request_id;
  queries_.erase(query);
  return request_id;
}

void InodeLockBarrier::record_activity(const fuse_in_header& header) {
  ++activities_[header.nodeid].unanswered_count;
  inode_ids_by_request_[header.unique] = header.nodeid;
}

void InodeLockBarrier::record_reply(std::uint64_t request_id) {
  if (const auto entry = inode_ids_by_request_.extract(request_id)) {
    Activity& activity = activities_.at(entry.mapped());
    --activity.unanswered_count;
    activity.last_reply_time = loop_.get_time();
  }
  mount_.write_back_barrier->record_reply(request_id);
}

// A truncation whose thread was killed leaves only its query.
std::vector<InodeId> InodeLockBarrier::list_suspendable_inodes() {
  const Time expired_time = loop_.get_time() - kSuspensionTimeout;
  std::erase_if(queries_, [&](const CapabilityQuery& query) { return query.time < expired_time; });
  absl::erase_if(activities_, [&](const auto& entry) {
    return entry.second.unanswered_count == 0 && entry.second.last_reply_time < expired_time;
  });
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(queries_.size() + activities_.size());
  for (const CapabilityQuery& query : queries_) {
    inode_ids.push_back(query.inode_id);
  }
  for (const auto& [inode_id, activity] : activities_) {
    inode_ids.push_back(inode_id);
  }
  remove_unmapped_inodes(inode_ids);
  return inode_ids;
}

// A file's FUSE_RELEASE follows its write-backs.
void InodeLockBarrier::remove_unmapped_inodes(std::vector<InodeId>& inode_ids) const {
  std::erase_if(inode_ids,
                [this](InodeId id) { return !mount_.kernel_inodes.get_inode(id).is_mapped(); });
}

Time InodeLockBarrier::get_deadline(const Change& change) const {
  Time last_time = change.arrival_time;
  for (const InodeId inode_id : change.awaited_ids) {
    if (const auto entry = activities_.find(inode_id); entry != activities_.end()) {
      const auto& [unanswered_count, reply_time] = entry->second;
      last_time = std::max(last_time, unanswered_count > 0 ? loop_.get_time() : reply_time);
    }
  }
  return std::min(last_time + kResumptionTimeout, change.arrival_time + kSuspensionTimeout);
}

// The probe's FUSE_SETATTR ends the waits. EPERM comes in its place, once it has the lock.
void InodeLockBarrier::submit_probe(InodeId inode_id) {
  if (!probed_ids_.insert(inode_id).second) {
    return;
  }
  mount_.file_probes->lock_inode(
      inode_id, [this, inode_id, last_id = held_changes_.back().request_id](int /*error*/) {
        probed_ids_.erase(inode_id);
        for (Change& change : held_changes_) {
          if (change.request_id <= last_id) {
            std::erase(change.awaited_ids, inode_id);
          }
        }
        loop_.request_poll();
      });
}

Time InodeLockBarrier::poll() {
  Time next_time = kNever;
  for (auto change = held_changes_.begin(); change != held_changes_.end();) {
    remove_unmapped_inodes(change->awaited_ids);
    if (change->awaited_ids.empty() || loop_.get_time() >= get_deadline(*change)) {
      std::vector<std::byte> request = std::move(change->request);
      change = held_changes_.erase(change);
      if (!mount_.write_back_barrier->hold_request(request)) {
        mount_.session->handle_held_request(request);
      }
      continue;
    }
    if (const Time probe_time = change->arrival_time + kLockProbeDelay;
        loop_.get_time() < probe_time) {
      next_time = std::min(next_time, probe_time);
    } else {
      next_time = std::min(next_time, get_deadline(*change));
      for (const InodeId inode_id : std::vector(change->awaited_ids)) {
        submit_probe(inode_id);
      }
    }
    ++change;
  }
  return next_time;
}

bool InodeLockBarrier::stop() {
  is_stopped_ = true;
  return held_changes_.empty();
}

}  // namespace ramvol
