#include "job/mounted_volumes.h"

#include <sys/resource.h>

#include "api/temporary_volume.h"
#include "base/error.h"
#include "base/feature_level.h"
#include "base/thread_priority.h"
#include "base/units.h"
#include "job/crash_handler.h"
#include "job/dirty_page_limit.h"
#include "job/local_volume.h"
#include "job/nested_mount.h"
#include "net/socket.h"
#include "root_client/root_client.h"

namespace ramvol {

Result<std::unique_ptr<MountedVolumes>> MountedVolumes::create(const std::string& config_path,
                                                               SignalHandler signal_handler) {
  raise_thread_priority();
  close_descriptors_on_crash();
  if (rlimit limit{};
      getrlimit(RLIMIT_NOFILE, &limit) == 0) {  // A job's command keeps the old one.
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  const Result<ClientConfig> config = load_client_config(config_path);
  RAMVOL_RETURN_IF_ERROR(config);
  Result<std::unique_ptr<ClientStack>> stack = ClientStack::create(*config);
  RAMVOL_RETURN_IF_ERROR(stack);
  auto volumes = std::make_unique<MountedVolumes>();
  volumes->stack_ = std::move(*stack);
  volumes->affinity_.emplace(volumes->get_loop());
  Result<std::unique_ptr<MountTableEvents>> table_events =
      MountTableEvents::create(volumes->get_loop());
  RAMVOL_RETURN_IF_ERROR(table_events);
  volumes->table_events_ = std::move(*table_events);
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
    has_cancellation_ |= signal->ssi_signo != SIGUSR1 && signal->ssi_signo != SIGUSR2;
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
      .near_addresses = net::list_interface_addresses(),
      .job_caches = job_caches_};
  if (volume.cache) {
    volume.cache->create_clone(stack_->get_root_client(), creation, std::move(callback));
  } else if (volume.output) {
    volume.output->create_volume(stack_->get_root_client(), creation, std::move(callback));
  } else {
    stack_->get_root_client().create_volume(creation, std::move(callback));
  }
}

template <typename T, typename Start>
std::optional<Result<T>> MountedVolumes::wait_for_root(const Start& start,
                                                       const std::function<bool()>& is_cancelled) {
  if (is_cancelled()) {
    return std::nullopt;
  }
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
    if (request.outer_directory.empty()) {
      directories.emplace_back(request.options.directory);
    }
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

// A volume can be deleted or replaced between its lookup and the attachment, and is then created or
// looked up again. The root frees its name a moment after its replicas refuse, so that is retried
// also without --wait.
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
  const bool may_abandon_attach = volume.cache && !request.cache->is_required;  // It has a ttl.
  for (int attempt_count = 1;; ++attempt_count) {
    const Time lookup_start_time = get_loop().get_time();
    const Duration busy_timeout = get_time_left();
    const auto route = wait_for_root<VolumeRoute>(
        [&](const auto& callback) { find_route(volume, callback); }, is_creation_cancelled);
    if (!route) {
      return {};
    }
    const auto attachment = route->and_then([&](const VolumeRoute& found_route) {
      AttachRequest attach_request =
          make_attach_request(found_route, !request.is_read_only, busy_timeout,
                              get_loop().get_time() - lookup_start_time);
      attach_request.leases_reads = request.is_read_only && request.options.has_read_lease;
      if (may_abandon_attach) {
        return wait_for_root<std::shared_ptr<VolumeIo>>(
                   [&](const auto& callback) {
                     stack_->get_data_client().attach(attach_request, callback);
                   },
                   is_cancelled)
            .value_or(nullptr);
      }
      return stack_->wait_for_attachment(
          attach_request, found_route.is_created ? is_creation_cancelled : is_cancelled);
    });
    if (attachment) {
      volume.route = **route;
      volume.attachment = *attachment;
    }
    if (attachment || is_cancelled()) {
      return {};
    }
    const bool is_missing = attachment.error().code == ErrorCode::kNotFound;
    // The ttl of a new output can end before an overloaded root's answer arrives. But with
    // `replace`, a second volume could replace a later one than the first.
    const bool can_create = *route && is_missing && request.creation &&
                            !(request.output && request.output->replaces_existing);
    const bool may_be_published = is_missing && request.is_read_only && !stack_->has_volume_token();
    const bool should_retry =
        get_time_left() > 0s
            ? can_create || may_be_published ||
                  (attachment.error().code == ErrorCode::kBusy && !request.output)
            : (can_create || (*route && may_be_published)) && attempt_count < kMinCreationCount;
    if (!should_retry) {
      return tl::unexpected(attachment.error());
    }
    serve_for(kVolumeLookupInterval, is_cancelled);
  }
}

Result<void> MountedVolumes::check_request(const MountRequest& request,
                                           const std::function<bool()>& is_cancelled) {
  if (request.is_private() && stack_->has_volume_token()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "{} needs the token of a tenant or the cluster secret, but the "
                      "configuration has the token of one volume",
                      request.cache ? "--cache" : "--output");
  }
  if (request.is_private() || request.release_action == ReleaseAction::kKeep) {
    return {};
  }
  const auto check_level = [&](const auto& callback) {
    stack_->get_root_client().check_feature_level(
        kHolderActionFeatureLevel,
        request.release_action == ReleaseAction::kSeal ? "--seal" : "--rm", callback);
  };
  return wait_for_root<void>(check_level, is_cancelled).value_or(Result<void>());
}

