#include "mount/change_watcher.h"

namespace ramvol {
namespace {

// The failover bound of 10 s, less the time to drop the pages.
constexpr Duration kConfirmationTimeout = 9500ms;

}  // namespace

// A timeout also needs a failed confirmation, so that a pause of this process alone causes none.
Time ChangeWatcher::poll(bool is_needed) {
  if (!is_needed || *state_ == State::kSealed) {
    deadline_ = kNever;
    return kNever;
  }
  const Time now = loop_.get_time();
  deadline_ = std::min(deadline_, now + kConfirmationTimeout);
  if (*state_ == State::kNotified) {
    confirm_tree();
  } else if (*state_ == State::kIdle) {
    watch_volume();
  }
  if (has_failed_ && now >= deadline_) {
    deadline_ = now + kConfirmationTimeout;
    handlers_.handle_timeout();
  }
  return has_failed_ ? deadline_ : kNever;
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
        *state_ = tree && file_system_.is_sealed() ? State::kSealed : State::kIdle;
        has_failed_ = !tree;
        if (tree) {
          deadline_ = start_time + kConfirmationTimeout;
          log_index_ = file_system_.get_known_log_index();
          handlers_.handle_tree(**tree);
        }
        loop_.request_poll();
      });
  loop_.request_poll();
}

}  // namespace ramvol
