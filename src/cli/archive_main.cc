// The program behind `ramvol volume import`, `volume export`, `cache import` and `cache export`.
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include "api/temporary_volume.h"
#include "archive/background_output.h"
#include "archive/tar_export.h"
#include "archive/tar_source.h"
#include "base/error.h"
#include "base/signals.h"
#include "base/units.h"
#include "cli/cluster_client.h"
#include "cli/command_line.h"
#include "cli/output.h"
#include "control/limits.h"
#include "fs/import/importer.h"
#include "job/volume_publication.h"
#include "net/socket.h"

namespace ramvol {
namespace {

constexpr Duration kProgressInterval = 100ms;

struct ImportArguments {
  std::string name;  // Or the key.
  VolumeOptions volume;
  bool seals_volume = false;
};

struct ExportArguments {
  std::string name;  // Or the key.
};

// Shows nothing unless stderr is a terminal.
class TransferProgress {
 public:
  // `total_bytes` is 0 if it is not known.
  void show_bytes(std::uint64_t byte_count, std::uint64_t total_bytes, bool is_final = false) {
    const auto now = std::chrono::steady_clock::now();
    if (is_terminal_ && (is_final || now >= next_time_)) {
      next_time_ = now + kProgressInterval;
      bar_.show_progress(divide_rounding_up(byte_count, kMiB),
                         divide_rounding_up(total_bytes, kMiB), "MiB", "");
    }
  }

 private:
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  ProgressBar bar_;
  std::chrono::steady_clock::time_point next_time_;
};

// Reads stdin on the importer's thread, and gives up once the import has failed.
class StandardInputSource : public TreeSource {
 public:
  Result<void> read_tree(VolumeBuilder& builder) override {
    timespec time{};
    clock_gettime(CLOCK_REALTIME_COARSE, &time);
    const Timestamp now{time.tv_sec, time.tv_nsec};
    const InodeAttributes default_directory{.access_time = now,
                                            .modification_time = now,
                                            .change_time = now,
                                            .mode = S_IFDIR | 0755,
                                            .uid = geteuid(),
                                            .gid = getegid()};
    const auto read_input = [&](MutableBytes buffer) { return read_block(builder, buffer); };
    RAMVOL_RETURN_IF_ERROR(TarSource(read_input, default_directory).read_tree(builder));
    inode_count = builder.get_tree().get_named_size().inode_count;
    return {};
  }

  std::atomic<std::uint64_t> read_bytes = 0;
  std::atomic<std::uint64_t> inode_count = 0;

