#include "cli/monitor_command.h"

#include <unistd.h>

#include "anchor/options.h"
#include "base/error.h"
#include "cli/commands.h"

namespace ramvol {
namespace {

Result<void> execute_monitor(CommandContext& context, const MonitorOptions& options) {
  const std::string path = get_sibling_program_path("../lib/ramvol/ramvol-monitor");
  const std::string interval = fmt::format("{}ns", options.poll_interval.count());
  execl(path.c_str(), "ramvol-monitor", "monitor", "--config", context.config_path.c_str(),
        "--listen", options.listen_address.c_str(), "--interval", interval.c_str(),
        context.is_json ? "--json" : nullptr, nullptr);
  return make_system_error("cannot run " + path);
}

}  // namespace

void add_monitor_command(CommandLine& command_line,
                         Result<void> (*handler)(CommandContext&, const MonitorOptions&)) {
  auto [command, options] = command_line.add_command(
      "monitor", "Serve Prometheus metrics and a status page, in the foreground", handler);
  command.add_option("--listen", options.listen_address, "The HTTP address; port 0 selects a port")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  add_duration_option(command, "--interval", options.poll_interval, "The time between two polls");
  command.footer("Serves /, /metrics, /healthz and /readyz[?node=NAME], without authentication.");
}

void add_monitor_command(CommandLine& command_line) {
  add_monitor_command(command_line, execute_monitor);
}

}  // namespace ramvol
