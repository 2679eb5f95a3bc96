// The writers of one directory that run in an inner PID namespace, as in a container.
//
// When the first process of such a namespace exits, the kernel kills all others, and reaps them
// there. So they never become orphans of the job's supervisor, which could wait for them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "net/event_loop.h"
#include "os/process_status.h"

namespace ramvol {

class ContainerWriters {
 public:
  explicit ContainerWriters(EventLoop& loop) : loop_(loop) {}
  ContainerWriters(const ContainerWriters&) = delete;
  ContainerWriters& operator=(const ContainerWriters&) = delete;
  ~ContainerWriters();

  // `process`, or one of its descendants, has changed the directory.
  void record_writer(const ProcessStatus& process);
  // `thread_id` has closed a writable file. It may have exited.
  void record_close(pid_t thread_id);

  // Returns why the directory may be incomplete: the end of a namespace has killed a writer, an
  // orphan has failed, or a writer that may be one has failed since `time`.
  std::optional<std::string> find_interruption(Time time);

 private:
  struct Writer {
    FileDescriptor pidfd;
    pid_t init_id = 0;  // The first process of its namespace.
    pid_t parent_id = 0;
    std::string name;
    bool is_orphan = false;  // Its parent was a writer too, and has exited before it.
  };

  [[nodiscard]] pid_t find_init_id(const ProcessStatus& process) const;
  void record_exit(pid_t process_id, pid_t thread_id);

  EventLoop& loop_;
  absl::flat_hash_map<pid_t, Writer> writers_;  // Those that have not exited.
  std::optional<std::string> certain_cause_;    // It counts whenever it occurred.
  std::string failure_cause_;                   // Of the latest failure.
  Time failure_time_ = Time::min();
};

}  // namespace ramvol
