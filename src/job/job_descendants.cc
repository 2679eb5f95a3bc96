#include "job/job_descendants.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <optional>
#include <ranges>
#include <set>

#include "base/file_descriptor.h"
#include "os/process_stat.h"
#include "os/thread_status.h"

namespace ramvol {
namespace {

struct ChildLink {
  pid_t id = 0;
  pid_t parent_id = 0;
};

void append_children(pid_t parent_id, std::deque<ChildLink>& links) {
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", parent_id), error);
       !error && thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    std::ifstream file(thread->path() / "children");
    for (pid_t id = 0; file >> id;) {
      links.push_back({id, parent_id});
    }
  }
}

std::optional<std::int64_t> read_parent_id(const FileDescriptor& process) {
  const FileDescriptor file(openat(process.get(), "stat", O_RDONLY | O_CLOEXEC));
  std::array<char, 256> text{};
  return read(file.get(), text.data(), text.size() - 1) > 0
             ? parse_stat_field(text.data(), StatField::kParentId)
             : std::nullopt;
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

}  // namespace

bool Descendant::send_signal(int signal_number) const {
  return syscall(SYS_pidfd_send_signal, descriptor, signal_number, nullptr, 0) == 0 ||
         errno != EPERM;
}

bool Descendant::is_active() const { return has_thread_in_state(id, "RDTt"); }

bool Descendant::is_stopped() const { return has_thread_in_state(id, "T"); }

// An id may have been reused since it was listed, unless its parent is still the same or has exited
// and left it to this process. Nothing else can reap a child of this process.
void visit_descendants(const std::function<void(const Descendant&)>& visit) {
  std::error_code error;
  const std::string own_name = std::filesystem::read_symlink("/proc/self", error);
  pid_t own_id = 0;
  std::from_chars(own_name.data(), own_name.data() + own_name.size(), own_id);
  std::deque<ChildLink> links;
  for (append_children(own_id, links); !links.empty(); links.pop_front()) {
    const auto [id, parent_id] = links.front();
    const FileDescriptor process = open_process(id);
    const std::int64_t current_parent_id =
        parent_id == own_id ? own_id : read_parent_id(process).value_or(0);
    if (current_parent_id == parent_id || current_parent_id == own_id) {
      append_children(id, links);
      visit({id, current_parent_id == own_id, process.get()});
    }
  }
}

std::map<pid_t, std::uint64_t> read_pending_signals() {
  std::map<pid_t, std::uint64_t> masks;
  visit_descendants([&](const Descendant& process) {
    const std::string text = read_status_field(process.id, "ShdPnd:").value_or("0");
    masks[process.id] = std::strtoull(text.c_str(), nullptr, /*base=*/16);
  });
  return masks;
}

// A process with a pending SIGSTOP cannot fork, so a pass that finds no new process is the last.
bool stop_descendants(std::vector<pid_t>& stopped_ids) {
  std::set<pid_t> visited_ids;
  bool is_permitted = true;
  for (bool has_found_process = true; is_permitted && std::exchange(has_found_process, false);) {
    visit_descendants([&](const Descendant& process) {
      if (visited_ids.insert(process.id).second) {
        has_found_process = true;
        if (!process.is_stopped()) {
          is_permitted &= process.send_signal(SIGSTOP);
          stopped_ids.push_back(process.id);
        }
      }
    });
  }
  return is_permitted;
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
