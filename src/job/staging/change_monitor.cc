#include "job/staging/change_monitor.h"

#include <fcntl.h>
#include <sys/fanotify.h>

#include <array>

#include "base/bytes.h"
#include "base/error.h"

namespace ramvol {
namespace {

bool add_file_system_mark(const FileDescriptor& group, int root, std::uint64_t events) {
  return fanotify_mark(group.get(), FAN_MARK_ADD | FAN_MARK_FILESYSTEM, events, root, ".") == 0;
}

void append_process_id(std::vector<pid_t>& ids, pid_t id) {
  if (ids.empty() || ids.back() != id) {
    ids.push_back(id);
  }
}

// `event` has one record with a file handle after its metadata, unless it reports an overflow.
void add_fanotify_event(Bytes event, ChangeReport& report) {
  const auto metadata = load_record<fanotify_event_metadata>(event);
  // The kernel reports the deletion of an inode when its last user has gone, which changes nothing.
  if ((metadata.mask & ~(FAN_DELETE_SELF | FAN_ONDIR)) != 0) {
    append_process_id(report.process_ids, metadata.pid);
  }
  if ((metadata.mask & FAN_CLOSE_WRITE) != 0) {
    append_process_id(report.closing_process_ids, metadata.pid);
  }
  report.has_dropped_events |= (metadata.mask & FAN_Q_OVERFLOW) != 0;
  if ((metadata.mask & (FAN_CLOSE_WRITE | FAN_DELETE_SELF)) != 0 &&
      (metadata.mask & FAN_ONDIR) == 0) {
    const Bytes handle = event.subspan(metadata.metadata_len + sizeof(fanotify_event_info_fid));
    const std::size_t length = sizeof(file_handle) + load_record<std::uint32_t>(handle);
    report.file_events.push_back({std::string(to_string_view(handle.first(length))),
                                  (metadata.mask & FAN_CLOSE_WRITE) != 0,
                                  (metadata.mask & FAN_DELETE_SELF) != 0});
  }
}

}  // namespace

Result<ChangeMonitor> ChangeMonitor::create(int root) {
  ChangeMonitor self;
  self.group_.reset(fanotify_init(FAN_CLOEXEC | FAN_NONBLOCK | FAN_REPORT_FID, 0));
  if (!self.group_.is_valid() ||
      !add_file_system_mark(self.group_, root,
                            FAN_CREATE | FAN_DELETE | FAN_DELETE_SELF | FAN_MOVED_TO | FAN_ATTRIB |
                                FAN_MODIFY | FAN_CLOSE_WRITE | FAN_ONDIR)) {
    return make_system_error("watch a tmpfs with fanotify");
  }
  return self;
}

// A job can produce events faster than they are read, so a read that is not full is the last.
ChangeReport ChangeMonitor::read_changes() {
  constexpr std::size_t kMaxEventBytes = 256;
  ChangeReport report;
  std::array<std::byte, 64 * kKiB> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (ssize_t length = buffer.size(); std::cmp_greater(length, buffer.size() - kMaxEventBytes);) {
    length = read(group_.get(), buffer.data(), buffer.size());
    for (Bytes events(buffer.data(), std::max<ssize_t>(length, 0)); !events.empty();) {
      const std::size_t event_length = load_record<fanotify_event_metadata>(events).event_len;
      add_fanotify_event(events.first(event_length), report);
      events = events.subspan(event_length);
    }
  }
  return report;
}

}  // namespace ramvol
