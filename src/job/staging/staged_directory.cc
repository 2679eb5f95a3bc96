#include "job/staging/staged_directory.h"

#include <fcntl.h>

#include "base/error.h"
#include "base/thread.h"
#include "job/job_completion.h"
#include "job/job_descendants.h"
#include "job/job_identity.h"
#include "job/staging/open_writers.h"
#include "net/boot_clock.h"
#include "os/mount_users.h"

namespace ramvol {
namespace {

// A job creates at most a few thousand files in this time, far fewer than the spare inodes.
constexpr Duration kStagingPollInterval = 10ms;
// Between two searches of /proc without an open or a close. They take at most a tenth of the time.
constexpr Duration kMinSearchInterval = 250ms;
constexpr Duration kFreezeTimeout = 30s;

bool has_reached_limit(TmpfsCounts usage, TmpfsCounts limits) {
  return usage.page_count >= limits.page_count || usage.inode_count >= limits.inode_count;
}

// The limits must be updated before stores have filled half of the free pages. An empty tmpfs has
// no file to map.
Time compute_idle_poll_time(Time poll_time, const TmpfsState& state) {
  constexpr Duration kMinPageStoreTime = 500ns;  // 8 GB/s.
  const auto free_page_count =
      static_cast<std::int64_t>(state.limits.page_count - state.usage.page_count);
  return state.usage.inode_count == 1
             ? kNever
             : poll_time + std::max(kStagingPollInterval, free_page_count / 2 * kMinPageStoreTime);
}

Result<void> make_outside_writer_error(const std::string& directory) {
  return make_error(ErrorCode::kSystem,
                    "directory={} may be incomplete: a process outside the job still wrote to it",
                    directory);
}

// Closes one descriptor or a container of them on a new thread, or else at once.
template <typename Descriptors>
Result<std::jthread> close_in_background(Descriptors descriptors) {
  return start_thread("ramvol-close", [shared = std::make_shared<Descriptors>(
                                           std::move(descriptors))] { *shared = Descriptors(); });
}

}  // namespace

Result<std::unique_ptr<StagedDirectory>> StagedDirectory::create(
    const JobDirectoryContext& context) {
  const AttachmentInfo info = context.mount.volume->get_info();
  const TmpfsCounts limits = compute_tmpfs_limits(info.size_bytes, {.inode_count = 1});
  Result<std::unique_ptr<StagingMount>> mount =
      StagingMount::create(info.volume_name, context.mount.options, limits);
  RAMVOL_RETURN_IF_ERROR(mount);
  Result<RefusalCounter> refusals = RefusalCounter::create();
  RAMVOL_RETURN_IF_ERROR(refusals);
  Result<ChangeMonitor> monitor = ChangeMonitor::create((*mount)->get_root());
  RAMVOL_RETURN_IF_ERROR(monitor);
  // A seccomp filter can refuse any of these system calls, and FUSE needs none of them.
  RAMVOL_RETURN_IF_ERROR((*mount)->set_limits(limits));
  auto self = std::make_unique<StagedDirectory>(context, std::move(*mount), std::move(*monitor),
                                                std::move(*refusals));
  RAMVOL_RETURN_IF_ERROR(self->mount_->mount_directory(context.mount.options));
  return self;
}

StagedDirectory::StagedDirectory(JobDirectoryContext context, std::unique_ptr<StagingMount> mount,
                                 ChangeMonitor monitor, RefusalCounter refusals)
    : context_(std::move(context)),
      mount_(std::move(mount)),
      monitor_(std::move(monitor)),
      idle_refusals_(std::move(refusals)),
      writers_(context_.mount.loop) {
  if (context_.is_step_output) {
    writers_.start_tracking_steps();
  }
}

StagedDirectory::~StagedDirectory() { end_directory(); }

Result<void> StagedDirectory::prepare() {
  root_directory_.reset(openat(mount_->get_root(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!root_directory_.is_valid()) {
    return make_system_error("open the tmpfs of directory=" + context_.mount.options.directory);
  }
  source_ = std::make_unique<StagedSource>(root_directory_.get());
  importer_.emplace(loop_, *context_.mount.volume,
                    ImportOptions{ImportQuota::kGuaranteedByCaller, [this] { loop_.wake(); }});
  poll_time_ = read_boot_clock();
  loop_.add_poller(*this);
  RAMVOL_RETURN_IF_ERROR(context_.mount.options.table_events->add_observer(
      this, [this] { is_unmounted_ = is_detached(); }));
  return importer_->start_import(*source_);
}

// While the monitor is watched, every change wakes the loop, except a store to a mapping.
Time StagedDirectory::poll() {
  is_activity_current_ = false;
  if (loop_.get_time() < poll_time_ + kStagingPollInterval) {
    return poll_time_ + kStagingPollInterval;
  }
  poll_time_ = read_boot_clock();
  read_changes(poll_time_);
  watch_first_change();
  const TmpfsState state = update_limits();
  check_volume();
  const bool is_searching = writers_.get_container_writers().search_scripts();
  return is_monitor_watched_ && !volume_error_ && !is_searching
             ? compute_idle_poll_time(poll_time_, state)
             : poll_time_ + kStagingPollInterval;
}

// A short-lived writer can only be identified before it exits. One more read between two polls
// identifies most of them, and does not slow a job that makes many changes.
void StagedDirectory::watch_first_change() {
  const int descriptor = monitor_.get_descriptor();
  is_monitor_watched_ =
      is_monitor_watched_ || loop_.watch_descriptor(descriptor, [this, descriptor] {
        loop_.unwatch_descriptor(descriptor);
        is_monitor_watched_ = false;
        read_changes(read_boot_clock());
      });
}

void StagedDirectory::stop_polling() {
  loop_.remove_poller(*this);
  context_.mount.options.table_events->remove_observer(this);
  if (std::exchange(is_monitor_watched_, false)) {
    loop_.unwatch_descriptor(monitor_.get_descriptor());
  }
}

// A tmpfs does not report a refused change, so any change that finds it full counts as one.
void StagedDirectory::read_changes(Time change_time) const {
  const Time previous_read_time = std::exchange(read_time_, read_boot_clock());
  ChangeReport report = monitor_.read_changes();
  for (const pid_t process_id : report.process_ids) {
    writers_.record_change(process_id, previous_read_time);
  }
  for (const pid_t process_id : report.closing_process_ids) {
    writers_.record_close(process_id);
  }
  if (report.has_dropped_events) {
    writers_.record_lost_changes(previous_read_time);
  }
  if (!report.process_ids.empty()) {
    activity_.last_change_time = std::max(activity_.last_change_time, change_time);
    last_writer_id_ = report.process_ids.back();
    if (const auto [usage, limits] = mount_->read_state(); has_reached_limit(usage, limits)) {
      activity_.last_refusal_time = is_job_ ? read_time_ : change_time;
    }
  }
  activity_.last_writer_id = std::max(last_writer_id_, 0);
  activity_.may_last_writer_exist = may_thread_exist(last_writer_id_);
  if (is_job_ && is_watching_writes_) {
    for (const FileEvent& event : report.file_events) {
      if (event.is_closed) {
        write_intervals_.emplace_back(open_gate_ ? open_gate_->get_open_time(event.handle) : Time(),
                                      change_time);
      }
    }
    if (report.has_dropped_events) {
      write_intervals_.emplace_back(Time(), change_time);
    }
  }
  source_->add_events(std::move(report.file_events));
}

// If the job has meanwhile passed a new limit, the old limits stay, and those are safe too.
TmpfsState StagedDirectory::update_limits() {
  const auto [usage, limits] = mount_->read_state();
  const TmpfsCounts new_limits = compute_tmpfs_limits(volume_size_bytes_, usage);
  if (should_update_limits(usage, limits, new_limits) && mount_->set_limits(new_limits) &&
      has_reached_limit(mount_->read_state().usage, limits)) {
    read_changes(poll_time_);
    activity_.last_refusal_time = activity_.last_change_time;
  }
  return {usage, limits};
}

// The job's result can no longer be saved, so its next write fails instead of its publication.
void StagedDirectory::check_volume() {
  const Result<void> result = importer_->get_result().value_or(Result<void>()).and_then([this] {
    return context_.mount.volume->check_attachment();
  });
  if (!result && !volume_error_) {
    volume_error_ = result.error();
    context_.mount.error_handler(*volume_error_);
  }
  if (volume_error_) {
    std::ignore = mount_->freeze_files();
  }
}

bool StagedDirectory::is_detached() const { return !mounted_device_.is_in_mount_table(); }

// freeze_tree() finds the files of all other processes. A search can take milliseconds, and behind
// the gate only an open or a close changes its result.
void StagedDirectory::search_descendants(Time now) const {
  const auto take_result = [this] {
    if (is_future_ready(descendant_search_)) {
      has_found_writable_file_ = descendant_search_.get();
      completed_search_time_ = search_time_;
      next_search_time_ =
          search_time_ + std::max(kMinSearchInterval, 10 * (read_boot_clock() - search_time_));
    }
  };
  const auto has_open_since = [this](Time time) {
    return !open_gate_ || time == Time() || open_gate_->has_open_since(time);
  };
  take_result();
  if (!descendant_search_.valid() &&
      (has_open_since(search_time_) || activity_.last_change_time >= search_time_ ||
       now >= next_search_time_)) {
    std::vector<pid_t> ids;
    visit_descendants([&ids](const Descendant& descendant) {
      if (!descendant.is_helper_of_run()) {
        ids.push_back(descendant.id);
      }
    });
    search_time_ = now;
    descendant_search_ = start_writable_file_search(std::move(ids), get_device());
    take_result();
  }
  activity_.has_writable_files =
      has_found_writable_file_ ||
      (descendant_search_.valid() && has_open_since(completed_search_time_));
}

void StagedDirectory::watch_refusals() const {
  refusals_.push_back(
      start_inspection([counter = idle_refusals_.make_idle_copy(), is_job = is_job_,
                        ids = writers_.list_writer_ids(), device = get_device()]() mutable {
        if (is_job) {
          counter.watch_descendants();
        }
        for (const pid_t id : ids) {
          if (may_thread_exist(id) && has_writable_file(fmt::format("/proc/{}", id), device)) {
            counter.watch_process(id);
          }
        }
        return std::move(counter);
      }));
}

// A descendant has inherited a counter.
void StagedDirectory::watch_outside_process(pid_t process_id) const {
  if (opener_ids_.insert(process_id).second && !is_ancestor_process(getpid(), process_id)) {
    refusals_.push_back(
        start_inspection([counter = idle_refusals_.make_idle_copy(), process_id]() mutable {
          counter.watch_process(process_id);
          return std::move(counter);
        }));
  }
}

// The first call follows the command's exit, and so the changes that it reads precede that exit.
// Behind the gate the answer holds until the loop runs, so a handler of SIGTERM that saves its
// state at once is not taken for a writer that the signal has interrupted.
DirectoryActivity StagedDirectory::get_activity() const {
  if (!importer_ || has_ended_ || is_activity_current_) {
    return activity_;
  }
  const bool is_first_call = !std::exchange(is_watching_writes_, true);
  if (is_first_call && is_job_) {
    open_gate_ = OpenGate::create(loop_, mount_->get_root(),
                                  std::bind_front(&StagedDirectory::watch_outside_process, this))
                     .value_or(nullptr);
  }
  const Time now = read_boot_clock();
  if (is_job_) {
    search_descendants(now);  // A file that is closed during the search is among the changes.
  }
  read_changes(is_first_call ? poll_time_ : read_boot_clock());
  if (is_first_call) {
    watch_refusals();
  }
  activity_.has_pending_request = open_gate_ && open_gate_->has_open_since(now);
  is_activity_current_ = open_gate_ != nullptr;
  return activity_;
}

// /proc does not show a file that is held by io_uring, a socket's queue, or a thread with a table
// of descriptors of its own. Its close is reported like any other.
bool StagedDirectory::had_writable_file_at(Time time) const {
  return std::ranges::any_of(write_intervals_, [time](const auto& interval) {
    return interval.first < time && time < interval.second;
  });
}

Result<void> StagedDirectory::check_cancellation() const {
  if (context_.is_cancelled && context_.is_cancelled()) {
    return make_error(ErrorCode::kSystem,
                      "directory={} is not published, because the job was cancelled",
                      context_.mount.options.directory);
  }
  return volume_error_ ? tl::unexpected(*volume_error_) : Result<void>();
}

// The remount also fails while a process only reads a removed file, or has a removed working
// directory. A walk of the tree then finds the writers of its files, and /proc those of a file that
// has no name yet.
bool StagedDirectory::try_freeze_tree() {
  const auto remount_tree = [this] { return mount_->freeze_files().value_or(false); };
  if (remount_tree()) {
    tree_state_ = TreeState::kReadOnly;
  } else if (const Time now = read_boot_clock(); now >= next_walk_time_) {
    const bool has_writer = may_have_open_writer(root_directory_.get());
    next_walk_time_ = now + std::max(kMinSearchInterval, 10 * (read_boot_clock() - now));
    if (!has_writer && !machine_search_.valid()) {
      machine_search_ = start_writable_file_search(list_numeric_entries("/proc"), get_device());
    }
    if (is_future_ready(machine_search_) && !machine_search_.get() && !has_writer) {
      tree_state_ = remount_tree() ? TreeState::kReadOnly : TreeState::kUnused;
    }
  }
  return tree_state_ != TreeState::kInUse;
}

void StagedDirectory::thaw_tree() {
  if (std::exchange(tree_state_, TreeState::kInUse) == TreeState::kReadOnly) {
    mount_->thaw_files();
  }
}

// The changes during this wait are part of the import, so get_activity() need not show them.
Result<void> StagedDirectory::freeze_tree() {
  const DirectoryActivity first_activity = activity_;
  const Time start_time = read_boot_clock();
  for (Time now = start_time; tree_state_ == TreeState::kInUse; now = read_boot_clock()) {
    RAMVOL_RETURN_IF_ERROR(check_cancellation());
    if (now - start_time >= kFreezeTimeout) {
      return make_outside_writer_error(context_.mount.options.directory);
    }
    read_changes(now);
    const bool is_quiet = !activity_.may_last_writer_exist ||
                          activity_.last_change_time == first_activity.last_change_time ||
                          now - activity_.last_change_time >= JobCompletion::kWriterQuietPeriod;
    if (is_quiet && try_freeze_tree()) {
      read_changes(read_boot_clock());
      activity_.last_change_time = first_activity.last_change_time;
    } else {
      loop_.run_once(kStagingPollInterval);
    }
  }
  return {};
}

// The kernel reports the close of a writable file before it grants a lease on that file.
Result<void> StagedDirectory::check_writable_tree() {
  if (tree_state_ == TreeState::kUnused && (may_have_open_writer(root_directory_.get()) ||
                                            !monitor_.read_changes().process_ids.empty())) {
    return make_outside_writer_error(context_.mount.options.directory);
  }
  return {};
}

Result<void> StagedDirectory::wait_for_import() {
  source_->end_job();
  while (true) {
    if (const Result<void> result = check_cancellation(); !result) {
      importer_->cancel_import(result.error());
    }
    if (std::optional<Result<void>> result = importer_->get_result()) {
      return std::move(*result);
    }
    loop_.run_once();
  }
}

void StagedDirectory::remove_gate() {
  if (open_gate_) {
    closing_threads_.push_back(close_in_background(open_gate_->take_descriptor()));
  }
}

// No descendant and no writable file is left, so the count is final.
Result<void> StagedDirectory::read_refusals() {
  const Time deadline = read_boot_clock() + kFreezeTimeout;
  std::vector<FileDescriptor> descriptors;
  for (std::future<RefusalCounter>& future : refusals_) {
    while (!is_future_ready(future)) {
      RAMVOL_RETURN_IF_ERROR(check_cancellation());
      if (read_boot_clock() >= deadline) {
        return make_outside_writer_error(context_.mount.options.directory);
      }
      loop_.run_once(kStagingPollInterval);
    }
    RefusalCounter counter = future.get();
    if (counter.has_counted_refusal()) {
      activity_.last_refusal_time = read_boot_clock();
    }
    std::ranges::move(counter.take_descriptors(), std::back_inserter(descriptors));
  }
  closing_threads_.push_back(close_in_background(std::move(descriptors)));
  return {};
}

Result<CloneSummary> StagedDirectory::finish() {
  std::ignore = get_activity();  // The first call starts the count of refusals.
  const Result<void> freeze_result = freeze_tree();
  remove_gate();
  const Result<void> result =
      freeze_result.and_then([this] { return read_refusals(); }).and_then([this] {
        has_ended_ = true;
        stop_polling();
        if (tree_state_ == TreeState::kReadOnly) {
          closing_threads_.push_back(close_in_background(monitor_.take_descriptor()));
        }
        return wait_for_import().and_then([this] { return check_writable_tree(); });
      });
  end_directory();
  return result.map([this] {
    return CloneSummary{.is_changed = true, .charged_bytes = source_->get_charged_bytes()};
  });
}

Result<void> StagedDirectory::discard() {
  end_directory();
  return volume_error_ ? tl::unexpected(*volume_error_) : Result<void>();
}

// The freeze reaches the bind mounts of the directory, which would otherwise still take writes.
void StagedDirectory::end_directory() {
  remove_gate();
  if (!std::exchange(has_ended_, true) && importer_) {
    stop_polling();
    std::ignore = mount_->freeze_files();
    closing_threads_.push_back(close_in_background(monitor_.take_descriptor()));
  }
  if (importer_) {
    importer_->cancel_import({ErrorCode::kSystem, "the directory was discarded"});
    source_->end_job();
    importer_.reset();
  }
  root_directory_.reset();
  mount_->unmount_directory();
}

}  // namespace ramvol
