// Actors that use a volume through the production file system. The history of the volume checks the
// batches underneath; a FileModel checks what the file system makes of them.
#include <sys/stat.h>

#include <cerrno>

#include "base/coverage.h"
#include "fs/file_system.h"
#include "sim/cluster/simulated_kernel.h"
#include "sim/random/actor.h"

namespace ramvol::sim {
namespace {

const Caller kRootCaller;
const Caller kDeferringCaller{.defers_acknowledgement = true};  // Only matters with write-back.
constexpr Duration kSessionEndTimeout = 500ms;                  // That of a real mount.

EntryName get_entry_name(std::size_t file_index) {
  return {kRootInodeId, fmt::format("file-{}", file_index)};
}

class FileActor : public Actor, private Poller {
 public:
  using Actor::Actor;

 protected:
  struct File {
    InodeId inode_id = 0;
    FileContent content;
  };

  virtual void handle_mount() = 0;
  virtual Time poll_kernel() { return kNever; }

  // Returns whether `result` is a success. Otherwise checks the error, and ends the attachment.
  template <typename T>
  bool check_file_result(const FileResult<T>& result) {
    if (result) {
      return true;
    }
    const std::optional<Error>& error = file_system_->get_last_error();
    const Result<void> status = error ? tl::unexpected(*error) : file_system_->check_failure();
    if (check_result(status) && (is_writer() || result.error() != ESTALE)) {
      client_.get_scheduler().report_violation("{} got errno={} from a healthy volume",
                                               client_.get_name(), result.error());
    }
    unmount_volume();
    return false;
  }

  // A callback of the file system must not destroy it.
  void unmount_volume() {
    client_.post_task([this] { end_attachment(); });
  }

  // Like read_file(), and checks the content against the model.
  void observe_file(std::size_t file_index, const std::function<void(File)>& callback) {
    read_file(file_index, [=, this,
                           min_version = volume_.files.get_min_version(file_index)](File file) {
      // Reads under the deadline assume a clock that counts the pauses of the process.
      const bool may_be_stale =
          (mode_ != WriterMode::kStrict && client_.get_freeze_end_time() > SimulatedTime::min()) ||
          (file_system_->is_tree_leased() && !workload_.has_safe_lease(client_));
      if (!may_be_stale && !volume_.files.observe_content(file_index, min_version, file.content)) {
        report_content(file_index, file, "which is stale or was never written");
      }
      callback(std::move(file));
    });
  }

  void report_content(std::size_t file_index, const File& file, std::string_view reason) const {
    client_.get_scheduler().report_violation(
        "{} read file-{} of volume_id={} with exists={} size={}, {}", client_.get_name(),
        file_index, volume_.volume_id, file.content.has_value(), file.content.value_or("").size(),
        reason);
  }

  // Calls `callback` only on success.
  void read_file(std::size_t file_index, const std::function<void(File)>& callback) {
    file_system_->look_up_entry(
        kRootCaller, get_entry_name(file_index), [=, this](const FileResult<FileStatus>& status) {
          if (!status && status.error() == ENOENT) {
            callback({});
          } else if (check_file_result(status)) {
            if (!is_writer()) {
              volume_.record_shown_status(*status);
            }
            file_system_->read_file(
                kRootCaller, status->inode_id, 0, kMaxTransferBytes,
                [=, this](const FileResult<Bytes>& data) {
                  if (check_file_result(data)) {
                    callback({status->inode_id, std::string(to_string_view(*data))});
                  }
                });
          }
        });
  }

  void reset_work() override {
    client_.get_runtime().remove_poller(*this);
    file_system_.reset();
  }

  std::unique_ptr<FileSystem> file_system_;
  WriterMode mode_ = WriterMode::kStrict;

 private:
  void start_work() final {
    mark_rare_branch("sim.mount");
    Runtime& runtime = client_.get_runtime();
    mode_ =
        is_writer() && workload_.has_local_deadline(client_)
            ? random_.draw_choice({WriterMode::kStrict, WriterMode::kLeaseReads,
                                   WriterMode::kWriteBack, WriterMode::kAsync, WriterMode::kAsync})
            : WriterMode::kStrict;
    file_system_ = std::make_unique<FileSystem>(
        volume_io_,
        FileSystemOptions{
            .get_time = [&runtime] { return runtime.get_time(); },
            .get_wall_time =
                [this] { return Timestamp{client_.get_scheduler().get_time().count()}; },
            .mode = mode_,
            .cache_bytes = random_.draw_log_uniform(1, 1 * kMiB),
            .async_buffer_bytes = random_.draw_log_uniform(4 * kKiB, 16 * kMiB),
            .orphan_grace_period = random_.draw_duration(1ms, 30s),
            .max_old_orphan_count = random_.draw_index(4),
            .checkpoint_interval_bytes = random_.draw_log_uniform(1, 64 * kKiB),
            .checkpoint_slice_bytes = random_.draw_log_uniform(1, 4 * kKiB)});
    runtime.add_poller(*this);
    file_system_->load_metadata([this](const Result<void>& result) {
      check_result(result) ? handle_mount() : unmount_volume();
    });
  }

