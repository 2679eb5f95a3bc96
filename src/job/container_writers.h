// The writers of one directory that run in an inner PID namespace, as in a container.
//
// When the first process of such a namespace exits, the kernel kills all others, and reaps them
// there. So they never become orphans of the job's supervisor, which could wait for them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"
#include "net/event_loop.h"
#include "os/process_exit.h"
#include "os/process_status.h"

namespace ramvol {

class ContainerWriters {
 public:
  explicit ContainerWriters(EventLoop& loop) : loop_(loop) {}
  ContainerWriters(const ContainerWriters&) = delete;
  ContainerWriters& operator=(const ContainerWriters&) = delete;
  ~ContainerWriters();

  // `process`, or one of its descendants, has changed the directory.
  void record_writer(const ProcessStatus& process) { add_writer(process, /*is_certain=*/true); }
  // A process that was reaped before its record has changed it. So any script in a container of the
  // job may be a writer, which search_scripts() then finds.
  void record_unknown_writer() { needs_search_ = true; }
  // Does not wait. Returns whether it must be called again soon.
  bool search_scripts();
  // Returns whether that process is a bwrap whose container has had such a script.
  [[nodiscard]] bool has_script_below(pid_t process_id) const {
    return bwrap_ids_.contains(process_id);
  }
  // `thread_id` has closed a writable file. It may have exited.
  void record_close(pid_t thread_id);

  // Returns why the directory may be incomplete: the end of a namespace has killed a writer, an
  // orphan has failed, a writer could not be watched, or one that may be an orphan has failed since
  // `time`.
  std::optional<std::string> find_interruption(Time time);

 private:
  struct Writer {
    FileDescriptor pidfd;
    pid_t init_id = 0;  // The first process of its namespace.
    pid_t parent_id = 0;
    // For bwrap's command, the parent of that first process, which gets the exit code.
    pid_t runtime_id = 0;
    FileDescriptor runtime_pidfd;
    std::string name;
    bool is_certain = false;  // Otherwise only search_scripts() has found it.
    bool is_bwrap_command = false;
    bool is_in_background =
        false;               // It, and its children that are writers, ignore SIGINT and SIGQUIT.
    bool is_orphan = false;  // Its parent or its runtime has exited before it.
  };

  [[nodiscard]] pid_t find_init_id(const ProcessStatus& process) const;
  void add_writer(const ProcessStatus& process, bool is_certain);
  bool watch_writer(pid_t process_id, const FileDescriptor& pidfd);
  void watch_init(pid_t init_id);
  // Returns false only if that namespace was intact at the exit that is being recorded.
  bool may_namespace_have_ended(pid_t init_id);
  void read_exits();
  void record_exit(pid_t process_id, pid_t thread_id);

  EventLoop& loop_;
  // An epoll instance, which reports the exits in their order. The value of an event is the id of a
  // writer or a runtime, or the negated id of a first process.
  std::shared_ptr<FileDescriptor> exit_events_;
  absl::flat_hash_map<pid_t, Writer> writers_;  // Those that have not exited.
  // By the id of a first process whose exit has not been read. An event is null if it is not in
  // exit_events_, or was added after the start of that exit.
  absl::flat_hash_map<pid_t, std::shared_future<std::unique_ptr<ExitStartEvent>>> init_events_;
  absl::flat_hash_set<pid_t> bwrap_ids_;
  bool needs_search_ = false;
  std::future<std::pair<std::vector<ProcessStatus>, Time>> search_;  // With next_search_time_.
  Time next_search_time_;
  std::optional<std::string> certain_cause_;  // It counts whenever it occurred.
  std::string failure_cause_;                 // Of the latest failure.
  Time failure_time_ = Time::min();
};

}  // namespace ramvol
