#include "base/thread.h"

#include <csignal>
#include <system_error>

#include "base/error.h"

namespace ramvol {

Result<std::jthread> start_thread(const char* name, std::function<void()> function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  Result<std::jthread> thread;
  try {
    thread = std::jthread([name, function = std::move(function)] {
      pthread_setname_np(pthread_self(), name);
      function();
    });
  } catch (const std::system_error& error) {
    thread = make_error(ErrorCode::kSystem, "cannot start thread={}: {}", name, error.what());
  }
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace ramvol
