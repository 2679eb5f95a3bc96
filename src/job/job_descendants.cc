#include "job/job_descendants.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "base/file_descriptor.h"
#include "os/mount_users.h"
#include "os/process_stat.h"

namespace ramvol {
namespace {

struct ChildLink {
  pid_t id = 0;
  pid_t parent_id = 0;
  int depth = 0;
};

void append_children(pid_t parent_id, int parent_depth, std::deque<ChildLink>& links) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", parent_id), error);
       !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    std::ifstream file(thread->path() / "children");
    for (pid_t id = 0; file >> id;) {
      links.push_back({id, parent_id, parent_depth + 1});
    }
  }
}

// Unlike `stat`, `status` never waits for a process that waits for a mount.
pid_t read_parent_id(const FileDescriptor& process) {
  constexpr std::string_view kLabel = "\nPPid:";
  const FileDescriptor file(openat(process.get(), "status", O_RDONLY | O_CLOEXEC));
  std::array<char, 512> text{};
  std::ignore = read(file.get(), text.data(), text.size() - 1);
  const std::size_t position = std::string_view(text.data()).find(kLabel);
  return position == std::string_view::npos
             ? 0
             : static_cast<pid_t>(std::strtol(&text[position + kLabel.size()], nullptr, 10));
}

// `states` has letters of the field `State` in /proc/ID/status.
bool has_thread_in_state(pid_t id, std::string_view states) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", id), error);
       !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    std::ifstream file(thread->path() / "status");
    std::string line;
    while (std::getline(file, line) && !line.starts_with("State:\t")) {
    }
    if (file && states.find(line.at(line.find('\t') + 1)) != std::string_view::npos) {
      return true;
    }
  }
  return false;
}

FileDescriptor open_process(pid_t id) {
  return FileDescriptor(open(fmt::format("/proc/{}", id).c_str(), O_DIRECTORY));
}

// Needs the permission to trace the process.
bool has_listening_socket(const Descendant& process, pid_t process_id) {
  const FileDescriptor pidfd(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  const std::filesystem::path directory = fmt::format("/proc/{}/fd", process.id);
  return std::ranges::any_of(list_numeric_entries(directory), [&](int number) {
    std::error_code error;
    if (!std::filesystem::read_symlink(directory / std::to_string(number), error)
             .native()
             .starts_with("socket:")) {
      return false;
    }
    const FileDescriptor socket(static_cast<int>(syscall(SYS_pidfd_getfd, pidfd.get(), number, 0)));
    int is_listening = 0;
    socklen_t length = sizeof(is_listening);
    getsockopt(socket.get(), SOL_SOCKET, SO_ACCEPTCONN, &is_listening, &length);
    return is_listening != 0;
  });
}

// `proc_id` is the id in /proc. The page faults of a child are added to its parent when it is
// reaped. A session whose leader has exited can have any age.
DescendantRecord describe_process(pid_t proc_id, const ProcessStatus& status,
                                  const JobSessions& sessions) {
  DescendantRecord record{.id = status.process_id,
                          .session_id = status.session_id,
                          .is_detached = status.session_id != sessions.initial_session_id &&
                                         status.session_id != sessions.command_session_id,
                          .is_namespace_init = status.is_namespace_init};
  status.name.copy(record.name.data(), record.name.size() - 1);
  const std::string text = read_stat_file(fmt::format("/proc/{}", proc_id));
  const std::int64_t start_ticks = parse_stat_field(text, StatField::kStartTime).value_or(0);
  if (!record.is_detached || may_thread_exist(record.session_id)) {
    record.start_time = Time(start_ticks * (Duration(1s) / sysconf(_SC_CLK_TCK)));
  }
  record.may_have_had_children = parse_stat_field(text, StatField::kChildMinorFaults) != 0;
  return record;
}

}  // namespace

bool Descendant::send_signal(int signal_number) const {
  return syscall(SYS_pidfd_send_signal, descriptor, signal_number, nullptr, 0) == 0 ||
         errno != EPERM;
}

bool Descendant::is_active() const { return has_thread_in_state(id, "RDTt"); }

bool Descendant::is_stopped() const { return has_thread_in_state(id, "T"); }

bool Descendant::is_stopping() const {
  const std::optional<ProcessStatus> status = read_process_status(id);
  return status && ((status->pending_signals & get_signal_mask(SIGSTOP)) != 0 ||
                    has_thread_in_state(id, "Tt"));
}

std::vector<pid_t> Descendant::list_threads() const {
  return list_numeric_entries(fmt::format("/proc/{}/task", id));
}