  Time poll() final { return std::min(file_system_->poll(), poll_kernel()); }
};

// Has a session and perhaps a read lease, and keeps one file referenced or open for a while.
class FileReader : public FileActor {
 public:
  explicit FileReader(const ActorContext& context) : FileActor(context, /*is_writer=*/false) {}

 private:
  void handle_mount() override {
    kernel_ = std::make_unique<SimulatedKernel>(*file_system_);
    kernel_->get_session().start([this](const Result<void>& result) {
      if (result && workload_.has_safe_lease(client_) && random_.draw_boolean(0.5)) {
        file_system_->get_lease().lease_tree();
      }
      check_result(result) ? start_step() : unmount_volume();
    });
  }

  void reset_work() override {
    kernel_.reset();
    held_id_ = 0;
    FileActor::reset_work();
  }

  Time poll_kernel() override {
    if (!kernel_) {
      return kNever;
    }
    check_cached_status();
    check_leased_tree();
    return kernel_->poll();
  }

  void check_cached_status() {
    const std::optional<FileStatus> status = kernel_->find_cached_status(held_id_);
    const auto acknowledged = volume_.acknowledged_times.find(held_id_);
    if (status && acknowledged != volume_.acknowledged_times.end() &&
        status->modification_time.seconds < acknowledged->second.seconds &&
        workload_.has_safe_lease(client_)) {
      client_.get_scheduler().report_violation(
          "{} caches inode_id={} of volume_id={} from before an acknowledged change",
          client_.get_name(), held_id_, volume_.volume_id);
    }
  }

  // A leased read could happen at any poll. Times also identify the changes that others have seen.
  void check_leased_tree() {
    if (!workload_.has_safe_lease(client_)) {
      return;
    }
    for (const auto& [inode_id, time] : volume_.shown_times) {
      const Inode* inode = file_system_->get_tree().find_inode(inode_id);
      if (inode != nullptr && inode->attributes.change_time.seconds < time.seconds &&
          file_system_->get_lease().covers_inode(inode_id)) {
        client_.get_scheduler().report_violation(
            "{} has leased inode_id={} of volume_id={} from before a change that was shown",
            client_.get_name(), inode_id, volume_.volume_id);
      }
    }
  }

  void start_step() {
    if (held_id_ == 0 || random_.draw_boolean(0.15)) {
      hold_file();
    } else {
      check_held_file();
    }
  }

  void hold_file() {
    kernel_->forget_inode(std::exchange(held_id_, 0));
    session_id_ = kernel_->get_session().find_session_id();
    const auto handle_open = [this](const FileResult<void>& result) {
      result || result.error() == ESTALE ? check_held_file() : finish_call(result);
    };
    const auto handle_lookup = [=, this](const FileResult<FileStatus>& status) {
      if (!status) {
        return finish_call(status.error() == ENOENT ? FileResult<void>()
                                                    : tl::unexpected(status.error()));
      }
      held_id_ = status->inode_id;
      kernel_->add_reference(held_id_);
      random_.draw_boolean(0.7) ? kernel_->open_file(held_id_, handle_open) : finish_call({});
    };
    file_system_->look_up_entry(kRootCaller, get_entry_name(random_.draw_index(kFileCount)),
                                handle_lookup);
  }

  // Only the end of its session lets the writer delete a held file. The next poll shows that end.
  void check_held_file() {
    file_system_->get_status(kRootCaller, held_id_, [this](const FileResult<FileStatus>& status) {
      if (status || status.error() != ESTALE || file_system_->get_last_error()) {
        return finish_call(status.map([](const FileStatus&) {}));
      }
      mark_rare_branch("sim.held_file_deleted");
      kernel_->get_session().confirm_by_poll([this](const auto& tree) {
        if (tree && session_id_ && session_id_ == kernel_->get_session().find_session_id()) {
          client_.get_scheduler().report_violation(
              "{} has lost inode_id={} of volume_id={}, which its live session holds",
              client_.get_name(), held_id_, volume_.volume_id);
        }
        kernel_->forget_inode(std::exchange(held_id_, 0));
        finish_call(tree.map([](const FileTree*) {}));
      });
    });
  }

