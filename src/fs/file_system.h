// A POSIX file system on a files volume, as its writer or as one of its readers.
//
// Every operation is linearizable with those of all other attachments, and takes one round trip to
// the volume. A change is one atomic batch, and completes once it is acknowledged. Any number of
// operations may be in flight. FileSystemOptions::mode relaxes this.
//
// Each callback runs exactly once, possibly inside the call that registered it, unless the
// FileSystem is destroyed first. A callback must not destroy the FileSystem. Not thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "fs/file_system_options.h"
#include "fs/layers/flattener.h"
#include "fs/reader/journal_reader.h"
#include "fs/writer/change_queue.h"
#include "fs/writer/journal_writer.h"
#include "fs/writer/planner.h"
#include "fs/writer/waiting_calls.h"

namespace ramvol {

class FileSystem {
 public:
  // A read attachment gives a read-only file system.
  FileSystem(std::shared_ptr<VolumeIo> volume, FileSystemOptions options);

  // Reads the metadata. Must succeed before any other call. Fails with kInvalidArgument for a
  // block volume, a volume that is too small, or an unknown format version, and with kNoSpace for a
  // clone that is too small for the files of its parent.
  void load_metadata(Callback<void> callback);

  // Performs the work that is due, and returns when to call again. Call it after every batch of
  // operations too.
  Time poll();

  void look_up_entry(Caller caller, EntryName entry, FileCallback<FileStatus> callback);
  void get_status(Caller caller, InodeId inode_id, FileCallback<FileStatus> callback);
  void read_link(Caller caller, InodeId inode_id, FileCallback<std::string> callback);
  // The attributes are a copy. With a `name` they are at most that one.
  void get_extended_attributes(Caller caller, InodeId inode_id, std::optional<std::string> name,
                               FileCallback<ExtendedAttributes::Values> callback);
  void list_directory(InodeId inode_id, std::uint64_t cookie, std::size_t max_count,
                      FileCallback<std::vector<DirectoryEntry>> callback);
  // Returns fewer bytes only at the end of the file. They are valid only during the callback.
  void read_file(const Caller& caller, InodeId inode_id, std::uint64_t offset, std::size_t length,
                 FileCallback<Bytes> callback);
  void seek_hole_or_data(InodeId inode_id, std::uint64_t offset, bool is_hole,
                         FileCallback<std::uint64_t> callback);
  void get_usage(FileCallback<FileSystemUsage> callback);

  // For a reader. The tree is valid only during the callback. The first contains every change that
  // was acknowledged before the call. The second contains what any completed operation has seen,
  // and normally needs no round trip.
  void confirm_tree(FileCallback<const FileTree*> callback);
  void get_known_tree(FileCallback<const FileTree*> callback);
  // Like confirm_tree(), for only one inode. That needs no round trip if the lease covers it.
  void confirm_inode(InodeId inode_id, FileCallback<const FileTree*> callback);
  TreeLease& get_lease() { return reader_.get_lease(); }
  // Returns whether a reader's tree is whole.
  [[nodiscard]] bool is_tree_current() const { return reader_.is_current(); }
  [[nodiscard]] bool is_tree_leased() const { return reader_.is_tree_leased(); }
  // Like get_known_tree(), and the tree also has the write at `log_index`, which is committed.
  void get_tree_since(LogIndex log_index, FileCallback<const FileTree*> callback);
  // Returns the log index that a reader's tree reflects.
  [[nodiscard]] std::uint64_t get_known_log_index() const { return reader_.get_log_index(); }
  VolumeChannel& get_channel() { return channel_; }
  // See JournalReader::take_unlinked_ids().
  std::optional<std::vector<InodeId>> take_unlinked_ids() { return reader_.take_unlinked_ids(); }

