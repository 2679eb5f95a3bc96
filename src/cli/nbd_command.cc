// `ramvol nbd`: serves one block volume in the foreground, on one thread.
#include <csignal>

#include "base/error.h"
#include "block/block_io.h"
#include "block/termination_signals.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "nbd/server.h"
#include "nbd/socket_file.h"

namespace ramvol {
namespace {

struct NbdOptions {
  std::string volume_name;
  std::string socket_path;
  bool is_read_only = false;
  bool has_read_lease = false;
  Duration busy_timeout{};
};

Result<void> serve_volume(ClientStack& stack, VolumeIo& volume, const std::string& socket_path,
                          const int& stop_signal) {
  auto socket_file =
      check_block_kind(volume.get_info()).and_then([&] { return SocketFile::create(socket_path); });
  if (!socket_file) {
    std::ignore =
        stack.wait_for_result<void>([&](const auto& done) { volume.release_async(done); });
    return tl::unexpected(socket_file.error());
  }
  nbd::Server server(stack.get_loop(), volume, std::move(socket_file->listener));
  while (stop_signal == 0) {
    stack.get_loop().run_once();
  }
  Result<void> result = stack.wait_for_result<void>([&](const auto& done) { server.stop(done); });
  socket_file->remove_path();
  return result;
}

Result<void> run_nbd(CommandContext& context, const NbdOptions& options) {
  RAMVOL_RETURN_IF_ERROR(SocketFile::prepare_path(options.socket_path));
  std::signal(SIGPIPE, SIG_IGN);  // A closed stderr must not end the export.
  const auto signals = block_termination_signals();
  RAMVOL_RETURN_IF_ERROR(signals);
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  ClientStack& stack = client->get_stack();

  bool may_be_attached = false;
  int stop_signal = 0;
  RAMVOL_RETURN_IF_ERROR(stack.get_loop().watch_descriptor(signals->get(), [&] {
    if (const auto signal = receive_signal(*signals)) {
      stop_signal = static_cast<int>(signal->ssi_signo);
      if (!may_be_attached) {
        exit_by_signal(stop_signal);
      }
    }
  }));
  const AttachOptions attach_options{options.has_read_lease ? AttachMode::kLeasedRead
                                     : options.is_read_only ? AttachMode::kRead
                                                            : AttachMode::kWrite,
                                     options.busy_timeout};
  const auto request = stack.wait_for_result<AttachRequest>([&](const auto& callback) {
    stack.prepare_attach(options.volume_name, attach_options, callback);
  });
  RAMVOL_RETURN_IF_ERROR(request);
  may_be_attached = true;
  const auto volume = stack.wait_for_attachment(*request, [&] { return stop_signal != 0; });
  if (!volume && stop_signal != 0) {
    exit_by_signal(stop_signal);
  }
  RAMVOL_RETURN_IF_ERROR(volume);
  return serve_volume(stack, **volume, options.socket_path, stop_signal);
}

}  // namespace

void add_nbd_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("nbd", "Export a block volume over NBD, in the foreground", run_nbd);
  command.add_option("NAME", options.volume_name, "Volume name")->required();
  command
      .add_option("--socket", options.socket_path, "Unix socket; appears when the export is ready")
      ->type_name("PATH")
      ->required();
  command.add_flag("--read-only", options.is_read_only, "Attach as one of many readers");
  command
      .add_flag("--lease-reads", options.has_read_lease,
                "Answer repeated reads from memory, under a read lease")
      ->needs("--read-only");
  add_wait_option(command, options.busy_timeout);
  command.footer("Clients connect to nbd+unix:///?socket=PATH. SIGTERM releases the volume.");
}

}  // namespace ramvol
