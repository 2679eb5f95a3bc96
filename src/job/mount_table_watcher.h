// Detects that the writes to a job's directory may have gone elsewhere: its path has stopped
// leading to the mount of this process, or a mount inside it is not the command's own.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "job/mount_directory.h"
#include "job/rename_watcher.h"
#include "os/mount_status.h"
#include "os/mount_table.h"
#include "ramvol/error.h"

namespace ramvol {

class MountTableWatcher {
 public:
  using Directories = std::vector<std::shared_ptr<const MountDirectory>>;

  // `directories` are those beneath `mounts`, and `links` lead to them. It can run `loop`.
  Result<void> start_watching(EventLoop& loop, std::vector<MountEntry> mounts,
                              Directories directories, std::vector<SymbolicLink> links);

  // The table does not say whose an inner mount is. But its removal walks a path through the outer
  // one, and that request names the thread. Call it while `thread_id` waits for the reply.
  void check_path_walk(pid_t thread_id);
  // Returns whether check_path_walk() needs those requests now.
  [[nodiscard]] bool has_inner_mount() const { return outer_mount_ != nullptr; }
  // Must precede start_watching(). `observer` runs on another thread after that has changed.
  void set_inner_mount_observer(std::function<void()> observer) {
    inner_mount_observer_ = std::move(observer);
  }

  // The same. `observer` runs on another thread after each change that leaves a mount hidden.
  void set_hidden_mount_observer(std::function<void()> observer) {
    hidden_mount_observer_ = std::move(observer);
  }

  // Returns kSystem if a mount is hidden or was seen hidden, or if a writable mount inside it
  // remains or was removed by a process that does not descend from this one.
  Result<void> stop_watching();

 private:
  [[nodiscard]] bool may_have_changed() const;
  void check_mount_table(const MountTable& table);
  void check_links();
  void watch_mount_table();
  Result<void> watch_renames(EventLoop& loop);

  std::vector<MountEntry> mounts_;
  std::vector<MountLocation> locations_;  // Of mounts_.
  Directories directories_;
  std::vector<SymbolicLink> links_;
  RenameWatcher rename_watcher_;                          // Belongs to thread_ while that runs.
  std::atomic<const MountEntry*> outer_mount_ = nullptr;  // One that has a writable inner mount.
  Result<void> table_result_;                             // Belongs to thread_ while that runs.
  std::filesystem::path inner_directory_;  // Of that inner mount. Belongs to thread_.
  Result<void> path_walk_result_;
  bool has_other_file_system_ = false;  // An inner mount is no volume. Belongs to thread_.
  // What check_path_walk() has seen since that mount appeared.
  std::atomic<bool> has_foreign_walk_ = false;
  std::atomic<bool> has_own_unmount_ = false;
  pid_t last_walker_id_ = -1;
  bool is_last_walker_in_job_ = false;
  std::function<void()> inner_mount_observer_ = [] {};
  std::function<void()> hidden_mount_observer_ = [] {};
  FileDescriptor mount_table_;
  FileDescriptor stop_receiver_;
  std::jthread thread_;
  FileDescriptor stop_sender_;  // Closing it ends thread_.
};

}  // namespace ramvol