  // A change returns the status of the inode that it created, changed, moved or unlinked.
  using ChangeCallback = FileCallback<FileStatus>;
  void create_inode(const Caller& caller, const EntryName& entry, const NewInode& new_inode,
                    ChangeCallback callback);
  // For O_TMPFILE. The file is deleted once it is unused after the callback, unless link_inode()
  // gives it a name first.
  void create_unnamed_file(const Caller& caller, InodeId parent_id, std::uint32_t mode,
                           ChangeCallback callback);
  void link_inode(const Caller& caller, InodeId inode_id, const EntryName& entry,
                  ChangeCallback callback);
  void remove_entry(const Caller& caller, const EntryName& entry, bool is_directory,
                    ChangeCallback callback);
  void rename_entry(const Caller& caller, const EntryName& source, const EntryName& target,
                    RenameMode mode, ChangeCallback callback);
  // Also creates a character device with the number 0 at `source`, which is a whiteout for
  // overlayfs.
  void rename_with_whiteout(const Caller& caller, const EntryName& source, const EntryName& target,
                            RenameMode mode, ChangeCallback callback);
  void change_extended_attribute(const Caller& caller, InodeId inode_id,
                                 const ExtendedAttributeChange& change, ChangeCallback callback);
  void change_attributes(const Caller& caller, InodeId inode_id, const AttributeChange& change,
                         ChangeCallback callback);
  // Copies `data`, which has at most kMaxTransferBytes. Of a mapped file it can accept only the
  // first pages. A write-back that does not fit succeeds, and makes the file incomplete. Any other
  // refusal of a write-back ends the writer for good.
  void write_file(const Caller& caller, InodeId inode_id, std::uint64_t offset, Bytes data,
                  ChangeCallback callback);
  // After a write with Caller::has_cached_data was refused in whole or in part, the first returns
  // where, until the second says that the kernel has dropped those pages. Their write-back would
  // mix the refused bytes with stores, so it makes the file incomplete, or ends the writer if the
  // file occupies those pages. So does a `drop_error`.
  [[nodiscard]] std::optional<std::uint64_t> find_refused_offset(InodeId inode_id) const;
  void end_refusal(InodeId inode_id, int drop_error);
  void allocate_range(const Caller& caller, InodeId inode_id, std::uint64_t offset,
                      std::uint64_t length, AllocateMode mode, ChangeCallback callback);

  // A writer must call it whenever FileSystemOptions::get_inode_use has a new result for an inode.
  void record_use_change(InodeId inode_id) { writer_->record_use_change(inode_id); }
  // Frees the closed files that were unlinked before orphan_grace_period, since a seal would keep
  // them for good. Does nothing while a reader may have one open. await_changes() sends this.
  void delete_old_orphans();

  // Completes once all changes so far are acknowledged. This and await_inode() fail if the writer
  // has ended.
  void await_changes(Callback<void> callback);
  // Completes once all changes up to the last one of this inode are acknowledged.
  void await_inode(InodeId inode_id, Callback<void> callback);
  // Returns a callback for one of the await functions that then waits for the kernels of the
  // readers, as an acknowledgement to a caller must. See ReaderBarrier::await_readers().
  Callback<void> add_reader_wait(InodeId inode_id, Callback<void> callback);
  // Like await_changes(), but also succeeds if the attachment has lapsed with nothing unsaved.
  void await_accepted_changes(const Callback<void>& callback);

  // Has each change with a Caller::thread_id that waits for its acknowledgement.
  WaitingCalls& get_waiting_calls() { return waiting_calls_; }

  // Calls `callback` once the changes so far are in the tree. That is inside this call unless one
  // of them waits for an inherited page.
  void await_tree(std::function<void()> callback);
  // Ends the background copy of the layers, if there is one.
  void stop_copy();
  // For a writer with may_publish, before the seal. Frees what no clone of the volume can use,
  // waits for the copy of the layers if that is required, and then like await_changes(). Needs
  // poll().
  void finish_clone(const Callback<CloneSummary>& callback);
  // For any other writer before a seal. Adds the index that finish_clone() would, and then like
  // await_changes(). A later change discards the index.
  void write_index(const Callback<void>& callback);

  // Returns whether a call has completed whose change can still be acknowledged.
  [[nodiscard]] bool has_deferred_changes() {
    return writer_ && writer_->has_deferred_changes() && check_failure();
  }
  // Returns the error that has ended a writer for good.
  [[nodiscard]] Result<void> check_failure();
  // Fails with kNoSpace if a file that has a name is incomplete. Performs no I/O.
  [[nodiscard]] Result<void> check_complete_files() const;
  // Returns the cause of the latest operation that failed because of the volume.
  [[nodiscard]] const std::optional<Error>& get_last_error() const {
    return channel_.get_last_error();
  }
  // Call it when a caller gets the errno value `error`. An operation can also fail unnoticed, as a
  // prefetch does.
  void record_failed_call(int error);
  // Returns the cause of the latest such call that failed because of the volume.
  [[nodiscard]] const std::optional<Error>& get_call_error() const { return call_error_; }
  [[nodiscard]] bool is_writer() const { return channel_.get_info().writer_term != 0; }
  [[nodiscard]] bool is_sealed() const { return reader_.is_sealed(); }