 private:
  Result<std::size_t> read_block(const VolumeBuilder& builder, MutableBytes buffer) {
    pollfd input{STDIN_FILENO, POLLIN};
    do {
      RAMVOL_RETURN_IF_ERROR(builder.check_import());
    } while (poll(&input, 1, kProgressInterval / 1ms) == 0);
    const ssize_t length = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (length < 0) {
      return make_system_error("read stdin");
    }
    read_bytes += length;
    return length;
  }
};

Result<void> import_standard_input(EventLoop& loop, VolumeIo& volume, StandardInputSource& source) {
  struct stat status{};
  const bool is_file = fstat(STDIN_FILENO, &status) == 0 && S_ISREG(status.st_mode);
  TransferProgress progress;
  Importer importer(loop, volume, {.wake_runtime = [&loop] { loop.wake(); }});
  RAMVOL_RETURN_IF_ERROR(importer.start_import(source));
  while (true) {
    const std::optional<Result<void>> result = importer.get_result();
    progress.show_bytes(source.read_bytes, is_file ? status.st_size : 0, result.has_value());
    if (result) {
      return *result;
    }
    if (const Result<void> check = volume.check_attachment(); !check) {
      importer.cancel_import(check.error());
    }
    loop.run_once(kProgressInterval);
  }
}

// `publish` gets the stack and the ContentWriter.
template <typename Publish>
Result<void> run_import(CommandContext& context, std::string_view noun, const char* json_field,
                        const std::string& name, const Publish& publish) {
  if (isatty(STDIN_FILENO) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stdin is a terminal; redirect it from a tar stream");
  }
  if ((fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) == O_WRONLY) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stdin is not open for reading; redirect it from a tar stream");
  }
  auto client = ClusterClient::open(context);
  RAMVOL_RETURN_IF_ERROR(client);
  ClientStack& stack = client->get_stack();
  StandardInputSource source;
  RAMVOL_RETURN_IF_ERROR(publish(stack, [&](const std::shared_ptr<VolumeIo>& volume) {
    return import_standard_input(stack.get_loop(), *volume, source);
  }));
  print_result(
      context,
      {{json_field, name},
       {"inode_count", source.inode_count.load()},
       {"archive_bytes", source.read_bytes.load()}},
      fmt::format("Imported {} into {} {}", format_count(source.inode_count, "inode"), noun, name));
  return {};
}

Result<void> run_volume_import(CommandContext& context, const ImportArguments& arguments) {
  RAMVOL_RETURN_IF_ERROR(validate_volume_name(arguments.name));
  return run_import(
      context, "volume", "name", arguments.name,
      [&](ClientStack& stack, const ContentWriter& writer) {
        return arguments.seals_volume
                   ? publish_sealed_volume(stack, {arguments.name, arguments.volume.ttl},
                                           arguments.volume, writer)
                   : publish_writable_volume(stack, arguments.name, arguments.volume, writer);
      });
}

Result<void> run_cache_import(CommandContext& context, const ImportArguments& arguments) {
  const Duration ttl = arguments.volume.ttl == 0s ? kDefaultCacheTtl : arguments.volume.ttl;
  return run_import(context, "cache", "key", arguments.name,
                    [&](ClientStack& stack, const ContentWriter& writer) {
                      return publish_cache_version(stack, arguments.name, ttl, arguments.volume,
                                                   writer);
                    });
}

Result<void> export_to_standard_output(EventLoop& loop, std::shared_ptr<VolumeIo> volume) {
  const auto wait_until = [&loop](const std::function<bool()>& condition) {
    for (loop.request_poll(); !condition();) {
      loop.run_once();
    }
  };
  const auto output = BackgroundOutput::start(STDOUT_FILENO, wait_until, [&loop] { loop.wake(); });
  RAMVOL_RETURN_IF_ERROR(output);
  std::optional<TransferProgress> bar(std::in_place);
  const Result<ExportProgress> progress =
      export_volume(std::move(volume),
                    {.get_time = [&loop] { return loop.get_time(); },
                     .write_output = [&](Bytes bytes) { return (*output)->write_bytes(bytes); },
                     .wait_until = wait_until,
                     .report_progress =
                         [&](const ExportProgress& state) {
                           bar->show_bytes(state.data_bytes, state.total_data_bytes);
                         }});
  Result<void> output_result = (*output)->flush_bytes();
  RAMVOL_RETURN_IF_ERROR(progress);
  bar->show_bytes(progress->total_data_bytes, progress->total_data_bytes, /*is_final=*/true);
  bar.reset();
  if (progress->socket_count > 0) {
    print_warning(fmt::format("a tar stream cannot hold sockets, so it lacks {}",
                              format_count(progress->socket_count, "socket")));
  }
  return output_result;
}

Result<ClusterClient> open_client_for_export(const CommandContext& context) {
  if (isatty(STDOUT_FILENO) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "stdout is a terminal; redirect it to a file or to `tar -x`");
  }
  set_signal_blocked(SIGPIPE, true);  // The attachment must be released.
  return ClusterClient::open(context);
}

Result<void> export_route(ClusterClient& client, const VolumeRoute& route) {
  if (route.parameters.kind != VolumeKind::kFiles) {
    return make_error(ErrorCode::kInvalidArgument, "volume={} is a block volume; use `ramvol read`",
                      route.name);
  }
  const auto volume = client.call_data<std::shared_ptr<VolumeIo>>(&DataClient::attach,
                                                                  AttachRequest{.route = route});
  RAMVOL_RETURN_IF_ERROR(volume);
  Result<void> result = export_to_standard_output(client.get_stack().get_loop(), *volume);
  // The stream has begun, so it cannot continue with another volume.
  if (!result && client.find_replacement(route, result.error())) {
    return make_error(ErrorCode::kBusy, "volume={} was replaced during the export; repeat it",
                      route.name);
  }
  return result;
}

