#include "mount/reader/change_watcher.h"

namespace ramvol {

void ChangeWatcher::poll() {
  if (*state_ == State::kNotified) {
    confirm_tree();
  } else if (*state_ == State::kIdle) {
    watch_volume();
  }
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
  file_system_.confirm_tree([this](const FileResult<const FileTree*>& tree) {
    if (!tree) {
      handle_update(/*is_sealed=*/false, /*has_succeeded=*/false);
      return;
    }
    log_index_ = file_system_.get_known_log_index();
    update_files_(**tree,
                  std::bind_front(&ChangeWatcher::handle_update, this, file_system_.is_sealed()));
  });
  loop_.request_poll();
}

void ChangeWatcher::handle_update(bool is_sealed, bool has_succeeded) {
  *state_ = has_succeeded && is_sealed ? State::kSealed : State::kIdle;
  if (has_succeeded) {
    is_sealed ? registration_.stop() : registration_.report_index(log_index_);
  }
  loop_.request_poll();
}

}  // namespace ramvol
