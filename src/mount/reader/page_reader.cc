#include "mount/reader/page_reader.h"

#include <cerrno>

namespace ramvol {
namespace {

// A caller gets this long to use what the kernel has received just before an expiry.
constexpr Duration kMinExpiryDelay = 100ms;
// A read whose data has arrived fails if it cannot get a lease within this time.
constexpr Duration kLeaseRetryTimeout = 8s;
// For an lseek() whose FUSE_GETATTR was answered just before an expiry, and which has yet to read
// the size.
constexpr Duration kSizeRaiseDelay = 200ms;
// From the start of an expiry to the time at which the writer stops waiting for this reader.
constexpr Duration kLeaseObserverDelay = kReaderLeaseDuration - kReaderPageTimeout;
// The invalidator's thread holds /dev/fuse, so after SIGKILL nothing would end its wait for a page.
constexpr Duration kBlockedInvalidationTimeout = 100ms;
// Between the confirmations of reads that wait for a write to commit.
constexpr Duration kCommitCheckInterval = 1ms;
// Such reads delay the next write to their file by at most this. Otherwise a writer that always has
// one in flight would starve them.
constexpr Duration kMaxNoticeDelay = 50ms;

}  // namespace

void PageReader::read_pages(const Extent& range, FileCallback<Bytes> callback) {
  if (refuses_reads_) {
    callback(tl::unexpected(EIO));
    return;
  }
  invalidator_.remove_pages(range);
  tree_lease_.add_file(range.stream_id);
  reads_.emplace(next_read_id_, Read{range, std::move(callback)});
  watchdog_.add_file(probes_, range.stream_id, [this, read_id = next_read_id_++](bool may_cache) {
    may_cache || file_system_.is_sealed() ? fetch_data(read_id)
                                          : complete_read(read_id, tl::unexpected(EIO));
  });
}

void PageReader::fetch_data(std::uint64_t read_id) {
  if (!reads_.contains(read_id)) {
    return;
  }
  const auto [inode_id, offset, length] = reads_.at(read_id).range;
  reads_.at(read_id).version = file_system_.get_known_version(inode_id);
  view_.record_page_version(inode_id, file_system_.get_known_version(inode_id));
  prefetcher_.read_file(inode_id, offset, length,
                        std::bind_front(&PageReader::handle_data, this, read_id));
}

void PageReader::handle_data(std::uint64_t read_id, const FileResult<Bytes>& data) {
  const auto iterator = reads_.find(read_id);
  if (iterator == reads_.end() || !data) {
    complete_read(read_id, data);
    return;
  }
  Read& read = iterator->second;
  const auto [inode_id, offset, length] = read.range;
  const Inode* inode = file_system_.get_tree().find_inode(inode_id);
  if (inode != nullptr && inode->version != read.version &&
      !file_system_.get_channel().get_layers().empty()) {
    fetch_data(read_id);  // The file may have changed while a layer was read.
    return;
  }
  read.version = file_system_.get_known_version(inode_id);
  if (get_time() >= reader_session_.get_session_expiry_time(file_system_.get_known_log_index())) {
    await_lease(read_id, *data);
    return;
  }
  if (!may_fill_pages(read)) {
    await_commit(read_id, *data);
    return;
  }
  if (watchdog_.get_file_table().record_page(inode_id)) {
    record_raised_size(inode_id);
  }
  view_.record_page_read(inode_id, file_system_.get_known_version(inode_id));
  if (data->size() == length || offset + data->size() >= view_.get_max_size(inode_id)) {
    complete_read(read_id, data);
    return;
  }
  read.file_size = file_system_.get_known_status(inode_id)->size;
  read.data.assign(data->begin(), data->end());
  truncate_file(read_id, inode_id, *read.file_size);
}

// A page that is filled before the acknowledgement of a notice is dropped again, which delays that.
// So only a read fills one that is older than the notice, or for which the drop waits.
bool PageReader::may_fill_pages(const Read& read) const {
  const InodeId inode_id = read.range.stream_id;
  return invalidator_.is_dropping(read.range) ||
         (tree_lease_.may_cache_file(inode_id) &&
          (!tree_lease_.get_unacknowledged_changes().has_data(inode_id) ||
           read.wait_start_time <= notice_time_));
}

void PageReader::await_commit(std::uint64_t read_id, Bytes data) {
  Read& read = reads_.at(read_id);
  read.retry_deadline = std::min(read.retry_deadline, get_time() + kLeaseRetryTimeout);
  read.wait_start_time = std::min(read.wait_start_time, get_time());
  read.data.assign(data.begin(), data.end());
  waiting_read_ids_.push_back(read_id);
}

// Returns when to call again.
Time PageReader::resume_reads() {
  for (const std::uint64_t read_id : std::exchange(waiting_read_ids_, {})) {
    const auto entry = reads_.find(read_id);
    if (entry == reads_.end()) {
      continue;
    }
    Read& read = entry->second;
    if (!may_fill_pages(read)) {
      get_time() < read.retry_deadline ? waiting_read_ids_.push_back(read_id)
                                       : complete_read(read_id, tl::unexpected(EIO));
    } else if (read.version == file_system_.get_known_version(read.range.stream_id)) {
      const std::vector<std::byte> data = std::exchange(read.data, {});
      handle_data(read_id, Bytes(data));
    } else {
      fetch_data(read_id);
    }
  }
  if (waiting_read_ids_.empty()) {
    return kNever;
  }
  if (get_time() >= confirmation_time_) {
    confirmation_time_ = kNever;
    file_system_.confirm_tree([this](const FileResult<const FileTree*>& /*tree*/) {
      confirmation_time_ = get_time() + kCommitCheckInterval;
    });
  }
  return get_time() + kCommitCheckInterval;
}

bool PageReader::drop_changed_pages(const TreeLease::Changes& changes) {
  notice_time_ = std::min(notice_time_, get_time());
  const bool awaits_read = std::ranges::any_of(reads_, [&](const auto& entry) {
    const Read& read = entry.second;
    return changes.has_data(read.range.stream_id) &&
           (read.file_size ||
            (read.wait_start_time <= notice_time_ && get_time() < notice_time_ + kMaxNoticeDelay));
  });
  if (awaits_read) {
    return false;
  }
  // The change to an orphan may be its deletion, after which its pages cannot be read again.
  invalidator_.drop_pages([&](InodeId inode_id) {
    return changes.has_data(inode_id) &&
           (has_name(file_system_.get_tree(), inode_id) || !file_system_.is_tree_current());
  });
  notice_time_ = invalidator_.is_idle() ? kNever : notice_time_;
  return invalidator_.is_idle();
}

// Keeps `data` unless the file has changed, because on a slow link a read can outlast every lease.
void PageReader::await_lease(std::uint64_t read_id, Bytes data) {
  Read& read = reads_.at(read_id);
  read.retry_deadline = std::min(read.retry_deadline, get_time() + kLeaseRetryTimeout);
  if (get_time() >= read.retry_deadline) {
    complete_read(read_id, tl::unexpected(EIO));
    return;
  }
  const InodeId inode_id = read.range.stream_id;
  reader_session_.get_leased_tree(
      inode_id,
      [=, this, version = file_system_.get_known_version(inode_id),
       copy = std::vector(data.begin(), data.end())](const FileResult<const FileTree*>& tree) {
        if (!tree || file_system_.get_known_version(inode_id) == version) {
          handle_data(read_id, tree.map([&](const FileTree*) { return Bytes(copy); }));
        } else {
          fetch_data(read_id);
        }
      });
}

void PageReader::truncate_file(std::uint64_t read_id, InodeId inode_id, std::uint64_t size) {
  // Each of the two tasks has an override, which keeps the record of the file.
  view_.begin_truncation(inode_id, size);
  view_.begin_truncation(inode_id, size);
  session_.invalidate_attributes(inode_id);  // Voids the replies with a larger size.
  const auto has_ended = std::make_shared<std::atomic<bool>>(false);
  const auto complete_task = [=, this](int error) {
    *has_ended = true;
    if (error == 0) {
      complete_truncated_reads(inode_id, size);
    } else {
      complete_read(read_id, tl::unexpected(EIO));
    }
    view_.end_override(inode_id);
    request_update_(inode_id);
  };
  probes_.submit_task([=](InodeProbe& probe) { return probe.lower_size(inode_id, size); },
                      complete_task);
  probes_.submit_task(
      [=](InodeProbe& probe) { return probe.await_size(inode_id, size, *has_ended); },
      complete_task);
}

void PageReader::complete_truncated_reads(InodeId inode_id, std::uint64_t kernel_size) {
  absl::erase_if(reads_, [&](const auto& pair) {
    const Read& read = pair.second;
    const bool is_complete =
        read.range.stream_id == inode_id && read.file_size && *read.file_size >= kernel_size;
    if (is_complete) {
      send_reply(read, Bytes(read.data));
    }
    return is_complete;
  });
}

void PageReader::complete_read(std::uint64_t read_id, const FileResult<Bytes>& data) {
  if (auto node = reads_.extract(read_id)) {
    send_reply(node.mapped(), data);
  }
}

void PageReader::send_reply(const Read& read, const FileResult<Bytes>& data) {
  if (data) {
    invalidator_.add_pages(read.range);
    schedule_expiry();
  }
  read.callback(data);
}

void PageReader::record_size(InodeId inode_id) {
  if (view_.has_inode(inode_id)) {
    watchdog_.get_file_table().set_size(inode_id, view_.get_status(inode_id).size);
  }
  schedule_expiry();
}

void PageReader::remove_file(InodeId inode_id) {
  if (watchdog_.get_file_table().remove_file(inode_id)) {
    record_raised_size(inode_id);
  }
  invalidator_.remove_file(inode_id);
  tree_lease_.remove_file(inode_id);
  watchdog_.remove_file(inode_id);
}

// The watchdog has done what an expiry does.
void PageReader::record_raised_size(InodeId inode_id) {
  if (view_.has_inode(inode_id)) {
    const bool has_override = view_.begin_expiry(inode_id);
    view_.record_raised_size(inode_id);
    if (has_override) {
      view_.end_override(inode_id);
    }
  }
}

void PageReader::schedule_expiry() {
  if (expiry_time_ == kNever) {
    expiry_time_ = std::max(reader_session_.get_expiry_time(file_system_.get_known_log_index()),
                            get_time() + kMinExpiryDelay);
    if (invalidator_.is_idle()) {
      publish_expiry_time();
    }
  }
}

// An expiry is complete once the sizes are raised.
void PageReader::publish_expiry_time() {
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
// only once the kernel is current, or the volume has been unreachable for kLeaseRetryTimeout.
void PageReader::notify_lease_observer() {
  const Time now = get_time();
  const LogIndex index = reader_session_.get_current_index();
  const bool has_expired = now >= observed_expiry_time_;
  const bool has_lease = now < reader_session_.get_expiry_time(index);
  if (has_expired && !has_lease) {
    lease_retry_deadline_ = std::min(lease_retry_deadline_, now + kLeaseRetryTimeout);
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

Time PageReader::poll() {
  invalidator_.poll();
  const Time resume_time = resume_reads();
  return std::min(resume_time, poll_expiry());
}

Time PageReader::poll_expiry() {
  for (const InodeId inode_id : watchdog_.get_file_table().take_raised_files()) {
    record_raised_size(inode_id);
  }
  if (is_stopping_) {
    cancel_expiry();
  } else if (expiry_time_ != kNever) {
    expiry_time_ = std::max(expiry_time_,
                            reader_session_.get_expiry_time(reader_session_.get_current_index()));
    if (get_time() >= expiry_time_) {
      expire_files();
    }
  }
  if (!invalidator_.is_idle()) {
    fail_blocking_reads();
    return std::min(expiry_time_, block_check_time_);
  }
  publish_expiry_time();
  if (!expiring_ids_.empty() && get_time() < raise_time_) {
    return std::min(expiry_time_, raise_time_);
  }
  // A larger size would expose the zeros at the end of a cached last page. The stored byte is
  // beyond every earlier size, so no read has locked its page.
  for (const InodeId inode_id : std::exchange(expiring_ids_, {})) {
    if (view_.record_raised_size(inode_id)) {
      std::ignore = session_.store_bytes(inode_id, view_.get_max_size(inode_id) - 1,
                                         std::array{std::byte{0}});
    }
    view_.end_override(inode_id);
  }
  publish_expiry_time();
  return expiry_time_;
}

void PageReader::expire_files() {
  expiry_time_ = kNever;
  for (const InodeId inode_id : view_.list_open_files()) {
    if (view_.begin_expiry(inode_id)) {
      raise_time_ = expiring_ids_.empty() ? get_time() + kSizeRaiseDelay : raise_time_;
      expiring_ids_.push_back(inode_id);
    }
  }
  invalidator_.drop_pages();
}

// The kernel repeats a failed readahead for the page that a caller needs.
void PageReader::fail_blocking_reads() {
  const std::uint64_t batch_count = invalidator_.get_batch_count();
  if (std::exchange(checked_batch_count_, batch_count) == batch_count) {
    if (get_time() < block_check_time_) {
      return;
    }
    absl::erase_if(reads_, [this](const auto& entry) {
      const bool is_blocking = invalidator_.is_blocked_by(entry.second.range);
      if (is_blocking) {
        send_reply(entry.second, tl::unexpected(EIO));
      }
      return is_blocking;
    });
  }
  block_check_time_ = get_time() + kBlockedInvalidationTimeout;
}

void PageReader::stop() {
  is_stopping_ = true;
  disable_cache();
}

void PageReader::disable_cache() {
  refuses_reads_ = true;
  for (const auto& [read_id, read] : std::exchange(reads_, {})) {
    send_reply(read, tl::unexpected(EIO));
  }
  if (!file_system_.is_sealed()) {
    expire_files();
  }
}

}  // namespace ramvol
