#include "job/container_writers.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "job/descendant_reaper.h"
#include "job/job_descendants.h"
#include "job/job_supervisor.h"
#include "job/staging/process_inspection.h"
#include "net/boot_clock.h"

namespace ramvol {
namespace {

// The first process releases its memory before it kills the others, and exits after them.
bool is_namespace_ending(pid_t init_id) {
  const std::optional<ProcessStatus> init = read_process_status(init_id);
  return !init || !init->is_namespace_init || !init->has_memory || init->is_killed;
}

// A shell starts a background process with these ignored.
constexpr std::uint64_t kBackgroundSignals = get_signal_mask(SIGINT) | get_signal_mask(SIGQUIT);

// A shell has a handler for SIGCHLD.
bool may_start_background_process(const ProcessStatus& init) {
  return (init.ignored_signals & kBackgroundSignals) != 0 ||
         (init.caught_signals & get_signal_mask(SIGCHLD)) != 0;
}

std::string describe_writer(const std::string& name, pid_t process_id, bool is_certain) {
  return fmt::format("process={:?} pid={} {} changed it", name, process_id,
                     is_certain ? "had" : "may have");
}

bool add_exit_event(const FileDescriptor& events, int descriptor, pid_t value) {
  epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.fd = value}};
  return epoll_ctl(events.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

}  // namespace

ContainerWriters::~ContainerWriters() {
  if (exit_events_) {
    loop_.unwatch_descriptor(exit_events_->get());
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

// The searches take at most a tenth of the time.
bool ContainerWriters::search_scripts() {
  if (is_future_ready(search_)) {
    std::vector<ProcessStatus> scripts;
    std::tie(scripts, next_search_time_) = search_.get();
    for (const ProcessStatus& script : scripts) {
      add_writer(script, /*is_certain=*/false);
    }
  }
  if (!search_.valid() && read_boot_clock() >= next_search_time_ &&
      std::exchange(needs_search_, false)) {
    search_ = start_inspection(
        [] {
          const Time start_time = read_boot_clock();
          std::vector<ProcessStatus> scripts = list_container_scripts();
          return std::pair(std::move(scripts), start_time + 10 * (read_boot_clock() - start_time));
        },
        /*max_wait=*/0s);
  }
  return needs_search_ || search_.valid();
}

void ContainerWriters::add_writer(const ProcessStatus& process, bool is_certain) {
  const pid_t process_id = process.process_id;
  if (const auto writer = writers_.find(process_id); writer != writers_.end()) {
    writer->second.is_certain |= is_certain;
    return;
  }
  const pid_t init_id = process.is_namespace_init ? 0 : find_init_id(process);
  std::optional<FileDescriptor> pidfd = init_id != 0 ? open_pidfd(process_id) : FileDescriptor();
  if (pidfd && !pidfd->is_valid()) {
    return;
  }
  if (!pidfd || !watch_writer(process_id, *pidfd)) {
    certain_cause_ =
        fmt::format("{} in a container, and {}",
                    describe_writer(process.name, process_id, is_certain), kPidfdLimitCause);
    return;
  }
  // A caller of system() also ignores those signals, but its child does not.
  const bool is_in_background =
      (process.ignored_signals & kBackgroundSignals) == kBackgroundSignals &&
      std::ranges::all_of(writers_ | std::views::values, [process_id](const Writer& child) {
        return child.parent_id != process_id || child.is_in_background;
      });
  Writer& writer = writers_[process_id] = {.pidfd = std::move(*pidfd),
                                           .init_id = init_id,
                                           .parent_id = process.parent_id,
                                           .name = process.name,
                                           .is_certain = is_certain,
                                           .is_in_background = is_in_background};
  const std::optional<ProcessStatus> init =
      process.parent_id == init_id ? read_process_status(init_id) : std::nullopt;
  if (!init) {
    return;
  }
  const bool is_bwrap = init->name == "bwrap";
  writer.is_bwrap_command = is_bwrap && process.inner_id == kBwrapCommandId;
  const std::string runtime_name =
      is_bwrap ? read_process_status(init->parent_id).value_or(ProcessStatus()).name : "";
  // An empty name is that of a process which has just been reaped.
  const bool has_runtime_exited = runtime_name.empty() || runtime_name == kSupervisorName;
  if (writer.is_bwrap_command) {
    // Its failure is unhandled if the parent of the first process exits before it.
    writer.runtime_id = init->parent_id;
    writer.runtime_pidfd = open_pidfd(writer.runtime_id).value_or(FileDescriptor());
    const bool is_watched =
        !has_runtime_exited &&
        add_exit_event(*exit_events_, writer.runtime_pidfd.get(), writer.runtime_id);
    writer.is_orphan = !is_watched && !has_process_exited(writer.pidfd);
  } else if (is_bwrap && (has_runtime_exited || runtime_name == "bwrap")) {
    // The kernel keeps no record of a first parent, but bwrap starts only one child in a namespace
    // that it has created.
    writer.is_orphan = true;
  } else {
    writer.is_orphan = is_certain && is_in_background && !may_start_background_process(*init);
  }
  if (writer.is_bwrap_command && !is_certain) {
    bwrap_ids_.insert(init->parent_id);
  }
  if (!init_events_.contains(init_id)) {
    watch_init(init_id);
  }
}

bool ContainerWriters::watch_writer(pid_t process_id, const FileDescriptor& pidfd) {
  if (!exit_events_) {
    FileDescriptor events(epoll_create1(EPOLL_CLOEXEC));
    if (!loop_.watch_descriptor(events.get(), [this] { read_exits(); })) {
      return false;
    }
    exit_events_ = std::make_shared<FileDescriptor>(std::move(events));
  }
  return add_exit_event(*exit_events_, pidfd.get(), process_id);
}

void ContainerWriters::watch_init(pid_t init_id) {
  // The others never report their exit, so they would stay.
  absl::erase_if(init_events_, [](const auto& entry) {
    return is_namespace_ending(entry.first) && is_future_ready(entry.second) && !entry.second.get();
  });
  init_events_[init_id] = start_inspection(
      [events = exit_events_, init_id]() -> std::unique_ptr<ExitStartEvent> {
        std::unique_ptr<ExitStartEvent> event = ExitStartEvent::create(init_id);
        return event && add_exit_event(*events, event->get_descriptor(), -init_id) &&
                       !is_namespace_ending(init_id)
                   ? std::move(event)
                   : nullptr;
      },
      /*max_wait=*/0s);
}

bool ContainerWriters::may_namespace_have_ended(pid_t init_id) {
  const auto event = init_events_.find(init_id);
  const bool precedes_init_exit =
      event != init_events_.end() && is_future_ready(event->second) && event->second.get();
  return !precedes_init_exit && is_namespace_ending(init_id);
}

void ContainerWriters::read_exits() {
  for (epoll_event event{}; exit_events_ && epoll_wait(exit_events_->get(), &event, 1, 0) > 0;) {
    const pid_t id = event.data.fd;
    if (id < 0) {
      init_events_.erase(-id);
      continue;
    }
    if (writers_.contains(id)) {
      record_exit(id, id);
    }
    for (auto& [writer_id, writer] : writers_) {
      writer.is_orphan |= writer.parent_id == id || writer.runtime_id == id;
    }
  }
}

// On a FUSE mount the process waits in its exit meanwhile, so nothing has reaped it yet.
void ContainerWriters::record_close(pid_t thread_id) {
  if (writers_.empty()) {
    return;
  }
  const std::optional<ProcessStatus> status = read_process_status(thread_id);
  if (!status || status->has_memory) {
    return;
  }
  read_exits();
  const auto writer = writers_.find(status->process_id);
  if (writer != writers_.end() && was_process_killed(thread_id, writer->second.pidfd)) {
    record_exit(writer->first, thread_id);
  }
}

// A kill in a namespace that goes on is like any other failure, which the writer's parent can
// handle.
void ContainerWriters::record_exit(pid_t process_id, pid_t thread_id) {
  const auto node = writers_.extract(process_id);
  const Writer& writer = node.mapped();
  epoll_ctl(exit_events_->get(), EPOLL_CTL_DEL, writer.pidfd.get(), nullptr);
  // The parent has outlived it, and can handle its failure. If the end of the namespace has killed
  // both, the parent's exit shows that.
  if (writers_.contains(writer.parent_id) && has_process_exited(writer.pidfd)) {
    return;
  }
  const bool is_killed = was_process_killed(thread_id, writer.pidfd);
  // The job has stopped the whole container, which may have run only a service. If the command's
  // exit has done that, the supervisor reports bwrap as a failed orphan.
  if (is_killed && writer.is_bwrap_command && !writer.is_certain) {
    absl::erase_if(writers_, [&writer](const auto& entry) {
      return entry.second.init_id == writer.init_id && !entry.second.is_certain;
    });
    return;
  }
  const std::string description = describe_writer(writer.name, process_id, writer.is_certain);
  if (is_killed && may_namespace_have_ended(writer.init_id)) {
    certain_cause_ = description +
                     ", and got SIGKILL when its container ended; let the container's "
                     "command wait for that process";
    return;
  }
  const int exit_code =
      to_shell_exit_code(is_killed ? SIGKILL : read_wait_status(process_id, writer.pidfd));
  const int signal_number = exit_code - kSignalExitCodeBase;
  if (exit_code == 0 || signal_number == SIGTERM || writers_.contains(writer.parent_id)) {
    return;
  }
  failure_cause_ =
      fmt::format("{}, and ended with exit_code={} in a container, where nothing waited for it",
                  description, exit_code);
  failure_time_ = read_boot_clock();
  if (writer.is_orphan && signal_number != SIGINT && signal_number != SIGQUIT && !is_killed) {
    certain_cause_ = failure_cause_;
  }
}

std::optional<std::string> ContainerWriters::find_interruption(Time time) {
  read_exits();
  return certain_cause_ || failure_time_ < time ? certain_cause_ : failure_cause_;
}

}  // namespace ramvol