Result<void> MountedVolumes::add_volume(Volume volume, const std::function<bool()>& is_cancelled) {
  if (Result<void> check = check_request(volume.request, is_cancelled); !check || is_cancelled()) {
    return check;
  }
  Result<void> result = volume.describe_result(attach_volume(volume, is_cancelled));
  if (volume.attachment != nullptr) {
    renewal_thread_->add_attachment(*volume.attachment);
    volumes_.push_back(std::move(volume));
  }
  return result;
}

Result<void> MountedVolumes::mount_directory(Volume& volume, bool& is_volume_at_fault) {
  MountRequest& request = volume.request;
  if (request.outer_directory.empty()) {
    return prepare_directory(volume, is_volume_at_fault);
  }
  NestedMount nested_mount;
  const Result<std::filesystem::path> temporary_directory =
      nested_mount.create_temporary_directory();
  RAMVOL_RETURN_IF_ERROR(temporary_directory);
  const std::string directory = std::exchange(request.options.directory, *temporary_directory);
  const Result<void> result = prepare_directory(volume, is_volume_at_fault);
  request.options.directory = directory;
  RAMVOL_RETURN_IF_ERROR(result);
  return NestedMount::bind_mount(get_loop(), volume.mount_entry, directory, request.user)
      .map([&](const MountEntry& entry) { volume.mount_entry = entry; });
}

// The directory can change during the wait for the attachment, so it is checked and opened again.
Result<void> MountedVolumes::prepare_directory(Volume& volume, bool& is_volume_at_fault) {
  MountRequest& request = volume.request;
  RAMVOL_RETURN_IF_ERROR(directory_guard_.check_directory(request.options.directory));
  RAMVOL_RETURN_IF_ERROR(request.open_directory());
  request.options.table_events = table_events_.get();
  request.options.is_private = request.is_private() && volume.route.parameters.is_private();
  if (volume.cache) {
    request.options.change_log = volume.cache->create_change_log();
    request.options.check_load_stall =
        std::bind_front(&MountedVolumes::check_cache_stall, this, *request.cache);
  }
  const auto error_handler = [cache = volume.cache, output = volume.output](const Error& error) {
    report_error(cache    ? cache->name_key_in_error(error)
                 : output ? output->name_output_in_error(error)
                          : error);
  };
  JobDirectoryContext context{
      .mount = {get_loop(), *affinity_, request.options, volume.attachment, error_handler},
      .is_cancelled = [this] { return has_cancellation_; },
      .may_stage = request.may_stage,
      .is_step_output = request.output && !request.is_job};
  if (request.is_job) {
    context.path_walk_handler =
        std::bind_front(&MountTableWatcher::check_path_walk, &mount_table_watcher_);
    context.mount.options.needs_path_walks =
        std::bind_front(&MountTableWatcher::has_inner_mount, &mount_table_watcher_);
  } else if (request.is_private()) {
    // No step of a job descends from `ramvol mount`, so any process may remove an inner mount.
    context.path_walk_handler = [](pid_t /*thread_id*/) {};
  }
  volume.mount = create_job_directory(std::move(context));
  if (const Result<void> result = volume.mount->prepare(); !result) {
    is_volume_at_fault = result.error().code != ErrorCode::kSystem;
    return volume.describe_result(result);
  }
  return directory_guard_.confirm_mount(request.options.directory, request.is_job)
      .map([&](const MountEntry& entry) {
        volume.mount_entry = entry;
        if (!request.is_read_only && !entry.device.empty()) {
          limit_dirty_pages(entry.device);
        }
      });
}

