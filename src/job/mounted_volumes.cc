#include "job/mounted_volumes.h"

#include <sys/resource.h>

#include "base/error.h"
#include "base/thread_priority.h"
#include "job/crash_handler.h"
#include "job/dirty_page_limit.h"
#include "job/nested_mount.h"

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

void MountedVolumes::serve_for(Duration duration, const std::function<bool()>& is_cancelled) {
  EventLoop& loop = stack_->get_loop();
  for (const Time end_time = loop.get_time() + duration;
       loop.get_time() < end_time && !is_cancelled();) {
    loop.run_once(end_time - loop.get_time());
  }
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
  }
  if (volume.cache && !volume.is_local) {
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
    }
    RAMVOL_RETURN_IF_ERROR(read_covered_status(volume).map(
        [&](const PathStatus& status) { volume.covered_status = status; }));
    std::ranges::copy(volume.request.links, std::back_inserter(links));
  }
  mount_table_watcher_.set_inner_mount_observer([this] { get_loop().wake(); });
  mount_table_watcher_.set_hidden_mount_observer([this] { table_events_->report_change(); });
  return mount_table_watcher_
      .start_watching(get_loop(), std::move(mounts), std::move(directories), std::move(links))
      .map([this] { table_events_->suspend_watching(); });
}

Result<void> MountedVolumes::check_visibility() {
  const Result<void> result = mount_table_watcher_.stop_watching();
  return combine_results(result, table_events_->resume_watching());
}

// The caller of a job may be in its directory, so only what the job makes final counts there. Only
// the writer of another mount can change a read-only outer volume.
Result<PathStatus> MountedVolumes::read_covered_status(const Volume& volume) {
  const MountRequest& request = volume.request;
  if (request.outer_directory.empty()) {
    return !request.is_job || (!volume.cache && request.seals_volume())
               ? PathStatus{.file = request.directory->read_status()}
               : PathStatus();
  }
  const bool is_outer_writable = std::ranges::any_of(volumes_, [&](const Volume& outer) {
    return outer.request.options.directory == request.outer_directory &&
           !outer.request.is_read_only;
  });
  return is_outer_writable && !volume.cache && !request.is_read_only
             ? NestedMount::read_covered_status(get_loop(), request.outer_directory,
                                                request.options.directory)
             : PathStatus();
}

Result<void> MountedVolumes::check_covered_directories() {
  for (const Volume& volume : volumes_) {
    const Result<PathStatus> status = read_covered_status(volume);
    RAMVOL_RETURN_IF_ERROR(status);
    if (status->shows_modification_since(volume.covered_status) ||
        status->shows_rename_since(volume.covered_status)) {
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
