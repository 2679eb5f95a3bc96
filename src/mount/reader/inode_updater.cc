#include "mount/reader/inode_updater.h"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/error.h"
#include "fs/tree/queries.h"

namespace ramvol {
namespace {

using Certainty = KernelView::Certainty;

// An attempt fails if another thread makes the kernel change the inode at the same moment.
constexpr int kMaxAttemptCount = 1000;
// A lookup that waits for an update can hold a lock of the root directory that the update needs.
constexpr Duration kMaxLookupDelay = 10ms;

}  // namespace

InodeUpdater::InodeUpdater(EventLoop& loop, FileSystem& file_system, Prefetcher& prefetcher,
                           FuseSession& session, ProbePool& probes, PageWatchdog& watchdog,
                           std::unique_ptr<HelperThread> notification_thread)
    : loop_(loop),
      file_system_(file_system),
      session_(session),
      probes_(probes),
      watchdog_(watchdog),
      invalidator_(session, std::move(notification_thread)),
      page_reader_(file_system, registration_, prefetcher, session, view_, probes, invalidator_,
                   watchdog, [this](InodeId inode_id) { queue_request(inode_id); }),
      speculative_reader_(file_system, prefetcher),
      watcher_(loop, file_system, registration_,
               std::bind_front(&InodeUpdater::update_open_files, this)),
      interceptor_(ReadInterceptor::start(
          loop, probes.get_access(), std::bind_front(&InodeUpdater::synchronize_pages, this))) {}

bool InodeUpdater::stop() {
  if (!std::exchange(is_stopping_, true)) {
    page_reader_.stop();
  }
  return page_reader_.is_idle() && (!interceptor_ || interceptor_->stop());
}

Time InodeUpdater::poll() {
  if (interceptor_) {
    interceptor_->poll();
    if (interceptor_->is_ready()) {
      for (const std::function<void()>& callback : std::exchange(early_lookups_, {})) {
        callback();
      }
    }
  }
  if (loop_.get_time() >= lookup_deadline_) {
    resume_lookups();
  }
  if (open_count_ > 0 && !is_stopping_) {
    watcher_.poll();
  }
  const Time expiry_time = page_reader_.poll();
  start_next_update();
  return std::min({expiry_time, lookup_deadline_, registration_.poll(), watchdog_.poll()});
}

// While a probe has changed the mode of a directory, the kernel could discard the reply and use
// that.
void InodeUpdater::synchronize_inode(InodeId inode_id, bool has_confirmed,
                                     FileCallback<FileStatus> callback) {
  const auto get_tree = has_confirmed ? &FileSystem::get_known_tree : &FileSystem::confirm_tree;
  (file_system_.*get_tree)([this, inode_id, callback = std::move(callback)](
                               const FileResult<const FileTree*>& tree) {
    if (const auto status = tree ? view_.find_removed_directory(**tree, inode_id) : std::nullopt) {
      synchronize_removed_directory(**tree, *status, callback);
      return;
    }
    const FileResult<const Inode*> inode = find_inode(tree, inode_id);
    // The file may have been replaced and deleted since the lookup of the same stat().
    if (const FileStatus* status =
            tree && !inode ? view_.find_deleted_status(**tree, inode_id) : nullptr) {
      callback(*status);
    } else if (!inode || (view_.accept_status(**tree, **inode) && !probes_.is_granting_search())) {
      callback(inode.map(&Inode::get_status));
    } else {
      queue_request(inode_id).callbacks.push_back(callback);
    }
  });
}

// When an update finds a name stale, the kernel forgets the unused directories below it. The update
// also follows any probe that has changed a mode.
void InodeUpdater::synchronize_removed_directory(const FileTree& tree, const FileStatus& status,
                                                 const FileCallback<FileStatus>& callback) {
  // A path must not fail because its directory was exchanged and removed after the lookup.
  const bool is_reclaimed = tree.find_inode(status.inode_id) == nullptr;
  if (!view_.confirm_last_parent(tree, status.inode_id) &&
      (is_reclaimed || view_.has_had_subdirectories(status.inode_id))) {
    callback(tl::unexpected(is_reclaimed ? ESTALE : ENOENT));
    return;
  }
  if (!view_.has_stale_entries(status.inode_id) && !probes_.is_granting_search()) {
    callback(status);
    return;
  }
  queue_request(view_.find_named_ancestor(tree, status.inode_id))
      .callbacks.emplace_back([=, this](const FileResult<FileStatus>& /*ancestor*/) {
        session_.handle_queued_forgets();
        view_.has_stale_entries(status.inode_id) ? callback(tl::unexpected(ENOENT))
                                                 : callback(status);
      });
}

// The data is valid even if the update fails. The lease then expires.
void InodeUpdater::complete_read(InodeId inode_id, const FileResult<Bytes>& data,
                                 const FileCallback<Bytes>& callback) {
  const FileTree& tree = file_system_.get_tree();
  const Inode* inode = data ? tree.find_inode(inode_id) : nullptr;
  if (inode == nullptr || !view_.needs_update(tree, *inode)) {
    callback(data);
    return;
  }
  queue_request(inode_id).callbacks.emplace_back(
      [callback, copy = std::vector(data->begin(), data->end())](
          const FileResult<FileStatus>& /*status*/) { callback(Bytes(copy)); });
}

// After an error the call is denied, because the kernel could answer it without a request.
void InodeUpdater::synchronize_pages(InodeId inode_id, const std::function<void(bool)>& respond) {
  const auto complete = [=, this](const FileResult<FileStatus>& status) {
    if (!status) {
      file_system_.record_failed_call(status.error());
    }
    respond(status.has_value());
  };
  file_system_.confirm_tree([=, this](const FileResult<const FileTree*>& tree) {
    update_file(inode_id, tree, complete);
  });
  loop_.request_poll();
}

void InodeUpdater::update_file(InodeId inode_id, const FileResult<const FileTree*>& tree,
                               const FileCallback<FileStatus>& callback) {
  const FileResult<const Inode*> inode = find_inode(tree, inode_id);
  if (inode && view_.needs_update(**tree, **inode)) {
    queue_request(inode_id).callbacks.push_back(callback);
  } else {
    callback(inode.map(&Inode::get_status));
  }
}

// A file that has been deleted meanwhile needs no update.
void InodeUpdater::update_open_files(const FileTree& tree,
                                     const ChangeWatcher::Completion& completion) {
  struct Progress {
    std::size_t pending_count;
    bool has_succeeded = true;
  };
  for (const InodeId inode_id : view_.list_open_files()) {
    if (tree.find_inode(inode_id) == nullptr) {  // Its pages could not be read again.
      view_.record_deletion(inode_id);
      invalidator_.remove_file(inode_id);
      watchdog_.remove_file(inode_id);
    }
  }
  const std::vector<InodeId> inode_ids = view_.list_changed_files(tree);
  if (inode_ids.empty()) {
    completion(/*has_succeeded=*/true);
    return;
  }
  const auto progress = std::make_shared<Progress>(Progress{inode_ids.size()});
  for (const InodeId inode_id : inode_ids) {
    queue_request(inode_id).callbacks.emplace_back([=, this](const FileResult<FileStatus>& status) {
      progress->has_succeeded &=
          status || (status.error() == ESTALE && !file_system_.get_known_status(inode_id));
      if (--progress->pending_count == 0) {
        completion(progress->has_succeeded);
      }
    });
  }
}

// The thread that applies a new size zeroes the rest of the last page, and could do so after the
// next update. So only the probe may apply one. Voiding a lookup's attributes also voids the
// probe's, which is why it waits first.
void InodeUpdater::look_up_entry(const EntryName& entry, const FileCallback<FileStatus>& callback,
                                 bool may_wait) {
  // The kernel decides whether a file has the interceptor's hooks before it sends FUSE_OPEN.
  if (interceptor_ && !interceptor_->is_ready()) {
    early_lookups_.emplace_back([=, this] { look_up_entry(entry, callback, may_wait); });
    return;
  }
  // Only an update takes a name from a directory, so that the kernel never takes it for removed.
  if (const InodeId directory_id = view_.find_subdirectory(entry); directory_id != 0) {
    callback(view_.add_reference(directory_id));
    return;
  }
  file_system_.get_known_tree([=, this](const FileResult<const FileTree*>& tree) {
    if (view_.find_subdirectory(entry) != 0) {
      look_up_entry(entry, callback, may_wait);
      return;
    }
    const FileResult<const Inode*> inode =
        tree.and_then([&](const FileTree* known) { return look_up_inode(*known, entry); });
    if (!inode) {
      callback(tl::unexpected(inode.error()));
      return;
    }
    const FileStatus status = (*inode)->get_status();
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
    callback(view_.record_lookup(**tree, entry, status));
  });
}

void InodeUpdater::resume_lookups() {
  lookup_deadline_ = kNever;
  for (const auto& [entry, callback] : std::exchange(waiting_lookups_, {})) {
    look_up_entry(entry, callback, /*may_wait=*/false);
  }
}

void InodeUpdater::open_file(InodeId inode_id, const std::function<void(int)>& callback) {
  const auto complete = [=, this](const FileResult<FileStatus>& status) {
    const int error = is_stopping_ ? ENOTCONN : status ? 0 : status.error();
    if (error != 0) {
      remove_open_file(inode_id);
    } else {
      ++open_count_;
      page_reader_.schedule_expiry();
    }
    callback(error);
    loop_.request_poll();
  };
  view_.record_open(inode_id);
  registration_.add_file(inode_id);
  registration_.get_leased_tree(inode_id, [=, this](const FileResult<const FileTree*>& tree) {
    update_file(inode_id, tree, complete);
  });
}

void InodeUpdater::reopen_file(InodeId inode_id) {
  ++open_count_;
  view_.record_open(inode_id);
  registration_.add_file(inode_id);
}

void InodeUpdater::release_file(InodeId inode_id) {
  remove_open_file(inode_id);
  if (--open_count_ == 0) {
    page_reader_.cancel_expiry();
  }
}

void InodeUpdater::remove_open_file(InodeId inode_id) {
  view_.record_release(inode_id);
  registration_.remove_file(inode_id);
  if (!view_.is_open(inode_id)) {
    invalidator_.remove_file(inode_id);
    watchdog_.remove_file(inode_id);
  }
}

bool InodeUpdater::end_registration() {
  registration_.stop();
  return registration_.is_idle();
}

// A removed directory cannot be updated, so the kernel must not use it if it knows a subdirectory.
FileResult<const Inode*> InodeUpdater::find_inode(const FileResult<const FileTree*>& tree,
                                                  InodeId inode_id) const {
  RAMVOL_RETURN_IF_ERROR(tree);
  const FileResult<const Inode*> inode = access_inode(**tree, inode_id);
  if (inode && (*inode)->is_orphan() && view_.has_had_subdirectories(inode_id)) {
    return tl::unexpected(ENOENT);
  }
  return inode;
}

// A request never joins the active update, which may be older than its confirmation.
InodeUpdater::Request& InodeUpdater::queue_request(InodeId inode_id) {
  const auto [iterator, is_new] = queued_requests_.try_emplace(inode_id);
  if (is_new) {
    queued_ids_.push_back(inode_id);
  }
  loop_.request_poll();
  return iterator->second;
}

void InodeUpdater::requeue_request(InodeId inode_id) {
  Request request = *std::exchange(active_request_, {});
  Request& retry = queue_request(inode_id);
  retry.attempt_count = request.attempt_count;
  std::ranges::move(request.callbacks, std::back_inserter(retry.callbacks));
}

void InodeUpdater::start_next_update() {
  while (!active_request_ && !queued_ids_.empty() && !view_.has_overrides()) {
    const InodeId inode_id = queued_ids_.front();
    queued_ids_.pop_front();
    active_request_ = std::move(queued_requests_.extract(inode_id).mapped());
    file_system_.get_known_tree([this, inode_id](const FileResult<const FileTree*>& tree) {
      start_update(inode_id, tree);
    });
  }
}

void InodeUpdater::start_update(InodeId inode_id, const FileResult<const FileTree*>& tree) {
  if (view_.has_overrides()) {
    requeue_request(inode_id);
    return;
  }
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
  probes_.submit_task([inode_id](InodeProbe& probe) { return probe.drop_pages(inode_id); },
                      [this](int error) { error == 0 ? apply_statuses() : end_update(error); });
}

void InodeUpdater::apply_statuses() {
  if (!view_.record_statuses(update_)) {
    end_update(ESTALE);
    return;
  }
  for (const FileStatus& status : update_.statuses) {
    session_.invalidate_attributes(status.inode_id);  // Voids the replies with older values.
  }
  probes_.submit_task(
      [this](InodeProbe& probe) {
        return S_ISDIR(update_.status.mode) ? probe.update_directories(update_.plan)
                                            : probe.apply_file_status(update_.status);
      },
      [this](int error) { end_update(error); });
}

void InodeUpdater::end_update(int error) {
  const bool has_succeeded = view_.end_update(update_, /*has_succeeded=*/error == 0);
  if (view_.is_open(update_.status.inode_id)) {
    page_reader_.schedule_expiry();
  }
  resume_lookups();
  if (has_succeeded) {
    complete_request(update_.status);
  } else if ((error == 0 || error == ESTALE) &&
             ++active_request_->attempt_count < kMaxAttemptCount) {
    requeue_request(update_.status.inode_id);
  } else {
    complete_request(tl::unexpected(error == 0 ? ESTALE : error));
  }
}

void InodeUpdater::complete_request(const FileResult<FileStatus>& status) {
  const Request request = *std::exchange(active_request_, {});
  for (const FileCallback<FileStatus>& callback : request.callbacks) {
    callback(status);
  }
  loop_.request_poll();
}

}  // namespace ramvol
