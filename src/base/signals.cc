#include "base/signals.h"

#include "base/error.h"

namespace ramvol {
namespace {

sigset_t make_signal_set(const std::vector<int>& signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) {
    sigaddset(&signals, signal_number);
  }
  return signals;
}

}  // namespace

Result<FileDescriptor> open_signal_descriptor(const std::vector<int>& signal_numbers) {
  const sigset_t signals = make_signal_set(signal_numbers);
  if (sigismember(&signals, SIGCHLD) == 1) {
    std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard exit statuses.
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor.is_valid()) {
    return make_system_error("signalfd");
  }
  return descriptor;
}

std::optional<signalfd_siginfo> receive_signal(const FileDescriptor& descriptor) {
  signalfd_siginfo signal{};
  if (read(descriptor.get(), &signal, sizeof(signal)) != sizeof(signal)) {
    return std::nullopt;
  }
  return signal;
}

bool is_signal_ignored(int signal_number) {
  struct sigaction action{};
  sigaction(signal_number, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

void set_signal_blocked(int signal_number, bool is_blocked) {
  const sigset_t signals = make_signal_set({signal_number});
  pthread_sigmask(is_blocked ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

}  // namespace ramvol
