#include "fs/reader/change_follower.h"

namespace ramvol {

ChangeFollower::ChangeFollower(FileSystem& file_system, ReaderSession& session, ReaderCache& cache)
    : file_system_(file_system), session_(session), cache_(cache) {
  file_system.get_lease().set_change_handler(
      std::bind_front(&ChangeFollower::drop_changed_state, this));
}

// Sizes and names cannot be dropped. The writer waits for their update once they are registered.
bool ChangeFollower::drop_changed_state(const TreeLease::Changes& changes) {
  const bool is_registered = session_.confirm_registrations(changes);
  has_lease_notice_ = !cache_.drop_changed_data(changes) || !is_registered;
  return !has_lease_notice_;
}

void ChangeFollower::poll_lease() {
  TreeLease& lease = file_system_.get_lease();
  if (has_lease_notice_ && drop_changed_state(lease.get_unacknowledged_changes())) {
    lease.acknowledge_changes();
  }
}

void ChangeFollower::poll() {
  if (!is_applying_ && !is_final_ && answer_count_ != session_.get_answer_count() &&
      (session_.get_notice() != current_notice_ || file_system_.is_sealed())) {
    apply_changes();
  }
  if (!is_releasing_ && waiting_notice_) {
    release_orphans();
  }
}

void ChangeFollower::apply_changes() {
  is_applying_ = true;
  answer_count_ = session_.get_answer_count();
  const Notice notice = session_.get_notice();
  const auto handle_tree = [this, notice](const FileResult<const FileTree*>& tree) {
    if (!tree) {
      is_applying_ = false;
      return;
    }
    const LogIndex log_index = file_system_.get_known_log_index();
    const bool is_sealed = file_system_.is_sealed();
    cache_.apply_changes(**tree, file_system_.take_unlinked_ids(), [=, this](bool has_succeeded) {
      is_applying_ = false;
      waiting_notice_ = notice;
      if (has_succeeded) {
        current_notice_ = notice;
        is_final_ = is_sealed;
        is_sealed ? session_.stop() : session_.report_current_index(log_index);
      }
    });
  };
  file_system_.get_tree_since(notice.position.write_index, handle_tree);
}

void ChangeFollower::release_orphans() {
  is_releasing_ = true;
  cache_.release_orphans([this, notice = *std::exchange(waiting_notice_, {})](bool has_succeeded) {
    is_releasing_ = false;
    if (has_succeeded) {
      session_.report_applied_notice(notice);
    } else {
      current_notice_ = {};
    }
  });
}

}  // namespace ramvol
