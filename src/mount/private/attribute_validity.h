// Decides for how long the kernel may cache the attributes of one inode. Performs no I/O.
//
// After a change, the kernel marks the inode's times as invalid, but keeps their timeout. That has
// two races, which docs/design/private-mounts.md describes:
//
// - A change of a directory, a rename or a change of an extended attribute does not make the kernel
//   discard an earlier reply. A thread that applies one late would restore the old values.
// - The kernel applies a reply by first clearing that mark and then storing the times, and stat()
//   reads both without a lock. So a file's new values reach the kernel only while no timeout runs,
//   and only a later reply gives them one. For a directory, that would cost each path a request.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"

namespace ramvol {

class AttributeValidity {
 public:
  // For this long, a file that is overwritten costs a request for each stat() and open().
  static constexpr Duration kFileTimeout = 60s;
  // The kernel rounds it up to one or two ticks, which covers the permission check of the creator.
  static constexpr Duration kCreationTimeout = 1ns;

  // The thread that gets a reply, or 0 if it is unknown, and the longest timeout for that reply.
  struct Grant {
    pid_t thread_id = 0;
    Duration timeout{};
  };

  struct Reply {
    Duration timeout{};
    bool must_be_discarded = false;  // Its receiver still gets the values.
  };

  // For a reply that the kernel discards if the attributes were invalidated since its request.
  Reply plan_query_reply(const Grant& grant, Time now) {
    if (state_ == State::kModified && now < expiry_time_) {
      return {.must_be_discarded = true};
    }
    return {.timeout = select_timeout(grant, now)};
  }

  // For a reply to FUSE_SETATTR or FUSE_LINK. The kernel always applies it, and its sender holds
  // the inode's lock, so it has every earlier write.
  Duration plan_change_reply(const Grant& grant, Time now) {
    expiry_time_ = {};
    const Duration timeout = select_timeout(grant, now);
    if (state_ == State::kModified) {
      begin_storing(grant.thread_id, now);
    }
    return timeout;
  }

  // Replaces both for a directory.
  Duration plan_directory_reply(const Grant& grant) {
    record_receiver(grant.thread_id);
    return grant.timeout;
  }

  // The first write shows that the creator has applied the reply, whose timeout has then begun.
  void record_creation() { state_ = State::kCreated; }

  void record_modification(Time now) {
    expiry_time_ = state_ == State::kCreated ? now + kMaxCreationValidity : expiry_time_;
    state_ = State::kModified;
  }

  // For a change by `thread_id` after which the kernel would still apply an earlier reply. Returns
  // whether one with a timeout may be on its way, so that the caller must invalidate it.
  [[nodiscard]] bool take_pending_reply(pid_t thread_id) {
    const std::optional<pid_t> receiver_id = std::exchange(receiver_id_, std::nullopt);
    return receiver_id && (thread_id == 0 || receiver_id != thread_id);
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

  void record_receiver(pid_t thread_id) {
    receiver_id_ = receiver_id_.value_or(thread_id) == thread_id ? thread_id : 0;
  }

  Duration select_timeout(const Grant& grant, Time now) {
    if (grant.timeout == Duration()) {
      return {};
    }
    if (state_ == State::kModified) {
      begin_storing(grant.thread_id, now);
      return {};
    }
    if (state_ == State::kStoring && now < storing_end_time_ &&
        (grant.thread_id == 0 || grant.thread_id != storing_thread_id_)) {
      return {};
    }
    state_ = State::kStored;
    expiry_time_ = now + grant.timeout + kMaxResumptionDelay;
    record_receiver(grant.thread_id);
    return grant.timeout;
  }

  Time expiry_time_{};  // Of every timeout that the kernel may have.
  Time storing_end_time_{};
  // Of the replies with a timeout since take_pending_reply(). 0 stands for several threads.
  std::optional<pid_t> receiver_id_;
  pid_t storing_thread_id_ = 0;
  State state_ = State::kStored;
};

}  // namespace ramvol
