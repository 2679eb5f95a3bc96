#include "job/staging/staged_directory.h"

#include <fcntl.h>
#include <poll.h>

#include "base/error.h"
#include "base/thread.h"
#include "job/job_completion.h"
#include "job/job_descendants.h"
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
  Result<std::unique_ptr<StagingMount>> mount =
      StagingMount::create(info.volume_name, context.mount.options,
                           compute_tmpfs_limits(info.size_bytes, {.inode_count = 1}));
  RAMVOL_RETURN_IF_ERROR(mount);
  Result<RefusalCounter> refusals = RefusalCounter::create();
  RAMVOL_RETURN_IF_ERROR(refusals);
  return ChangeMonitor::create((*mount)->get_root()).map([&](ChangeMonitor monitor) {
    return std::make_unique<StagedDirectory>(context, std::move(*mount), std::move(monitor),
                                             std::move(*refusals));
  });
}

StagedDirectory::StagedDirectory(JobDirectoryContext context, std::unique_ptr<StagingMount> mount,
                                 ChangeMonitor monitor, RefusalCounter refusals)
    : context_(std::move(context)),
      mount_(std::move(mount)),
      monitor_(std::move(monitor)),
      refusals_(std::move(refusals)) {}

StagedDirectory::~StagedDirectory() { end_directory(); }

Result<void> StagedDirectory::prepare() {
  mount_table_.reset(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC));
  RAMVOL_RETURN_IF_ERROR(mount_->mount_directory(context_.mount.options));
  root_directory_.reset(openat(mount_->get_root(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!mount_table_.is_valid() || !root_directory_.is_valid()) {
    return make_system_error("open the tmpfs of directory=" + context_.mount.options.directory);
  }
  source_ = std::make_unique<StagedSource>(root_directory_.get());
  importer_.emplace(loop_, *context_.mount.volume,
                    ImportOptions{ImportQuota::kGuaranteedByCaller, [this] { loop_.wake(); }});
  poll_time_ = read_boot_clock();
  loop_.add_poller(*this);
  return importer_->start_import(*source_);
}

Time StagedDirectory::poll() {
  is_activity_current_ = false;
  if (const Time now = loop_.get_time(); now >= poll_time_ + kStagingPollInterval) {
    poll_time_ = read_boot_clock();
    read_changes(poll_time_);
    update_limits();
    check_volume();
    if (pollfd table{mount_table_.get(), POLLPRI}; ::poll(&table, 1, 0) > 0) {
      is_unmounted_ = is_detached();
    }
  }
  return poll_time_ + kStagingPollInterval;
}

// A tmpfs does not report a refused change, so any change that finds it full counts as one.
void StagedDirectory::read_changes(Time change_time) const {
  ChangeReport report = monitor_.read_changes();
  if (report.has_changes) {
    activity_.last_change_time = change_time;
    last_writer_id_ = report.thread_id;
    if (const auto [usage, limits] = mount_->read_state(); has_reached_limit(usage, limits)) {
      activity_.last_refusal_time = change_time;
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
void StagedDirectory::update_limits() {
  const auto [usage, limits] = mount_->read_state();
  const TmpfsCounts new_limits = compute_tmpfs_limits(volume_size_bytes_, usage);
  if (should_update_limits(usage, limits, new_limits) && mount_->set_limits(new_limits) &&
      has_reached_limit(mount_->read_state().usage, limits)) {
    read_changes(poll_time_);
    activity_.last_refusal_time = activity_.last_change_time;
  }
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

// A job asks many times, so only its descendants are searched. freeze_tree() finds all others.
bool StagedDirectory::find_writable_file() const {
  if (!is_job_) {
    return has_any_process_writable_file(get_device());
  }
  bool is_found = false;
  visit_descendants([&](const Descendant& descendant) {
    is_found = is_found || has_writable_file(fmt::format("/proc/{}", descendant.id), get_device());
  });
  return is_found;
}

// The first call follows the command's exit, and so the changes that it reads precede that exit.
// Behind the gate the answer holds until the loop runs, so a handler of SIGTERM that saves its
// state at once is not taken for a writer that the signal has interrupted.
DirectoryActivity StagedDirectory::get_activity() const {
  if (!importer_ || has_ended_ || is_activity_current_) {
    return activity_;
  }
  const bool is_first_call = !std::exchange(is_watching_writes_, true);
  if (is_first_call) {
    if (is_job_) {
      refusals_.watch_descendants();
    }
    monitor_.watch_writes(mount_->get_root());
    open_gate_ = is_job_ ? OpenGate::create(loop_, mount_->get_root()).value_or(nullptr) : nullptr;
  }
  // A search can take milliseconds, and behind the gate only an open or a close changes its result.
  // A file that is closed during the search is then among the changes.
  const Time now = read_boot_clock();
  if (!open_gate_ || open_gate_->has_open_since(search_time_) ||
      activity_.last_change_time >= search_time_ || now >= next_search_time_) {
    search_time_ = now;
    activity_.has_writable_files = find_writable_file();
    next_search_time_ = now + std::max(kMinSearchInterval, 10 * (read_boot_clock() - now));
  }
  read_changes(is_first_call ? poll_time_ : read_boot_clock());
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

// The changes during this wait are part of the import, so get_activity() need not show them.
Result<void> StagedDirectory::freeze_tree() {
  const DirectoryActivity first_activity = activity_;
  const Time start_time = read_boot_clock();
  for (Time now = start_time; now - start_time < kFreezeTimeout; now = read_boot_clock()) {
    RAMVOL_RETURN_IF_ERROR(check_cancellation());
    read_changes(now);
    const bool is_quiet = !activity_.may_last_writer_exist ||
                          activity_.last_change_time == first_activity.last_change_time ||
                          now - activity_.last_change_time >= JobCompletion::kWriterQuietPeriod;
    const Result<bool> is_frozen = is_quiet ? mount_->freeze_files() : false;
    RAMVOL_RETURN_IF_ERROR(is_frozen);
    if (*is_frozen) {
      read_changes(read_boot_clock());
      activity_.last_change_time = first_activity.last_change_time;
      return {};
    }
    loop_.run_once(kStagingPollInterval);
  }
  return make_error(ErrorCode::kSystem,
                    "directory={} may be incomplete: a process outside the job still wrote to it, "
                    "or used a removed file there",
                    context_.mount.options.directory);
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

// No descendant is left, so the count is final.
void StagedDirectory::read_refusals() {
  if (refusals_.has_counted_refusal()) {
    activity_.last_refusal_time = read_boot_clock();
  }
  closing_threads_.push_back(close_in_background(refusals_.take_descriptors()));
}

Result<CloneSummary> StagedDirectory::finish() {
  remove_gate();
  read_refusals();
  const Result<void> result = freeze_tree().and_then([this] {
    has_ended_ = true;
    loop_.remove_poller(*this);
    closing_threads_.push_back(close_in_background(monitor_.take_descriptor()));
    return wait_for_import();
  });
  end_directory();
  return result.map([] { return CloneSummary{.is_changed = true}; });
}

Result<void> StagedDirectory::discard() {
  end_directory();
  return volume_error_ ? tl::unexpected(*volume_error_) : Result<void>();
}

// The freeze reaches the bind mounts of the directory, which would otherwise still take writes.
void StagedDirectory::end_directory() {
  remove_gate();
  if (!std::exchange(has_ended_, true) && importer_) {
    loop_.remove_poller(*this);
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