// An id may have been reused since it was listed, unless its parent is still the same or has exited
// and left it to this process. Nothing else can reap a child of this process.
void visit_descendants(const std::function<void(const Descendant&)>& visit) {
  std::error_code error;
  const std::string own_name = std::filesystem::read_symlink("/proc/self", error);
  pid_t own_id = 0;
  std::from_chars(own_name.data(), own_name.data() + own_name.size(), own_id);
  std::deque<ChildLink> links;
  for (append_children(own_id, /*parent_depth=*/0, links); !links.empty(); links.pop_front()) {
    const auto [id, parent_id, listed_depth] = links.front();
    const FileDescriptor process = open_process(id);
    const pid_t current_parent_id = parent_id == own_id ? own_id : read_parent_id(process);
    if (current_parent_id == parent_id || current_parent_id == own_id) {
      const int depth = current_parent_id == own_id ? 1 : listed_depth;
      append_children(id, depth, links);
      visit({id, depth == 1, process.get(), depth});
    }
  }
}

std::vector<DescendantRecord> describe_descendants(const JobSessions& sessions) {
  std::vector<DescendantRecord> records;
  std::set<pid_t> server_session_ids;
  visit_descendants([&](const Descendant& process) {
    const std::optional<ProcessStatus> status = read_process_status(process.id);
    if (!status || status->is_zombie) {
      return;
    }
    if (records.size() == kMaxDescendantRecordCount) {
      records.back().is_detached = false;
      return;
    }
    const DescendantRecord& record =
        records.emplace_back(describe_process(process.id, *status, sessions));
    if (record.is_detached && !server_session_ids.contains(record.session_id) &&
        has_listening_socket(process, record.id)) {
      server_session_ids.insert(record.session_id);
    }
  });
  for (DescendantRecord& record : records) {
    record.is_server = record.is_detached && server_session_ids.contains(record.session_id);
  }
  return records;
}

DescendantRecord describe_zombie(pid_t id, const JobSessions& sessions) {
  const std::optional<ProcessStatus> status =
      is_proc_of_own_namespace() ? read_process_status(id) : std::nullopt;
  return status ? describe_process(id, *status, sessions)
                : describe_process(0, {.process_id = id, .session_id = getsid(id)}, sessions);
}

std::vector<ProcessStatus> list_container_scripts() {
  std::vector<ProcessStatus> scripts;
  std::map<pid_t, ProcessStatus> other_processes;
  visit_descendants([&](const Descendant& process) {
    const std::optional<ProcessStatus> status = read_process_status(process.id);
    if (!status || !status->is_in_inner_namespace || status->is_zombie) {
      return;
    }
    other_processes[process.id] = *status;
    if (describe_process(process.id, *status, {}).may_have_had_children &&
        !has_listening_socket(process, status->process_id)) {
      for (auto node = other_processes.extract(process.id); node;
           node = other_processes.extract(node.mapped().parent_id)) {
        scripts.push_back(node.mapped());
      }
    }
  });
  return scripts;
}

// A process with a pending SIGSTOP cannot fork, so a pass that finds no new process is the last.
bool stop_descendants(StoppedDescendants& descendants) {
  descendants.stopped_ids.clear();
  std::set<pid_t> visited_ids;
  bool is_permitted = true;
  for (bool has_found_process = true; is_permitted && std::exchange(has_found_process, false);) {
    visit_descendants([&](const Descendant& process) {
      if (visited_ids.insert(process.id).second) {
        has_found_process = true;
        if (!process.is_stopped()) {
          is_permitted &= process.send_signal(SIGSTOP);
          descendants.signalled_ids.push_back(process.id);
        }
        if (process.is_stopping()) {
          descendants.stopped_ids.push_back(process.id);
        }
      }
    });
  }
  return is_permitted;
}

bool has_resumed_descendant(const StoppedDescendants& descendants) {
  return std::ranges::any_of(descendants.stopped_ids,
                             [](pid_t id) { return !Descendant{.id = id}.is_stopping(); });
}

void resume_descendants(const std::vector<pid_t>& stopped_ids) {
  std::set<pid_t> current_ids;
  visit_descendants([&](const Descendant& process) { current_ids.insert(process.id); });
  for (const pid_t id : std::views::reverse(stopped_ids)) {
    if (current_ids.contains(id)) {
      const FileDescriptor process = open_process(id);
      std::ignore = Descendant{.id = id, .descriptor = process.get()}.send_signal(SIGCONT);
    }
  }
}

}  // namespace ramvol
