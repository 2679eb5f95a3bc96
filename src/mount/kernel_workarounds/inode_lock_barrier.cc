#include "mount/kernel_workarounds/inode_lock_barrier.h"

#include <linux/fuse.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "mount/writer/writer_mount.h"

namespace ramvol {
namespace {

// Most capability queries precede a write(), whose request makes the probe needless.
constexpr Duration kLockProbeDelay = 200us;
// The holder of the lock may wait for something else, such as the lock of a held change. So after
// this interval, another probe asks whether any write-back is left. It must open the file.
constexpr Duration kWriteBackProbeInterval = 1s;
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
                .arrival_time = loop_.get_time(),
                .write_back_probe_time = loop_.get_time() + kWriteBackProbeInterval};
  const std::uint64_t start_id =
      header.opcode == FUSE_REMOVEXATTR ? header.unique : take_capability_query(header);
  change.awaited_ids = list_suspendable_inodes();
  for (const InodeId inode_id : change.locked_ids) {
    std::erase(change.awaited_ids, inode_id);
    if (const auto entry = unanswered_counts_.find(inode_id);
        entry != unanswered_counts_.end() && entry->second == 0) {
      unanswered_counts_.erase(entry);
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
  ++unanswered_counts_[header.nodeid];
  inode_ids_by_request_[header.unique] = header.nodeid;
}

void InodeLockBarrier::record_reply(std::uint64_t request_id) {
  if (const auto entry = inode_ids_by_request_.extract(request_id)) {
    --unanswered_counts_.at(entry.mapped());
  }
  mount_.write_back_barrier->record_reply(request_id);
}

// A truncation whose thread was killed leaves only its query. That needs one last look at the lock.
std::vector<InodeId> InodeLockBarrier::list_suspendable_inodes() {
  const Time expired_time = loop_.get_time() - kSuspensionTimeout;
  std::erase_if(queries_, [&](const CapabilityQuery& query) {
    if (query.time < expired_time) {
      unanswered_counts_.try_emplace(query.inode_id);
    }
    return query.time < expired_time;
  });
  absl::erase_if(unanswered_counts_, [&](const auto& entry) {
    return entry.second == 0 && !mount_.kernel_inodes.get_inode(entry.first).is_mapped();
  });
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(queries_.size() + unanswered_counts_.size());
  for (const CapabilityQuery& query : queries_) {
    inode_ids.push_back(query.inode_id);
  }
  for (const auto& [inode_id, count] : unanswered_counts_) {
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

void InodeLockBarrier::end_waits(InodeId inode_id, std::uint64_t last_request_id) {
  for (Change& change : held_changes_) {
    if (change.request_id <= last_request_id) {
      std::erase(change.awaited_ids, inode_id);
    }
  }
  loop_.request_poll();
}

// The probe's FUSE_SETATTR ends the waits. EPERM comes in its place, once it has the lock.
void InodeLockBarrier::submit_lock_probe(InodeId inode_id) {
  if (!probed_ids_.insert(inode_id).second) {
    return;
  }
  mount_.file_probes->lock_inode(
      inode_id, [this, inode_id, last_id = held_changes_.back().request_id](int /*error*/) {
        probed_ids_.erase(inode_id);
        end_waits(inode_id, last_id);
      });
}

// This probe also starts the write-backs of later stores, so a first one can block where the next
// does not.
void InodeLockBarrier::submit_write_back_probe(InodeId inode_id) {
  mount_.file_probes->submit_task(
      [inode_id](InodeProbe& probe) { return probe.await_write_backs(inode_id); },
      [this, inode_id, last_id = held_changes_.back().request_id](int error) {
        if (error == 0) {
          end_waits(inode_id, last_id);
        }
      },
      FileProbes::Dependency::kRepair);
}

// The handler of a write must remove its bytes from the kernel's pages.
void InodeLockBarrier::refuse_change(MutableBytes request) {
  const auto header = load_record<fuse_in_header>(request);
  if (header.opcode == FUSE_WRITE) {
    is_refusing_write_ = true;
    mount_.session->handle_held_request(request);
    is_refusing_write_ = false;
  } else {
    mount_.session->fail_request(header.unique, EINTR);
  }
}

Time InodeLockBarrier::poll() {
  Time next_time = kNever;
  absl::flat_hash_set<InodeId> write_back_probe_ids;
  for (auto change = held_changes_.begin(); change != held_changes_.end();) {
    remove_unmapped_inodes(change->awaited_ids);
    const Time deadline = change->arrival_time + kSuspensionTimeout;
    if (const bool is_ready = change->awaited_ids.empty();
        is_ready || loop_.get_time() >= deadline) {
      std::vector<std::byte> request = std::move(change->request);
      change = held_changes_.erase(change);
      if (!is_ready) {
        refuse_change(request);
      } else if (!mount_.write_back_barrier->hold_request(request)) {
        mount_.session->handle_held_request(request);
      }
      continue;
    }
    if (const Time probe_time = change->arrival_time + kLockProbeDelay;
        loop_.get_time() < probe_time) {
      next_time = std::min(next_time, probe_time);
    } else {
      for (const InodeId inode_id : std::vector(change->awaited_ids)) {
        submit_lock_probe(inode_id);
      }
    }
    if (loop_.get_time() >= change->write_back_probe_time) {
      change->write_back_probe_time = loop_.get_time() + kWriteBackProbeInterval;
      write_back_probe_ids.insert(change->awaited_ids.begin(), change->awaited_ids.end());
    }
    next_time = std::min({next_time, deadline, change->write_back_probe_time});
    ++change;
  }
  for (const InodeId inode_id : write_back_probe_ids) {
    submit_write_back_probe(inode_id);
  }
  return next_time;
}

bool InodeLockBarrier::stop() {
  is_stopped_ = true;
  return held_changes_.empty();
}

}  // namespace ramvol
