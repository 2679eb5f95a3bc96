// Decides for how long the kernel may cache the attributes of one regular file. Performs no I/O.
//
// After a write, the kernel marks the file's times as invalid, but keeps their timeout. When it
// applies the next reply, it first clears that mark and then stores the times, and stat() reads
// both without a lock. A stat() between those two steps would return the times from before the
// write. So new values reach the kernel only while no timeout runs, and only a later reply gives
// them one. See docs/design/private-mounts.md.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace ramvol {

class AttributeValidity {
 public:
  // For this long, a file that is overwritten costs a request for each stat() and open().
  static constexpr Duration kTimeout = 60s;
  // The kernel rounds it up to one or two ticks, which covers the permission check of the creator.
  static constexpr Duration kCreationTimeout = 1ns;

  struct Reply {
    Duration timeout{};
    bool must_be_discarded = false;  // Its receiver still gets the values.
  };

  // For a reply that the kernel discards if the attributes were invalidated since its request.
  Reply plan_query_reply(pid_t thread_id, bool is_writable, Time now) {
    if (state_ == State::kModified && now < expiry_time_) {
      return {.must_be_discarded = true};
    }
    return {.timeout = select_timeout(thread_id, is_writable, now)};
  }

  // For a reply to FUSE_SETATTR or FUSE_LINK. The kernel always applies it, and its sender holds
  // the inode's lock, so it has every earlier write.
  Duration plan_change_reply(pid_t thread_id, bool is_writable, Time now) {
    expiry_time_ = {};
    const Duration timeout = select_timeout(thread_id, is_writable, now);
    if (state_ == State::kModified) {
      begin_storing(thread_id, now);
    }
    return timeout;
  }

  // The first write shows that the creator has applied the reply, whose timeout has then begun.
  void record_creation() { state_ = State::kCreated; }

  void record_modification(Time now) {
    expiry_time_ = state_ == State::kCreated ? now + kMaxCreationValidity : expiry_time_;
    state_ = State::kModified;
  }

  // The kernel decrements its link count after the reply to an unlink. If it had applied the new
  // count by then, it would reach 0 too early, and refuse link().
  void record_unlink(Time now) {
    state_ = State::kModified;
    expiry_time_ = std::max(expiry_time_, now + kMaxResumptionDelay);
  }

 private:
  enum class State : std::uint8_t {
    kStored,    // The kernel has the current values, or no inode.
    kCreated,   // The same, with kCreationTimeout.
    kModified,  // It has older ones.
    kStoring,   // A reply without a timeout has the current ones, and may not be applied yet.
  };

  // Two ticks of the slowest timer.
  static constexpr Duration kMaxCreationValidity = 20ms;
  // The assumed bounds of the time between a reply and its application by the receiver.
  static constexpr Duration kMaxResumptionDelay = 1s;
  static constexpr Duration kMaxStoringDelay = 100ms;

  void begin_storing(pid_t thread_id, Time now) {
    state_ = State::kStoring;
    storing_thread_id_ = thread_id;
    storing_end_time_ = now + kMaxStoringDelay;
  }

  // A write in progress makes the kernel discard replies, so a writable file gets no timeout.
  Duration select_timeout(pid_t thread_id, bool is_writable, Time now) {
    if (is_writable) {
      return {};
    }
    if (state_ == State::kModified) {
      begin_storing(thread_id, now);
      return {};
    }
    if (state_ == State::kStoring && now < storing_end_time_ &&
        (thread_id == 0 || thread_id != storing_thread_id_)) {
      return {};
    }
    state_ = State::kStored;
    expiry_time_ = now + kTimeout + kMaxResumptionDelay;
    return kTimeout;
  }

  Time expiry_time_{};  // Of every timeout that the kernel may have.
  Time storing_end_time_{};
  pid_t storing_thread_id_ = 0;
  State state_ = State::kStored;
};

}  // namespace ramvol
