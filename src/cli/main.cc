#include <string_view>

#include "cli/command_line.h"
#include "cli/commands.h"

int main(int argument_count, char** arguments) {
  ramvol::CommandLine command_line;
  // The options of the other commands would cost each job 1 ms.
  if (argument_count > 1 && std::string_view(arguments[1]) == "run") {
    ramvol::add_run_command(command_line);
    return command_line.run_command(argument_count, arguments);
  }
  command_line.add_group("cluster", "Create, upgrade and recover a cluster");
  command_line.add_group("node", "List, drain and remove nodes");
  command_line.add_group("volume", "Create, inspect and delete volumes");
  ramvol::add_local_cluster_commands(command_line);
  ramvol::add_cluster_commands(command_line);
  ramvol::add_node_commands(command_line);
  ramvol::add_volume_commands(command_line);
  ramvol::add_clone_commands(command_line);
  ramvol::add_tenant_commands(command_line);
  ramvol::add_access_commands(command_line);
  ramvol::add_verify_command(command_line);
  ramvol::add_repair_commands(command_line);
  ramvol::add_block_commands(command_line);
  ramvol::add_mount_commands(command_line);
  ramvol::add_run_command(command_line);
  ramvol::add_nbd_command(command_line);
  // Jobs do not load these. The HTTP libraries alone would add 2 ms (journal/design/monitoring.md).
  command_line.add_external_command("monitor", "Serve Prometheus metrics and a status page",
                                    "ramvol-monitor");
  command_line.add_external_command("bench", "Measure block volumes under a checked load",
                                    "ramvol-bench");
  command_line.add_external_command("scenario", "Check a cluster under load and faults",
                                    "ramvol-bench");
  for (const auto& [path, description] :
       {std::pair{"volume import", "Create a volume from a tar stream"},
        {"volume export", "Write a files volume to stdout as a tar stream"},
        {"cache import", "Publish a tar stream as the version of a key"},
        {"cache export", "Write the version of a key to stdout as a tar stream"}}) {
    command_line.add_external_command(path, description, "ramvol-archive");
  }
  return command_line.run_command(argument_count, arguments);
}
