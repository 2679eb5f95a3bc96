#include "cli/mounted_volumes.h"

#include "base/error.h"
#include "base/feature_level.h"
#include "base/thread_priority.h"
#include "cli/output.h"
#include "net/socket.h"
#include "root_client/root_client.h"

namespace ramvol {

Result<std::unique_ptr<MountedVolumes>> MountedVolumes::create(const CommandContext& context,
                                                               SignalHandler signal_handler) {
  raise_thread_priority();
  const Result<ClientConfig> config = load_client_config(context.config_path);
  RAMVOL_RETURN_IF_ERROR(config);
  Result<std::unique_ptr<ClientStack>> stack = ClientStack::create(*config);
  RAMVOL_RETURN_IF_ERROR(stack);
  auto volumes = std::make_unique<MountedVolumes>();
  volumes->stack_ = std::move(*stack);
  volumes->affinity_.emplace(volumes->get_loop());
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

void MountedVolumes::find_route(Volume& volume, Callback<VolumeRoute> callback) {
  const MountRequest& request = volume.request;
  const ClientConfig& config = stack_->get_config();
  if (!request.creation || !config.token.empty()) {
    stack_->find_route(request.volume_name, std::move(callback));
    return;
  }
  const VolumeOptions& options = *request.creation;
  const CreateVolumeOptions creation{
      .name = request.volume_name,
      .parameters = {.size_bytes = options.size_bytes, .ttl = options.ttl, .kind = options.kind},
      .near_node = options.near_node.empty() ? config.local_node : options.near_node,
      .accepts_existing = true,
      .near_addresses = net::list_interface_addresses()};
  if (volume.cache) {
    volume.cache->create_clone(stack_->get_root_client(), creation, std::move(callback));
  } else {
    stack_->get_root_client().create_volume(creation, std::move(callback));
  }
}

template <typename T, typename Start>
std::optional<Result<T>> MountedVolumes::wait_for_root(const Start& start,
                                                       const std::function<bool()>& is_cancelled) {
  const auto result = std::make_shared<std::optional<Result<T>>>();
  start([result](Result<T> value) { *result = std::move(value); });
  serve_until([&] { return result->has_value() || is_cancelled(); });
  if (*result && !**result) {
    stack_->add_connection_warning((*result)->error());
  }
  return is_cancelled() ? std::nullopt : std::move(*result);
}

// The ttl of an existing volume can end between its lookup and the attachment. It is then created
// again.
Result<void> MountedVolumes::attach_volume(Volume& volume,
                                           const std::function<bool()>& is_cancelled) {
  constexpr int kMaxAttemptCount = 3;
  constexpr Duration kRetryDelay = 250ms;
  const MountRequest& request = volume.request;
  EventLoop& loop = stack_->get_loop();
  for (int attempt_count = 1;; ++attempt_count) {
    const auto route = wait_for_root<VolumeRoute>(
        [&](const auto& callback) { find_route(volume, callback); }, is_cancelled);
    if (!route) {
      return {};
    }
    const auto attachment = route->and_then([&](const VolumeRoute& found_route) {
      return stack_->wait_for_attachment({found_route, !request.is_read_only, request.busy_timeout},
                                         is_cancelled);
    });
    if (attachment) {
      volume.route = **route;
      volume.attachment = *attachment;
    }
    if (attachment || is_cancelled()) {
      return {};
    }
    if (attachment.error().code != ErrorCode::kNotFound || !request.creation ||
        attempt_count == kMaxAttemptCount) {
      return tl::unexpected(attachment.error());
    }
    for (const Time end_time = loop.get_time() + kRetryDelay; loop.get_time() < end_time;) {
      loop.run_once(end_time - loop.get_time());
    }
  }
}

Result<void> MountedVolumes::attach_and_mount(Volume volume,
                                              const std::function<bool()>& is_cancelled) {
  RAMVOL_RETURN_IF_ERROR(attach_volume(volume, is_cancelled));
  if (volume.attachment == nullptr) {
    return {};
  }
  renewal_thread_->add_attachment(*volume.attachment);
  volume.mount = std::make_unique<Mount>(stack_->get_loop(), *affinity_, volume.attachment,
                                         volume.request.options, report_error);
  return volumes_.emplace_back(std::move(volume)).mount->start();
}

Result<void> MountedVolumes::mount_cache(const MountRequest& request,
                                         const std::function<bool()>& is_cancelled) {
  if (!stack_->get_config().token.empty()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "--cache needs the cluster secret, but the configuration has a token");
  }
  JobCache cache(*request.cache);
  while (true) {
    const std::size_t volume_count = volumes_.size();
    Result<void> result = attach_and_mount({.request = request, .cache = cache}, is_cancelled);
    if (result || volumes_.size() == volume_count || !cache.skip_restored_version(result.error())) {
      return result;
    }
    std::ignore = volumes_.back().mount->stop();
    std::ignore = release_volume(volumes_.back(), /*may_seal=*/false);
    volumes_.pop_back();
  }
}

Result<void> MountedVolumes::mount_volume(const MountRequest& request,
                                          const std::function<bool()>& is_cancelled) {
  if (request.cache) {
    return mount_cache(request, is_cancelled);
  }
  if (request.release_action != ReleaseAction::kKeep) {
    const auto check_level = [&](const auto& callback) {
      stack_->get_root_client().check_feature_level(
          kHolderActionFeatureLevel,
          request.release_action == ReleaseAction::kSeal ? "--seal" : "--rm", callback);
    };
    if (const auto result = wait_for_root<void>(check_level, is_cancelled); !result || !*result) {
      return result.value_or(Result<void>());
    }
  }
  return attach_and_mount({request}, is_cancelled);
}

void MountedVolumes::serve_until(const std::function<bool()>& condition) {
  stack_->get_loop().request_poll();
  while (!condition()) {
    stack_->get_loop().run_once();
  }
}

std::vector<JobVolume> MountedVolumes::list_volumes() const {
  std::vector<JobVolume> volumes;
  volumes.reserve(volumes_.size());
  for (const Volume& volume : volumes_) {
    if (!volume.cache) {
      volumes.push_back(
          {volume.route, volume.request.options.directory, volume.request.is_read_only});
    }
  }
  return volumes;
}

std::vector<CacheResult> MountedVolumes::list_caches() const {
  std::vector<CacheResult> caches;
  for (const Volume& volume : volumes_) {
    if (volume.cache) {
      caches.push_back(volume.cache->get_result());
    }
  }
  return caches;
}

const MountRequest* MountedVolumes::find_unmounted_request() const {
  const auto volume = std::ranges::find_if(volumes_, &Mount::is_unmounted, &Volume::mount);
  return volume == volumes_.end() ? nullptr : &volume->request;
}

const MountRequest* MountedVolumes::find_detached_request() const {
  const auto volume = std::ranges::find_if(
      volumes_, [](const auto& mount) { return mount->is_unmounted() || mount->is_detached(); },
      &Volume::mount);
  return volume == volumes_.end() ? nullptr : &volume->request;
}

Result<void> MountedVolumes::check_operations() const {
  Result<void> result;
  for (const Volume& volume : volumes_) {
    if (const std::optional<Error>& error = volume.mount->get_last_error()) {
      result = combine_results(result, tl::unexpected(*error));
    }
  }
  return result;
}

Result<void> MountedVolumes::stop_mount(Volume& volume, bool may_publish) {
  if (!may_publish || !volume.request.options.may_publish) {
    return volume.mount->stop();
  }
  return volume.mount->stop_for_publishing().map([&](const CloneSummary& summary) {
    if (summary.copy_error) {
      print_warning(
          fmt::format("key={} keeps its version, because its layers could not be copied: {}",
                      volume.cache->get_result().key, format_error(*summary.copy_error)));
    } else if (summary.is_changed) {
      volume.request.release_action =
          summary.is_complete_copy ? ReleaseAction::kSealWithoutLayers : ReleaseAction::kSeal;
    }
  });
}

// The root would delete a retired volume by itself, but only after its replicas have reported.
Result<void> MountedVolumes::release_volume(const Volume& volume, bool may_seal) {
  ReleaseAction action = volume.request.release_action;
  if (volume.request.seals_volume() && !may_seal) {
    action = volume.cache ? ReleaseAction::kRetire : ReleaseAction::kKeep;
  }
  // A writer_term above 1 shows that another writer came between the creation and the attachment.
  const bool may_retire = volume.route.is_created && volume.attachment->get_info().writer_term == 1;
  if (action == ReleaseAction::kRetire && !may_retire) {
    action = ReleaseAction::kKeep;
  }
  RAMVOL_RETURN_IF_ERROR(stack_->wait_for_result<void>([&](const auto& callback) {
    dynamic_cast<ClockedVolumeIo&>(*volume.attachment).release_with_action(action, callback);
  }));
  if (action == ReleaseAction::kRetire) {
    std::ignore = stack_->wait_for_result<void>([&](const auto& callback) {
      stack_->get_root_client().delete_volume_by_id(volume.route.volume_id, callback);
    });
  }
  return {};
}

Result<void> MountedVolumes::unmount_all(bool has_job_succeeded) {
  for (const Volume& volume : volumes_) {
    if (has_job_succeeded && volume.request.release_action == ReleaseAction::kSeal) {
      volume.mount->delete_old_orphans();
    }
  }
  Result<void> result;
  for (Volume& volume : volumes_) {
    result = combine_results(result, stop_mount(volume, has_job_succeeded && result));
  }
  // The caches are mounted last. If one cannot be sealed, no volume of --seal is.
  for (auto volume = volumes_.rbegin(); volume != volumes_.rend(); ++volume) {
    result = combine_results(result, release_volume(*volume, has_job_succeeded && result));
  }
  for (Volume& volume : volumes_) {
    if (result && volume.cache && volume.request.seals_volume()) {
      volume.cache->publish_clone(*stack_, volume.route.volume_id);
    } else if (result && has_job_succeeded && volume.request.seals_volume()) {
      stack_->report_seal(volume.route.name);
    }
  }
  return result;
}

}  // namespace ramvol
