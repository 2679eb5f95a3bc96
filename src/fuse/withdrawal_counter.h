// Counts the requests that the kernel has withdrawn from the queue because their senders were
// killed. Performs no I/O.
//
// The kernel numbers requests in steps of 2 as it queues them, and the queue keeps their order. So
// a missing number is a withdrawn request. Only FUSE_FORGET has a queue of its own, and gets its
// number when it is read.
#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <deque>

namespace ramvol {

class WithdrawalCounter {
 public:
  // Call it for each request, in the order of reading.
  void record_request(std::uint32_t opcode, std::uint64_t request_id) {
    if (opcode == FUSE_FORGET || opcode == FUSE_BATCH_FORGET) {
      forget_ids_.push_back(request_id);
      skip_forget_ids();
    } else if (opcode != FUSE_INTERRUPT && opcode != FUSE_NOTIFY_REPLY) {
      while (next_id_ <= request_id) {
        count_ += next_id_ < request_id ? 1 : 0;
        next_id_ += kIdStep;
        skip_forget_ids();
      }
    }
  }

  // Includes every withdrawn request that was queued before the last one read.
  [[nodiscard]] std::uint64_t get_count() const { return count_; }

 private:
  static constexpr std::uint64_t kIdStep = 2;

  void skip_forget_ids() {
    for (; !forget_ids_.empty() && forget_ids_.front() <= next_id_; forget_ids_.pop_front()) {
      next_id_ += forget_ids_.front() == next_id_ ? kIdStep : 0;
    }
  }

  std::uint64_t next_id_ = kIdStep;
  std::uint64_t count_ = 0;
  std::deque<std::uint64_t> forget_ids_;  // Above next_id_.
};

}  // namespace ramvol