  void finish_call(const FileResult<void>& result) {
    if (check_file_result(result)) {
      client_.post_task([this] { read_files(random_.draw_log_uniform(1, 16)); });
    }
  }

  void read_files(std::size_t read_count) {
    if (read_count > 0) {
      return observe_file(random_.draw_index(kFileCount), [=, this](const File& /*file*/) {
        record_success();
        client_.post_task([=, this] { read_files(read_count - 1); });
      });
    }
    if (!random_.draw_boolean(0.05)) {
      return schedule_step([this] { start_step(); });
    }
    if (!workload_.is_cooperative() && random_.draw_boolean(volume_.abandon_probability)) {
      return unmount_volume();
    }
    kernel_->forget_inode(std::exchange(held_id_, 0));
    kernel_->get_session().stop();
    await_session_end(kSessionEndTimeout);
  }

  // Like ReaderMount::end_reader_session(). The last poll may have to wait for an earlier one.
  void await_session_end(Duration timeout) {
    static constexpr Duration kCheckInterval = 5ms;
    if (kernel_->get_session().has_ended() || timeout <= Duration::zero()) {
      return unmount_volume();
    }
    client_.post_task([=, this] { await_session_end(timeout - kCheckInterval); }, kCheckInterval);
  }

  std::unique_ptr<SimulatedKernel> kernel_;
  InodeId held_id_ = 0;
  std::optional<std::uint64_t> session_id_;  // From before the lookup of held_id_.
};

// Makes one system call at a time, as a process does.
class FileWriter : public FileActor {
 public:
  explicit FileWriter(const ActorContext& context) : FileActor(context, /*is_writer=*/true) {}

 private:
  struct Change {
    std::size_t file_index;
    File file;
  };
  using Continuation = std::function<void(const FileStatus&)>;

  void handle_mount() override {
    volume_.max_writer_term = std::max(volume_.max_writer_term, volume_io_->get_info().writer_term);
    versions_ = {};
    has_deferred_change_ = false;
    change_times_.clear();
    load_file(0);
  }

  // What a new writer sees is final: no change of its predecessor can apply later. The reply to a
  // writer that was replaced meanwhile says nothing about the present. The first of the two passes
  // finds the latest change that has survived, so that the second checks the prefix rule.
  void load_file(std::size_t read_count) {
    if (read_count == 2 * kFileCount) {
      return start_burst();
    }
    const std::size_t file_index = read_count % kFileCount;
    observe_file(file_index, [=, this](File file) {
      if (read_count >= kFileCount && is_latest_writer()) {
        versions_ = volume_.files.add_version(file_index, file.content, versions_);
        volume_.files.acknowledge_versions(versions_);
      }
      files_[file_index] = std::move(file);
      load_file(read_count + 1);
    });
  }

  [[nodiscard]] bool is_latest_writer() const {
    return volume_io_->get_info().writer_term == volume_.max_writer_term;
  }

  void acknowledge_times() {
    for (const auto& [inode_id, time] : std::exchange(change_times_, {})) {
      volume_.acknowledged_times[inode_id] = time;
    }
  }

  void start_burst() {
    remaining_count_ = random_.draw_log_uniform(1, 12);
    start_operation();
  }

  // An unmount without fsync is a crash for the deferred changes.
  void finish_burst() {
    random_.draw_boolean(0.1) ? unmount_volume() : schedule_step([this] { start_burst(); });
  }

  void synchronize_files() {
    file_system_->await_changes(
        file_system_->add_reader_wait(0, [this](const Result<void>& result) {
          if (!check_result(result)) {
            return unmount_volume();
          }
          volume_.files.acknowledge_versions(versions_);
          if (std::exchange(has_deferred_change_, false)) {
            record_success();
          }
          acknowledge_times();
          client_.post_task([this] { finish_burst(); });
        }));
  }

  void start_operation() {
    if (remaining_count_-- == 0) {
      return workload_.is_cooperative() || random_.draw_boolean(0.4) ? synchronize_files()
                                                                     : finish_burst();
    }
    const std::size_t file_index = random_.draw_index(kFileCount);
    using Self = FileWriter;
    const auto operation = files_[file_index].content
                               ? random_.draw_choice({&Self::publish_file, &Self::overwrite_range,
                                                      &Self::overwrite_range, &Self::truncate_file,
                                                      &Self::remove_file, &Self::verify_file})
                               : &Self::publish_file;
    (this->*operation)(file_index);
  }

