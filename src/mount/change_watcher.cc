#include "mount/change_watcher.h"

#include "wire/client_messages.h"

namespace ramvol {

// A timeout fails the reads of pages, so a pause of this process alone must cause none.
Time ChangeWatcher::poll(bool is_needed) {
  if (!is_needed || *state_ == State::kSealed) {
    has_failed_ = false;
    return kNever;
  }
  if (*state_ == State::kNotified) {
    confirm_tree();
  } else if (*state_ == State::kIdle) {
    watch_volume();
  }
  if (const Time now = loop_.get_time();
      has_failed_ && now >= std::max(deadline_, next_timeout_time_)) {
    next_timeout_time_ = now + kMaxWatchTime;
    handlers_.handle_timeout();
  }
  return has_failed_ ? std::max(deadline_, next_timeout_time_) : kNever;
}

void ChangeWatcher::watch_volume() {
  *state_ = State::kWatching;
  file_system_.watch_writes(log_index_, [state = state_, &loop = loop_] {
    *state = State::kNotified;
    loop.request_poll();
  });
  loop_.request_poll();
}

void ChangeWatcher::confirm_tree() {
  *state_ = State::kConfirming;
  file_system_.confirm_tree(
      [this, start_time = loop_.get_time()](const FileResult<const FileTree*>& tree) {
        if (!tree) {
          handle_update(start_time, /*is_sealed=*/false, /*has_succeeded=*/false);
          return;
        }
        log_index_ = file_system_.get_known_log_index();
        handlers_.update_files(**tree, std::bind_front(&ChangeWatcher::handle_update, this,
                                                       start_time, file_system_.is_sealed()));
      });
  loop_.request_poll();
}

void ChangeWatcher::handle_update(Time start_time, bool is_sealed, bool has_succeeded) {
  *state_ = has_succeeded && is_sealed ? State::kSealed : State::kIdle;
  if (!has_succeeded) {
    has_failed_ = true;
  } else if (is_sealed) {
    registration_.stop();
  } else {
    registration_.report_index(log_index_, [this, start_time](const Result<LogIndex>& result) {
      has_failed_ = !result;
      if (result) {
        deadline_ = std::max(deadline_, start_time + kReaderPageTimeout);
      }
      loop_.request_poll();
    });
  }
  loop_.request_poll();
}

}  // namespace ramvol
