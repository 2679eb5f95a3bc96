#include "mount/reader/inode_updater.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/error.h"
#include "fs/tree/queries.h"
#include "fuse/thread_state.h"

namespace ramvol {
namespace {

using Certainty = KernelView::Certainty;

// An attempt fails if another thread makes the kernel change the inode at the same moment.
constexpr int kMaxAttemptCount = 1000;
// A lookup that waits for an update can hold a lock of the root directory that the update needs.
constexpr Duration kMaxLookupDelay = 10ms;

FileResult<const Inode*> find_inode(const FileResult<const FileTree*>& tree, InodeId inode_id) {
  return tree.and_then([=](const FileTree* known) { return access_inode(*known, inode_id); });
}

}  // namespace

InodeUpdater::InodeUpdater(EventLoop& loop, FileSystem& file_system, ReaderSession& reader_session,
                           Prefetcher& prefetcher, FuseSession& session, ProbePool& probes,
                           PageWatchdog& watchdog, std::unique_ptr<PageInvalidator> invalidator,
                           LeaseObserver lease_observer)
    : loop_(loop),
      file_system_(file_system),
      session_(session),
      probes_(probes),
      watchdog_(watchdog),
      reader_session_(reader_session),
      view_([this](InodeId inode_id) {
        reader_session_.remove_registration(
            inode_id, InodeRegistration::kIsDirectory | InodeRegistration::kIsHeldOrphan);
      }),
      invalidator_(std::move(invalidator)),
      expiry_(file_system, reader_session, view_, *invalidator_, watchdog,
              std::move(lease_observer)),
      page_reader_(file_system, reader_session, prefetcher, session, view_, probes, *invalidator_,
                   watchdog, expiry_, deadlines_,
                   [this](InodeId inode_id) { queue_request(inode_id); }),
      direct_reader_(file_system, reader_session, prefetcher) {}

bool InodeUpdater::stop() {
  if (!std::exchange(is_stopping_, true)) {
    expiry_.stop();
    page_reader_.disable_cache();
  }
  return invalidator_->is_idle() && expiry_.is_idle();
}

// An update can complete a stage of the follower at once, whose report is then due.
Time InodeUpdater::poll() {
  const Time deadline_time = deadlines_.poll();
  if (loop_.get_time() >= lookup_deadline_) {
    resume_lookups();
  }
  const Time remainder_time = direct_reader_.poll();
  if (!is_stopping_) {
    follower_.poll();
  }
  const Time read_time = page_reader_.poll();
  const Time expiry_time = expiry_.poll();
  continue_update();
  follower_.poll_lease();
  fail_late_calls();
  start_next_update();
  return std::min({deadline_time, read_time, expiry_time, remainder_time, lookup_deadline_,
                   open_predictor_.poll(loop_.get_time()), reader_session_.poll(),
                   watchdog_.poll()});
}

// A busy writer changes the times and the files of a directory. An open() uses neither before its
// FUSE_LOOKUP, which checks the name. A worker of io_uring has no stack pointer, and shows the
// other registers of the thread that created it.
bool InodeUpdater::is_walk_leased(pid_t thread_id, InodeId directory_id) const {
  const TreeLease& lease = file_system_.get_lease();
  if (lease.covers_inode(directory_id) || !lease.covers_subdirectories(directory_id)) {
    return false;
  }
  const std::optional<SystemCall> call = read_system_call(thread_id);
  return call && call->number == SYS_openat && call->stack_pointer != 0;
}

// A directory becomes a working directory only after such a request, so that registers it.
void InodeUpdater::synchronize_inode(pid_t thread_id, InodeId inode_id,
                                     FileCallback<FileStatus> callback) {
  auto handle_tree = [this, inode_id,
                      callback = std::move(callback)](const FileResult<const FileTree*>& tree) {
    synchronize_tree_inode(inode_id, tree, callback);
  };
  const bool is_directory = view_.has_directory(inode_id);
  if (has_timed_out(inode_id)) {
    handle_tree(tl::unexpected(EIO));
  } else if (is_directory && is_walk_leased(thread_id, inode_id)) {
    file_system_.get_known_tree(std::move(handle_tree));
  } else if (is_directory && inode_id != kRootInodeId) {
    reader_session_.confirm_directory(inode_id, std::move(handle_tree));
  } else if (!file_system_.is_tree_leased() && view_.has_inode(inode_id) &&
             S_ISREG(view_.get_status(inode_id).mode) &&
             open_predictor_.predict_open(inode_id, loop_.get_time())) {
    reader_session_.confirm_by_poll(std::move(handle_tree));
  } else {
    file_system_.confirm_inode(inode_id, std::move(handle_tree));
  }
}

void InodeUpdater::synchronize_seek(pid_t thread_id, InodeId inode_id,
                                    const FileCallback<FileStatus>& callback) {
  const auto reply = [=, this](const FileResult<FileStatus>& status) {
    // The next lseek() has waited for the lock of the inode, which this one holds.
    if (!status && status.error() == EIO && !deadlines_.has_timed_out(inode_id)) {
      deadlines_.record_timeout(inode_id);
    }
    callback(status);
    expiry_.record_seek();
  };
  if (!expiry_.is_expiry_near() || has_timed_out(inode_id)) {
    synchronize_inode(thread_id, inode_id, reply);
    return;
  }
  reader_session_.confirm_by_poll([=, this](const FileResult<const FileTree*>& tree) {
    synchronize_tree_inode(inode_id, tree, reply);
  });
}

// While a probe has changed the mode of a directory, the kernel could discard the reply and use
// that. So the reply then follows the probe's update.
void InodeUpdater::synchronize_tree_inode(InodeId inode_id, const FileResult<const FileTree*>& tree,
                                          const FileCallback<FileStatus>& callback) {
  expiry_.check_expiry();
  if (const auto status = tree ? view_.find_removed_directory(**tree, inode_id) : std::nullopt) {
    view_.is_removal_applied(**tree, inode_id) && !probes_.is_granting_search()
        ? callback(*status)
        : update_directory(**tree, inode_id, callback);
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
    update_inode(inode_id, callback);
  }
}

void InodeUpdater::update_inode(InodeId inode_id, FileCallback<FileStatus> callback) {
  queue_request(inode_id).calls.push_back({std::move(callback), deadlines_.read_running_time()});
}

// When an update finds a name stale, the kernel forgets the unused inodes below it. A removed
// directory then seldom needs an update of its own.
void InodeUpdater::update_directory(const FileTree& tree, InodeId inode_id,
                                    FileCallback<FileStatus> callback) {
  if (has_name(tree, inode_id)) {
    update_inode(inode_id, std::move(callback));
    return;
  }
  update_inode(
      view_.find_named_ancestor(tree, inode_id), [=, this](const FileResult<FileStatus>& ancestor) {
        needs_forgets_ = true;
        !ancestor&& ancestor.error() == EIO ? callback(ancestor) : update_inode(inode_id, callback);
      });
}

void InodeUpdater::keep_deleted_files(const FileTree& tree) {
  for (const InodeId inode_id : view_.list_open_files()) {
    if (tree.find_inode(inode_id) == nullptr) {
      page_reader_.remove_file(inode_id);
      view_.record_deletion(inode_id);
    }
  }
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
  update_inode(inode_id, [callback, copy = std::vector(data->begin(), data->end())](
                             const FileResult<FileStatus>& /*status*/) { callback(Bytes(copy)); });
}

void InodeUpdater::update_file(InodeId inode_id, const FileResult<const FileTree*>& tree,
                               const FileCallback<FileStatus>& callback) {
  expiry_.check_expiry();
  const FileResult<const Inode*> inode = find_inode(tree, inode_id);
  if (inode && view_.needs_update(**tree, **inode)) {
    update_inode(inode_id, callback);
  } else {
    callback(inode.map(&Inode::get_status));
  }
}

// The thread that applies a new size zeroes the rest of the last page, and could do so after the
// next update. So only the probe may apply one. Voiding a lookup's attributes also voids the
// probe's, which is why it waits first.
void InodeUpdater::look_up_entry(const EntryName& entry, const FileCallback<FileStatus>& callback,
                                 bool may_wait) {
  // Only an update takes a name from a directory, so that the kernel never takes it for removed.
  if (const InodeId directory_id = view_.find_subdirectory(entry); directory_id != 0) {
    const int error = view_.check_ancestry(file_system_.get_tree(), entry, directory_id);
    error == 0 ? callback(view_.add_reference(directory_id)) : callback(tl::unexpected(error));
    return;
  }
  file_system_.get_known_tree([=, this](const FileResult<const FileTree*>& tree) {
    if (view_.find_subdirectory(entry) != 0) {
      look_up_entry(entry, callback, may_wait);
      return;
    }
    const FileResult<const Inode*> inode =
        tree.and_then([&](const FileTree* known) { return look_up_inode(*known, entry); });
    const int error = !inode ? inode.error()
                      : is_handle_lookup(entry.name)
                          ? 0
                          : view_.check_ancestry(**tree, entry, (*inode)->get_id());
    if (error != 0) {
      callback(tl::unexpected(error));
      return;
    }
    expiry_.check_expiry();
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
  if (has_timed_out(inode_id)) {
    callback(EIO);
    return;
  }
  const auto complete = [=, this](const FileResult<FileStatus>& status) {
    const int error = is_stopping_ ? ENOTCONN : status ? 0 : status.error();
    if (error != 0) {
      remove_open_file(inode_id);
    } else {
      ++open_count_;
      expiry_.record_size(inode_id);
      expiry_.schedule_expiry();
    }
    callback(error);
    loop_.request_poll();
  };
  view_.record_open(inode_id);
  open_predictor_.record_open(inode_id);
  reader_session_.add_registration(inode_id, InodeRegistration::kIsOpen);
  reader_session_.get_leased_tree(inode_id, [=, this](const FileResult<const FileTree*>& tree) {
    update_file(inode_id, tree, complete);
  });
}

void InodeUpdater::release_file(InodeId inode_id) {
  remove_open_file(inode_id);
  if (--open_count_ == 0) {
    expiry_.cancel_expiry();
  }
}

void InodeUpdater::remove_open_file(InodeId inode_id) {
  view_.record_release(inode_id);
  if (!view_.is_open(inode_id)) {
    reader_session_.remove_registration(inode_id, InodeRegistration::kIsOpen);
    page_reader_.remove_file(inode_id);
  }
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
  retry.first_lapse_time = request.first_lapse_time;
  std::ranges::move(request.calls, std::back_inserter(retry.calls));
}

// An update undoes the raised size of an expiry, so each write that the tree lacks must wait for
// this reader.
bool InodeUpdater::needs_lease(InodeId inode_id) const {
  return view_.is_open(inode_id) && view_.is_size_expired(inode_id) && !is_stopping_ &&
         loop_.get_time() >=
             reader_session_.get_session_expiry_time(file_system_.get_known_log_index());
}

void InodeUpdater::start_next_update() {
  while (!active_request_ && !queued_ids_.empty() && !view_.has_overrides()) {
    if (std::exchange(needs_forgets_, false)) {
      session_.handle_queued_forgets();
    }
    const InodeId inode_id = queued_ids_.front();
    queued_ids_.pop_front();
    active_request_ = std::move(queued_requests_.extract(inode_id).mapped());
    const auto start = std::bind_front(&InodeUpdater::start_update, this, inode_id);
    needs_lease(inode_id) ? reader_session_.confirm_by_poll(start)
                          : file_system_.get_known_tree(start);
  }
}

void InodeUpdater::start_update(InodeId inode_id, const FileResult<const FileTree*>& tree) {
  expiry_.check_expiry();
  if (tree && needs_lease(inode_id)) {  // On a slow link, reading the tree can outlast the lease.
    const Duration now = deadlines_.read_running_time();
    const Duration lapse_time = active_request_->first_lapse_time.value_or(now);
    active_request_->first_lapse_time = lapse_time;
    now - lapse_time < CallDeadlines::kCallTimeout ? requeue_request(inode_id)
                                                   : complete_request(tl::unexpected(EIO));
    return;
  }
  if (tree && view_.has_overrides()) {
    requeue_request(inode_id);
    return;
  }
  const FileResult<const Inode*> inode = find_inode(tree, inode_id);
  const auto removed_status = tree ? view_.find_removed_directory(**tree, inode_id) : std::nullopt;
  const FileResult<FileStatus> status = is_stopping_     ? tl::unexpected(ENOTCONN)
                                        : removed_status ? FileResult<FileStatus>(*removed_status)
                                                         : inode.map(&Inode::get_status);
  const bool needs_update = status && view_.has_inode(inode_id) &&
                            (removed_status ? !view_.is_removal_applied(**tree, inode_id) ||
                                                  view_.has_unlinked_names(inode_id)
                                            : view_.needs_update(**tree, **inode));
  if (!needs_update) {
    complete_request(status);
    return;
  }
  if (view_.is_open(inode_id)) {
    expiry_.schedule_size_expiry();
  }
  update_ = view_.begin_update(**tree, *status);
  // A move can give a working directory new ancestors.
  for (const DirectoryPlan::Directory& directory : update_.plan.directories) {
    if (directory.inode_id != kRootInodeId) {
      reader_session_.add_registration(directory.inode_id, InodeRegistration::kIsDirectory);
    }
  }
  update_step_ = update_.drops_pages ? UpdateStep::kStartDrop : UpdateStep::kAwaitDrop;
  continue_update();
}

void InodeUpdater::continue_update() {
  if (update_step_ == UpdateStep::kStartDrop &&
      page_reader_.start_page_drop(update_.status.inode_id)) {
    update_step_ = UpdateStep::kAwaitDrop;
  }
  if (update_step_ == UpdateStep::kAwaitDrop &&
      (!update_.drops_pages || invalidator_->is_drop_complete())) {
    update_step_ = UpdateStep::kOther;
    apply_statuses();
  }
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
      [this, is_open = view_.is_open(update_.status.inode_id)](InodeProbe& probe) {
        return S_ISDIR(update_.status.mode) ? probe.update_directories(update_.plan)
                                            : probe.apply_file_status(update_.status, is_open);
      },
      [this](int error) { end_update(error); });
}

void InodeUpdater::end_update(int error) {
  expiry_.check_expiry();
  const bool has_succeeded = view_.end_update(update_, /*has_succeeded=*/error == 0);
  if (view_.is_open(update_.status.inode_id) && !view_.is_size_expired(update_.status.inode_id)) {
    expiry_.record_size(update_.status.inode_id);
    expiry_.schedule_size_expiry();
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
  for (const WaitingCall& call : request.calls) {
    call.callback(status);
  }
  loop_.request_poll();
}

// The updates themselves stay queued.
void InodeUpdater::fail_late_calls() {
  if (!deadlines_.is_leader_silent()) {
    return;
  }
  std::vector<WaitingCall> late_calls;
  const auto take_late_calls = [&](Request& request) {
    const auto late = std::ranges::stable_partition(request.calls, [this](const WaitingCall& call) {
      return !deadlines_.has_passed(call.start_time);
    });
    std::ranges::move(late, std::back_inserter(late_calls));
    request.calls.erase(late.begin(), late.end());
  };
  if (active_request_) {
    take_late_calls(*active_request_);
  }
  for (auto& [inode_id, request] : queued_requests_) {
    take_late_calls(request);
  }
  for (const WaitingCall& call : late_calls) {
    call.callback(tl::unexpected(EIO));
  }
}

}  // namespace ramvol
