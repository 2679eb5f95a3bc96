#include "block/termination_signals.h"

#include <cstdlib>

namespace ramvol {

Result<FileDescriptor> block_termination_signals() {
  std::vector<int> signal_numbers = {SIGTERM, SIGINT, SIGHUP};
  std::erase_if(signal_numbers, is_signal_ignored);
  return open_signal_descriptor(signal_numbers);
}

void exit_by_signal(int signal_number) {
  std::signal(signal_number, SIG_DFL);
  set_signal_blocked(signal_number, false);
  std::raise(signal_number);
  std::_Exit(128 + signal_number);  // The first process of a container ignores default actions.
}

}  // namespace ramvol
