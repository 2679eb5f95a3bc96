#include "mount/reader/page_reader.h"

#include <cerrno>

namespace ramvol {
namespace {

// Between the confirmations of reads that wait for a write to commit.
constexpr Duration kCommitCheckInterval = 1ms;
// A read that has waited for a commit delays the next write by this part of its wait, so that its
// caller gets the page before it is dropped again.
constexpr int kPageUseDivisor = 16;
constexpr Duration kMaxPageUseDuration = 20ms;

}  // namespace

void PageReader::read_pages(const Extent& range, FileCallback<Bytes> callback) {
  if (refuses_reads_ || deadlines_.has_timed_out(range.stream_id)) {
    callback(tl::unexpected(EIO));
    return;
  }
  invalidator_.remove_pages(range);
  tree_lease_.add_file(range.stream_id);
  reads_.emplace(next_read_id_, Read{range, std::move(callback), deadlines_.read_running_time()});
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
  prefetcher_.read_file(inode_id, offset, length,
                        std::bind_front(&PageReader::handle_data, this, read_id));
}

void PageReader::handle_data(std::uint64_t read_id, const FileResult<Bytes>& data) {
  const auto iterator = reads_.find(read_id);
  if (iterator == reads_.end()) {
    return;
  }
  Read& read = iterator->second;
  const InodeId inode_id = read.range.stream_id;
  if (!data) {
    const bool is_outage = data.error() == EIO && !reader_session_.has_session_lease();
    is_outage ? time_out_file(inode_id) : complete_read(read_id, data);
    return;
  }
  // The file may have changed while a layer was read. The next fetch waits like a read that needs
  // a commit, so it delays the next write, and has a deadline.
  const Inode* inode = file_system_.get_tree().find_inode(inode_id);
  const bool is_outdated = inode != nullptr && inode->version != read.version &&
                           !file_system_.get_channel().get_layers().empty();
  read.version =
      is_outdated ? std::nullopt : std::optional(file_system_.get_known_version(inode_id));
  expiry_.check_expiry();
  if (!is_outdated &&
      get_time() >= reader_session_.get_session_expiry_time(file_system_.get_known_log_index())) {
    await_lease(read_id, *data);
  } else if (is_outdated || !may_fill_pages(read)) {
    read.commit_wait_time = std::min(read.commit_wait_time, get_time());
    read.data.assign(data->begin(), data->end());
    waiting_read_ids_.push_back(read_id);
  } else {
    fill_pages(read_id, *data);
  }
}

void PageReader::fill_pages(std::uint64_t read_id, Bytes data) {
  Read& read = reads_.at(read_id);
  const auto [inode_id, offset, length] = read.range;
  expiry_.schedule_expiry();
  if (data.size() < length) {
    expiry_.record_partial_page(inode_id);
  }
  view_.record_page_version(inode_id, file_system_.get_known_version(inode_id));
  if (data.size() == length || offset + data.size() >= view_.get_max_size(inode_id)) {
    complete_read(read_id, data);
    return;
  }
  read.file_size = file_system_.get_known_status(inode_id)->size;
  read.data.assign(data.begin(), data.end());
  truncate_file(read_id, inode_id, *read.file_size);
}

// A page that is filled before the acknowledgement of a notice is dropped again, which delays that.
// So only a read that is older than the notice fills one.
bool PageReader::may_fill_pages(const Read& read) const {
  const InodeId inode_id = read.range.stream_id;
  return !expiry_.is_expiring(inode_id) && tree_lease_.may_cache_file(inode_id) &&
         (!tree_lease_.get_unacknowledged_changes().has_data(inode_id) ||
          read.commit_wait_time <= notice_time_);
}

bool PageReader::continue_wait(Read& read) {
  const Duration now = deadlines_.read_running_time();
  read.first_wait_time = read.first_wait_time.value_or(now);
  const bool has_timed_out = now - *read.first_wait_time >= CallDeadlines::kCallTimeout;
  if (has_timed_out) {
    time_out_file(read.range.stream_id);
  }
  return !has_timed_out;
}

// Returns when to call again.
Time PageReader::resume_reads() {
  for (const std::uint64_t read_id : std::exchange(waiting_read_ids_, {})) {
    const auto entry = reads_.find(read_id);
    if (entry == reads_.end() || !continue_wait(entry->second)) {
      continue;
    }
    Read& read = entry->second;
    if (!may_fill_pages(read)) {
      tree_lease_.add_file(read.range.stream_id);  // The lease may have had no space for it.
      waiting_read_ids_.push_back(read_id);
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
    const auto handle_tree = [this](const FileResult<const FileTree*>& /*tree*/) {
      confirmation_time_ = get_time() + kCommitCheckInterval;
    };
    reader_session_.has_session_lease() ? file_system_.confirm_tree(handle_tree)
                                        : reader_session_.confirm_by_poll(handle_tree);
  }
  return get_time() + kCommitCheckInterval;
}

// A writer that always has a write in flight would starve a read, so the next write waits until
// the read is complete. That is of no use while the read needs a lease, whose record would be
// behind that write in the log.
bool PageReader::is_notice_delayed_by(const Read& read) const {
  return read.file_size ||
         (read.commit_wait_time <= notice_time_ && reader_session_.has_session_lease() &&
          tree_lease_.is_file_leased(read.range.stream_id));
}

bool PageReader::drop_changed_pages(const TreeLease::Changes& changes) {
  notice_time_ = std::min(notice_time_, get_time());
  if (get_time() < page_use_end_time_ || std::ranges::any_of(reads_, [&](const auto& entry) {
        return changes.has_data(entry.second.range.stream_id) && is_notice_delayed_by(entry.second);
      })) {
    return false;
  }
  // The change to an orphan may be its deletion, after which its pages cannot be read again.
  invalidator_.drop_pages([&](InodeId inode_id) {
    return changes.has_data(inode_id) &&
           (has_name(file_system_.get_tree(), inode_id) || !file_system_.is_tree_current());
  });
  record_dropped_pages();
  notice_time_ = invalidator_.is_drop_complete() ? kNever : notice_time_;
  return invalidator_.is_drop_complete();
}

bool PageReader::start_page_drop(InodeId inode_id) {
  if (get_time() < page_use_end_time_) {
    return false;
  }
  invalidator_.drop_pages([=](InodeId other_id) { return other_id == inode_id; });
  return true;
}

// Keeps `data` unless the file has changed, because on a slow link a read can outlast every lease.
void PageReader::await_lease(std::uint64_t read_id, Bytes data) {
  Read& read = reads_.at(read_id);
  const InodeId inode_id = read.range.stream_id;
  if (!continue_wait(read)) {
    return;
  }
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
  const auto has_ended = reads_.at(read_id).has_truncation_ended =
      std::make_shared<std::atomic<bool>>(false);
  const auto complete_task = [=, this](int error) {
    cancel_expired_truncations();
    if (!has_ended->exchange(true)) {
      end_truncation(read_id, inode_id, size, error);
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

void PageReader::end_truncation(std::uint64_t read_id, InodeId inode_id, std::uint64_t kernel_size,
                                int error) {
  if (error != 0) {
    complete_read(read_id, tl::unexpected(EIO));
    return;
  }
  absl::erase_if(reads_, [&](const auto& pair) {
    const Read& read = pair.second;
    const bool is_complete = read.range.stream_id == inode_id && read.file_size >= kernel_size;
    if (is_complete) {
      send_reply(read, Bytes(read.data));
    }
    return is_complete;
  });
}

// An expiry raises the size again, so such a read starts anew under the next lease.
void PageReader::cancel_expired_truncations() {
  expiry_.check_expiry();
  if (!view_.has_overrides()) {
    return;
  }
  for (auto& [read_id, read] : reads_) {
    if (read.file_size && view_.is_size_expired(read.range.stream_id)) {
      *read.has_truncation_ended = true;
      read.file_size.reset();
      read.version.reset();
      waiting_read_ids_.push_back(read_id);
    }
  }
}

void PageReader::complete_read(std::uint64_t read_id, const FileResult<Bytes>& data) {
  if (auto node = reads_.extract(read_id)) {
    send_reply(node.mapped(), data);
  }
}

void PageReader::send_reply(const Read& read, const FileResult<Bytes>& data) {
  if (data) {
    invalidator_.add_pages(read.range);
    expiry_.schedule_expiry();
  }
  if (const Time now = get_time(); data && notice_time_ != kNever && read.commit_wait_time <= now) {
    const Duration duration = (now - read.commit_wait_time) / kPageUseDivisor;
    page_use_end_time_ = now + std::min(duration, kMaxPageUseDuration);
  }
  read.callback(data);
}

void PageReader::fail_reads(absl::FunctionRef<bool(const Read&)> predicate) {
  absl::erase_if(reads_, [&](const auto& entry) {
    const bool must_fail = predicate(entry.second);
    if (must_fail) {
      send_reply(entry.second, tl::unexpected(EIO));
    }
    return must_fail;
  });
}

void PageReader::time_out_file(InodeId inode_id) {
  deadlines_.record_timeout(inode_id);
  fail_reads([=](const Read& read) { return read.range.stream_id == inode_id; });
}

void PageReader::remove_file(InodeId inode_id) {
  expiry_.remove_file(inode_id);
  invalidator_.remove_file(inode_id);
  tree_lease_.remove_file(inode_id);
  watchdog_.remove_file(inode_id);
}

// The read of a truncation has recorded its page, but has not filled it yet.
void PageReader::record_dropped_pages() {
  if (!invalidator_.is_drop_complete()) {
    return;
  }
  for (const InodeId inode_id : invalidator_.take_emptied_files()) {
    if (std::ranges::none_of(reads_, [=](const auto& entry) {
          return entry.second.range.stream_id == inode_id && entry.second.file_size;
        })) {
      expiry_.record_dropped_pages(inode_id);
      view_.record_dropped_pages(inode_id);
    }
  }
}

// Makes space in a lease that may not cover the whole volume. It keeps the files of the oldest
// reads, so that those complete.
void PageReader::release_idle_files() {
  absl::flat_hash_set<InodeId> kept_ids;
  for (const auto& [read_id, read] : reads_) {
    if (read.file_size || kept_ids.size() < kMaxLeasedStreamCount / 2) {
      kept_ids.insert(read.range.stream_id);
    }
  }
  invalidator_.drop_pages([&](InodeId inode_id) { return !kept_ids.contains(inode_id); });
  if (!invalidator_.is_drop_complete()) {
    return;
  }
  for (const InodeId inode_id : view_.list_open_files()) {
    if (!kept_ids.contains(inode_id)) {
      tree_lease_.remove_file(inode_id);
    }
  }
}

Time PageReader::poll() {
  const Time invalidator_time = invalidator_.poll();
  if (invalidator_time != kNever) {
    fail_reads([this](const Read& read) { return invalidator_.is_starved_by(read.range); });
  }
  record_dropped_pages();
  cancel_expired_truncations();
  if (tree_lease_.is_full()) {
    release_idle_files();
  }
  while (!reads_.empty() && deadlines_.has_passed(reads_.begin()->second.start_time)) {
    time_out_file(reads_.begin()->second.range.stream_id);
  }
  const Time resume_time = resume_reads();
  return std::min({invalidator_time, resume_time,
                   get_time() < page_use_end_time_ ? page_use_end_time_ : kNever});
}

void PageReader::disable_cache() {
  refuses_reads_ = true;
  fail_reads([](const Read& /*read*/) { return true; });
  if (!file_system_.is_sealed()) {
    expiry_.expire_files();
  }
}

}  // namespace ramvol
