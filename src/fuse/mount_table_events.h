// Tells the mounts of one event loop that one of them may have left the mount table.
//
// The kernel reports each change of the namespace to every process that watches it. So while a
// MountTableWatcher checks these mounts anyway, the loop is woken only by that thread's findings.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/file_descriptor.h"
#include "net/event_loop.h"

namespace ramvol {

class MountTableEvents {
 public:
  static Result<std::unique_ptr<MountTableEvents>> create(EventLoop& loop);
  explicit MountTableEvents(EventLoop& loop) : loop_(loop) {}
  ~MountTableEvents();

  // Calls `observer` now, and after each change until remove_observer(`owner`). An observer must
  // not add or remove one.
  Result<void> add_observer(const void* owner, std::function<void()> observer);
  void remove_observer(const void* owner);

  // Between these two, the observers learn of a change only through report_change().
  void suspend_watching();
  Result<void> resume_watching();
  // May be called from any thread.
  void report_change() const;

 private:
  Result<void> update_watch();
  void notify_observers() const;

  EventLoop& loop_;
  FileDescriptor mount_table_;
  FileDescriptor report_event_;
  std::map<const void*, std::function<void()>> observers_;
  bool is_suspended_ = false;
  bool is_watching_ = false;  // The loop watches mount_table_.
};

}  // namespace ramvol
