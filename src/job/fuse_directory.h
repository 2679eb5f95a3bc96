// A JobDirectory that is a FUSE mount of its volume.
#pragma once

#include "job/job_directory.h"
#include "mount/mount.h"

namespace ramvol {

class FuseDirectory : public JobDirectory {
 public:
  explicit FuseDirectory(JobDirectoryContext context);

  Result<void> prepare() override { return mount_->start(); }
  Result<CloneSummary> finish() override;
  Result<void> discard() override { return mount_->stop(); }

  [[nodiscard]] DirectoryActivity get_activity() const override;
  [[nodiscard]] WriterHistory& get_writers() override { return writers_; }
  [[nodiscard]] std::optional<Error> get_last_error() const override {
    return mount_->get_last_error();
  }
  [[nodiscard]] dev_t get_device() const override { return mount_->get_device(); }
  [[nodiscard]] bool is_connected() const override { return mount_->is_connected(); }
  [[nodiscard]] bool is_unmounted() const override { return mount_->is_unmounted(); }
  [[nodiscard]] bool is_detached() const override { return mount_->is_detached(); }

 private:
  bool is_cache_;
  WriterHistory writers_;
  std::shared_ptr<MountActivity> activity_;  // Null without a path_walk_handler.
  std::unique_ptr<Mount> mount_;
};

}  // namespace ramvol
