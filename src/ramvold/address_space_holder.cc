#include "ramvold/address_space_holder.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/bytes.h"
#include "base/error.h"

// clone() under a name that ThreadSanitizer does not intercept. It would treat the call as a fork,
// and reset its own state in the shared memory.
extern "C" decltype(clone) clone_process asm("__clone");

namespace ramvol {
namespace {

// The holder shares the thread-local storage of the daemon's main thread, so it makes only raw
// system calls that cannot fail and set errno. It has no signal handler, so none is interrupted.
__attribute__((no_sanitize("address", "thread"))) int wait_for_daemon_exit(void* argument) {
  syscall(SYS_prctl, PR_SET_NAME, "ramvol-unmap");
  syscall(SYS_dup3, *static_cast<const int*>(argument), 0, 0);
  syscall(SYS_close_range, 1, ~0U, 0);
  pollfd daemon = {.fd = 0, .events = POLLIN};
  syscall(SYS_ppoll, &daemon, 1, nullptr, nullptr, 0);
  return 0;
}

}  // namespace

Result<void> spawn_address_space_holder() {
  // Both outlive this call, because the holder uses them.
  alignas(std::max_align_t) static std::array<std::byte, 64 * kKiB> stack;
  static int daemon_pidfd = static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0));
  if (daemon_pidfd < 0 || clone_process(wait_for_daemon_exit, std::to_address(stack.end()),
                                        CLONE_VM | SIGCHLD, &daemon_pidfd) < 0) {
    return make_system_error("cannot start the holder of the address space");
  }
  return {};
}

}  // namespace ramvol
