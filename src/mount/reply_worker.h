// A thread that polls on the CPU of one waiting caller, and writes that caller's FUSE replies
// there.
//
// The thread is in the class SCHED_IDLE. So the scheduler treats its CPU as idle and wakes the
// caller on it, and every other thread preempts it. Since it can be starved at any instruction, it
// holds no lock, and the owner never depends on its progress. All methods are for the owner.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <span>
#include <thread>

#include "base/bytes.h"
#include "base/time.h"

namespace ramvol {

class ReplyWorker {
 public:
  // Copying a larger reply costs more than waking the caller from another CPU.
  static constexpr std::size_t kMaxReplyBytes = 132 * kKiB;

  // `descriptor` must stay open until has_stopped().
  explicit ReplyWorker(int descriptor);
  ~ReplyWorker() { request_stop(); }

  // Makes the thread poll on the CPU of `thread_id` until `deadline`.
  void extend_polling(pid_t thread_id, Time deadline);
  // Returns whether the thread has reached that CPU, and has run since submit_reply() last timed
  // out. It may have been preempted there.
  [[nodiscard]] bool is_polling() const { return polled_thread_id_ == thread_id_; }
  // Returns whether the thread was polling within the last microseconds.
  [[nodiscard]] bool is_running(Time now) const;

  // Copies the reply, and waits some microseconds for the thread to take it. If that fails, returns
  // false, and the owner must write the reply. `is_for_caller` says that the reply wakes the thread
  // of extend_polling(), which shows whether that is still on this CPU.
  bool submit_reply(std::span<const iovec> parts, bool is_for_caller);
  // Writes the submitted replies that the thread may not have written. The kernel never reuses the
  // id of a request, so it accepts one copy of each reply and refuses the other.
  void repeat_replies();

  void request_stop();
  [[nodiscard]] bool has_stopped() const { return has_stopped_; }

 private:
  enum class SlotState : std::uint8_t { kFree, kSubmitted, kTaken };

  // The owner changes a slot only while it is kFree.
  struct alignas(64) Slot {
    std::atomic<SlotState> state = SlotState::kFree;
    bool is_repeated = false;
    bool is_for_caller = false;
    std::size_t length = 0;
    std::array<char, kMaxReplyBytes> data;
  };

  void run_thread();
  // Returns at the deadline, or once this CPU is no longer that of the caller.
  void poll_for_caller(pid_t thread_id);
  Slot* take_submitted_slot();
  void write_slot(const Slot& slot) const;

  const int descriptor_;
  std::atomic<pid_t> thread_id_ = -1;
  std::atomic<Time> deadline_{};
  std::atomic<pid_t> polled_thread_id_ = 0;
  std::atomic<Time> poll_time_{};
  std::atomic<int> is_awake_ = 0;  // An int, so that waiting for it is a plain futex.
  std::atomic<bool> is_stop_requested_ = false;
  std::atomic<bool> has_stopped_ = false;
  // The woken caller preempts the thread before it frees the slot, so the next reply needs another.
  std::array<Slot, 2> slots_;
  std::jthread thread_;
};

}  // namespace ramvol
