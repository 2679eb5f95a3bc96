// Writes some of the replies while concurrent callers saturate the serving thread.
//
// A reply wakes its caller on another CPU, and in a VM that interrupt takes its sender longer than
// the whole request (journal/measurements/request-cost.md). This thread polls for one reply at a
// time. The serving thread never waits for it: while it is busy, asleep or preempted, that thread
// writes the replies itself. All methods are for the thread of the loop.
#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <atomic>
#include <memory>
#include <span>

#include "fuse/helper_thread.h"
#include "fuse/short_message.h"

namespace ramvol {

class ReplyThread {
 public:
  ReplyThread(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {}
  // Writes the reply that it still has, so the descriptor must be open.
  ~ReplyThread();

  // Call it for each request, before its handler. `has_spare_cpu` is that of the CallerAffinity.
  void record_request(const fuse_in_header& header, bool has_spare_cpu);
  // Call it for each reply. Returns whether it has taken `parts`, and will write them.
  bool take_reply(std::uint64_t request_id, std::span<const iovec> parts);
  // Call it before each wait of the loop. Returns when to call again.
  Time poll();

 private:
  enum class SlotState : std::uint8_t { kEmpty, kFull, kWriting };

  void start_polling();
  int poll_for_replies();
  // Returns whether the slot was full. For either thread.
  bool write_queued_reply();

  EventLoop& loop_;
  int descriptor_;
  std::uint32_t last_thread_id_ = 0;
  Time last_poll_time_;                    // After the last request.
  Time handover_time_;                     // Of the last reply to the slot.
  Time resume_time_;                       // The thread gets no reply before it.
  int saturation_score_ = 0;               // Rises with each request that was already queued.
  std::uint64_t eligible_request_id_ = 0;  // The present request, if this thread may answer it.
  bool has_new_request_ = false;           // Since the last poll().
  bool has_start_failed_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<SlotState> state_ = SlotState::kEmpty;
  std::atomic<bool> is_polling_ = false;
  ShortMessage reply_;  // Belongs to the loop while state_ is kEmpty.
  std::unique_ptr<HelperThread> thread_;
};

}  // namespace ramvol
