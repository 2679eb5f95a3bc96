#include "job/staging/open_gate.h"

#include <fcntl.h>
#include <sys/fanotify.h>

#include <array>

#include "base/error.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

std::string read_file_handle(const FileDescriptor& file) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* handle = reinterpret_cast<file_handle*>(buffer.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  return name_to_handle_at(file.get(), "", handle, &mount_id, AT_EMPTY_PATH) == 0
             ? std::string(buffer.data(), sizeof(file_handle) + handle->handle_bytes)
             : "";
}

}  // namespace

Result<std::unique_ptr<OpenGate>> OpenGate::create(EventLoop& loop, int root, Observer observer) {
  FileDescriptor group(fanotify_init(FAN_CLASS_CONTENT | FAN_CLOEXEC | FAN_NONBLOCK,
                                     O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!group.is_valid() ||
      fanotify_mark(
          group.get(),
          FAN_MARK_ADD | FAN_MARK_MOUNT | FAN_MARK_IGNORED_MASK | FAN_MARK_IGNORED_SURV_MODIFY,
          FAN_OPEN_PERM, root, ".") != 0 ||
      fanotify_mark(group.get(), FAN_MARK_ADD | FAN_MARK_FILESYSTEM, FAN_OPEN_PERM, root, ".") !=
          0) {
    return make_system_error("watch the opens of a tmpfs with fanotify");
  }
  auto self = std::make_unique<OpenGate>(loop, std::move(observer));
  RAMVOL_RETURN_IF_ERROR(
      loop.watch_descriptor(group.get(), [gate = self.get()] { gate->allow_opens(); }));
  self->group_ = std::move(group);
  return self;
}

void OpenGate::allow_opens() {
  std::array<fanotify_event_metadata, 16> events{};
  const ssize_t length = read(group_.get(), events.data(), sizeof(events));
  for (const fanotify_event_metadata& event :
       std::span(events).first(std::max<ssize_t>(length, 0) / sizeof(events[0]))) {
    const FileDescriptor file(event.fd);
    if (event.pid > 0 && event.pid != getpid()) {
      observer_(event.pid);
    }
    const fanotify_response response{event.fd, FAN_ALLOW};
    std::ignore = write(group_.get(), &response, sizeof(response));
    if (event.pid != getpid()) {
      open_times_[read_file_handle(file)] = last_open_time_ = read_boot_clock();
    }
  }
}

Time OpenGate::get_open_time(const std::string& handle) const {
  const auto entry = open_times_.find(handle);
  return entry != open_times_.end() ? entry->second : Time();
}

FileDescriptor OpenGate::take_descriptor() {
  if (group_.is_valid()) {
    loop_.unwatch_descriptor(group_.get());
  }
  return std::move(group_);
}

}  // namespace ramvol
