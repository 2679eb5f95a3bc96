#include "fs/writer/reader_barrier.h"

namespace ramvol {

void ReaderBarrier::add_change(std::uint64_t sequence, InodeId inode_id, bool is_visible_to_leader,
                               bool is_deferred) {
  if (unstored_changes_.empty() || unstored_changes_.back().sequence != sequence ||
      unstored_changes_.back().inode_id != inode_id) {
    unstored_changes_.push_back({sequence, inode_id});
  }
  unstored_changes_.back().is_visible_to_leader |= is_visible_to_leader;
  unstored_changes_.back().is_deferred |= is_deferred;
}

void ReaderBarrier::handle_stored_batch(std::uint64_t sequence, LogIndex log_index) {
  stored_sequence_ = sequence;
  const ReaderSessionIo* io = channel_.get_volume().get_reader_session_io();
  const auto flagged = io != nullptr ? io->get_flagged_writes() : ReaderSessionIo::FlaggedWrites();
  if (flagged.has_missing_readers < log_index) {
    min_creation_index_ = 0;
  } else if (min_creation_index_ == 0) {
    min_creation_index_ = log_index;
    first_new_inode_id_ = tree_.get_next_inode_id();
  }
  for (; !unstored_changes_.empty() && unstored_changes_.front().sequence <= sequence;
       unstored_changes_.pop_front()) {
    Change& change = unstored_changes_.front();
    if (log_index <=
        (change.is_visible_to_leader ? flagged.has_registered_stream : flagged.has_registrations)) {
      change.log_index = log_index;
      change.deadline = channel_.get_time() + kReaderLeaseDuration;
      poll_time_ = std::min(poll_time_, change.deadline);
      if (change.is_deferred) {
        deferred_sequences_.insert(change.sequence);
      }
      File& file = files_[change.inode_id];
      file.changes.push_back(change);
      send_query(change.inode_id, file);
    }
  }
}

// After a failed query the changes wait for their deadline, or for the query of a later change.
void ReaderBarrier::send_query(InodeId inode_id, File& file) {
  if (std::exchange(file.has_query, true)) {
    return;
  }
  const ReaderQuery query{inode_id, file.changes.back().log_index,
                          inode_id >= first_new_inode_id_ ? min_creation_index_ : 0};
  channel_.get_volume().get_reader_session_io()->await_readers(
      query, channel_.guard_callback<bool>([this, query](const Result<bool>& is_current) {
        File& queried_file = files_.at(query.stream_id);
        queried_file.has_query = false;
        remove_changes(queried_file, is_current.value_or(false) ? query.write_index : 0);
        if (queried_file.changes.empty()) {
          files_.erase(query.stream_id);
        } else if (is_current) {
          send_query(query.stream_id, queried_file);
        }
        release_waiters();
      }));
}

void ReaderBarrier::remove_changes(File& file, LogIndex log_index) {
  const Time now = channel_.get_time();
  for (; !file.changes.empty(); file.changes.pop_front()) {
    const Change& change = file.changes.front();
    if (change.log_index > log_index && change.deadline > now) {
      poll_time_ = std::min(poll_time_, change.deadline);
      return;
    }
    if (change.is_deferred) {
      deferred_sequences_.erase(deferred_sequences_.find(change.sequence));
    }
  }
}

bool ReaderBarrier::must_wait(std::uint64_t sequence, InodeId inode_id) const {
  const auto [first, end] = inode_id == kAllInodes ? std::pair(files_.begin(), files_.end())
                                                   : files_.equal_range(inode_id);
  return (!deferred_sequences_.empty() && *deferred_sequences_.begin() <= sequence) ||
         std::any_of(first, end, [sequence](const auto& entry) {
           const std::deque<Change>& changes = entry.second.changes;
           return !changes.empty() && changes.front().sequence <= sequence;
         });
}

void ReaderBarrier::check_waiter(Waiter waiter) {
  if (must_wait(waiter.sequence, waiter.inode_id)) {
    waiters_.push_back(std::move(waiter));
  } else {
    waiter.callback({});
  }
}

void ReaderBarrier::release_waiters() {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    check_waiter(std::move(waiter));
  }
}

Time ReaderBarrier::poll() {
  if (poll_time_ != kNever && channel_.get_time() >= poll_time_) {
    poll_time_ = kNever;
    for (auto& [inode_id, file] : files_) {
      remove_changes(file, /*log_index=*/0);
    }
    absl::erase_if(files_, [](const auto& entry) {
      return entry.second.changes.empty() && !entry.second.has_query;
    });
    release_waiters();
  }
  return poll_time_;
}

}  // namespace ramvol
