// The start of MountedVolumes: attaches its volumes concurrently, and mounts them in order.
#include <ranges>

#include "base/error.h"
#include "base/terminal_text.h"
#include "base/units.h"
#include "job/local_volume.h"
#include "job/mounted_volumes.h"
#include "net/socket.h"
#include "root_client/root_client.h"

namespace ramvol {
namespace {

// Returns whether the volume of `earlier` must be attached before that of `later` is requested. A
// job that is refused must leave no new named volume, and two jobs must not each get one of the
// volumes that both write. A job that waits for a volume should then clone a recent version, and
// hold no space meanwhile. An output must replace no volume that is later than the job's inputs.
bool must_precede(const MountRequest& earlier, const MountRequest& later) {
  const bool is_named_writer = !later.is_private() && !later.is_read_only;
  const bool is_replacement = earlier.output && earlier.output->replaces_existing;
  return is_named_writer || is_replacement ||
         (!earlier.is_private() &&
          (earlier.busy_timeout > 0s || earlier.volume_name == later.volume_name));
}

}  // namespace

MountedVolumes::Volume MountedVolumes::make_volume(const MountRequest& request) {
  Volume volume{.request = request};
  if (request.cache) {
    volume.cache.emplace(*request.cache);
  } else if (request.output) {
    volume.output.emplace(*request.output);
  }
  return volume;
}

void MountedVolumes::find_route(PendingVolume& pending, Callback<VolumeRoute> callback) {
  Volume& volume = pending.volume;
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
      .job_caches = job_caches_,
      .forbids_evictions = pending.forbids_evictions};
  if (volume.cache) {
    volume.cache->create_clone(stack_->get_root_client(), creation, std::move(callback));
  } else if (volume.output) {
    volume.output->create_volume(stack_->get_root_client(), creation, std::move(callback));
  } else {
    stack_->get_root_client().create_volume(creation, std::move(callback));
  }
}

void MountedVolumes::start_attacher(PendingVolume& pending) {
  if (!pending.attacher) {
    const bool has_later_clone =
        pending_volumes_.size() > 1 && pending_volumes_.back().volume.cache;
    pending.forbids_evictions =
        !lacks_space_ && (&pending != &pending_volumes_.front() || has_later_clone);
    pending.attacher = std::make_shared<VolumeAttacher>(
        *stack_, *renewal_thread_, pending.volume.request,
        std::bind_front(&MountedVolumes::find_route, this, std::ref(pending)));
    pending.attacher->start_attaching();
  }
}

void MountedVolumes::start_independent_attachers() {
  for (auto pending = pending_volumes_.begin(); pending != pending_volumes_.end(); ++pending) {
    const MountRequest& request = pending->volume.request;
    if (std::none_of(pending_volumes_.begin(), pending, [&](const PendingVolume& earlier) {
          return must_precede(earlier.volume.request, request) || (request.cache && lacks_space_);
        })) {
      start_attacher(*pending);
    }
  }
}

// The error is that of the first output that has failed.
Result<void> MountedVolumes::check_pending_outputs() {
  for (PendingVolume& pending : pending_volumes_) {
    if (pending.attacher && !retry_for_space(pending)) {
      RAMVOL_RETURN_IF_ERROR(pending.volume.describe_result(pending.attacher->get_result()));
    }
  }
  return {};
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
    RAMVOL_RETURN_IF_ERROR(check_pending_outputs());
    Result<void> result = directory_guard_.reserve_directories(directories);
    if (result || result.error().code != ErrorCode::kBusy ||
        get_loop().get_time() - start_time >= timeout) {
      return result;
    }
    serve_for(kRetryDelay, is_cancelled);
  }
  return {};
}

MountedVolumes::Volume MountedVolumes::take_volume(PendingVolume& pending) {
  serve_until([&] { return pending.attacher->is_done(); });
  pending.volume.route = pending.attacher->get_route();
  pending.volume.attachment = pending.attacher->get_attachment();
  return std::move(pending.volume);
}

Result<void> MountedVolumes::accept_first_volume() {
  PendingVolume& pending = pending_volumes_.front();
  Volume volume = take_volume(pending);
  Result<void> result = volume.describe_result(pending.attacher->get_result());
  pending_volumes_.pop_front();
  if (volume.attachment) {
    volumes_.push_back(std::move(volume));
  }
  return result;
}

