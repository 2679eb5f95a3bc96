#include "mount/time_pusher.h"

#include <utility>

#include "mount/writer_pages.h"

namespace ramvol {
namespace {

constexpr std::uint32_t kMaxDiscardedReplyCount = 16;
constexpr Duration kPushTimeout = 5ms;

}  // namespace

bool TimePusher::needs_push(InodeId inode_id) const {
  const KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
  const FileResult<FileStatus> status = mount_.file_system->get_known_status(inode_id);
  return status && status->link_count > 0 && inode.reference_count > 0 &&
         inode.writable_count == 0 && !mount_.refuses_reads &&
         (inode.is_modified || inode.modification_time != status->modification_time);
}

void TimePusher::record_use(InodeId inode_id) {
  if (needs_push(inode_id)) {
    queue_.record_use(inode_id, runtime_.get_time());
  }
}

bool TimePusher::is_push_due(InodeId inode_id) const {
  const KernelInode& inode = mount_.kernel_inodes.get_inode(inode_id);
  return inode.is_modified && inode.discarded_reply_count >= kMaxDiscardedReplyCount &&
         !is_pushing_for_request_ && !mount_.refuses_reads;
}

void TimePusher::push_time(InodeId inode_id, std::function<void()> callback) {
  mount_.kernel_inodes.get_inode(inode_id).discarded_reply_count = 0;
  is_pushing_for_request_ = true;
  callback_ = std::move(callback);
  wait_deadline_ = runtime_.get_time() + kPushTimeout;
  submit_pushes({inode_id}, [this] {
    is_pushing_for_request_ = false;
    end_wait();
  });
}

void TimePusher::end_wait() {
  wait_deadline_ = kNever;
  if (callback_) {
    std::exchange(callback_, {})();
  }
}

void TimePusher::submit_pushes(std::vector<InodeId> inode_ids, std::function<void()> completion) {
  const auto thread_id = std::make_shared<pid_t>();
  mount_.probes->submit_task(
      [inode_ids = std::move(inode_ids), thread_id](InodeProbe& probe) {
        *thread_id = gettid();
        for (const InodeId inode_id : inode_ids) {
          probe.request_attribute_change(inode_id);
        }
        return 0;
      },
      [this, thread_id, completion = std::move(completion)](int /*error*/) {
        record_thread_progress(mount_, *thread_id);
        completion();
      });
}

Time TimePusher::poll() {
  const auto get_queue_deadline = [this] {
    return is_pushing_queue_ ? kNever : queue_.get_deadline();
  };
  const Time now = runtime_.get_time();
  if (now >= wait_deadline_) {
    end_wait();
  }
  if (now >= get_queue_deadline()) {
    std::vector<InodeId> inode_ids = queue_.take_quiet_inodes(now);
    std::erase_if(inode_ids, [this](InodeId inode_id) { return !needs_push(inode_id); });
    if (!inode_ids.empty()) {
      is_pushing_queue_ = true;
      submit_pushes(std::move(inode_ids), [this] { is_pushing_queue_ = false; });
    }
  }
  return std::min(wait_deadline_, get_queue_deadline());
}

}  // namespace ramvol
