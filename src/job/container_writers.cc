#include "job/container_writers.h"

#include <fmt/format.h>

#include <csignal>
#include <vector>

#include "os/process_exit.h"

namespace ramvol {
namespace {

// The first process releases its memory before it kills the others, and exits after them.
bool is_namespace_ending(pid_t init_id) {
  const std::optional<ProcessStatus> init = read_process_status(init_id);
  return !init || !init->is_namespace_init || !init->has_memory ||
         (init->pending_signals & get_signal_mask(SIGKILL)) != 0;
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
  return 0;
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
      })) {
    writers_[process_id] = {std::move(pidfd), init_id, process.name};
  }
}

// On a FUSE mount the process waits in its exit meanwhile, so nothing has reaped it yet.
void ContainerWriters::record_close(pid_t thread_id) {
  if (writers_.empty()) {
    return;
  }
  const std::optional<ProcessStatus> status = read_process_status(thread_id);
  if (status && !status->has_memory && writers_.contains(status->process_id)) {
    record_exit(status->process_id, thread_id);
  }
}

// A kill in a namespace that goes on is the command's own, as it is outside a container.
void ContainerWriters::record_exit(pid_t process_id, pid_t thread_id) {
  const auto node = writers_.extract(process_id);
  const Writer& writer = node.mapped();
  loop_.unwatch_descriptor(writer.pidfd.get());
  if (was_process_killed(thread_id, writer.pidfd) && is_namespace_ending(writer.init_id)) {
    killed_writer_ = fmt::format("process={:?} pid={}", writer.name, process_id);
  }
}

std::optional<std::string> ContainerWriters::find_killed_writer() {
  std::vector<pid_t> exited_ids;
  for (const auto& [process_id, writer] : writers_) {
    if (has_process_exited(writer.pidfd)) {
      exited_ids.push_back(process_id);
    }
  }
  for (const pid_t process_id : exited_ids) {
    record_exit(process_id, process_id);
  }
  return killed_writer_;
}

}  // namespace ramvol
