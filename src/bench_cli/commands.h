// Each function adds the commands of one source file.
#pragma once

namespace ramvol {

class CommandLine;

void add_bench_command(CommandLine& command_line);
void add_scenario_commands(CommandLine& command_line);

}  // namespace ramvol
