#include "cli/mounted_volumes.h"

#include "base/error.h"
#include "net/socket.h"
#include "root/root_client.h"

namespace ramvol {

void add_mount_options(CLI::App& command, MountRequest& request) {
  add_wait_option(command, request.busy_timeout);
  const auto add_mode_flag = [&](const char* name, WriterMode mode, const char* description) {
    command.add_flag_callback(
        name, [&request, mode] { request.options.mode = std::max(request.options.mode, mode); },
        description);
  };
  add_mode_flag("--lease-reads", WriterMode::kLeaseReads,
                "Answer the writer's own reads from its caches until the attachment's deadline");
  add_mode_flag("--write-back", WriterMode::kWriteBack,
                "Also acknowledge changes through a descriptor only at close or fsync");
  add_mode_flag("--async", WriterMode::kAsync,
                "Also acknowledge all changes only at an fsync or with exit code 0");
  command
      .add_option("--reply-threads", request.options.max_reply_thread_count,
                  "Most threads that poll on the idle CPUs of waiting callers; 0 saves CPU time")
      ->check(CLI::Range(0, 64))
      ->capture_default_str();
}

Result<void> MountRequest::open_directory(const std::filesystem::path& path, bool creates_missing) {
  return MountDirectory::open(path, creates_missing).map([this](MountDirectory opened_directory) {
    options.directory = opened_directory.get_canonical_path();
    options.mount_target = opened_directory.get_mount_target();
    directory = std::make_shared<MountDirectory>(std::move(opened_directory));
  });
}

Result<std::unique_ptr<MountedVolumes>> MountedVolumes::create(const CommandContext& context,
                                                               SignalHandler signal_handler) {
  const Result<ClientConfig> config = load_client_config(context.config_path);
  RAMVOL_RETURN_IF_ERROR(config);
  Result<std::unique_ptr<ClientStack>> stack = ClientStack::create(*config);
  RAMVOL_RETURN_IF_ERROR(stack);
  auto volumes = std::make_unique<MountedVolumes>();
  volumes->stack_ = std::move(*stack);
  Result<std::unique_ptr<RenewalThread>> renewal_thread = RenewalThread::start(*config);
  RAMVOL_RETURN_IF_ERROR(renewal_thread);
  volumes->renewal_thread_ = std::move(*renewal_thread);
  RAMVOL_RETURN_IF_ERROR(volumes->receive_signals(std::move(signal_handler)));
  return volumes;
}

Result<void> MountedVolumes::receive_signals(SignalHandler signal_handler) {
  std::vector<int> signal_numbers = {SIGTERM, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2};
  if (!is_signal_ignored(SIGHUP)) {
    signal_numbers.push_back(SIGHUP);
  }
  set_signal_blocked(SIGPIPE, true);  // A closed stderr must not end the mounts.
  Result<FileDescriptor> descriptor = open_signal_descriptor(signal_numbers);
  RAMVOL_RETURN_IF_ERROR(descriptor);
  signal_descriptor_ = std::move(*descriptor);
  return stack_->get_loop().watch_descriptor(
      signal_descriptor_.get(), [this, signal_handler = std::move(signal_handler)] {
        if (const auto signal = receive_signal(signal_descriptor_)) {
          signal_handler(*signal);
        }
      });
}

void MountedVolumes::find_route(const MountRequest& request, Callback<VolumeRoute> callback) {
  const ClientConfig& config = stack_->get_config();
  if (request.creation && config.token.empty()) {
    const VolumeOptions& options = *request.creation;
    stack_->get_root_client().create_volume(
        {.name = request.volume_name,
         .parameters = {.size_bytes = options.size_bytes, .ttl = options.ttl, .kind = options.kind},
         .near_node = options.near_node.empty() ? config.local_node : options.near_node,
         .accepts_existing = true,
         .near_addresses = net::list_interface_addresses()},
        std::move(callback));
  } else {
    stack_->find_route(request.volume_name, std::move(callback));
  }
}

// The ttl of an existing volume can end between its lookup and the attachment. It is then created
// again.
Result<std::shared_ptr<VolumeIo>> MountedVolumes::attach_volume(
    const MountRequest& request, const std::function<bool()>& is_cancelled) {
  constexpr int kMaxAttemptCount = 3;
  constexpr Duration kRetryDelay = 250ms;
  EventLoop& loop = stack_->get_loop();
  for (int attempt_count = 1;; ++attempt_count) {
    const auto route = std::make_shared<std::optional<Result<VolumeRoute>>>();
    find_route(request, [route](Result<VolumeRoute> result) { *route = std::move(result); });
    serve_until([&] { return route->has_value() || is_cancelled(); });
    if (is_cancelled()) {
      return nullptr;
    }
    if (!**route) {
      stack_->add_connection_warning((*route)->error());
    }
    auto volume = (*route)->and_then([&](const VolumeRoute& found_route) {
      return stack_->wait_for_attachment({found_route, !request.is_read_only, request.busy_timeout},
                                         is_cancelled);
    });
    if (!volume && is_cancelled()) {
      return nullptr;
    }
    if (volume || volume.error().code != ErrorCode::kNotFound || !request.creation ||
        attempt_count == kMaxAttemptCount) {
      return volume;
    }
    for (const Time end_time = loop.get_time() + kRetryDelay; loop.get_time() < end_time;) {
      loop.run_once(end_time - loop.get_time());
    }
  }
}

Result<void> MountedVolumes::mount_volume(const MountRequest& request,
                                          const std::function<bool()>& is_cancelled) {
  Result<std::shared_ptr<VolumeIo>> volume = attach_volume(request, is_cancelled);
  RAMVOL_RETURN_IF_ERROR(volume);
  if (*volume == nullptr) {
    return {};
  }
  renewal_thread_->add_attachment(**volume);
  mounts_.push_back(std::make_unique<Mount>(stack_->get_loop(), std::move(*volume), request.options,
                                            report_error));
  return mounts_.back()->start();
}

void MountedVolumes::serve_until(const std::function<bool()>& condition) {
  stack_->get_loop().request_poll();
  while (!condition()) {
    stack_->get_loop().run_once();
  }
}

Result<void> MountedVolumes::unmount_all() {
  Result<void> result;
  for (const std::unique_ptr<Mount>& mount : mounts_) {
    result = combine_results(result, mount->stop());
  }
  return result;
}

}  // namespace ramvol
