// A JobDirectory that is a local tmpfs, and is imported into its empty private volume at the end.
// docs/design/staged-directories.md has the rules.
#pragma once

#include "fs/import/importer.h"
#include "job/job_directory.h"
#include "job/staging/open_gate.h"
#include "job/staging/process_inspection.h"
#include "job/staging/refusal_counter.h"
#include "job/staging/staged_source.h"
#include "job/staging/staging_mount.h"
#include "os/mount_status.h"

namespace ramvol {

class StagedDirectory : public JobDirectory, private Poller {
 public:
  // Fails if this process or its kernel cannot provide one. Otherwise mounts the tmpfs.
  static Result<std::unique_ptr<StagedDirectory>> create(const JobDirectoryContext& context);

  StagedDirectory(JobDirectoryContext context, std::unique_ptr<StagingMount> mount,
                  ChangeMonitor monitor, RefusalCounter refusals);
  ~StagedDirectory() override;

  Result<void> prepare() override;
  Result<CloneSummary> finish() override;
  Result<void> discard() override;

  [[nodiscard]] DirectoryActivity get_activity() const override;
  [[nodiscard]] WriterHistory& get_writers() override { return writers_; }
  [[nodiscard]] std::optional<Error> get_last_error() const override { return volume_error_; }
  [[nodiscard]] bool had_writable_file_at(Time time) const override;
  bool try_freeze_tree() override;
  void thaw_tree() override;
  [[nodiscard]] dev_t get_device() const override { return mount_->get_device(); }
  [[nodiscard]] bool is_connected() const override { return !has_ended_; }
  [[nodiscard]] bool is_unmounted() const override { return is_unmounted_; }
  [[nodiscard]] bool is_detached() const override;

 private:
  // kUnused: no file is open for writing, but the use of a removed one prevents the remount.
  enum class TreeState : std::uint8_t { kInUse, kUnused, kReadOnly };

  Time poll() override;
  // Updates activity_, with `change_time` for any change since the last call.
  void read_changes(Time change_time) const;
  void watch_first_change();
  void stop_polling();
  void watch_refusals() const;
  void watch_outside_process(pid_t process_id) const;
  // Returns the state before the update.
  TmpfsState update_limits();
  void check_volume();
  void search_descendants(Time now) const;
  [[nodiscard]] Result<void> check_cancellation() const;
  // Fails if a process still writes after a timeout.
  Result<void> freeze_tree();
  Result<void> wait_for_import();
  // Fails if a tree that could not be made read-only may have changed during its import.
  Result<void> check_writable_tree();
  void remove_gate();
  Result<void> read_refusals();
  void end_directory();

  JobDirectoryContext context_;
  EventLoop& loop_ = context_.mount.loop;
  bool is_job_ = !context_.mount.options.may_be_unmounted;  // Otherwise of `ramvol mount`.
  std::uint64_t volume_size_bytes_ = context_.mount.volume->get_info().size_bytes;
  std::unique_ptr<StagingMount> mount_;
  mutable MountedDevice mounted_device_{mount_->get_device()};
  FileDescriptor root_directory_;
  std::unique_ptr<StagedSource> source_;
  std::optional<Importer> importer_;
  std::optional<Error> volume_error_;
  Time poll_time_;
  TreeState tree_state_ = TreeState::kInUse;
  Time next_walk_time_;               // Of try_freeze_tree().
  std::future<bool> machine_search_;  // Of try_freeze_tree().
  bool is_monitor_watched_ = false;
  bool is_unmounted_ = false;
  bool has_ended_ = false;
  // get_activity() brings these up to date.
  mutable ChangeMonitor monitor_;
  RefusalCounter idle_refusals_;
  mutable std::vector<std::future<RefusalCounter>> refusals_;  // From the command's exit.
  mutable absl::flat_hash_set<pid_t> opener_ids_;              // Since then.
  mutable DirectoryActivity activity_;
  mutable WriterHistory writers_;
  mutable Time read_time_;  // Of the last read_changes().
  mutable pid_t last_writer_id_ = -1;
  // The open and the close of each writable file that was closed after the command's exit.
  mutable std::vector<std::pair<Time, Time>> write_intervals_;
  mutable std::future<bool> descendant_search_;
  mutable bool has_found_writable_file_ = false;
  mutable Time search_time_;            // The start of the last search.
  mutable Time completed_search_time_;  // The same for the last that has completed.
  mutable Time next_search_time_;
  mutable bool is_watching_writes_ = false;
  mutable std::unique_ptr<OpenGate> open_gate_;  // From the command's exit.
  mutable bool is_activity_current_ = false;     // The loop has not run since it was read.
  std::vector<Result<std::jthread>> closing_threads_;
};

}  // namespace ramvol
