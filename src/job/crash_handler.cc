#include "job/crash_handler.h"

#include <unistd.h>

#include <csignal>
#include <initializer_list>

namespace ramvol {
namespace {

void handle_crash(int signal_number) {
  close_range(STDERR_FILENO + 1, ~0U, 0);
  raise(signal_number);
}

}  // namespace

void close_descriptors_on_crash() {
  for (const int signal_number :
       {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGXCPU, SIGXFSZ}) {
    struct sigaction action{};
    if (sigaction(signal_number, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
      action.sa_handler = handle_crash;
      action.sa_flags = static_cast<int>(SA_RESETHAND);
      sigaction(signal_number, &action, nullptr);
    }
  }
}

}  // namespace ramvol
