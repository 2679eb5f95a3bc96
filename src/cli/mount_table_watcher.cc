#include "cli/mount_table_watcher.h"

#include <fcntl.h>
#include <poll.h>

#include <array>
#include <chrono>

#include "base/error.h"
#include "base/socket_pair.h"
#include "base/thread.h"
#include "cli/mount_table.h"

namespace ramvol {
namespace {

std::chrono::nanoseconds read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

Result<std::unique_ptr<MountTableWatcher>> MountTableWatcher::start_watching(
    std::vector<std::uint64_t> mount_ids) {
  auto watcher = std::make_unique<MountTableWatcher>();
  watcher->mount_ids_ = std::move(mount_ids);
  watcher->mount_table_.reset(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  if (!watcher->mount_table_.is_valid()) {
    return make_system_error("open /proc/self/mountinfo");
  }
  auto sockets = create_socket_pair();
  RAMVOL_RETURN_IF_ERROR(sockets);
  std::tie(watcher->stop_receiver_, watcher->stop_sender_) = std::move(*sockets);
  Result<std::jthread> thread =
      start_thread("ramvol-mounts", [self = watcher.get()] { self->watch_mount_table(); });
  RAMVOL_RETURN_IF_ERROR(thread);
  watcher->thread_ = std::move(*thread);
  return watcher;
}

std::optional<std::uint64_t> MountTableWatcher::stop_watching() {
  stop_sender_.reset();
  thread_.join();
  check_mount_table();
  return hidden_mount_id_;
}

void MountTableWatcher::check_mount_table() {
  const MountTable table;
  for (const std::uint64_t mount_id : mount_ids_) {
    if (table.is_hidden(mount_id)) {
      hidden_mount_id_ = mount_id;
    }
  }
}

// Each change of the table wakes every job in the namespace, so a delay bounds their CPU use.
void MountTableWatcher::watch_mount_table() {
  constexpr int kDelayPerCpuTime = 200;
  std::array<pollfd, 2> descriptors{
      {{stop_receiver_.get(), POLLIN}, {mount_table_.get(), POLLPRI}}};
  while (descriptors[0].revents == 0) {
    const auto start_time = read_thread_cpu_time();
    check_mount_table();
    const auto delay = std::chrono::ceil<std::chrono::milliseconds>(
        (read_thread_cpu_time() - start_time) * kDelayPerCpuTime);
    poll(descriptors.data(), 1, static_cast<int>(delay.count()));
    poll(descriptors.data(), descriptors.size(), -1);
  }
}

}  // namespace ramvol
