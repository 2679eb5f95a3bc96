// `ramvol write` and `ramvol read`.
#include <unistd.h>

#include <optional>

#include "base/error.h"
#include "base/signals.h"
#include "block/block_session.h"
#include "block/stream_copy.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace ramvol {
namespace {

struct WriteOptions {
  std::string volume_name;
  std::uint64_t offset = 0;
  Duration busy_timeout{};
};

struct ReadOptions {
  static constexpr std::uint64_t kToEnd = ~std::uint64_t{0};  // Above every parsed size.

  std::string volume_name;
  std::uint64_t offset = 0;
  std::uint64_t length = kToEnd;
};

Result<std::unique_ptr<BlockSession>> open_session(const CommandContext& context,
                                                   const std::string& volume_name,
                                                   const AttachOptions& options) {
  return BlockSession::open(context.config_path, volume_name, options,
                            [](int signal_number, Attachment& attachment) {
                              static_cast<void>(attachment.release());
                              exit_by_signal(signal_number);
                            });
}

Result<void> run_write(CommandContext& context, const WriteOptions& options) {
  const auto session =
      open_session(context, options.volume_name,
                   {.mode = AttachMode::kWrite, .busy_timeout = options.busy_timeout});
  RAMVOL_RETURN_IF_ERROR(session);
  const auto written_bytes = copy_to_device(STDIN_FILENO, (*session)->get_device(), options.offset);
  RAMVOL_RETURN_IF_ERROR(written_bytes);
  if (context.is_json) {
    print_json({{"name", options.volume_name},
                {"offset", options.offset},
                {"written_bytes", *written_bytes}});
  }
  return {};
}

Result<void> copy_to_stdout(const CommandContext& context, const ReadOptions& options) {
  const auto session = open_session(context, options.volume_name, {.mode = AttachMode::kRead});
  RAMVOL_RETURN_IF_ERROR(session);
  const BlockDevice& device = (*session)->get_device();
  const std::uint64_t size_bytes = device.get_size_bytes();
  const std::uint64_t length = options.length == ReadOptions::kToEnd
                                   ? size_bytes - std::min(options.offset, size_bytes)
                                   : options.length;
  return copy_from_device(device, options.offset, length, STDOUT_FILENO);
}

Result<void> run_read(CommandContext& context, const ReadOptions& options) {
  // If the reader of stdout goes away, SIGPIPE stays pending until the attachment is released.
  set_signal_blocked(SIGPIPE, true);
  Result<void> result = copy_to_stdout(context, options);
  set_signal_blocked(SIGPIPE, false);
  return result;
}

void add_write_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("write", "Copy stdin into a block volume", run_write);
  command.add_option("NAME", options.volume_name, "Volume name")->required();
  add_size_option(command, "--offset", options.offset, "Where to start writing; default: 0");
  add_wait_option(command, options.busy_timeout);
  command.footer("Each 1 MiB of the input is written atomically, in order.");
}

void add_read_command(CommandLine& command_line) {
  auto [command, options] =
      command_line.add_command("read", "Copy a range of a block volume to stdout", run_read);
  command.add_option("NAME", options.volume_name, "Volume name")->required();
  add_size_option(command, "--offset", options.offset, "Where to start reading; default: 0");
  add_size_option(command, "--length", options.length, "Bytes to read; default: up to the end")
      ->default_str("");
  command.footer("Each 1 MiB of the output is read atomically.");
}

}  // namespace

void add_block_commands(CommandLine& command_line) {
  add_write_command(command_line);
  add_read_command(command_line);
}

}  // namespace ramvol
