#include "fs/file_system.h"

#include <cerrno>
#include <cstring>

#include "base/error.h"
#include "fs/layers/layer_reads.h"

namespace ramvol {
namespace {

constexpr std::uint64_t kMinVolumeBytes = 64 * kKiB;

tl::unexpected<int> to_file_error(const Error& error) {
  return tl::unexpected(get_file_errno(error));
}

// Returns a callback that passes `result` on if its own argument is a success.
template <typename T>
Callback<void> bind_result(FileResult<T> result, FileCallback<T> callback) {
  return [result = std::move(result),
          callback = std::move(callback)](const Result<void>& outcome) mutable {
    callback(outcome ? std::move(result) : to_file_error(outcome.error()));
  };
}

Callback<Bytes> convert_read_result(FileCallback<Bytes> callback) {
  return [callback = std::move(callback)](const Result<Bytes>& data) {
    callback(data ? FileResult<Bytes>(*data) : to_file_error(data.error()));
  };
}

// Returns whether a change completes before it is acknowledged.
bool is_deferred(const Caller& caller, WriterMode mode) {
  return caller.is_page_write_back ||
         (!caller.is_synchronous &&
          (mode == WriterMode::kAsync ||
           (mode == WriterMode::kWriteBack && caller.defers_acknowledgement)));
}

PageRange get_shared_pages(const Extent& first, const Extent& second) {
  const PageRange first_pages = get_touched_pages(first.offset, first.length);
  const PageRange second_pages = get_touched_pages(second.offset, second.length);
  const std::uint64_t page = std::max(first_pages.first, second_pages.first);
  return {page, std::max(page, std::min(first_pages.end, second_pages.end))};
}

// Returns the first page from `page` on that the file does not occupy.
std::uint64_t find_missing_page(const FileTree& tree, InodeId inode_id, std::uint64_t page) {
  const Inode* inode = tree.find_inode(inode_id);
  while (inode != nullptr && inode->pages.contains(page)) {
    page = inode->pages.find_next_range(page).end;
  }
  return page;
}

FileResult<Bytes> check_readable(const Inode* inode, std::uint64_t offset, std::uint64_t length,
                                 Bytes data) {
  if (inode == nullptr) {
    return tl::unexpected(ESTALE);
  }
  if (!inode->is_regular_file()) {
    return tl::unexpected(inode->directory ? EISDIR : EINVAL);
  }
  if (inode->has_lost_bytes(offset, length)) {
    return tl::unexpected(EIO);
  }
  return data;
}

}  // namespace

FileSystem::FileSystem(std::shared_ptr<VolumeIo> volume, FileSystemOptions options)
    : options_(std::move(options)),
      channel_(std::move(volume), options_.get_time),
      reader_(channel_, options_.reads_index, /*is_unwritten=*/options_.is_private) {
  if (!options_.may_have_readers()) {
    options_.orphan_grace_period = 0s;
    options_.max_old_orphan_count = 0;
  }
}

void FileSystem::load_metadata(Callback<void> callback) {
  const AttachmentInfo& info = channel_.get_info();
  if (info.kind != VolumeKind::kFiles) {
    callback(make_error(ErrorCode::kInvalidArgument,
                        "volume {} has kind=block and holds no files; export it with `ramvol nbd`",
                        info.volume_name));
    return;
  }
  if (info.size_bytes < kMinVolumeBytes) {
    callback(make_error(ErrorCode::kInvalidArgument,
                        "volume {} has size_bytes={}; a file system needs at least {}",
                        info.volume_name, info.size_bytes, kMinVolumeBytes));
    return;
  }
  reader_.fetch({}, [this, callback = std::move(callback)](const Result<Bytes>& result) {
    callback(result.and_then([&](Bytes) { return is_writer() ? start_writer() : Result<void>(); }));
  });
}

Result<void> FileSystem::start_writer() {
  const AttachmentInfo& info = channel_.get_info();
  const SpaceBudget budget{info.size_bytes / kPageSize, get_tree().get_page_count(),
                           get_tree().get_charged_metadata_bytes()};
  if (!channel_.get_layers().empty() &&
      budget.count_spare_pages(budget.get_checkpoint_pages() * kPageSize) < 0) {
    return make_error(ErrorCode::kNoSpace,
                      "volume {} has size_bytes={}, but the files of its parent need {}; clone it "
                      "with a larger --size",
                      info.volume_name, info.size_bytes, budget.get_charged_pages() * kPageSize);
  }
  writer_.emplace(channel_, options_, reader_.take_state());
  queue_.emplace(channel_, *writer_);
  if (options_.may_publish) {
    flattener_.emplace(channel_, *writer_, options_.flattening_bounds);
  }
  return {};
}

Time FileSystem::poll() {
  get_tree().poll_index();
  const Time copy_time = flattener_ ? flattener_->poll() : kNever;
  return std::min(copy_time, writer_ ? writer_->poll() : kNever);
}

void FileSystem::stop_copy() {
  if (flattener_) {
    flattener_->stop_copy();
  }
}

const FileTree& FileSystem::get_tree() const {
  return writer_ ? writer_->get_tree() : reader_.get_tree();
}

Result<void> FileSystem::check_failure() {
  return writer_ ? writer_->check_failure() : Result<void>();
}

void FileSystem::record_failed_call(int error) {
  if (const std::optional<Error>& cause = get_last_error();
      cause && get_file_errno(*cause) == error) {
    call_error_ = cause;
  }
}

std::uint64_t FileSystem::get_known_version(InodeId inode_id) const {
  const Inode* inode = get_tree().find_inode(inode_id);
  return inode == nullptr ? 0 : inode->version;
}

bool FileSystem::is_file_cached(InodeId inode_id) const {
  const Inode* inode = get_tree().find_inode(inode_id);
  return writer_ && inode != nullptr && inode->pages.get_inherited_count() == 0 &&
         writer_->is_cached({inode_id, 0, inode->attributes.size});
}

FileResult<FileStatus> FileSystem::get_known_status(InodeId inode_id) const {
  return access_inode(get_tree(), inode_id).map(&Inode::get_status);
}

bool FileSystem::needs_confirmation(const Caller& caller) const {
  return options_.mode == WriterMode::kStrict && !caller.has_confirmed;
}

void FileSystem::await_confirmation(Callback<void> callback) {
  if (const Result<void> state = check_failure();
      !state || options_.mode >= WriterMode::kWriteBack) {
    callback(state);
  } else if (options_.mode == WriterMode::kLeaseReads) {
    await_changes(std::move(callback));
  } else {
    writer_->confirm_tree(std::move(callback));
  }
}

template <typename T>
void FileSystem::reply_when_confirmed(FileResult<T> result, FileCallback<T> callback) {
  if (options_.mode >= WriterMode::kWriteBack && check_failure()) {  // Allocates nothing.
    callback(std::move(result));
  } else {
    await_confirmation(bind_result(std::move(result), std::move(callback)));
  }
}

template <typename T, typename Evaluate, typename Reply>
void FileSystem::evaluate_tree(Evaluate evaluate, Reply reply) {
  const FileTree& tree = get_tree();
  std::optional<FileResult<T>> result;
  if (tree.try_access([&] { result.emplace(evaluate(tree)); })) {
    reply(std::move(*result));
    return;
  }
  tree.await_index([this, evaluate = std::move(evaluate),
                    reply = std::move(reply)](const Result<void>& load_result) mutable {
    if (load_result) {
      evaluate_tree<T>(std::move(evaluate), std::move(reply));
    } else {
      channel_.record_error(load_result.error());
      reply(to_file_error(load_result.error()));
    }
  });
}

// A writer evaluates first, because its tree may later be ahead of what it has confirmed.
template <typename T, typename Evaluate>
void FileSystem::run_query(Evaluate evaluate, FileCallback<T> callback) {
  if (writer_) {
    evaluate_tree<T>(std::move(evaluate),
                     [this, callback = std::move(callback)](FileResult<T> result) mutable {
                       reply_when_confirmed<T>(std::move(result), std::move(callback));
                     });
    return;
  }
  if (reader_.is_sealed()) {
    evaluate_tree<T>(std::move(evaluate), std::move(callback));
    return;
  }
  reader_.fetch({}, [this, evaluate = std::move(evaluate),
                     callback = std::move(callback)](const Result<Bytes>& result) {
    callback(result ? FileResult<T>(evaluate(get_tree())) : to_file_error(result.error()));
  });
}

template <typename T, typename Evaluate>
void FileSystem::run_inode_query(const Caller& caller, InodeId inode_id, Evaluate evaluate,
                                 FileCallback<T> callback) {
  if (reader_.is_leased(inode_id)) {
    callback(evaluate(get_tree()));
    return;
  }
  if (writer_ && !needs_confirmation(caller) && options_.mode < WriterMode::kWriteBack) {
    evaluate_tree<T>(std::move(evaluate), [this, inode_id, callback = std::move(callback)](
                                              FileResult<T> result) mutable {
      await_inode(inode_id, bind_result<T>(std::move(result), std::move(callback)));
    });
  } else {
    run_query<T>(std::move(evaluate), std::move(callback));
  }
}

template <typename Plan>
FileResult<FileSystem::Commit> FileSystem::commit_change(const Caller& caller, const Plan& plan,
                                                         Time call_time) {
  if (const Result<void> state = check_failure(); !state || !writer_) {
    return state ? tl::unexpected(EROFS) : to_file_error(state.error());
  }
  FileResult<Transaction> transaction = tl::unexpected(EAGAIN);
  if (!get_tree().try_access(
          [&] { transaction = plan(Planner(get_tree(), caller, options_.get_wall_time())); })) {
    return tl::unexpected(EAGAIN);
  }
  RAMVOL_RETURN_IF_ERROR(transaction);
  transaction->is_deferred = is_deferred(caller, options_.mode);
  RAMVOL_RETURN_IF_ERROR(writer_->commit_transaction(*transaction, call_time));
  return Commit{get_tree().get_inode(transaction->inode_id).get_status(),
                transaction->encoder.finish_frames().empty(),
                writer_->get_displaced_directory_id()};
}

void FileSystem::complete_change(const Caller& caller, const FileResult<Commit>& commit,
                                 ChangeCallback callback) {
  const FileResult<FileStatus> status =
      commit.map([](const Commit& value) { return value.status; });
  if (writer_ && (!commit || commit->is_empty)) {
    await_confirmation(
        waiting_calls_.add_call(caller.thread_id, bind_result(status, std::move(callback))));
  } else if (!writer_ || (is_deferred(caller, options_.mode) && writer_->defer_changes())) {
    callback(status);
  } else {
    Callback<void> completion =
        waiting_calls_.add_call(caller.thread_id, bind_result(status, std::move(callback)));
    if (is_deferred(caller, options_.mode)) {
      writer_->await_buffer_space(std::move(completion));
      return;
    }
    if (commit->displaced_directory_id != 0) {
      completion = add_reader_wait(commit->displaced_directory_id, std::move(completion));
    }
    writer_->await_last_transaction(add_reader_wait(status->inode_id, std::move(completion)));
  }
}

template <typename Plan>
void FileSystem::run_change(const Caller& caller, Plan plan, ChangeCallback callback,
                            const PartialPages& partial_pages) {
  auto attempt = [this, caller, plan = std::move(plan), callback = std::move(callback)](
                     const FileResult<void>& queue_result, Time call_time) mutable {
    const FileResult<Commit> commit =
        queue_result.and_then([&] { return commit_change(caller, plan, call_time); });
    if (!commit && commit.error() == EAGAIN) {
      return false;
    }
    complete_change(caller, commit, std::move(callback));
    return true;
  };
  if (must_queue(partial_pages) || !attempt({}, /*call_time=*/kNever)) {
    queue_attempt(std::move(attempt), partial_pages);
  }
}

void FileSystem::queue_attempt(Attempt attempt, const PartialPages& partial_pages) {
  auto call = std::bind_front(&FileSystem::run_attempt, this,
                              std::make_shared<Attempt>(std::move(attempt)), channel_.get_time());
  if (must_queue(partial_pages)) {
    queue_->add_call(partial_pages, std::move(call));
  } else {
    queue_->retry_call(std::move(call));
  }
}

void FileSystem::run_attempt(const std::shared_ptr<Attempt>& attempt, Time call_time,
                             const FileResult<void>& queue_result) {
  if (!(*attempt)(queue_result, call_time)) {
    queue_->retry_call(std::bind_front(&FileSystem::run_attempt, this, attempt, call_time));
  }
}

void FileSystem::await_tree(std::function<void()> callback) {
  if (must_queue()) {
    queue_->add_call({}, [callback = std::move(callback)](const FileResult<void>&) { callback(); });
  } else {
    callback();
  }
}

void FileSystem::finish_clone(const Callback<CloneSummary>& callback) {
  await_tree([=, this] {
    writer_->delete_orphans(/*keeps_recent_orphans=*/false);
    flattener_->finish_copy([=, this](const Result<void>& copy_result) {
      writer_->get_checkpointer().prepare_publishing([=, this] {
        const CloneSummary summary{
            .is_changed = writer_->has_changes(),
            .is_complete_copy = flattener_->is_complete(),
            .copy_error = copy_result ? std::nullopt : std::optional(copy_result.error())};
        const Callback<void> finish = [=](const Result<void>& result) {
          callback(result ? Result<CloneSummary>(summary) : tl::unexpected(result.error()));
        };
        summary.is_changed&& copy_result ? write_index(finish) : await_changes(finish);
      });
    });
  });
}

void FileSystem::write_index(const Callback<void>& callback) {
  await_tree([=, this] { writer_->write_index([=, this] { await_changes(callback); }); });
}

Callback<void> FileSystem::add_failure_check(Callback<void> callback) {
  return [this, callback = std::move(callback)](const Result<void>& result) {
    callback(result ? check_failure() : result);
  };
}

void FileSystem::await_changes(Callback<void> callback) {
  if (must_queue()) {
    await_tree([=, this] { writer_->await_changes(add_failure_check(callback)); });
  } else if (writer_) {
    writer_->await_changes(add_failure_check(std::move(callback)));
  } else {
    callback({});
  }
}

void FileSystem::await_inode(InodeId inode_id, Callback<void> callback) {
  if (const Inode* inode = get_tree().find_inode(inode_id);
      writer_ && inode != nullptr && !must_queue()) {
    writer_->await_inode(*inode, add_failure_check(std::move(callback)));
  } else {
    await_changes(std::move(callback));
  }
}

Callback<void> FileSystem::add_reader_wait(InodeId inode_id, Callback<void> callback) {
  if (!writer_ || (writer_->get_reader_barrier().is_idle() && !must_queue())) {
    return callback;
  }
  return [this, inode_id, callback = std::move(callback)](const Result<void>& result) mutable {
    result ? writer_->get_reader_barrier().await_readers(inode_id, std::move(callback))
           : callback(result);
  };
}

void FileSystem::await_accepted_changes(const Callback<void>& callback) {
  await_changes([=, this](const Result<void>& result) {
    const bool is_saved = !result && result.error().code == ErrorCode::kExpired &&
                          writer_->get_unacknowledged_bytes() == 0;
    callback(is_saved ? Result<void>() : result);
  });
}

void FileSystem::look_up_entry(Caller caller, EntryName entry, FileCallback<FileStatus> callback) {
  InodeId parent_id = entry.parent_id;
  if (reader_.is_leased(parent_id)) {  // The result also has the status of the entry's inode.
    const FileResult<const Inode*> inode = look_up_inode(get_tree(), entry);
    parent_id = inode ? (*inode)->get_id() : parent_id;
  }
  run_inode_query<FileStatus>(
      caller, parent_id,
      [entry = std::move(entry)](const FileTree& tree) {
        return look_up_inode(tree, entry).map(&Inode::get_status);
      },
      std::move(callback));
}

void FileSystem::get_status(Caller caller, InodeId inode_id, FileCallback<FileStatus> callback) {
  run_inode_query<FileStatus>(
      caller, inode_id,
      [inode_id](const FileTree& tree) {
        return access_inode(tree, inode_id).map(&Inode::get_status);
      },
      std::move(callback));
}

void FileSystem::read_link(Caller caller, InodeId inode_id, FileCallback<std::string> callback) {
  run_inode_query<std::string>(
      caller, inode_id,
      [inode_id](const FileTree& tree) -> FileResult<std::string> {
        const FileResult<const Inode*> inode = access_inode(tree, inode_id);
        RAMVOL_RETURN_IF_ERROR(inode);
        if (!(*inode)->link_target) {
          return tl::unexpected(EINVAL);
        }
        return *(*inode)->link_target;
      },
      std::move(callback));
}

void FileSystem::get_extended_attributes(Caller caller, InodeId inode_id,
                                         std::optional<std::string> name,
                                         FileCallback<ExtendedAttributes::Values> callback) {
  auto evaluate = [inode_id, name = std::move(name)](const FileTree& tree) {
    return copy_extended_attributes(tree, inode_id, name);
  };
  if (!writer_ && caller.has_confirmed && reader_.is_current()) {
    evaluate_tree<ExtendedAttributes::Values>(std::move(evaluate), std::move(callback));
  } else {
    run_inode_query(caller, inode_id, std::move(evaluate), std::move(callback));
  }
}

void FileSystem::list_directory(InodeId inode_id, std::uint64_t cookie, std::size_t max_count,
                                FileCallback<std::vector<DirectoryEntry>> callback) {
  const auto evaluate = [=](const FileTree& tree) {
    return list_entries(tree, inode_id, cookie, max_count);
  };
  reader_.is_leased(inode_id) ? callback(evaluate(get_tree()))
                              : run_query(evaluate, std::move(callback));
}

void FileSystem::seek_hole_or_data(InodeId inode_id, std::uint64_t offset, bool is_hole,
                                   FileCallback<std::uint64_t> callback) {
  const auto evaluate = [=](const FileTree& tree) {
    return access_inode(tree, inode_id).and_then([&](const Inode* inode) {
      return find_hole_or_data(*inode, offset, is_hole);
    });
  };
  reader_.is_leased(inode_id) ? callback(evaluate(get_tree()))
                              : run_query(evaluate, std::move(callback));
}

void FileSystem::get_usage(FileCallback<FileSystemUsage> callback) {
  run_query<FileSystemUsage>(
      [this](const FileTree& tree) {
        const TreeSize size = writer_ ? writer_->get_used_size() : tree.get_named_size();
        const SpaceBudget budget{channel_.get_info().size_bytes / kPageSize, size.page_count,
                                 size.metadata_bytes};
        return FileSystemUsage{budget.total_pages, budget.get_free_pages(),
                               budget.get_free_data_pages(), size.inode_count};
      },
      std::move(callback));
}

void FileSystem::confirm_tree(FileCallback<const FileTree*> callback) {
  run_query<const FileTree*>([](const FileTree& tree) { return &tree; }, std::move(callback));
}

void FileSystem::confirm_inode(InodeId inode_id, FileCallback<const FileTree*> callback) {
  reader_.is_leased(inode_id) ? callback(&get_tree()) : confirm_tree(std::move(callback));
}

void FileSystem::get_known_tree(FileCallback<const FileTree*> callback) {
  if (reader_.is_current()) {
    callback(&get_tree());
  } else {
    confirm_tree(std::move(callback));
  }
}

void FileSystem::get_tree_since(LogIndex log_index, FileCallback<const FileTree*> callback) {
  get_known_log_index() >= log_index ? get_known_tree(std::move(callback))
                                     : confirm_tree(std::move(callback));
}

void FileSystem::read_file(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                           std::size_t length, FileCallback<Bytes> callback) {
  if (length > kMaxTransferBytes) {
    callback(tl::unexpected(EINVAL));
    return;
  }
  if (!get_tree().is_inode_loaded(inode_id)) {
    evaluate_tree<const Inode*>([=](const FileTree& tree) { return tree.find_inode(inode_id); },
                                [=, this](const FileResult<const Inode*>& inode) {
                                  inode ? read_file(caller, inode_id, offset, length, callback)
                                        : callback(tl::unexpected(inode.error()));
                                });
    return;
  }
  offset = std::min(offset, kMaxFileBytes);
  const auto priority = caller.is_prefetch ? ReadPriority::kBulk : ReadPriority::kForeground;
  if (!writer_) {
    read_as_reader({inode_id, offset, std::min(length, kMaxFileBytes - offset)}, priority,
                   std::move(callback));
    return;
  }
  const Inode* inode = get_tree().find_inode(inode_id);
  const FileResult<Bytes> empty_result = check_readable(inode, offset, length, {});
  if (!empty_result || inode->clamp_length(offset, length) == 0 || !check_failure()) {
    reply_when_confirmed(empty_result, std::move(callback));
    return;
  }
  writer_->read_data(*inode, {inode_id, offset, inode->clamp_length(offset, length)},
                     needs_confirmation(caller), priority,
                     convert_read_result(std::move(callback)));
}

void FileSystem::read_as_reader(const Extent& range, ReadPriority priority,
                                FileCallback<Bytes> callback) {
  auto handle_data = [this, range, priority,
                      callback = std::move(callback)](const Result<Bytes>& data) {
    const Inode* inode = data ? get_tree().find_inode(range.stream_id) : nullptr;
    const Extent available{range.stream_id, range.offset,
                           inode == nullptr ? 0 : inode->clamp_length(range.offset, range.length)};
    if (inode != nullptr && has_inherited_bytes(*inode, available) &&
        !inode->has_lost_bytes(range.offset, range.length)) {
      read_inherited_bytes(channel_, *inode, available, convert_read_result(callback),
                           priority)(data);
    } else {
      callback(data ? check_readable(inode, range.offset, range.length, *data)
                    : to_file_error(data.error()));
    }
  };
  reader_.fetch(range, std::move(handle_data), priority);
}

void FileSystem::create_inode(const Caller& caller, const EntryName& entry,
                              const NewInode& new_inode, ChangeCallback callback) {
  run_change(
      caller, [=](const Planner& planner) { return planner.plan_create(entry, new_inode); },
      std::move(callback));
}

void FileSystem::create_unnamed_file(const Caller& caller, InodeId parent_id, std::uint32_t mode,
                                     ChangeCallback callback) {
  run_change(
      caller, [=](const Planner& planner) { return planner.plan_unnamed_file(parent_id, mode); },
      [this, callback = std::move(callback)](const FileResult<FileStatus>& status) {
        if (status) {
          writer_->add_unnamed_file(status->inode_id);
        }
        callback(status);
      });
}

void FileSystem::link_inode(const Caller& caller, InodeId inode_id, const EntryName& entry,
                            ChangeCallback callback) {
  run_change(
      caller, [=](const Planner& planner) { return planner.plan_link(inode_id, entry); },
      std::move(callback));
}

void FileSystem::remove_entry(const Caller& caller, const EntryName& entry, bool is_directory,
                              ChangeCallback callback) {
  run_change(
      caller, [=](const Planner& planner) { return planner.plan_remove(entry, is_directory); },
      std::move(callback));
}

void FileSystem::rename_entry(const Caller& caller, const EntryName& source,
                              const EntryName& target, RenameMode mode, ChangeCallback callback) {
  run_change(
      caller,
      [=](const Planner& planner) {
        return planner.plan_rename(source, target, mode, /*leaves_whiteout=*/false);
      },
      std::move(callback));
}

void FileSystem::rename_with_whiteout(const Caller& caller, const EntryName& source,
                                      const EntryName& target, RenameMode mode,
                                      ChangeCallback callback) {
  run_change(
      caller,
      [=](const Planner& planner) {
        return planner.plan_rename(source, target, mode, /*leaves_whiteout=*/true);
      },
      std::move(callback));
}

void FileSystem::change_extended_attribute(const Caller& caller, InodeId inode_id,
                                           const ExtendedAttributeChange& change,
                                           ChangeCallback callback) {
  run_change(
      caller,
      [=](const Planner& planner) {
        return planner.plan_extended_attribute_change(inode_id, change);
      },
      std::move(callback));
}

void FileSystem::delete_old_orphans() {
  if (writer_ && !channel_.get_volume().has_readers()) {
    writer_->delete_orphans(/*keeps_recent_orphans=*/true);
  }
}

void FileSystem::change_attributes(const Caller& caller, InodeId inode_id,
                                   const AttributeChange& change, ChangeCallback callback) {
  run_change(
      caller,
      [=](const Planner& planner) { return planner.plan_attribute_change(inode_id, change); },
      std::move(callback),
      find_partial_pages(get_tree(), inode_id, change.size.value_or(kMaxFileBytes), kMaxFileBytes));
}

void FileSystem::write_file(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                            Bytes data, ChangeCallback callback) {
  const PartialPages partial_pages =
      find_partial_pages(get_tree(), inode_id, offset, offset + data.size());
  if (must_queue(partial_pages) ||
      !commit_write(caller, inode_id, offset, data, {}, /*call_time=*/kNever, callback)) {
    queue_attempt(
        [=, this, copy = std::vector(data.begin(), data.end())](
            const FileResult<void>& queue_result, Time call_time) mutable {
          return commit_write(caller, inode_id, offset, copy, queue_result, call_time, callback);
        },
        partial_pages);
  }
}

bool FileSystem::commit_write(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                              Bytes data, const FileResult<void>& queue_result, Time call_time,
                              ChangeCallback& callback) {
  const Inode* inode = get_tree().find_inode(inode_id);
  const std::uint64_t old_size = inode == nullptr ? 0 : inode->attributes.size;
  const auto commit_part = [&](Bytes part) -> FileResult<Commit> {
    if (caller.refusal_error != 0) {
      return tl::unexpected(caller.refusal_error);
    }
    return queue_result.and_then([&] {
      return commit_change(
          caller,
          [&](const Planner& planner) { return planner.plan_write(inode_id, offset, part); },
          call_time);
    });
  };
  const Extent range{inode_id, offset, data.size()};
  // A write-back of refused pages mixes the refused bytes with stores, so it must not be saved.
  const auto earlier_refusal = refusals_.find(inode_id);
  const PageRange mixed_pages = earlier_refusal == refusals_.end()
                                    ? PageRange()
                                    : get_shared_pages(earlier_refusal->second.range, range);
  const bool is_mixed = mixed_pages.first < mixed_pages.end;
  if (is_mixed && (inode == nullptr || inode->pages.count_present(mixed_pages) > 0)) {
    fail_page_save(range, earlier_refusal->second.error);
  }
  FileResult<Commit> commit = is_mixed ? tl::unexpected(ENOSPC) : commit_part(data);
  const auto must_retry = [&] { return !commit && commit.error() == EAGAIN; };
  if (must_retry()) {
    return false;
  }
  if (!commit && caller.is_page_write_back && commit.error() == ENOSPC) {
    commit = commit_without_holes(caller, range, data, call_time);
    if (must_retry()) {
      return false;
    }
  }
  if (!commit && caller.is_page_write_back) {
    fail_page_save(range, commit.error());
  } else if (!commit && caller.has_cached_data) {
    Refusal& refusal = refusals_[inode_id] = {range, commit.error()};
    // The pages that a short write accepts keep their stores. Those beyond the end can have none.
    for (const std::uint64_t end_page :
         {count_pages(old_size), find_missing_page(get_tree(), inode_id, offset / kPageSize)}) {
      const std::uint64_t end = end_page * kPageSize;
      if (!commit && caller.is_file_mapped && offset < end && end < offset + data.size()) {
        commit = commit_part(data.first(end - offset));
        refusal.range = commit ? Extent{inode_id, end, offset + data.size() - end} : range;
      }
    }
  }
  if (must_retry()) {
    refusals_.erase(inode_id);
    return false;
  }
  complete_change(caller, commit, std::move(callback));
  // A small file is closed next, so this starts the round trip for which close would wait. After a
  // larger file's first write, the daemons are awake for its close (journal/design/write-back.md).
  if (old_size == 0 && writer_ && options_.mode != WriterMode::kAsync) {
    writer_->send_changes();
  }
  return true;
}

// The marker comes first, so that no prefix of these changes has only a part of the stores.
FileResult<FileSystem::Commit> FileSystem::commit_without_holes(const Caller& caller,
                                                                const Extent& range, Bytes data,
                                                                Time call_time) {
  const InodeId inode_id = range.stream_id;
  FileResult<Commit> commit = commit_change(
      caller, [=](const Planner& planner) { return planner.plan_loss_of_stores(inode_id); },
      call_time);
  RAMVOL_RETURN_IF_ERROR(commit);
  std::vector<PageRange> occupied_ranges;
  get_tree().get_inode(inode_id).pages.visit_ranges(
      get_touched_pages(range.offset, range.length),
      [&](const PageRange& pages) { occupied_ranges.push_back(pages); });
  for (const PageRange& pages : occupied_ranges) {
    const std::uint64_t offset = std::max(pages.first * kPageSize, range.offset);
    const std::uint64_t end = std::min(pages.end * kPageSize, range.offset + range.length);
    const Bytes part = data.subspan(offset - range.offset, end - offset);
    commit = commit_change(
        caller, [&](const Planner& planner) { return planner.plan_write(inode_id, offset, part); },
        call_time);
    RAMVOL_RETURN_IF_ERROR(commit);
  }
  return commit;
}

Result<void> FileSystem::check_complete_files() const {
  for (const InodeId inode_id : get_tree().get_incomplete_ids()) {
    if (const Inode& inode = get_tree().get_inode(inode_id); !inode.is_orphan()) {
      return make_error(ErrorCode::kNoSpace,
                        "file {} of volume {} is incomplete, because its mapped stores did not fit "
                        "into size_bytes={}; remove or truncate it",
                        find_path(get_tree(), inode), channel_.get_info().volume_name,
                        channel_.get_info().size_bytes);
    }
  }
  return {};
}

void FileSystem::fail_page_save(const Extent& range, int error) {
  writer_->fail_writer(
      make_error(error == ENOSPC ? ErrorCode::kNoSpace : ErrorCode::kSystem,
                 "volume {} cannot save the pages at offset={} of inode_id={}, which can hold "
                 "mapped stores: {}; the mount has failed, and its size_bytes={}",
                 channel_.get_info().volume_name, range.offset, range.stream_id,
                 std::strerror(error), channel_.get_info().size_bytes)
          .value());
}

std::optional<std::uint64_t> FileSystem::find_refused_offset(InodeId inode_id) const {
  const auto refusal = refusals_.find(inode_id);
  return refusal == refusals_.end() ? std::nullopt : std::optional(refusal->second.range.offset);
}

void FileSystem::end_refusal(InodeId inode_id, int drop_error) {
  if (const auto refusal = refusals_.extract(inode_id); refusal && drop_error != 0) {
    fail_page_save(refusal.mapped().range, drop_error);
  }
}

void FileSystem::allocate_range(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                                std::uint64_t length, AllocateMode mode, ChangeCallback callback) {
  run_change(
      caller,
      [=](const Planner& planner) { return planner.plan_allocate(inode_id, offset, length, mode); },
      std::move(callback),
      find_partial_pages(get_tree(), inode_id, offset,
                         mode == AllocateMode::kPunchHole ? offset + length : offset));
}

}  // namespace ramvol
