#include "ramvold/poisoned_pages.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "segment/segment.h"

namespace ramvol {
namespace {

const SegmentMapping* guarded_mapping = nullptr;
pid_t guarded_anchor_pid = 0;

// The logger allocates and locks, which a signal handler must not do.
void log_poisoned_page(std::size_t offset, std::string_view outcome) {
  std::array<char, 256> line{};
  const auto result = fmt::format_to_n(
      line.data(), line.size(), "daemon[{}] error: segment offset={} has a memory error; {}\n",
      getpid(), offset, outcome);
  std::ignore = write(STDERR_FILENO, line.data(), result.out - line.data());
}

void handle_bus_error(int /*signal_number*/, siginfo_t* info, void* /*context*/) {
  const Bytes memory = guarded_mapping->get_memory();
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(info->si_addr) -
                             reinterpret_cast<std::uintptr_t>(memory.data());
  if ((info->si_code != BUS_MCEERR_AR && info->si_code != BUS_MCEERR_AO) ||
      offset >= memory.size()) {
    raise(SIGBUS);  // SA_RESETHAND has restored the default action.
    return;
  }
  const std::size_t page = offset / kPageSize;
  if (page >= Segment::get_layout(memory.size()).first_page &&
      guarded_mapping->replace_page(page * kPageSize)) {
    log_poisoned_page(offset, "replaced the page, restarting");
  } else {
    log_poisoned_page(offset, "the page cannot be replaced, so the anchor is ended");
    kill(guarded_anchor_pid, SIGKILL);  // A service manager restarts only a failed anchor.
    kill(guarded_anchor_pid, SIGTERM);  // Process 1 of a container is immune to that SIGKILL.
  }
  // The interrupted code may have verified the page already, so it must not continue. Unlike an
  // exit code, SIGKILL makes the anchor neither back off nor roll an upgrade back.
  raise(SIGKILL);
}

}  // namespace

void install_poisoned_page_handler(const SegmentMapping& mapping, pid_t anchor_pid) {
  guarded_mapping = &mapping;
  guarded_anchor_pid = anchor_pid;
  struct sigaction action{};
  action.sa_sigaction = handle_bus_error;
  action.sa_flags = SA_SIGINFO | SA_RESETHAND;
  sigaction(SIGBUS, &action, nullptr);
}

}  // namespace ramvol