Result<void> run_volume_export(CommandContext& context, const ExportArguments& arguments) {
  auto client = open_client_for_export(context);
  RAMVOL_RETURN_IF_ERROR(client);
  return client->call_with_route(
      arguments.name, [&](const VolumeRoute& route) { return export_route(*client, route); });
}

// A clone keeps the version while the key moves on, and needs only the rights of a job.
Result<void> run_cache_export(CommandContext& context, const ExportArguments& arguments) {
  RAMVOL_RETURN_IF_ERROR(validate_cache_key(arguments.name));
  auto client = open_client_for_export(context);
  RAMVOL_RETURN_IF_ERROR(client);
  ClientStack& stack = client->get_stack();
  const auto clone = client->call_root<CacheClone>(
      &RootClient::clone_cache, CloneCacheOptions{.keys = {arguments.name},
                                                  .default_size_bytes = 1 * kMiB,
                                                  .ttl = kTemporaryVolumeTtl,
                                                  .near_addresses = net::list_interface_addresses(),
                                                  .job_kind = control::JOB_EXPORT});
  RAMVOL_RETURN_IF_ERROR(clone);
  const auto volume = client->call_data<std::shared_ptr<VolumeIo>>(
      &DataClient::attach, AttachRequest{.route = clone->route, .is_writer = true});
  RAMVOL_RETURN_IF_ERROR(volume);
  Result<void> result;
  if (clone->restored_key) {
    result = export_to_standard_output(stack.get_loop(), *volume);
  } else if (clone->warnings.empty()) {
    result = make_error(ErrorCode::kNotFound, "cache key={} has no version", arguments.name);
  } else {
    result = make_error(ErrorCode::kNoQuorum, "{}", clone->warnings.front());
  }
  if (stack.wait_for_result<void>([&](const auto& callback) {
        dynamic_cast<ClockedVolumeIo&>(**volume).release_with_action(ReleaseAction::kRetire,
                                                                     callback);
      })) {
    delete_private_volume(stack, clone->route.volume_id);
  }
  return result;
}

void add_import_options(CLI::App& command, ImportArguments& arguments) {
  add_size_option(command, "--size", arguments.volume.size_bytes,
                  "The quota, which the files must fit");
  add_placement_options(command, arguments.volume.near_node, arguments.volume.ttl);
  command.footer("Reads an uncompressed tar stream from stdin. A bad stream imports nothing.");
}

void add_archive_commands(CommandLine& command_line) {
  command_line.add_group("volume", "");
  command_line.add_group("cache", "");
  auto [volume_import, volume_arguments] = command_line.add_command(
      "volume import", "Create a volume from a tar stream", run_volume_import);
  volume_import.add_option("NAME", volume_arguments.name, "The volume to create")->required();
  volume_import.add_flag("--seal", volume_arguments.seals_volume, "Make it immutable");
  add_import_options(volume_import, volume_arguments);

  auto [cache_import, cache_arguments] = command_line.add_command(
      "cache import", "Publish a tar stream as the version of a key", run_cache_import);
  cache_import.add_option("KEY", cache_arguments.name, "Cache key")->required();
  add_import_options(cache_import, cache_arguments);
  cache_import.get_option("--ttl")->description(
      "Delete the key this long after its last use; default: 7d");

  auto [volume_export, volume_name] = command_line.add_command(
      "volume export", "Write a files volume to stdout as a tar stream", run_volume_export);
  volume_export.add_option("NAME", volume_name.name, "Volume name")->required();
  volume_export.footer("Fails with busy if the volume is written meanwhile.");

  auto [cache_export, cache_key] = command_line.add_command(
      "cache export", "Write the version of a key to stdout as a tar stream", run_cache_export);
  cache_export.add_option("KEY", cache_key.name, "Cache key")->required();
}

}  // namespace
}  // namespace ramvol

int main(int argument_count, char** arguments) {
  ramvol::CommandLine command_line;
  ramvol::add_archive_commands(command_line);
  return command_line.run_command(argument_count, arguments);
}
