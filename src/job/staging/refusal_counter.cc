#include "job/staging/refusal_counter.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "fuse/mount_access.h"
#include "job/job_descendants.h"

namespace ramvol {

Result<RefusalCounter> RefusalCounter::create() {
  const FileDescriptor tracefs = create_detached_mount("tracefs");
  const FileDescriptor file(
      openat(tracefs.get(), "events/raw_syscalls/sys_exit/id", O_RDONLY | O_CLOEXEC));
  std::array<char, 32> text{};
  if (read(file.get(), text.data(), text.size() - 1) <= 0) {
    return make_system_error("read the id of the tracepoint raw_syscalls:sys_exit");
  }
  RefusalCounter self;
  self.tracepoint_id_ = std::strtoull(text.data(), nullptr, 10);
  return self;
}

RefusalCounter RefusalCounter::make_idle_copy() const {
  RefusalCounter copy;
  copy.tracepoint_id_ = tracepoint_id_;
  return copy;
}

// A thread inherits only the counters that its parent had, so the search repeats until it finds no
// new one. The bound is for descendants that start threads all the time, which have inherited one
// by then. The first counter of a machine makes all of its system calls pass the tracepoint.
void RefusalCounter::watch_descendants() {
  constexpr int kMaxSearchCount = 4;
  absl::flat_hash_set<pid_t> thread_ids;
  bool has_new_thread = true;
  for (int count = 0; count < kMaxSearchCount && std::exchange(has_new_thread, false); ++count) {
    visit_descendants([&](const Descendant& descendant) {
      for (const pid_t thread_id : descendant.list_threads()) {
        if (thread_ids.insert(thread_id).second) {
          if (!descendant.is_helper_of_run()) {
            watch_thread(thread_id);
          }
          has_new_thread = true;
        }
      }
    });
  }
}

void RefusalCounter::watch_process(pid_t process_id) {
  for (const pid_t thread_id : Descendant{.id = process_id}.list_threads()) {
    watch_thread(thread_id);
  }
}

// The thread may have exited. Its filter must precede the first count. The mounts keep half of the
// descriptors.
void RefusalCounter::watch_thread(pid_t thread_id) {
  perf_event_attr attributes{.type = PERF_TYPE_TRACEPOINT,
                             .size = sizeof(perf_event_attr),
                             .config = tracepoint_id_,
                             .disabled = 1,
                             .inherit = 1};
  FileDescriptor counter(static_cast<int>(syscall(SYS_perf_event_open, &attributes, thread_id,
                                                  /*cpu=*/-1, /*group=*/-1, PERF_FLAG_FD_CLOEXEC)));
  if (counter.get() < sysconf(_SC_OPEN_MAX) / 2 &&
      ioctl(counter.get(), PERF_EVENT_IOC_SET_FILTER, fmt::format("ret == {}", -ENOSPC).c_str()) ==
          0 &&
      ioctl(counter.get(), PERF_EVENT_IOC_ENABLE, 0) == 0) {
    counters_.push_back(std::move(counter));
  }
}

bool RefusalCounter::has_counted_refusal() const {
  return std::ranges::any_of(counters_, [](const FileDescriptor& counter) {
    std::uint64_t count = 0;
    return read(counter.get(), &count, sizeof(count)) > 0 && count > 0;
  });
}

}  // namespace ramvol