void MountedVolumes::cancel_attachers(bool awaits_creations) {
  pending_volumes_.remove_if([](const PendingVolume& pending) { return !pending.attacher; });
  for (const PendingVolume& pending : pending_volumes_) {
    pending.attacher->cancel_attaching(awaits_creations);
  }
  while (!pending_volumes_.empty()) {
    std::ignore = accept_first_volume();
  }
}

void MountedVolumes::delete_later_clones() {
  for (PendingVolume& pending : pending_volumes_ | std::views::drop(1)) {
    if (!pending.volume.cache || !pending.attacher) {
      continue;
    }
    pending.attacher->cancel_attaching(/*awaits_creation=*/true);
    Volume clone = take_volume(pending);
    if (clone.attachment) {
      std::ignore = release_volume(clone);
    }
    pending = {make_volume(clone.request)};
  }
  wait_for_calls();
}

// `pending` was not allowed to evict, and a later clone may have taken its space. The job then
// requests one volume after the other.
bool MountedVolumes::retry_for_space(PendingVolume& pending) {
  const Result<void>& result = pending.attacher->get_result();
  if (result || result.error().code != ErrorCode::kNoSpace || !pending.forbids_evictions) {
    return false;
  }
  lacks_space_ = true;
  delete_later_clones();
  pending.attacher.reset();
  start_attacher(pending);
  return true;
}

Result<void> MountedVolumes::add_volume(const std::function<bool()>& is_cancelled) {
  const std::shared_ptr<VolumeAttacher>& attacher = pending_volumes_.front().attacher;
  do {
    serve_until([&] { return attacher->is_done() || is_cancelled(); });
  } while (!is_cancelled() && retry_for_space(pending_volumes_.front()));
  attacher->cancel_attaching(/*awaits_creation=*/false);
  return accept_first_volume();
}

// Neither the root's answer nor the attach is awaited beyond the timeout. A clone that the root
// creates later ends by its ttl. A pause of this process shows as a late check, and does not count.
Result<void> MountedVolumes::add_clone(const std::function<bool()>& is_cancelled) {
  const PendingVolume& pending = pending_volumes_.front();
  const CacheRequest request = *pending.volume.request.cache;
  if (request.is_required) {
    return add_volume(is_cancelled);
  }
  const CloneTimeouts& timeouts = request.timeouts;
  constexpr Duration kCheckInterval = 250ms;
  Time start_time = get_loop().get_time();  // Postponed by each pause.
  Time check_time = start_time;
  Time pause_end_time = start_time;
  const bool follows_timeout = has_cache_timed_out_;
  Time total_deadline =
      follows_timeout ? start_time : start_time + timeouts.total_timeout - cache_wait_time_;
  const Duration silence_timeout = timeouts.silence_timeout.value_or(timeouts.total_timeout);
  Time deadline = total_deadline;
  TimerQueue timers(get_loop());
  TimerId deadline_timer;
  const auto exclude_pause = [&](Time now) {
    if (const Duration delay = now - std::exchange(check_time, now) - kCheckInterval;
        delay >= kCheckInterval) {
      start_time += delay;
      total_deadline += delay;
      pause_end_time = now;
    }
  };
  const auto is_overdue = [&] {
    const Time now = get_loop().get_time();
    exclude_pause(now);
    const Time silence_start_time =
        pending.attacher->is_awaiting_root()
            ? std::max(pause_end_time, stack_->get_root_client().get_contact_time())
            : now;
    deadline = std::min(total_deadline, silence_start_time + silence_timeout);
    timers.reschedule(deadline_timer, std::min(deadline - now, kCheckInterval),
                      [this] { get_loop().request_poll(); });
    return now >= deadline;
  };
  const std::size_t volume_count = volumes_.size();
  Result<void> result = add_volume([&] { return is_cancelled() || is_overdue(); });
  exclude_pause(get_loop().get_time());
  const Duration wait_time = get_loop().get_time() - start_time;
  cache_wait_time_ += wait_time;
  if (result && volumes_.size() == volume_count && !is_cancelled()) {
    has_cache_timed_out_ = true;
    if (follows_timeout) {
      return make_error(ErrorCode::kNoQuorum,
                        "another cache of this job has timed out, and the cluster has provided no "
                        "clone meanwhile");
    }
    return deadline == total_deadline
               ? make_error(ErrorCode::kNoQuorum, "the cluster has provided no clone within {}",
                            format_duration(timeouts.total_timeout))
               : make_error(ErrorCode::kNoQuorum, "the root group has not answered within {}",
                            format_duration(silence_timeout));
  }
  if (volumes_.size() > volume_count && timeouts.silence_timeout && wait_time > silence_timeout) {
    print_warning(fmt::format("key={} has delayed this job by {:.1f}s, because the cluster is slow",
                              request.keys.front(), to_seconds(wait_time)));
  }
  return result;
}