  // Returns a number that differs after a change of the inode, or 0 if the inode is not known.
  // Performs no I/O.
  [[nodiscard]] std::uint64_t get_known_version(InodeId inode_id) const;
  // Returns whether read_file() of a writer's whole file would complete inside the call, for a
  // caller that needs no confirmation.
  [[nodiscard]] bool is_file_cached(InodeId inode_id) const;
  // Returns the status after all changes so far, acknowledged or not. Performs no I/O.
  [[nodiscard]] FileResult<FileStatus> get_known_status(InodeId inode_id) const;
  // Returns the tree as it is. A reader's can be old, or partial while it loads a checkpoint. See
  // also FileSystemOptions::reads_index.
  [[nodiscard]] const FileTree& get_tree() const;

 private:
  // Calls reply(evaluate(tree)) once the tree has loaded what that needs, or with the errno value
  // that prevents it.
  template <typename T, typename Evaluate, typename Reply>
  void evaluate_tree(Evaluate evaluate, Reply reply);
  template <typename T, typename Evaluate>
  void run_query(Evaluate evaluate, FileCallback<T> callback);
  // `evaluate` must depend only on the inode `inode_id`.
  template <typename T, typename Evaluate>
  void run_inode_query(const Caller& caller, InodeId inode_id, Evaluate evaluate,
                       FileCallback<T> callback);
  struct Commit {
    FileStatus status;
    bool is_empty = false;
    InodeId displaced_directory_id = 0;
  };
  template <typename Plan>
  FileResult<Commit> commit_change(const Caller& caller, const Plan& plan, Time call_time);
  void complete_change(const Caller& caller, const FileResult<Commit>& commit,
                       ChangeCallback callback);
  // `plan` can run after this call, so it must own its arguments.
  template <typename Plan>
  void run_change(const Caller& caller, Plan plan, ChangeCallback callback,
                  const PartialPages& partial_pages = {});
  [[nodiscard]] bool must_queue(const PartialPages& partial_pages = {}) const {
    return queue_ && (!queue_->is_empty() || !partial_pages.pages.empty());
  }
  // Returns false, without a change or a completion, if it must be repeated after
  // JournalWriter::await_retry(). `queue_result` is that of the ChangeQueue.
  using Attempt = std::function<bool(const FileResult<void>& queue_result, Time call_time)>;
  // Unless must_queue(), a first attempt has just returned false.
  void queue_attempt(Attempt attempt, const PartialPages& partial_pages);
  void run_attempt(const std::shared_ptr<Attempt>& attempt, Time call_time,
                   const FileResult<void>& queue_result);
  bool commit_write(const Caller& caller, InodeId inode_id, std::uint64_t offset, Bytes data,
                    const FileResult<void>& queue_result, Time call_time, ChangeCallback& callback);
  // For a write-back whose holes do not fit. Makes the file incomplete, and saves the other pages.
  FileResult<Commit> commit_without_holes(const Caller& caller, const Extent& range, Bytes data,
                                          Time call_time);
  void fail_page_save(const Extent& range, int error);
  void read_as_reader(const Extent& range, ReadPriority priority, FileCallback<Bytes> callback);
  Result<void> start_writer();
  void await_confirmation(Callback<void> callback);
  template <typename T>
  void reply_when_confirmed(FileResult<T> result, FileCallback<T> callback);
  [[nodiscard]] bool needs_confirmation(const Caller& caller) const;
  Callback<void> add_failure_check(Callback<void> callback);

  struct Refusal {
    Extent range;
    int error = 0;
  };

  FileSystemOptions options_;
  WaitingCalls waiting_calls_;
  VolumeChannel channel_;
  JournalReader reader_;
  std::optional<JournalWriter> writer_;
  std::optional<ChangeQueue> queue_;
  std::optional<Flattener> flattener_;  // With may_publish.
  absl::btree_map<InodeId, Refusal> refusals_;
  std::optional<Error> call_error_;
};

}  // namespace ramvol
