#include "block/termination_signals.h"

#include <sys/signalfd.h>

#include <csignal>
#include <cstdlib>

#include "base/error.h"

namespace ramvol {

Result<FileDescriptor> block_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) {  // A blocked signal is queued even under nohup.
      sigaddset(&signals, signal_number);
    }
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.is_valid()) {
    return make_system_error("cannot watch for signals");
  }
  return descriptor;
}

std::optional<int> receive_signal(const FileDescriptor& descriptor) {
  signalfd_siginfo signal{};
  if (read(descriptor.get(), &signal, sizeof(signal)) != sizeof(signal)) {
    return std::nullopt;
  }
  return static_cast<int>(signal.ssi_signo);
}

void exit_by_signal(int signal_number) {
  std::signal(signal_number, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(signal_number);
  std::_Exit(128 + signal_number);  // The first process of a container ignores default actions.
}

}  // namespace ramvol
