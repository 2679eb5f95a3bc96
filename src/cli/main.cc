#include "cli/command_line.h"
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  ramvol::CommandLine command_line;
  command_line.add_group("cluster", "Create, upgrade and recover a cluster");
  command_line.add_group("node", "List, drain and remove nodes");
  command_line.add_group("volume", "Create, inspect and delete volumes");
  return command_line.run_command(argument_count, arguments);
}