// A large version without an index takes longer to load, and gets that time while its reads
// succeed.
Result<void> MountedVolumes::check_cache_stall(const CacheRequest& request, Duration stall_time) {
  if (request.is_required || cache_wait_time_ + stall_time < request.timeouts.total_timeout) {
    return {};
  }
  has_cache_timed_out_ = true;
  return make_error(ErrorCode::kNoQuorum,
                    "no read of the version's metadata has completed within {}, so it is skipped; "
                    "the job has waited {:.1f}s for clones, and {:.1f}s for that read",
                    format_duration(request.timeouts.total_timeout), to_seconds(cache_wait_time_),
                    to_seconds(stall_time));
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

Result<void> MountedVolumes::mount_cache(const std::function<bool()>& is_cancelled) {
  const MountRequest request = pending_volumes_.front().volume.request;
  JobCache cache = *pending_volumes_.front().volume.cache;
  while (true) {
    const std::size_t volume_count = volumes_.size();
    Result<void> result = add_clone(is_cancelled);
    bool is_volume_at_fault = !result && result.error().code == ErrorCode::kLost;
    const bool is_attached = volumes_.size() > volume_count;
    if (is_attached) {
      const Time start_time = get_loop().get_time();
      result = mount_directory(volumes_.back(), is_volume_at_fault);
      cache_wait_time_ += result ? 0s : get_loop().get_time() - start_time;
    }
    if (is_attached && is_volume_at_fault && has_cache_timed_out_ && !request.cache->is_required) {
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
        wait_for_calls();
        volumes_.pop_back();
      }
      start_attacher(pending_volumes_.emplace_front(Volume{.request = request, .cache = cache}));
    } else if (!result && !is_attached && cache.may_run_without_clone(result.error())) {
      return add_local_cache(request, result.error());
    } else {
      return result;
    }
  }
}

// An output is requested before any wait, because it may replace only the volume that has its name
// now. The first opening of the directories reports an unusable one before any named volume is
// created.
Result<void> MountedVolumes::mount_volumes(const std::vector<MountRequest>& requests,
                                           const std::function<bool()>& is_cancelled) {
  for (const MountRequest& request : requests) {
    if ((request.is_private() || request.release_action != ReleaseAction::kKeep) &&
        stack_->has_volume_token()) {
      return make_error(ErrorCode::kPermissionDenied,
                        "{} needs the token of a tenant or the cluster secret, but the "
                        "configuration has the token of one volume",
                        request.cache    ? "--cache"
                        : request.output ? "--output"
                                         : "--seal or --rm");
    }
    if (request.cache && requests.size() > 1) {
      job_caches_.push_back(request.cache->keys);
    }
  }
  for (const MountRequest& request : requests) {
    pending_volumes_.push_back({make_volume(request)});
  }
  for (PendingVolume& pending : pending_volumes_) {
    if (pending.volume.output && !is_cancelled()) {
      start_attacher(pending);
    }
  }
  const Time start_time = get_loop().get_time();
  Result<void> result = wait_for_directories(requests, is_cancelled);
  const Duration waited_time = get_loop().get_time() - start_time;
  for (PendingVolume& pending : pending_volumes_) {
    MountRequest& request = pending.volume.request;
    if (!pending.attacher) {
      request.busy_timeout -= std::min(request.busy_timeout, waited_time);
    }
    if (result && !is_cancelled() && request.outer_directory.empty()) {
      result = MountRequest(request).open_directory();
    }
  }
  while (result && !is_cancelled() && !pending_volumes_.empty()) {
    start_independent_attachers();
    result = pending_volumes_.front().volume.cache ? mount_cache(is_cancelled)
                                                   : add_volume(is_cancelled);
    if (result && !is_cancelled()) {
      result = mount_attached_volumes();
    }
  }
  cancel_attachers(/*awaits_creations=*/!is_cancelled());
  directory_guard_.release_directories();
  return result;
}

}  // namespace ramvol
