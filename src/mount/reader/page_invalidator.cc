#include "mount/reader/page_invalidator.h"

#include <sys/socket.h>

#include "os/thread_status.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMaxInvalidatedPagesPerBatch = 4096;
// One thread drops pages, and one replaces it while it waits for a read.
constexpr std::size_t kKeptInvalidatorThreadCount = 2;
// Well within the time from the start of an expiry to the end of the lease.
constexpr Duration kMaxStarvationDuration = 100ms;
constexpr Duration kDeviceRetryDelay = 1ms;

bool has_overlap(std::span<const Extent> ranges, const Extent& range) {
  return std::ranges::any_of(ranges, [&](const Extent& other) {
    return other.stream_id == range.stream_id && other.offset < range.offset + range.length &&
           range.offset < other.offset + other.length;
  });
}

// `next_index` is that of a Worker.
std::span<const Extent> get_unfinished_ranges(std::span<const Extent> batch,
                                              std::size_t next_index) {
  return batch.subspan(std::clamp<std::size_t>(next_index, 1, batch.size() + 1) - 1);
}

}  // namespace

Result<std::unique_ptr<PageInvalidator>> PageInvalidator::create(EventLoop& loop,
                                                                 int fuse_descriptor,
                                                                 int watchdog_descriptor) {
  Result<DeviceClone> device = DeviceClone::create(fuse_descriptor);
  RAMVOL_RETURN_IF_ERROR(device);
  std::unique_ptr<PageInvalidator> self(
      new PageInvalidator(loop, std::move(*device), watchdog_descriptor));
  if (self->start_worker() == nullptr) {
    return make_system_error("start the thread that drops a reader's pages");
  }
  return self;
}

PageInvalidator::Worker* PageInvalidator::start_worker() {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends.data()) != 0) {
    return nullptr;
  }
  FileDescriptor socket(ends[0]);
  const FileDescriptor thread_socket(ends[1]);
  FileResult<std::unique_ptr<HelperThread>> thread =
      HelperThread::start(loop_, {ends[1], watchdog_descriptor_});
  if (!thread) {
    errno = thread.error();
    return nullptr;
  }
  Worker& worker = workers_.emplace_back();
  worker.socket = std::move(socket);
  worker.thread_socket = ends[1];
  worker.thread = std::move(*thread);
  return &worker;
}

void PageInvalidator::remove_pages(const Extent& range) {
  if (active_worker_ != nullptr &&
      has_overlap(get_unfinished_ranges(active_worker_->batch, active_worker_->next_index),
                  range)) {
    cancel_batch();
  }
  for (PagesByInode* files : {&filled_pages_, &expired_pages_}) {
    if (const auto file = files->find(range.stream_id); file != files->end()) {
      file->second.remove_range(get_touched_pages(range.offset, range.length));
    }
  }
  start_batch();
}

void PageInvalidator::add_pages(const Extent& range) {
  if (range.offset < kMaxFileBytes) {
    emptied_ids_.erase(range.stream_id);
    filled_pages_[range.stream_id].add_range(get_touched_pages(range.offset, range.length));
  }
}

void PageInvalidator::drop_pages() {
  drop_pages([](InodeId /*inode_id*/) { return true; });
}

void PageInvalidator::drop_pages(absl::FunctionRef<bool(InodeId)> predicate) {
  absl::erase_if(filled_pages_, [&](const auto& entry) {
    const auto& [inode_id, pages] = entry;
    if (!predicate(inode_id)) {
      return false;
    }
    emptied_ids_.insert(inode_id);
    for (const auto& [end_page, start] : pages.get_ranges()) {
      expired_pages_[inode_id].add_range({start.first, end_page});
    }
    return true;
  });
  start_batch();
}

// The thread stops after its present notification, which can only drop pages a second time.
void PageInvalidator::cancel_batch() {
  Worker& worker = *std::exchange(active_worker_, nullptr);
  const std::size_t next_index = worker.next_index.exchange(worker.batch.size());
  for (const Extent& range : get_unfinished_ranges(worker.batch, next_index)) {
    expired_pages_[range.stream_id].add_range(get_touched_pages(range.offset, range.length));
  }
}

void PageInvalidator::start_batch() {
  while (!expired_pages_.empty() && expired_pages_.begin()->second.get_page_count() == 0) {
    expired_pages_.erase(expired_pages_.begin());
  }
  if (active_worker_ != nullptr || expired_pages_.empty()) {
    starvation_time_ = kNever;
    return;
  }
  const auto idle_worker = std::ranges::find_if(workers_, &HelperThread::is_idle, &Worker::thread);
  Worker* worker = active_worker_ = idle_worker != workers_.end() ? &*idle_worker : start_worker();
  starvation_time_ = worker == nullptr ? std::min(starvation_time_, loop_.get_time()) : kNever;
  if (worker == nullptr) {
    return;
  }
  worker->batch.clear();
  worker->next_index = 0;
  for (std::uint64_t free_count = kMaxInvalidatedPagesPerBatch;
       free_count > 0 && !expired_pages_.empty();) {
    auto& [inode_id, pages] = *expired_pages_.begin();
    const PageRange range = pages.find_next_range(0);
    const std::uint64_t count = std::min(range.end - range.first, free_count);
    if (count == 0) {
      expired_pages_.erase(expired_pages_.begin());
      continue;
    }
    worker->batch.push_back({inode_id, range.first * kPageSize, count * kPageSize});
    pages.remove_range({range.first, range.first + count});
    free_count -= count;
  }
  ThreadDescriptor::send_copy(worker->socket.get(), device_.get_descriptor());
  worker->thread->submit_task(
      [worker] {
        const FileResult<ThreadDescriptor> device =
            ThreadDescriptor::adopt(ThreadDescriptor::receive_copy(worker->thread_socket));
        if (!device) {  // The user has too many descriptors in flight.
          std::this_thread::sleep_for(kDeviceRetryDelay);
          return EAGAIN;
        }
        for (std::size_t index = 0; (index = worker->next_index++) < worker->batch.size();) {
          DeviceClone::drop_pages(device->get(), worker->batch[index]);
        }
        return 0;
      },
      [this, worker](int error) {
        if (active_worker_ == worker && error != 0) {
          cancel_batch();
        } else if (active_worker_ == worker) {
          active_worker_ = nullptr;
        }
      });
}

Time PageInvalidator::poll() {
  for (const Worker& worker : workers_) {
    worker.thread->poll();
  }
  start_batch();
  std::size_t idle_count = 0;
  workers_.remove_if([&](const Worker& worker) {
    return worker.thread->is_idle() && ++idle_count > kKeptInvalidatorThreadCount;
  });
  return starvation_time_ == kNever ? kNever : loop_.get_time() + kMaxStarvationDuration / 4;
}

bool PageInvalidator::is_idle() const {
  return is_drop_complete() &&
         std::ranges::all_of(workers_, &HelperThread::is_idle, &Worker::thread);
}

bool PageInvalidator::is_starved_by(const Extent& range) const {
  return starvation_time_ != kNever &&
         loop_.get_time() >= starvation_time_ + kMaxStarvationDuration &&
         std::ranges::any_of(workers_, [&](const Worker& worker) {
           return has_overlap(worker.batch, range) &&
                  is_thread_blocked(worker.thread->get_thread_id());
         });
}

}  // namespace ramvol
