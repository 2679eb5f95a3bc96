#include "job/fuse_directory.h"

namespace ramvol {

FuseDirectory::FuseDirectory(JobDirectoryContext context)
    : is_cache_(context.mount.options.may_publish), writers_(context.mount.loop) {
  MountContext& mount = context.mount;
  if (context.is_step_output) {
    writers_.start_tracking_steps();
  }
  if (context.path_walk_handler) {
    activity_ = std::make_shared<MountActivity>(
        std::move(context.path_walk_handler), [this] { return mount_->has_writable_files(); },
        writers_);
    mount.options.request_observer = activity_;
  }
  mount_ = std::make_unique<Mount>(mount.loop, mount.affinity, std::move(mount.volume),
                                   std::move(mount.options), std::move(mount.error_handler));
}

Result<CloneSummary> FuseDirectory::finish() {
  if (is_cache_) {
    return mount_->stop_for_publishing();
  }
  return mount_->stop_for_sealing().map([] { return CloneSummary{.is_changed = true}; });
}

DirectoryActivity FuseDirectory::get_activity() const {
  DirectoryActivity activity{.has_writable_files = mount_->has_writable_files()};
  if (activity_) {
    activity.has_pending_request = activity_->has_pending_request();
    activity.may_last_writer_exist = activity_->may_last_writer_exist();
    activity.last_writer_id = activity_->get_last_writer_id();
    activity.last_change_time = activity_->get_last_change_time();
    activity.last_writable_file_time = activity_->get_last_writable_file_time();
    activity.last_refusal_time = activity_->get_last_refusal_time();
  }
  return activity;
}

}  // namespace ramvol
