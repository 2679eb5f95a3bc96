// Actors that use a volume through the production file system. The history of the volume checks the
// batches underneath; a FileModel for each name checks what the file system makes of them.
#include <sys/stat.h>

#include <cerrno>

#include "base/coverage.h"
#include "fs/file_system.h"
#include "sim/random/actor.h"

namespace ramvol::sim {
namespace {

const Caller kRootCaller;
const Caller kDeferringCaller{.defers_acknowledgement = true};  // Only matters with write-back.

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

  // Calls `callback` only on success.
  void read_file(std::size_t file_index, const std::function<void(File)>& callback) {
    const auto check_file = [=, this,
                             min_version = volume_.files[file_index].get_min_version()](File file) {
      // Write-back reads assume a clock that counts the pauses of the process.
      const bool may_be_stale =
          is_write_back_ && client_.get_freeze_end_time() > SimulatedTime::min();
      if (!volume_.files[file_index].observe_content(min_version, file.content) && !may_be_stale) {
        client_.get_scheduler().report_violation(
            "{} read file-{} of volume_id={} with exists={} size={}, which is stale or was never "
            "written",
            client_.get_name(), file_index, volume_.volume_id, file.content.has_value(),
            file.content.value_or("").size());
      }
      callback(std::move(file));
    };
    file_system_->look_up_entry(
        kRootCaller, get_entry_name(file_index), [=, this](const FileResult<FileStatus>& status) {
          if (!status && status.error() == ENOENT) {
            check_file({});
          } else if (check_file_result(status)) {
            file_system_->read_file(
                kRootCaller, status->inode_id, 0, kMaxTransferBytes,
                [=, this](const FileResult<Bytes>& data) {
                  if (check_file_result(data)) {
                    check_file({status->inode_id, std::string(to_string_view(*data))});
                  }
                });
          }
        });
  }

  std::unique_ptr<FileSystem> file_system_;

 private:
  void start_work() final {
    mark_rare_branch("sim.mount");
    Runtime& runtime = client_.get_runtime();
    is_write_back_ =
        is_writer() && workload_.has_local_deadline(client_) && random_.draw_boolean(0.6);
    file_system_ = std::make_unique<FileSystem>(
        volume_io_,
        FileSystemOptions{.get_time = [&runtime] { return runtime.get_time(); },
                          .get_wall_time = [] { return Timestamp{}; },
                          .mode = is_write_back_ ? WriterMode::kWriteBack : WriterMode::kStrict,
                          .orphan_grace_period = random_.draw_duration(1ms, 30s),
                          .max_old_orphan_count = random_.draw_index(4),
                          .checkpoint_interval_bytes = random_.draw_log_uniform(1, 64 * kKiB),
                          .checkpoint_slice_bytes = random_.draw_log_uniform(1, 4 * kKiB)});
    runtime.add_poller(*this);
    file_system_->load_metadata([this](const Result<void>& result) {
      check_result(result) ? handle_mount() : unmount_volume();
    });
  }

  void reset_work() final {
    client_.get_runtime().remove_poller(*this);
    file_system_.reset();
  }

  Time poll() final { return file_system_->poll(); }

  bool is_write_back_ = false;
};

class FileReader : public FileActor {
 public:
  explicit FileReader(const ActorContext& context) : FileActor(context, /*is_writer=*/false) {}

 private:
  void handle_mount() override { read_files(random_.draw_log_uniform(1, 16)); }

  void read_files(std::size_t read_count) {
    if (read_count == 0) {
      return random_.draw_boolean(0.05) ? unmount_volume()
                                        : schedule_step([this] { handle_mount(); });
    }
    read_file(random_.draw_index(kFileCount), [=, this](const File& /*file*/) {
      record_success();
      client_.post_task([=, this] { read_files(read_count - 1); });
    });
  }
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
    load_file(0);
  }

  // What a new writer sees is final: no change of its predecessor can apply later. The reply to a
  // writer that was replaced meanwhile says nothing about the present.
  void load_file(std::size_t file_index) {
    if (file_index == kFileCount) {
      return start_burst();
    }
    read_file(file_index, [=, this](File file) {
      FileModel& model = volume_.files[file_index];
      if (volume_io_->get_info().writer_term == volume_.max_writer_term) {
        model.acknowledge_version(model.add_version(file.content));
      }
      files_[file_index] = std::move(file);
      load_file(file_index + 1);
    });
  }

  void start_burst() {
    remaining_count_ = random_.draw_log_uniform(1, 12);
    start_operation();
  }

  void start_operation() {
    if (remaining_count_-- == 0) {
      return random_.draw_boolean(0.1) ? unmount_volume()
                                       : schedule_step([this] { start_burst(); });
    }
    const std::size_t file_index = random_.draw_index(kFileCount);
    using Self = FileWriter;
    const auto operation = files_[file_index].content
                               ? random_.draw_choice({&Self::publish_file, &Self::overwrite_range,
                                                      &Self::overwrite_range, &Self::truncate_file,
                                                      &Self::remove_file})
                               : &Self::publish_file;
    (this->*operation)(file_index);
  }

  // Returns the callback of a system call that makes `change`. After a success it runs `next`, or
  // without one the next operation.
  FileSystem::ChangeCallback create_callback(const std::optional<Change>& change,
                                             const Continuation& next = {}) {
    FileModel* model = change ? &volume_.files[change->file_index] : nullptr;
    const FileModel::Version version = change ? model->add_version(change->file.content) : 0;
    return [=, this](const FileResult<FileStatus>& status) {
      if (!status && status.error() == ENOSPC && file_system_->check_failure()) {
        mark_rare_branch("sim.file_system_full");
        if (change) {
          model->refuse_version(version);
        }
      } else if (!check_file_result(status)) {
        return;
      } else if (change) {
        model->acknowledge_version(version);
        files_[change->file_index] = change->file;
      }
      if (change || !status) {
        record_success();
      }
      client_.post_task([=, this] { next&& status ? next(*status) : start_operation(); });
    };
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
                                 RenameMode::kReplace, create_callback(Change{file_index, file}));
    };
    const auto write = [=, this](const FileStatus& status) {
      file_system_->write_file(kDeferringCaller, status.inode_id, 0, data,
                               create_callback({}, rename));
    };
    file_system_->create_inode(kDeferringCaller, temporary, {.mode = S_IFREG | 0644},
                               create_callback({}, write));
  }

  void overwrite_range(std::size_t file_index) {
    File file = files_[file_index];
    const Bytes data = draw_data();
    const std::size_t offset =
        random_.draw_index(std::min(file.content->size() + 2 * kPageSize, 256 * kKiB));
    file.content->resize(std::max(file.content->size(), offset + data.size()));
    file.content->replace(offset, data.size(), to_string_view(data));
    file_system_->write_file(kRootCaller, file.inode_id, offset, data,
                             create_callback(Change{file_index, file}));
  }

  void truncate_file(std::size_t file_index) {
    File file = files_[file_index];
    file.content->resize(random_.draw_index(32 * kKiB));
    file_system_->change_attributes(kRootCaller, file.inode_id, {.size = file.content->size()},
                                    create_callback(Change{file_index, file}));
  }

  void remove_file(std::size_t file_index) {
    file_system_->remove_entry(kRootCaller, get_entry_name(file_index), /*is_directory=*/false,
                               create_callback(Change{file_index, {}}));
  }

  std::array<File, kFileCount> files_;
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