Result<void> MountedVolumes::mount_attached_volumes() {
  const auto can_mount = [this](const Volume& volume) {
    const std::string& outer_directory = volume.request.outer_directory;
    return !volume.mount &&
           (outer_directory.empty() || std::ranges::any_of(volumes_, [&](const Volume& outer) {
              return outer.mount && outer.request.options.directory == outer_directory;
            }));
  };
  for (auto volume = volumes_.begin();
       (volume = std::ranges::find_if(volumes_, can_mount)) != volumes_.end();) {
    bool is_volume_at_fault = false;
    RAMVOL_RETURN_IF_ERROR(mount_directory(*volume, is_volume_at_fault));
  }
  return {};
}

// Neither the root's answer nor the attach is awaited beyond the timeout. A clone that the root
// creates later ends by its ttl.
Result<void> MountedVolumes::add_clone(const MountRequest& request, const JobCache& cache,
                                       const std::function<bool()>& is_cancelled) {
  if (request.cache->is_required) {
    return add_volume({.request = request, .cache = cache}, is_cancelled);
  }
  const Duration timeout = request.cache->timeout;
  const std::size_t volume_count = volumes_.size();
  TimerQueue timers(get_loop());
  bool is_overdue = has_cache_timed_out_;
  timers.schedule(timeout, [&is_overdue] { is_overdue = true; });
  Result<void> result = add_volume({.request = request, .cache = cache},
                                   [&] { return is_overdue || is_cancelled(); });
  if (result && volumes_.size() == volume_count && !is_cancelled()) {
    has_cache_timed_out_ = true;
    return make_error(ErrorCode::kNoQuorum, "the cluster has provided no clone within {}",
                      format_duration(timeout));
  }
  return result;
}

// A large version without an index takes longer to load, and gets that time while its reads
// succeed.
Result<void> MountedVolumes::check_cache_stall(const CacheRequest& request, Duration stall_time) {
  if (request.is_required || stall_time < request.timeout) {
    return {};
  }
  has_cache_timed_out_ = true;
  return make_error(ErrorCode::kNoQuorum,
                    "no read of the version's metadata has completed within {}, so it is skipped",
                    format_duration(request.timeout));
}

Result<void> MountedVolumes::add_local_cache(MountRequest request, const Error& cause) {
  const std::string& key = request.cache->keys.front();
  JobCache cache(*request.cache);
  cache.warn_of_publication(
      fmt::format("key={} is an empty local directory in this job, and is not published: {}", key,
                  format_error(cause)));
  request.options.may_publish = false;
  const VolumeRoute route{
      .name = "cache.local",
      .parameters = {.size_bytes = request.creation->size_bytes, .privacy = Privacy::kPrivate}};
  // The directory of a nested cache is in a mount that this thread serves.
  const auto volume = LocalVolume::create(
      get_loop(), route, request.outer_directory.empty() ? request.options.directory : "");
  RAMVOL_RETURN_IF_ERROR(volume);
  volumes_.push_back({.request = std::move(request),
                      .route = route,
                      .attachment = *volume,
                      .cache = cache,
                      .is_local = true});
  return {};
}

