#include "job/container_writers.h"

#include <fmt/format.h>

#include <csignal>
#include <vector>

#include "job/descendant_reaper.h"
#include "net/boot_clock.h"
#include "os/process_exit.h"

namespace ramvol {
namespace {

// The first process releases its memory before it kills the others, and exits after them.
bool is_namespace_ending(pid_t init_id) {
  const std::optional<ProcessStatus> init = read_process_status(init_id);
  return !init || !init->is_namespace_init || !init->has_memory || init->is_killed;
}

}  // namespace

ContainerWriters::~ContainerWriters() {
  for (const auto& [process_id, writer] : writers_) {
    loop_.unwatch_descriptor(writer.pidfd.get());
  }
}

pid_t ContainerWriters::find_init_id(const ProcessStatus& process) const {
  for (std::optional<ProcessStatus> ancestor = process; ancestor && ancestor->is_in_inner_namespace;
       ancestor = read_process_status(ancestor->parent_id)) {
    if (ancestor->is_namespace_init) {
      return ancestor->process_id;
    }
    if (const auto writer = writers_.find(ancestor->process_id); writer != writers_.end()) {
      return writer->second.init_id;
    }
  }
  // After `docker exec`, the first process is no ancestor.
  return process.is_in_inner_namespace ? find_namespace_init_id(process.process_id) : 0;
}

void ContainerWriters::record_writer(const ProcessStatus& process) {
  const pid_t process_id = process.process_id;
  if (process.is_namespace_init || writers_.contains(process_id)) {
    return;
  }
  const pid_t init_id = find_init_id(process);
  FileDescriptor pidfd = init_id != 0 ? open_pidfd(process_id) : FileDescriptor();
  if (pidfd.is_valid() && loop_.watch_descriptor(pidfd.get(), [this, process_id] {
        record_exit(process_id, process_id);
        for (auto& [id, child] : writers_) {  // The loop reports the exits in their order.
          child.is_orphan |= child.parent_id == process_id;
        }
      })) {
    writers_[process_id] = {std::move(pidfd), init_id, process.parent_id, process.name};
  }
}

// On a FUSE mount the process waits in its exit meanwhile, so nothing has reaped it yet.
void ContainerWriters::record_close(pid_t thread_id) {
  if (writers_.empty()) {
    return;
  }
  const std::optional<ProcessStatus> status = read_process_status(thread_id);
  const auto writer =
      status && !status->has_memory ? writers_.find(status->process_id) : writers_.end();
  if (writer != writers_.end() && was_process_killed(thread_id, writer->second.pidfd)) {
    record_exit(writer->first, thread_id);
  }
}

// A kill in a namespace that goes on is like any other failure, which the writer's parent can
// handle.
void ContainerWriters::record_exit(pid_t process_id, pid_t thread_id) {
  const auto node = writers_.extract(process_id);
  const Writer& writer = node.mapped();
  loop_.unwatch_descriptor(writer.pidfd.get());
  // The parent has outlived it, and can handle its failure. If the end of the namespace has killed
  // both, the parent's exit shows that.
  if (writers_.contains(writer.parent_id) && has_process_exited(writer.pidfd)) {
    return;
  }
  const std::string name = fmt::format("process={:?} pid={}", writer.name, process_id);
  const bool is_killed = was_process_killed(thread_id, writer.pidfd);
  if (is_killed && is_namespace_ending(writer.init_id)) {
    certain_cause_ =
        name +
        " had changed it, and got SIGKILL when its container ended; let the container's "
        "command wait for that process";
    return;
  }
  const int exit_code =
      to_shell_exit_code(is_killed ? SIGKILL : read_wait_status(process_id, writer.pidfd));
  const int signal_number = exit_code - kSignalExitCodeBase;
  if (exit_code == 0 || signal_number == SIGTERM || writers_.contains(writer.parent_id)) {
    return;
  }
  failure_cause_ = fmt::format(
      "{} had changed it, and ended with exit_code={} in a container, where nothing waited for it",
      name, exit_code);
  failure_time_ = read_boot_clock();
  if (writer.is_orphan && signal_number != SIGINT && signal_number != SIGQUIT && !is_killed) {
    certain_cause_ = failure_cause_;
  }
}

std::optional<std::string> ContainerWriters::find_interruption(Time time) {
  std::vector<pid_t> exited_ids;
  for (const auto& [process_id, writer] : writers_) {
    if (has_process_exited(writer.pidfd)) {
      exited_ids.push_back(process_id);
    }
  }
  for (const pid_t process_id : exited_ids) {
    record_exit(process_id, process_id);
  }
  return certain_cause_ || failure_time_ < time ? certain_cause_ : failure_cause_;
}

}  // namespace ramvol
