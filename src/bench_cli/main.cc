// The program behind `ramvol bench` and `ramvol scenario`.
#include "bench_cli/commands.h"
#include "cli/command_line.h"

int main(int argument_count, char** arguments) {
  ramvol::CommandLine command_line;
  ramvol::add_bench_command(command_line);
  ramvol::add_scenario_commands(command_line);
  return command_line.run_command(argument_count, arguments);
}
