#include "fuse/mount_table_events.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <ranges>

#include "base/error.h"

namespace ramvol {

Result<std::unique_ptr<MountTableEvents>> MountTableEvents::create(EventLoop& loop) {
  auto self = std::make_unique<MountTableEvents>(loop);
  self->mount_table_.reset(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  if (!self->mount_table_.is_valid()) {
    return make_system_error("open /proc/self/mountinfo");
  }
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event.is_valid()) {
    return make_system_error("eventfd");
  }
  RAMVOL_RETURN_IF_ERROR(loop.watch_descriptor(event.get(), [self = self.get()] {
    eventfd_t count = 0;
    eventfd_read(self->report_event_.get(), &count);
    self->notify_observers();
  }));
  self->report_event_ = std::move(event);
  return self;
}

MountTableEvents::~MountTableEvents() {
  suspend_watching();
  if (report_event_.is_valid()) {
    loop_.unwatch_descriptor(report_event_.get());
  }
}

Result<void> MountTableEvents::add_observer(const void* owner, std::function<void()> observer) {
  observers_[owner] = std::move(observer);
  return update_watch().map([this] { notify_observers(); });
}

void MountTableEvents::remove_observer(const void* owner) {
  observers_.erase(owner);
  std::ignore = update_watch();
}

void MountTableEvents::suspend_watching() {
  is_suspended_ = true;
  std::ignore = update_watch();
}

Result<void> MountTableEvents::resume_watching() {
  is_suspended_ = false;
  return update_watch().map([this] { notify_observers(); });
}

void MountTableEvents::report_change() const { eventfd_write(report_event_.get(), 1); }

// Only the start of a watch can fail. It consumes the event of any earlier change.
Result<void> MountTableEvents::update_watch() {
  const bool needs_watch = !is_suspended_ && !observers_.empty();
  if (needs_watch && !is_watching_) {
    RAMVOL_RETURN_IF_ERROR(
        loop_.watch_descriptor(mount_table_.get(), [this] { notify_observers(); }, EPOLLPRI));
  } else if (!needs_watch && is_watching_) {
    loop_.unwatch_descriptor(mount_table_.get());
  }
  is_watching_ = needs_watch;
  return {};
}

void MountTableEvents::notify_observers() const {
  for (const std::function<void()>& observer : observers_ | std::views::values) {
    observer();
  }
}

}  // namespace ramvol
