#include "job/mounted_volumes.h"

#include <ranges>

#include "api/temporary_volume.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "base/terminal_text.h"
#include "base/thread_priority.h"
#include "job/crash_handler.h"
#include "job/dirty_page_limit.h"
#include "net/socket.h"
#include "root_client/root_client.h"

namespace ramvol {

Result<std::unique_ptr<MountedVolumes>> MountedVolumes::create(const std::string& config_path,
                                                               SignalHandler signal_handler) {
  raise_thread_priority();
  close_descriptors_on_crash();
  const Result<ClientConfig> config = load_client_config(config_path);
  RAMVOL_RETURN_IF_ERROR(config);
  Result<std::unique_ptr<ClientStack>> stack = ClientStack::create(*config);
  RAMVOL_RETURN_IF_ERROR(stack);
  auto volumes = std::make_unique<MountedVolumes>();
  volumes->stack_ = std::move(*stack);
  volumes->affinity_.emplace(volumes->get_loop());
  Result<std::unique_ptr<RenewalThread>> renewal_thread =
      RenewalThread::start(*config, volumes->get_loop());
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
  signal_handler_ = std::move(signal_handler);
  return get_loop().watch_descriptor(signal_descriptor_.get(),
                                     [this] { handle_pending_signals(); });
}

void MountedVolumes::handle_pending_signals() {
  while (const std::optional<signalfd_siginfo> signal = receive_signal(signal_descriptor_)) {
    signal_handler_(*signal);
  }
}

void MountedVolumes::find_route(Volume& volume, Callback<VolumeRoute> callback) {
  const MountRequest& request = volume.request;
  if (!request.creation || stack_->has_volume_token()) {
    stack_->find_route(request.volume_name, std::move(callback));
    return;
  }
  const VolumeOptions& options = *request.creation;
  const CreateVolumeOptions creation{
      .name = request.volume_name,
      .parameters = {.size_bytes = options.size_bytes, .ttl = options.ttl, .kind = options.kind},
      .near_node = options.near_node,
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

void MountedVolumes::serve_for(Duration duration, const std::function<bool()>& is_cancelled) {
  EventLoop& loop = stack_->get_loop();
  for (const Time end_time = loop.get_time() + duration;
       loop.get_time() < end_time && !is_cancelled();) {
    loop.run_once(end_time - loop.get_time());
  }
}

// Also without --wait, a process that has just been killed gets the time to exit.
Result<void> MountedVolumes::wait_for_directories(const std::vector<MountRequest>& requests,
                                                  const std::function<bool()>& is_cancelled) {
  constexpr Duration kMinTimeout = 1s;
  constexpr Duration kRetryDelay = 50ms;
  std::vector<std::filesystem::path> directories;
  directories.reserve(requests.size());
  for (const MountRequest& request : requests) {
    directories.emplace_back(request.options.directory);
  }
  std::ranges::sort(directories);
  const Duration timeout = std::max(requests.front().busy_timeout, kMinTimeout);
  for (const Time start_time = get_loop().get_time(); !is_cancelled();) {
    Result<void> result = directory_guard_.reserve_directories(directories);
    if (result || result.error().code != ErrorCode::kBusy ||
        get_loop().get_time() - start_time >= timeout) {
      return result;
    }
    serve_for(kRetryDelay, is_cancelled);
  }
  return {};
}

// A volume can be deleted between its lookup and the attachment, and is then created again. The
// root frees its name a moment after its replicas refuse, so that is retried also without --wait.
Result<void> MountedVolumes::attach_volume(Volume& volume,
                                           const std::function<bool()>& is_cancelled) {
  constexpr int kMinCreationCount = 3;
  const MountRequest& request = volume.request;
  const Time start_time = get_loop().get_time();
  const auto get_time_left = [&] {
    return std::max(request.busy_timeout - (get_loop().get_time() - start_time), Duration::zero());
  };
  // Only its holder deletes a volume of --rm, so a cancellation lets its creation and attach end.
  constexpr Duration kCancellationDelay = 2s;
  const bool is_temporary =
      request.creation && !volume.cache && request.release_action == ReleaseAction::kRetire;
  std::optional<Time> cancellation_time;
  const std::function<bool()> is_creation_cancelled = [&] {
    if (!cancellation_time && is_cancelled()) {
      cancellation_time = get_loop().get_time() + (is_temporary ? kCancellationDelay : 0s);
    }
    return cancellation_time && get_loop().get_time() >= *cancellation_time;
  };
  for (int attempt_count = 1;; ++attempt_count) {
    const Time lookup_start_time = get_loop().get_time();
    const Duration busy_timeout = get_time_left();
    const auto route = wait_for_root<VolumeRoute>(
        [&](const auto& callback) { find_route(volume, callback); }, is_creation_cancelled);
    if (!route) {
      return {};
    }
    const auto attachment = route->and_then([&](const VolumeRoute& found_route) {
      return stack_->wait_for_attachment(
          make_attach_request(found_route, !request.is_read_only, busy_timeout,
                              get_loop().get_time() - lookup_start_time),
          found_route.is_created ? is_creation_cancelled : is_cancelled);
    });
    if (attachment) {
      volume.route = **route;
      volume.attachment = *attachment;
    }
    if (attachment || is_cancelled()) {
      return {};
    }
    const bool can_create =
        *route && attachment.error().code == ErrorCode::kNotFound && request.creation;
    const bool should_retry = get_time_left() > 0s
                                  ? can_create || attachment.error().code == ErrorCode::kBusy
                                  : can_create && attempt_count < kMinCreationCount;
    if (!should_retry) {
      return tl::unexpected(attachment.error());
    }
    serve_for(kVolumeLookupInterval, is_cancelled);
  }
}

// The directory can change during the wait for the attachment, so it is checked and opened again.
Result<void> MountedVolumes::attach_and_mount(Volume volume,
                                              const std::function<bool()>& is_cancelled,
                                              bool& is_volume_at_fault) {
  Result<void> result = attach_volume(volume, is_cancelled);
  is_volume_at_fault = !result && result.error().code == ErrorCode::kLost;
  if (volume.attachment == nullptr) {
    return result;
  }
  renewal_thread_->add_attachment(*volume.attachment);
  Volume& added = volumes_.emplace_back(std::move(volume));
  MountRequest& request = added.request;
  result = directory_guard_.check_directory(request.options.directory).and_then([&] {
    return request.open_directory();
  });
  request.options.is_private = !request.is_read_only && added.route.parameters.is_private();
  const auto error_handler = [cache = added.cache](const Error& error) {
    report_error(cache ? cache->name_key_in_error(error) : error);
  };
  JobDirectoryContext context{
      {get_loop(), *affinity_, request.options, added.attachment, error_handler}};
  if (request.is_job) {
    context.path_walk_handler =
        std::bind_front(&MountTableWatcher::check_path_walk, &mount_table_watcher_);
  }
  added.mount = create_job_directory(std::move(context));
  RAMVOL_RETURN_IF_ERROR(result);
  result = added.mount->prepare();
  is_volume_at_fault = !result && result.error().code != ErrorCode::kSystem;
  RAMVOL_RETURN_IF_ERROR(result);
  return directory_guard_.confirm_mount(request.options.directory, request.is_job)
      .map([&](const MountEntry& entry) {
        added.mount_entry = entry;
        if (!request.is_read_only && !entry.device.empty()) {
          limit_dirty_pages(entry.device);
        }
      });
}

Result<void> MountedVolumes::mount_cache(const MountRequest& request,
                                         const std::function<bool()>& is_cancelled) {
  if (stack_->has_volume_token()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "--cache needs the token of a tenant or the cluster secret, but the "
                      "configuration has the token of one volume");
  }
  JobCache cache(*request.cache);
  while (true) {
    const std::size_t volume_count = volumes_.size();
    bool is_volume_at_fault = false;
    Result<void> result =
        attach_and_mount({.request = request, .cache = cache}, is_cancelled, is_volume_at_fault);
    if (!is_volume_at_fault || !cache.skip_restored_version(result.error())) {
      return result.map_error(std::bind_front(&JobCache::name_key_in_error, cache));
    }
    if (volumes_.size() > volume_count) {
      std::ignore = volumes_.back().mount->discard();
      std::ignore = release_volume(volumes_.back());
      volumes_.pop_back();
    }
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
  bool is_volume_at_fault = false;
  return attach_and_mount({request}, is_cancelled, is_volume_at_fault);
}

// The first opening of the directories reports an unusable one before any volume is created.
Result<void> MountedVolumes::mount_volumes(const std::vector<MountRequest>& requests,
                                           const std::function<bool()>& is_cancelled) {
  const Time start_time = get_loop().get_time();
  Result<void> result = wait_for_directories(requests, is_cancelled);
  const Duration waited_time = get_loop().get_time() - start_time;
  for (MountRequest request : requests) {
    if (result && !is_cancelled()) {
      result = request.open_directory();
    }
  }
  for (MountRequest request : requests) {
    if (result && !is_cancelled()) {
      request.busy_timeout -= std::min(request.busy_timeout, waited_time);
      result = mount_volume(request, is_cancelled);
    }
  }
  directory_guard_.release_directories();
  return result;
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
  const auto volume = std::ranges::find_if(volumes_, &JobDirectory::is_unmounted, &Volume::mount);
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
    if (const std::optional<Error> error = volume.mount->get_last_error()) {
      result = combine_results(result, volume.describe_result(tl::unexpected(*error)));
    }
  }
  return result;
}

Result<void> MountedVolumes::watch_mounts() {
  std::vector<MountEntry> mounts;
  MountTableWatcher::Directories directories;
  std::vector<SymbolicLink> links;
  for (const Volume& volume : volumes_) {
    mounts.push_back(volume.mount_entry);
    directories.push_back(volume.request.directory);
    std::ranges::copy(volume.request.links, std::back_inserter(links));
  }
  return mount_table_watcher_.start_watching(std::move(mounts), std::move(directories),
                                             std::move(links));
}

// A writer_term above 1 shows that another writer came between the creation and the attachment.
bool MountedVolumes::Volume::is_temporary() const {
  return request.release_action == ReleaseAction::kRetire && route.is_created &&
         attachment->get_info().writer_term == 1;
}

bool MountedVolumes::Volume::is_output() const {
  return cache ? request.options.may_publish : !request.is_read_only && !is_temporary();
}

void MountedVolumes::Volume::cancel_seal() {
  request.options.may_publish = false;
  if (request.seals_volume()) {
    request.release_action = cache ? ReleaseAction::kRetire : ReleaseAction::kKeep;
  }
}

Result<void> MountedVolumes::Volume::describe_result(const Result<void>& result) const {
  return cache && !result ? tl::unexpected(cache->name_key_in_error(result.error())) : result;
}

std::vector<JobOutput> MountedVolumes::list_outputs() const {
  std::vector<JobOutput> outputs;
  for (const Volume& volume : volumes_) {
    if (volume.is_output()) {
      outputs.push_back({volume.request.options.directory, volume.mount.get(),
                         volume.cache || volume.request.seals_volume()});
    }
  }
  return outputs;
}

bool MountedVolumes::has_pending_request() const {
  return std::ranges::any_of(volumes_, [](const Volume& volume) {
    return volume.mount->get_activity().has_pending_request;
  });
}

void MountedVolumes::review_outputs(const JobCompletion* completion, Result<void>& result) {
  handle_pending_signals();
  for (Volume& volume : volumes_) {
    if (completion == nullptr || !result || !volume.is_output()) {
      continue;
    }
    const Result<void> check = completion->check_output(volume.request.options.directory);
    if (!check && volume.cache) {
      print_warning(fmt::format("key={} is not published, because {}",
                                volume.cache->get_result().key, check.error().message));
      volume.cancel_seal();
    } else if (!check && !has_begun_sealing_) {
      result = make_error(check.error().code, "volume={} {}, because {}", volume.route.name,
                          volume.request.seals_volume() ? "is not sealed" : "fails the job",
                          check.error().message);
    }
  }
  if (completion == nullptr || !result) {
    std::ranges::for_each(volumes_, &Volume::cancel_seal);
  }
}

Result<void> MountedVolumes::stop_mount(Volume& volume) {
  if (!volume.request.options.may_publish && !volume.request.seals_volume()) {
    return volume.mount->discard();
  }
  return volume.mount->finish().map([&](const CloneSummary& summary) {
    if (summary.copy_error) {
      print_warning(
          fmt::format("key={} keeps its version, because its layers could not be copied: {}",
                      volume.cache->get_result().key, format_error(*summary.copy_error)));
    }
    if (summary.copy_error || !summary.is_changed) {
      volume.cancel_seal();
    } else {
      volume.request.release_action =
          summary.is_complete_copy ? ReleaseAction::kSealWithoutLayers : ReleaseAction::kSeal;
    }
  });
}

// The root would delete a retired volume by itself, but only after its replicas have reported.
Result<void> MountedVolumes::release_volume(const Volume& volume) {
  ReleaseAction action = volume.request.release_action;
  if (action == ReleaseAction::kRetire && !volume.is_temporary()) {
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

// Each step can take seconds, during which the job can be cancelled, so a review precedes each.
Result<void> MountedVolumes::unmount_all(const JobCompletion* completion) {
  Result<void> result;
  for (Volume& volume : volumes_) {
    review_outputs(completion, result);
    result = combine_results(result, volume.describe_result(stop_mount(volume)));
  }
  // The caches are mounted last. If one cannot be sealed, no volume of --seal is.
  for (Volume& volume : std::views::reverse(volumes_)) {
    review_outputs(completion, result);
    has_begun_sealing_ |= !volume.cache && volume.request.seals_volume();
    result = combine_results(result, volume.describe_result(release_volume(volume)));
  }
  for (Volume& volume : volumes_) {
    review_outputs(completion, result);
    if (volume.cache && volume.request.seals_volume()) {
      volume.cache->publish_clone(*stack_, volume.route.volume_id);
    } else if (volume.request.seals_volume()) {
      stack_->report_seal(volume.route.name);
    }
  }
  return result;
}

}  // namespace ramvol
