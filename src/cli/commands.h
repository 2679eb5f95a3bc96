// Each function adds the commands of one source file.
#pragma once

namespace ramvol {

class CommandLine;

void add_access_commands(CommandLine& command_line);
void add_block_commands(CommandLine& command_line);
void add_clone_commands(CommandLine& command_line);
void add_cluster_commands(CommandLine& command_line);
void add_local_cluster_commands(CommandLine& command_line);
void add_mount_commands(CommandLine& command_line);
void add_nbd_command(CommandLine& command_line);
void add_node_commands(CommandLine& command_line);
void add_verify_command(CommandLine& command_line);
void add_repair_commands(CommandLine& command_line);
void add_run_command(CommandLine& command_line);
void add_tenant_commands(CommandLine& command_line);
void add_volume_commands(CommandLine& command_line);

}  // namespace ramvol