  // Returns the callback of a system call of `caller` that makes `change`. After a success it runs
  // `next`, or without one the next operation.
  FileSystem::ChangeCallback create_callback(const Caller& caller,
                                             const std::optional<Change>& change,
                                             const Continuation& next = {}) {
    // A writer that was replaced can still accept changes, but none of them may ever be seen.
    const bool has_version = change && is_latest_writer();
    const FileModel::Versions versions =
        has_version ? volume_.files.add_version(change->file_index, change->file.content, versions_)
                    : versions_;
    const bool is_deferred = mode_ == WriterMode::kAsync ||
                             (mode_ == WriterMode::kWriteBack && caller.defers_acknowledgement);
    return [=, this](const FileResult<FileStatus>& status) {
      if (!status && status.error() == ENOSPC && file_system_->check_failure()) {
        mark_rare_branch("sim.file_system_full");
        record_success();
        if (has_version) {
          volume_.files.refuse_version(change->file_index, versions[change->file_index]);
        }
      } else if (!check_file_result(status)) {
        return;
      } else if (change) {
        if (!is_deferred) {
          volume_.record_shown_status(*status);
        }
        if (change->file.inode_id == files_[change->file_index].inode_id &&
            change->file.content != files_[change->file_index].content) {
          change_times_[status->inode_id] = status->modification_time;
        }
        files_[change->file_index] = change->file;
        versions_ = versions;
        has_deferred_change_ = is_deferred;
        if (!is_deferred) {
          volume_.files.acknowledge_versions(versions);
          acknowledge_times();
          record_success();
        }
      }
      // Longer pauses let a deferred batch leave in the middle of a burst.
      client_.post_task([=, this] { next&& status ? next(*status) : start_operation(); },
                        random_.draw_boolean(0.1) ? random_.draw_duration(1ms, 30ms) : 0s);
    };
  }

  // The writer sees its own changes, acknowledged or not.
  void verify_file(std::size_t file_index) {
    read_file(file_index, [=, this](const File& file) {
      if (file.content != files_[file_index].content) {
        report_content(file_index, file, "which is not what it has written");
      }
      client_.post_task([this] { start_operation(); });
    });
  }

  Bytes draw_data() {
    const std::size_t max_length = random_.draw_boolean(0.05) ? 400 * kKiB : 20 * kKiB;
    return draw_payload(random_, random_.draw_integer(1, max_length));
  }

  // Writes a temporary file and renames it. One that a failure has left behind stays.
  void publish_file(std::size_t file_index) {
    const EntryName temporary{kRootInodeId, fmt::format("temporary-{:x}", random_.generate())};
    const Bytes data = draw_data();
    const auto rename = [=, this](const FileStatus& status) {
      const File file{status.inode_id, std::string(to_string_view(data))};
      file_system_->rename_entry(kRootCaller, temporary, get_entry_name(file_index),
                                 RenameMode::kReplace,
                                 create_callback(kRootCaller, Change{file_index, file}));
    };
    const auto write = [=, this](const FileStatus& status) {
      file_system_->write_file(kDeferringCaller, status.inode_id, 0, data,
                               create_callback(kDeferringCaller, {}, rename));
    };
    file_system_->create_inode(kDeferringCaller, temporary, {.mode = S_IFREG | 0644},
                               create_callback(kDeferringCaller, {}, write));
  }

  void overwrite_range(std::size_t file_index) {
    File file = files_[file_index];
    const Bytes data = draw_data();
    const std::size_t offset =
        random_.draw_index(std::min(file.content->size() + 2 * kPageSize, 256 * kKiB));
    file.content->resize(std::max(file.content->size(), offset + data.size()));
    file.content->replace(offset, data.size(), to_string_view(data));
    file_system_->write_file(kDeferringCaller, file.inode_id, offset, data,
                             create_callback(kDeferringCaller, Change{file_index, file}));
  }

  void truncate_file(std::size_t file_index) {
    File file = files_[file_index];
    file.content->resize(random_.draw_index(32 * kKiB));
    file_system_->change_attributes(kRootCaller, file.inode_id, {.size = file.content->size()},
                                    create_callback(kRootCaller, Change{file_index, file}));
  }

  void remove_file(std::size_t file_index) {
    file_system_->remove_entry(kRootCaller, get_entry_name(file_index), /*is_directory=*/false,
                               create_callback(kRootCaller, Change{file_index, {}}));
  }

  std::array<File, kFileCount> files_;
  FileModel::Versions versions_{};             // Of files_.
  std::map<InodeId, Timestamp> change_times_;  // Of the changes in place that are not acknowledged.
  bool has_deferred_change_ = false;
  std::size_t remaining_count_ = 0;
};

}  // namespace

std::unique_ptr<Actor> create_file_writer(const ActorContext& context) {
  return std::make_unique<FileWriter>(context);
}

std::unique_ptr<Actor> create_file_reader(const ActorContext& context) {
  return std::make_unique<FileReader>(context);
}

}  // namespace ramvol::sim
