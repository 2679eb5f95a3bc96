// The options of `ramvol monitor`. That command executes lib/ramvol/ramvol-monitor, because loading
// the HTTP libraries would add 2 ms to every other command (journal/monitoring.md).
#pragma once

#include <string>

#include "cli/command_line.h"

namespace ramvol {

struct MonitorOptions {
  std::string listen_address = "127.0.0.1:7401";
  Duration poll_interval = 2s;
};

void add_monitor_command(CommandLine& command_line,
                         Result<void> (*handler)(CommandContext&, const MonitorOptions&));

}  // namespace ramvol
