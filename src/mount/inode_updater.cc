#include "mount/inode_updater.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/error.h"
#include "fs/queries.h"

namespace ramvol {
namespace {

using Certainty = KernelView::Certainty;

// How often a reader looks for changes while a file is open.
constexpr Duration kRefreshInterval = 250ms;
// An attempt fails if another thread makes the kernel change the inode at the same moment.
constexpr int kMaxAttemptCount = 1000;
// A lookup that waits for an update can hold a lock of the root directory that the update needs.
constexpr Duration kMaxLookupDelay = 10ms;

}  // namespace

Result<void> InodeUpdater::start(const std::string& directory) {
  Result<std::unique_ptr<HelperThread>> thread =
      HelperThread::start(loop_, [&] { return probe_.locate_mount(directory); });
  RAMVOL_RETURN_IF_ERROR(thread);
  thread_ = std::move(*thread);
  return {};
}

bool InodeUpdater::stop() {
  is_stopping_ = true;
  return thread_->is_idle();
}

Time InodeUpdater::poll() {
  thread_->poll();
  if (loop_.get_time() >= lookup_deadline_) {
    resume_lookups();
  }
  const Time refresh_time = poll_open_files();
  start_next_update();
  return std::min(refresh_time, lookup_deadline_);
}

void InodeUpdater::synchronize_inode(InodeId inode_id, FileCallback<FileStatus> callback) {
  file_system_.confirm_tree(
      [this, inode_id, callback = std::move(callback)](const FileResult<const FileTree*>& tree) {
        const FileResult<const Inode*> inode = find_inode(tree, inode_id);
        if (!inode || view_.accept_status(**tree, **inode)) {
          callback(inode.map(&Inode::get_status));
        } else {
          queue_request(inode_id).callbacks.push_back(callback);
        }
      });
}

// The thread that applies a new size zeroes the rest of the last page, and could do so after the
// next update. So only the probe may apply one. Voiding a lookup's attributes also voids the
// probe's, which is why it waits first.
void InodeUpdater::look_up_entry(const EntryName& entry, const FileCallback<FileStatus>& callback,
                                 bool may_wait) {
  file_system_.get_known_tree([=, this](const FileResult<const FileTree*>& tree) {
    const FileResult<ResolvedEntry> resolved =
        tree.and_then([&](const FileTree* known) { return resolve_entry(*known, entry); });
    if (!resolved || resolved->inode == nullptr) {
      callback(tl::unexpected(resolved ? ENOENT : resolved.error()));
      return;
    }
    const FileStatus status = resolved->inode->get_status();
    const Certainty certainty =
        S_ISREG(status.mode) ? view_.get_certainty(status.inode_id) : Certainty::kKnown;
    if (certainty == Certainty::kUpdating && may_wait) {
      waiting_lookups_.emplace_back(entry, callback);
      lookup_deadline_ = std::min(lookup_deadline_, loop_.get_time() + kMaxLookupDelay);
      return;
    }
    if (certainty != Certainty::kKnown) {
      session_.invalidate_attributes(status.inode_id);
    }
    callback(view_.record_lookup(entry, status));
  });
}

void InodeUpdater::resume_lookups() {
  lookup_deadline_ = kNever;
  for (const auto& [entry, callback] : std::exchange(waiting_lookups_, {})) {
    look_up_entry(entry, callback, /*may_wait=*/false);
  }
}

// A removed directory cannot be updated, so the kernel must not use it if it knows a subdirectory.
FileResult<const Inode*> InodeUpdater::find_inode(const FileResult<const FileTree*>& tree,
                                                  InodeId inode_id) const {
  RAMVOL_RETURN_IF_ERROR(tree);
  const FileResult<const Inode*> inode = access_inode(**tree, inode_id);
  if (inode && (*inode)->is_orphan() && view_.has_subdirectories(inode_id)) {
    return tl::unexpected(ENOENT);
  }
  return inode;
}

// A request never joins the active update, which may be older than its confirmation.
InodeUpdater::Request& InodeUpdater::queue_request(InodeId inode_id) {
  const auto [iterator, is_new] = queued_requests_.try_emplace(inode_id);
  if (is_new) {
    queued_ids_.push_back(inode_id);
    loop_.request_poll();
  }
  return iterator->second;
}

void InodeUpdater::start_next_update() {
  while (!active_request_ && !queued_ids_.empty()) {
    const InodeId inode_id = queued_ids_.front();
    queued_ids_.pop_front();
    active_request_ = std::move(queued_requests_.extract(inode_id).mapped());
    file_system_.get_known_tree([this, inode_id](const FileResult<const FileTree*>& tree) {
      start_update(inode_id, tree);
    });
  }
}

void InodeUpdater::start_update(InodeId inode_id, const FileResult<const FileTree*>& tree) {
  const FileResult<const Inode*> inode =
      is_stopping_ ? tl::unexpected(ENOTCONN) : find_inode(tree, inode_id);
  if (!inode || !view_.needs_update(**tree, **inode)) {
    complete_request(inode.map(&Inode::get_status));
    return;
  }
  update_ = view_.begin_update(**tree, **inode);
  if (!update_.drops_pages) {
    apply_statuses();
    return;
  }
  // Without permission to read the file, the pages go when the kernel accepts a new size or time.
  thread_->submit_task(
      [this, inode_id] { return probe_.drop_pages(inode_id); },
      [this](int error) { error == 0 || error == EACCES ? apply_statuses() : end_update(error); });
}

void InodeUpdater::apply_statuses() {
  view_.record_statuses(update_);
  for (const InodeUpdate::Step& step : update_.steps) {
    session_.invalidate_attributes(step.status.inode_id);  // Voids the replies with older values.
  }
  thread_->submit_task([this] { return run_steps(); }, [this](int error) { end_update(error); });
}

// Runs on the helper thread.
int InodeUpdater::run_steps() {
  for (const InodeUpdate::StaleEntry& stale : update_.stale_entries) {
    if (const int error = probe_.revalidate_entry(stale.parent_path, stale.entry.name);
        error != 0) {
      return error;
    }
  }
  for (const InodeUpdate::Step& step : update_.steps) {
    if (const int error = probe_.apply_status(step.path, step.status); error != 0) {
      return error;
    }
  }
  return 0;
}

void InodeUpdater::end_update(int error) {
  view_.end_update(update_, /*has_succeeded=*/error == 0);
  resume_lookups();
  if (error == 0) {
    complete_request(update_.status);
  } else if (error == ESTALE && ++active_request_->attempt_count < kMaxAttemptCount) {
    Request& retry = queue_request(update_.status.inode_id);
    retry.attempt_count = active_request_->attempt_count;
    std::ranges::move(std::exchange(active_request_, {})->callbacks,
                      std::back_inserter(retry.callbacks));
  } else {
    complete_request(tl::unexpected(error));
  }
}

void InodeUpdater::complete_request(const FileResult<FileStatus>& status) {
  const Request request = *std::exchange(active_request_, {});
  for (const FileCallback<FileStatus>& callback : request.callbacks) {
    callback(status);
  }
  loop_.request_poll();
}

// The kernel serves mappings, and finds the end of the file for io_submit, without a request.
Time InodeUpdater::poll_open_files() {
  if (!view_.has_open_files()) {
    return kNever;
  }
  if (loop_.get_time() >= next_refresh_time_) {
    next_refresh_time_ = kNever;
    file_system_.confirm_tree([this](const FileResult<const FileTree*>& tree) {
      next_refresh_time_ = loop_.get_time() + kRefreshInterval;
      for (const InodeId inode_id :
           tree ? view_.list_changed_files(**tree) : std::vector<InodeId>()) {
        queue_request(inode_id);
      }
    });
    loop_.request_poll();
  }
  return next_refresh_time_;
}

}  // namespace ramvol
