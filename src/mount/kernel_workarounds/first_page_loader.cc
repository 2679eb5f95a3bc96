#include "mount/kernel_workarounds/first_page_loader.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <utility>

#include "fuse/notifications.h"
#include "mount/writer/writer_mount.h"

namespace ramvol {
namespace {

// Copying this much out of the kernel takes about as long as reading /proc.
constexpr std::uint64_t kMaxRetrievedFileBytes = 256 * kKiB;

// A call whose offset /proc does not show, such as that of io_uring, is taken for an append.
PlannedWrite find_planned_write(pid_t thread_id, const SystemCall& call, std::uint64_t file_size) {
  const bool is_scalar = call.number == SYS_write || call.number == SYS_pwrite64;
  const bool has_offset =
      call.number == SYS_pwrite64 || call.number == SYS_pwritev || call.number == SYS_pwritev2;
  const auto [descriptor, address, length, given_offset, high_offset, flags] = call.arguments;
  const std::optional<OpenFileState> file =
      is_scalar || has_offset || call.number == SYS_writev
          ? read_open_file(thread_id, static_cast<int>(descriptor))
          : std::nullopt;
  if (!file) {
    return {.offset = file_size};
  }
  const bool appends =
      (file->flags & O_APPEND) != 0 || (call.number == SYS_pwritev2 && (flags & RWF_APPEND) != 0);
  return {.offset = appends                                    ? file_size
                    : has_offset && given_offset != UINT64_MAX ? given_offset
                                                               : file->position,
          .max_length = is_scalar ? length : kMaxTransferBytes,
          .may_open_file = !file->has_lease};
}

std::uint64_t get_file_size(const WriterMount& mount, InodeId inode_id) {
  return mount.file_system->get_known_status(inode_id).value_or(FileStatus()).size;
}

}  // namespace

FirstPageLoader::FirstPageLoader(WriterMount& mount, std::unique_ptr<NotifierThread> thread)
    : mount_(mount), thread_(std::move(thread)) {
  mount_.affinity.add_companion(thread_->get_thread_id());
}

FirstPageLoader::~FirstPageLoader() { mount_.affinity.remove_companion(thread_->get_thread_id()); }

// FileExtender must know whether a call that finds a cached tail is a truncation. A private
// volume has no reader that could see a part of a write, and a second request costs less than a
// store.
void FirstPageLoader::prepare_change(InodeId inode_id, pid_t thread_id, const Handler& handler) {
  const std::uint64_t size = get_file_size(mount_, inode_id);
  const KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
  const std::uint64_t whole_page_count = (size - size % getpagesize()) / kPageSize;
  const bool has_mapped_tail =
      inode.is_mapped() && mount_.file_extender->has_cached_tail(inode_id, size);
  if (inode.writable_count == 0 || size == 0 || (mount_.options.is_private && !has_mapped_tail)) {
    handler();
  } else if (size > kMaxRetrievedFileBytes ||
             inode.filled_pages.count_present({0, whole_page_count}) < whole_page_count ||
             has_mapped_tail) {
    inspect_call(inode_id, thread_id, handler);
  } else {
    load_last_page(inode_id, thread_id, handler);
  }
}

// Needs no offset, because the write can then begin in any page.
void FirstPageLoader::load_last_page(InodeId inode_id, pid_t thread_id, const Handler& handler) {
  const std::uint64_t size = get_file_size(mount_, inode_id);
  const std::uint64_t tail_offset = size - size % getpagesize();
  const Handler fallback = [=, this] { inspect_call(inode_id, thread_id, handler); };
  const auto load_tail = [=, this](Bytes cached_bytes) {
    const bool has_whole_pages =
        get_file_size(mount_, inode_id) == size && cached_bytes.size() >= tail_offset;
    if (has_whole_pages && cached_bytes.size() == size) {
      handler();
    } else if (has_whole_pages && mount_.file_system->is_file_cached(inode_id)) {
      load_absent_page(inode_id, tail_offset, thread_id, handler, fallback);
    } else {
      fallback();  // Most calls do not need the last page, so it is not worth a round trip.
    }
  };
  const std::uint64_t filled_size =
      mount_.file_extender->has_cached_tail(inode_id, size) ? size : tail_offset;
  filled_size == 0 ? load_tail({})
                   : mount_.session->retrieve_bytes({inode_id, 0, filled_size}, load_tail);
}

void FirstPageLoader::inspect_call(InodeId inode_id, pid_t thread_id, const Handler& handler) {
  bool is_running = false;
  const SystemCall call = read_system_call(thread_id, &is_running).value_or(SystemCall());
  mount_.affinity.record_inspection();
  if (is_running) {  // The empty task lets other requests come before the next attempt.
    mount_.file_probes->submit_task([](InodeProbe&) { return 0; },
                                    [=, this](int error) {
                                      error == 0 ? prepare_change(inode_id, thread_id, handler)
                                                 : handler();
                                    },
                                    FileProbes::Dependency::kNothing);
  } else if (mount_.kernel_inodes.get_inode(inode_id).is_mapped() &&
             (call.number == SYS_ftruncate || call.number == SYS_truncate)) {
    mount_.file_extender->check_tail(inode_id, thread_id, call.arguments[1], handler);
  } else {
    load_first_page(inode_id, thread_id,
                    find_planned_write(thread_id, call, get_file_size(mount_, inode_id)), handler);
  }
}

void FirstPageLoader::prepare_write(const Extent& range, pid_t thread_id, const Handler& handler) {
  if (mount_.options.is_private) {
    handler();
    return;
  }
  load_first_page(range.stream_id, thread_id,
                  {range.offset, range.length, /*may_open_file=*/true, /*may_have_lease=*/true},
                  handler);
}

void FirstPageLoader::load_first_page(InodeId inode_id, pid_t thread_id, const PlannedWrite& write,
                                      const Handler& handler) {
  const std::uint64_t size = get_file_size(mount_, inode_id);
  const std::uint64_t position = write.offset % getpagesize();
  const std::uint64_t page_offset = write.offset - position;
  if (position == 0 || write.max_length <= getpagesize() - position || page_offset >= size) {
    handler();
    return;
  }
  const auto read_with_probe = [=, this] {
    mount_.file_probes->submit_task(
        [=](InodeProbe& probe) {
          std::byte byte{};
          const int error = write.may_have_lease ? probe.check_write_lease(inode_id) : 0;
          return error != 0 ? error : probe.read_pages(inode_id, page_offset, {&byte, 1});
        },
        [handler](int /*error*/) { handler(); });
  };
  const auto load_page = [=, this](Bytes cached_byte) {
    cached_byte.empty() ? load_absent_page(inode_id, page_offset, thread_id, handler,
                                           write.may_open_file ? read_with_probe : handler)
                        : handler();
  };
  if (mount_.kernel_inodes.get_inode(inode_id).filled_pages.contains(page_offset / kPageSize)) {
    mount_.session->retrieve_bytes({inode_id, page_offset, 1}, load_page);
  } else {
    load_page({});
  }
}

// The size of the file is final only once the queued changes are in the tree.
void FirstPageLoader::load_absent_page(InodeId inode_id, std::uint64_t page_offset, pid_t thread_id,
                                       const Handler& handler, const Handler& fallback) {
  mount_.file_system->await_tree([=, this] {
    const std::uint64_t size = get_file_size(mount_, inode_id);
    const Extent range{inode_id, page_offset,
                       std::min<std::uint64_t>(size - std::min(size, page_offset), getpagesize())};
    if (range.length > 0 && may_store_page(range, thread_id)) {
      stores_[inode_id] = {.range = range, .handlers = {handler}};
      mount_.active_reads.await_reads([=](InodeId id) { return id == inode_id; },
                                      [=, this] { read_page(inode_id, thread_id); });
    } else {
      range.length > 0 ? fallback() : handler();
    }
  });
}

bool FirstPageLoader::may_store_page(const Extent& range, pid_t thread_id) const {
  const KernelInode& inode = mount_.kernel_inodes.get_inode(range.stream_id);
  const bool may_be_dirty =
      inode.is_mapped() && (inode.filled_pages.contains(range.offset / kPageSize) ||
                            mount_.killed_writes->needs_repair(range.stream_id));
  return !is_stopped_ && !stores_.contains(range.stream_id) && !may_be_dirty &&
         !inode.writers.may_change_bytes(range.offset + range.length, /*excluded_id=*/thread_id);
}

void FirstPageLoader::read_page(InodeId inode_id, pid_t thread_id) {
  Store& store = stores_.at(inode_id);
  mount_.file_system->read_file({.has_confirmed = true}, inode_id, store.range.offset,
                                store.range.length,
                                [=, this, &store](const FileResult<Bytes>& data) {
                                  data && data->size() == store.range.length && !store.is_cancelled
                                      ? send_page(store, thread_id, *data)
                                      : complete_store(inode_id);
                                });
}

// The notification waits for the page's lock. So this thread sends it only if no request can hold
// that lock: the file is open only for writing, and no other thread is in a write. Under a memory
// limit, the new page could also wait for a write-back.
void FirstPageLoader::send_page(Store& store, pid_t thread_id, Bytes data) {
  const InodeId inode_id = store.range.stream_id;
  KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
  inode.add_filled_pages(get_touched_pages(store.range.offset, store.range.length));
  if (inode.open_count == inode.writable_count && !inode.is_mapped() &&
      (!mount_.memory_reserve || mount_.kernel_inodes.get_mapped_inode_count() == 0) &&
      !inode.writers.may_change_bytes(UINT64_MAX, /*excluded_id=*/thread_id)) {
    store_cached_bytes(mount_.session->get_descriptor(), inode_id, store.range.offset, data);
    complete_store(inode_id);
    return;
  }
  store.data.assign(data.begin(), data.end());
  queued_ids_.push_back(inode_id);
  mount_.loop.request_poll();
}

void FirstPageLoader::complete_store(InodeId inode_id) {
  const auto entry = stores_.extract(inode_id);
  for (Handler& handler : entry.mapped().handlers) {
    await_store(inode_id, std::move(handler));
  }
}

void FirstPageLoader::await_store(InodeId inode_id, Handler handler) {
  const auto entry = stores_.find(inode_id);
  entry == stores_.end() ? handler() : entry->second.handlers.push_back(std::move(handler));
}

void FirstPageLoader::cancel_store(const Extent& range) {
  const auto entry = stores_.find(range.stream_id);
  if (entry == stores_.end() || range.offset >= entry->second.range.offset + getpagesize() ||
      range.offset + range.length <= entry->second.range.offset) {
    return;
  }
  entry->second.is_cancelled = true;
  if (!thread_->is_idle() && queued_ids_.front() == range.stream_id) {
    source_page_.revoke_access();
  }
}

void FirstPageLoader::poll() {
  const auto complete_first_store = [this](int /*error*/) {
    const InodeId inode_id = queued_ids_.front();
    queued_ids_.pop_front();
    complete_store(inode_id);
  };
  thread_->poll();
  while (!queued_ids_.empty() && thread_->is_idle()) {
    const Store& store = stores_.at(queued_ids_.front());
    if (store.is_cancelled) {
      complete_first_store(ECANCELED);
      continue;
    }
    mount_.session->start_abort_watchdog(mount_.loop);
    thread_->submit_task(
        [range = store.range, source = source_page_.assign_bytes(store.data)](int device) {
          return store_cached_bytes(device, range.stream_id, range.offset, source);
        },
        complete_first_store);
  }
}

bool FirstPageLoader::stop() {
  is_stopped_ = true;
  for (const auto& [inode_id, store] : stores_) {
    cancel_store(store.range);
  }
  return stores_.empty();
}

}  // namespace ramvol
