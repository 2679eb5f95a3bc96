#include "mount/reader/file_expiry.h"

#include "mount/reader/call_deadlines.h"

namespace ramvol {
namespace {

// A caller gets this long to use what the kernel has received just before an expiry.
constexpr Duration kMinExpiryDelay = 100ms;
// For an lseek() whose FUSE_GETATTR was answered just before an expiry, and which has yet to read
// the size.
constexpr Duration kSizeRaiseDelay = 200ms;
// Such a request is answered at least this long before an expiry, unless a new lease is shorter.
constexpr Duration kSeekMargin = 500ms;
// From the start of an expiry to the time at which the writer stops waiting for this reader.
constexpr Duration kLeaseObserverDelay = kReaderLeaseDuration - kReaderPageTimeout;

}  // namespace

void FileExpiry::check_expiry() {
  for (const InodeId inode_id : watchdog_.get_file_table().take_raised_files()) {
    record_raised_size(inode_id);
  }
  if (is_stopping_) {
    cancel_expiry();
  } else if (expiry_time_ != kNever) {
    expiry_time_ = std::max(expiry_time_,
                            reader_session_.get_expiry_time(reader_session_.get_current_index()));
    if (get_time() >= expiry_time_) {
      start_expiry(expiry_time_);
    }
  }
}

// No size has been sent since `due_time`, however long the mount has been paused.
void FileExpiry::start_expiry(Time due_time) {
  expiry_time_ = kNever;
  raise_time_ = std::max(raise_time_, expiring_ids_.empty() ? due_time + kSizeRaiseDelay : Time());
  for (const InodeId inode_id : view_.list_open_files()) {
    if (!is_expiring(inode_id) && view_.begin_expiry(inode_id)) {
      expiring_ids_.insert(inode_id);
    }
  }
  invalidator_.drop_pages();
}

void FileExpiry::schedule_expiry() {
  advance_expiry(reader_session_.get_expiry_time(file_system_.get_known_log_index()));
}

void FileExpiry::schedule_size_expiry() {
  advance_expiry(reader_session_.get_session_expiry_time(file_system_.get_known_log_index()));
}

void FileExpiry::advance_expiry(Time lease_expiry_time) {
  if (const Time time = std::max(lease_expiry_time, get_time() + kMinExpiryDelay);
      time < expiry_time_) {
    expiry_time_ = time;
    if (invalidator_.is_drop_complete()) {
      publish_expiry_time();
    }
  }
}

void FileExpiry::record_size(InodeId inode_id) {
  if (view_.has_inode(inode_id)) {
    watchdog_.get_file_table().set_size(inode_id, view_.get_status(inode_id).size);
  }
}

bool FileExpiry::is_expiry_near() const { return expiry_time_ < get_time() + kSeekMargin; }

// An expiry that has begun can have only other files, whose raise must not be delayed.
void FileExpiry::record_seek() {
  raise_time_ = expiring_ids_.empty() ? get_time() + kSizeRaiseDelay : raise_time_;
}

void FileExpiry::record_partial_page(InodeId inode_id) {
  if (watchdog_.get_file_table().record_page(inode_id)) {
    record_raised_size(inode_id);
  }
}

void FileExpiry::record_dropped_pages(InodeId inode_id) {
  watchdog_.get_file_table().record_dropped_pages(inode_id);
}

void FileExpiry::remove_file(InodeId inode_id) {
  if (watchdog_.get_file_table().remove_file(inode_id)) {
    record_raised_size(inode_id);
  }
}

// The watchdog has done what an expiry does.
void FileExpiry::record_raised_size(InodeId inode_id) {
  if (view_.begin_expiry(inode_id)) {
    view_.end_override(inode_id);
  }
}

// An expiry is complete once the sizes are raised.
void FileExpiry::publish_expiry_time() {
  watchdog_.set_expiry_time(expiry_time_);
  if (!expiring_ids_.empty()) {
    return;
  }
  watchdog_.set_size_expiry_time(expiry_time_);
  if (lease_observer_) {
    notify_lease_observer();
  }
}

// An expiry does not correct the answer of FIONREAD. So after a pause, the observer gets a new time
// only once the kernel is current, or the volume has been unreachable for the timeout of a call.
void FileExpiry::notify_lease_observer() {
  const Time now = get_time();
  const LogIndex index = reader_session_.get_current_index();
  const bool has_expired = now >= observed_expiry_time_;
  const bool has_lease = now < reader_session_.get_expiry_time(index);
  if (has_expired && !has_lease) {
    lease_retry_deadline_ = std::min(lease_retry_deadline_, now + CallDeadlines::kCallTimeout);
    if (now < lease_retry_deadline_) {
      return;
    }
  }
  const bool has_missed_write = has_expired && (!has_lease || index != observed_index_);
  lease_retry_deadline_ = kNever;
  observed_index_ = index;
  observed_expiry_time_ = expiry_time_ == kNever ? kNever : expiry_time_ + kLeaseObserverDelay;
  lease_observer_(observed_expiry_time_, has_missed_write);
}

// A larger size would expose the zeros at the end of a cached last page, so the pages go first.
Time FileExpiry::poll() {
  check_expiry();
  if (!invalidator_.is_drop_complete()) {
    return expiry_time_;
  }
  publish_expiry_time();
  if (expiring_ids_.empty() || get_time() < raise_time_) {
    return expiring_ids_.empty() ? expiry_time_ : std::min(expiry_time_, raise_time_);
  }
  for (const InodeId inode_id : std::exchange(expiring_ids_, {})) {
    invalidator_.get_device().raise_size(inode_id, view_.get_max_size(inode_id));
    view_.end_override(inode_id);
  }
  publish_expiry_time();
  return expiry_time_;
}

}  // namespace ramvol