Result<void> MountedVolumes::mount_cache(const MountRequest& request,
                                         const std::function<bool()>& is_cancelled) {
  JobCache cache(*request.cache);
  while (true) {
    const std::size_t volume_count = volumes_.size();
    Result<void> result = add_clone(request, cache, is_cancelled);
    bool is_volume_at_fault = !result && result.error().code == ErrorCode::kLost;
    const bool is_attached = volumes_.size() > volume_count;
    if (is_attached) {
      result = mount_directory(volumes_.back(), is_volume_at_fault);
    }
    if (is_attached && !result && has_cache_timed_out_ && !request.cache->is_required) {
      std::ignore = volumes_.back().mount->discard();
      dynamic_cast<ClockedVolumeIo&>(*volumes_.back().attachment)
          .release_with_action(ReleaseAction::kRetire, [](const Result<void>& /*result*/) {});
      volumes_.pop_back();
      return add_local_cache(request, result.error());
    }
    if (is_volume_at_fault && cache.skip_restored_version(result.error())) {
      if (is_attached) {
        std::ignore = volumes_.back().mount->discard();
        std::ignore = release_volume(volumes_.back());
        volumes_.pop_back();
      }
    } else if (!result && !is_attached && cache.may_run_without_clone(result.error())) {
      return add_local_cache(request, result.error());
    } else {
      return result;
    }
  }
}

// An output is created before any wait, because it may replace only the volume that has its name
// now. The first opening of the directories reports an unusable one before any named volume is
// created.
Result<void> MountedVolumes::mount_volumes(const std::vector<MountRequest>& requests,
                                           const std::function<bool()>& is_cancelled) {
  for (const MountRequest& request : requests) {
    if (request.cache && requests.size() > 1) {
      job_caches_.push_back(request.cache->keys);
    }
  }
  for (const MountRequest& request : requests) {
    if (request.output && !is_cancelled()) {
      RAMVOL_RETURN_IF_ERROR(
          add_volume({.request = request, .output = NamedOutput(*request.output)}, is_cancelled));
    }
  }
  const Time start_time = get_loop().get_time();
  Result<void> result = wait_for_directories(requests, is_cancelled);
  const Duration waited_time = get_loop().get_time() - start_time;
  for (MountRequest request : requests) {
    if (result && !is_cancelled() && request.outer_directory.empty()) {
      result = request.open_directory();
    }
  }
  for (MountRequest request : requests) {
    request.busy_timeout -= std::min(request.busy_timeout, waited_time);
    if (result && !is_cancelled() && !request.output) {
      result =
          request.cache ? mount_cache(request, is_cancelled) : add_volume({request}, is_cancelled);
    }
    if (result && !is_cancelled()) {
      result = mount_attached_volumes();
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
    if (!volume.request.is_private()) {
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

std::vector<OutputResult> MountedVolumes::list_named_outputs() const {
  std::vector<OutputResult> outputs;
  for (const Volume& volume : volumes_) {
    if (volume.output) {
      outputs.push_back(volume.output->get_result());
    }
  }
  return outputs;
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
  for (Volume& volume : volumes_) {
    mounts.push_back(volume.mount_entry);
    if (volume.request.outer_directory.empty()) {
      directories.push_back(volume.request.directory);
      volume.covered_modification_time = volume.request.directory->read_modification_time();
    }
    std::ranges::copy(volume.request.links, std::back_inserter(links));
  }
  mount_table_watcher_.set_inner_mount_observer([this] { get_loop().wake(); });
  mount_table_watcher_.set_hidden_mount_observer([this] { table_events_->report_change(); });
  return mount_table_watcher_
      .start_watching(std::move(mounts), std::move(directories), std::move(links))
      .map([this] { table_events_->suspend_watching(); });
}

Result<void> MountedVolumes::check_visibility() {
  const Result<void> result = mount_table_watcher_.stop_watching();
  return combine_results(result, table_events_->resume_watching());
}

Result<void> MountedVolumes::check_covered_directories() const {
  for (const Volume& volume : volumes_) {
    if (volume.request.directory->read_modification_time() != volume.covered_modification_time) {
      return make_error(ErrorCode::kSystem,
                        "a process has changed directory={} beneath the mount, so its writes did "
                        "not reach the volume; enter the directory only after the mount",
                        volume.request.options.directory);
    }
  }
  return {};
}

std::vector<JobOutput> MountedVolumes::list_outputs() const {
  std::vector<JobOutput> outputs;
  for (const Volume& volume : volumes_) {
    if (volume.is_output()) {
      outputs.push_back({volume.request.options.directory, volume.mount.get(),
                         volume.cache || volume.request.seals_volume(), volume.cache.has_value()});
    }
  }
  return outputs;
}

bool MountedVolumes::has_pending_request() const {
  return std::ranges::any_of(volumes_, [](const Volume& volume) {
    return volume.mount->get_activity().has_pending_request;
  });
}

}  // namespace ramvol
