#include "fuse/reply_thread.h"

#include <algorithm>
#include <utility>

#include "net/boot_clock.h"

namespace ramvol {
namespace {

// A request that is read this soon after the previous one was already queued.
constexpr Duration kMaxQueuedRequestDelay = 4us;
constexpr int kMinSaturationScore = 16;
constexpr int kMaxSaturationScore = 32;
// The thread ends its polling after this time without a reply.
constexpr Duration kReplyPollTimeout = 100us;
// If it has not taken a reply by then, it has no CPU, and gets none for kStarvationBackoff.
constexpr Duration kMaxHandoverDelay = 100us;
constexpr Duration kStarvationBackoff = 20ms;

// The sender of such a request applies the reply itself, once it runs. So the mount must already
// allow for any delay, and for any order among the replies.
bool may_delay_reply(std::uint32_t opcode) {
  switch (opcode) {
    case FUSE_CREATE:
    case FUSE_FLUSH:
    case FUSE_GETATTR:
    case FUSE_GETXATTR:
    case FUSE_LOOKUP:
    case FUSE_MKDIR:
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_RENAME:
    case FUSE_SETATTR:
    case FUSE_UNLINK:
      return true;
    default:
      return false;
  }
}

}  // namespace

ReplyThread::~ReplyThread() {
  is_stopping_ = true;
  thread_.reset();
  write_queued_reply();
}

void ReplyThread::record_request(const fuse_in_header& header, bool has_spare_cpu) {
  has_new_request_ = has_spare_cpu;  // Otherwise poll() need not read the clock.
  eligible_request_id_ = 0;
  if (!has_spare_cpu || !may_delay_reply(header.opcode) || last_poll_time_ < resume_time_) {
    return;
  }
  const bool was_queued = std::exchange(last_thread_id_, header.pid) != header.pid &&
                          loop_.get_time() - last_poll_time_ < kMaxQueuedRequestDelay;
  saturation_score_ = std::clamp(saturation_score_ + (was_queued ? 1 : -1), 0, kMaxSaturationScore);
  eligible_request_id_ = saturation_score_ >= kMinSaturationScore ? header.unique : 0;
}

bool ReplyThread::take_reply(std::uint64_t request_id, std::span<const iovec> parts) {
  if (request_id == 0 || request_id != eligible_request_id_) {
    return false;
  }
  if (!is_polling_) {
    start_polling();
    return false;
  }
  if (state_ != SlotState::kEmpty || !reply_.assign_parts(parts)) {
    return false;
  }
  handover_time_ = loop_.get_time();
  state_ = SlotState::kFull;
  return true;
}

// Without a thread, as at the limit on processes, the loop writes all replies.
void ReplyThread::start_polling() {
  if (!thread_ && !has_start_failed_) {
    if (auto thread = HelperThread::start_notifier(loop_)) {
      thread_ = std::move(*thread);
    }
    has_start_failed_ = !thread_;
  }
  if (thread_ && thread_->is_idle()) {
    thread_->submit_task([this] { return poll_for_replies(); }, [](int /*error*/) {});
  }
}

int ReplyThread::poll_for_replies() {
  is_polling_ = true;
  for (Time reply_time = read_boot_clock();
       !is_stopping_ && read_boot_clock() - reply_time < kReplyPollTimeout;) {
    if (write_queued_reply()) {
      reply_time = read_boot_clock();
    }
  }
  is_polling_ = false;
  return 0;
}

bool ReplyThread::write_queued_reply() {
  SlotState expected_state = SlotState::kFull;
  if (state_ != expected_state ||
      !state_.compare_exchange_strong(expected_state, SlotState::kWriting)) {
    return false;
  }
  ShortMessage reply = reply_;
  state_ = SlotState::kEmpty;
  reply.write_to(descriptor_);
  return true;
}

// An iteration without a request leaves the loop the time to write the reply itself.
Time ReplyThread::poll() {
  if (thread_) {
    thread_->poll();
  }
  if (!std::exchange(has_new_request_, false)) {
    write_queued_reply();
    return kNever;
  }
  last_poll_time_ = loop_.get_time();
  if (last_poll_time_ - handover_time_ > kMaxHandoverDelay && write_queued_reply()) {
    resume_time_ = last_poll_time_ + kStarvationBackoff;
  }
  return state_ == SlotState::kFull ? Time() : kNever;
}

}  // namespace ramvol
