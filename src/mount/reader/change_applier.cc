#include "mount/reader/change_applier.h"

#include <cerrno>

#include "mount/reader/inode_updater.h"

namespace ramvol {
namespace {

// Calls its completion after the last of several operations, and after finish().
class Countdown {
 public:
  explicit Countdown(std::function<void(bool has_succeeded)> completion)
      : state_(std::make_shared<State>(State{std::move(completion)})) {}

  void add_operation() const { ++state_->pending_count; }
  void finish(bool has_succeeded = true) const {
    state_->has_succeeded &= has_succeeded;
    if (--state_->pending_count == 0) {
      state_->completion(state_->has_succeeded);
    }
  }

 private:
  struct State {
    std::function<void(bool has_succeeded)> completion;
    std::size_t pending_count = 1;
    bool has_succeeded = true;
  };

  std::shared_ptr<State> state_;
};

}  // namespace

// A directory whose update fails is updated again before any call uses it, and a file that has been
// deleted meanwhile needs no update.
void ChangeApplier::apply_changes(const FileTree& tree, const UnlinkedIds& unlinked_ids,
                                  const std::function<void(bool has_succeeded)>& completion) {
  KernelView& view = updater_.get_view();
  const Countdown countdown(completion);
  updater_.keep_deleted_files(tree);
  for (const InodeId inode_id : view.list_changed_files(tree)) {
    countdown.add_operation();
    updater_.update_inode(inode_id, [=, this](const FileResult<FileStatus>& status) {
      countdown.finish(status ||
                       (status.error() == ESTALE && !file_system_.get_known_status(inode_id)));
    });
  }
  countdown.add_operation();
  updater_.get_direct_reader().await_remainders(tree, [=] { countdown.finish(); });
  for (const InodeId inode_id : unlinked_ids ? *unlinked_ids : view.list_inodes()) {
    unlinked_ids_.insert(inode_id);
    if (view.has_directory(inode_id)) {
      countdown.add_operation();
      updater_.update_directory(tree, inode_id,
                                [=](const auto& /*status*/) { countdown.finish(); });
    }
  }
  countdown.finish();
}

bool ChangeApplier::drop_changed_data(const TreeLease::Changes& changes) {
  return updater_.get_page_reader().drop_changed_pages(changes);
}

// The kernel has forgotten most files of a removed directory together with that directory's name.
void ChangeApplier::release_orphans(const std::function<void(bool has_succeeded)>& completion) {
  file_system_.get_known_tree([=, this](const FileResult<const FileTree*>& tree) {
    if (!tree) {
      completion(/*has_succeeded=*/false);
      return;
    }
    session_.handle_queued_forgets();
    const auto inode_ids = std::make_shared<absl::btree_set<InodeId>>();
    inode_ids->swap(unlinked_ids_);
    const Countdown countdown([=, this](bool /*has_succeeded*/) {
      file_system_.get_known_tree([=, this](const FileResult<const FileTree*>& later_tree) {
        later_tree ? register_orphans(**later_tree, *inode_ids) : unlinked_ids_.merge(*inode_ids);
        completion(later_tree.has_value());
      });
    });
    absl::btree_set<InodeId> directory_ids;
    for (const InodeId inode_id : *inode_ids) {
      if (!has_name(**tree, inode_id)) {
        updater_.get_view().mark_names_unlinked(inode_id, directory_ids);
      }
    }
    for (const InodeId directory_id : directory_ids) {
      countdown.add_operation();
      drop_unlinked_names(directory_id, [=] { countdown.finish(); });
    }
    countdown.finish();
  });
}

// An update drops a bounded number of names, so that those of open files can run in between.
void ChangeApplier::drop_unlinked_names(InodeId directory_id,
                                        const std::function<void()>& callback) {
  updater_.update_inode(directory_id, [=, this](const FileResult<FileStatus>& status) {
    status&& updater_.get_view().has_unlinked_names(directory_id)
        ? drop_unlinked_names(directory_id, callback)
        : callback();
  });
}

void ChangeApplier::register_orphans(const FileTree& tree,
                                     const absl::btree_set<InodeId>& inode_ids) {
  session_.handle_queued_forgets();
  for (const InodeId inode_id : inode_ids) {
    if (updater_.get_view().has_inode(inode_id) && !has_name(tree, inode_id)) {
      reader_session_.add_registration(inode_id, InodeRegistration::kIsHeldOrphan);
    }
  }
}

}  // namespace ramvol
