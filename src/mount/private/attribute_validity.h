// Decides whether the kernel may cache the attributes of one inode. Performs no I/O, and reads no
// clock: each state is left only for a request that proves the next one.
//
// After a change, the kernel marks the inode's times as invalid, but keeps their timeout. That has
// three races, which docs/design/private-mounts.md describes:
//
// - Most changes do not make the kernel discard an earlier reply. A thread that applies one late
//   would restore the old values.
// - The kernel applies a reply by first clearing that mark and then storing the times, and stat()
//   reads both without a lock. So a file's new values reach the kernel only while no timeout runs,
//   and only a later reply gives them one. For a directory, that would cost each path a request.
// - The kernel decrements its link count after the reply to an unlink. If it had applied the new
//   count by then, it would reach 0 too early, and refuse link().
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace ramvol {

// For any inode but a directory. A `thread_id` of 0 can be any thread.
class FileAttributeValidity {
 public:
  struct Reply {
    bool has_timeout = false;
    bool must_be_discarded = false;  // Its receiver still gets the values.
  };

  // For a reply that the kernel discards if the attributes were invalidated since its request.
  // `may_cache` is false while a change can be in progress.
  Reply plan_reply(bool may_cache) {
    if (may_cache && state_ == State::kStored) {
      state_ = State::kCached;
    }
    return {.has_timeout = may_cache && state_ == State::kCached,
            .must_be_discarded = state_ == State::kFrozen};
  }

  // Replaces that for FUSE_GETATTR. The first query of a thread is discarded, and with it each
  // reply from before the change. Its second one began after that, so its third one proves that the
  // kernel has stored the current values.
  Reply plan_query_reply(bool may_cache, pid_t thread_id) {
    if (state_ != State::kModified || !may_cache || thread_id == 0) {
      return plan_reply(may_cache);
    }
    query_count_ =
        std::exchange(querying_thread_id_, thread_id) == thread_id ? query_count_ + 1 : 1;
    if (query_count_ < kProvingQueryCount) {
      return {.must_be_discarded = query_count_ == 1};
    }
    state_ = State::kStored;
    return plan_reply(may_cache);
  }

  // For a reply without a timeout that the kernel always applies, and whose receiver holds the
  // inode's lock. It ends the previous timeout, and follows every earlier unlink.
  void record_applied_reply() {
    state_ = State::kModified;
    querying_thread_id_ = 0;
  }

  [[nodiscard]] bool is_cached() const { return state_ == State::kCached; }
  // The kernel has applied a reply without a timeout while is_cached() was true.
  void record_expiry() { state_ = is_cached() ? State::kStored : state_; }

  // These two precede a change. If they return true, the caller must invalidate the attributes.
  [[nodiscard]] bool record_modification() {
    const bool was_cached = is_cached();
    state_ = was_cached || state_ == State::kFrozen ? State::kFrozen : State::kModified;
    querying_thread_id_ = 0;
    return was_cached;
  }
  // For the removal of a name that is not the last one.
  [[nodiscard]] bool record_unlink() {
    return std::exchange(state_, State::kFrozen) == State::kCached;
  }

 private:
  enum class State : std::uint8_t {
    kStored,    // The kernel has the current values without a timeout, or no inode.
    kCached,    // It has the current values, and a timeout may run.
    kModified,  // It may have older values, and no timeout runs.
    kFrozen,    // It may have older values, and must not apply the reply to a query.
  };

  static constexpr int kProvingQueryCount = 3;

  State state_ = State::kStored;
  pid_t querying_thread_id_ = 0;
  int query_count_ = 0;  // The consecutive ones of that thread since the last change.
};

class DirectoryAttributeValidity {
 public:
  // For each reply with a timeout.
  void record_receiver(pid_t thread_id) {
    receiver_id_ = receiver_id_.value_or(thread_id) == thread_id ? thread_id : 0;
  }

  // Precedes a change by `thread_id`. Returns whether a reply with a timeout may be on its way, so
  // that the caller must invalidate the attributes.
  [[nodiscard]] bool take_pending_reply(pid_t thread_id) {
    const std::optional<pid_t> receiver_id = std::exchange(receiver_id_, std::nullopt);
    return receiver_id && (thread_id == 0 || receiver_id != thread_id);
  }

 private:
  std::optional<pid_t> receiver_id_;  // Since take_pending_reply(). 0 stands for several threads.
};

}  // namespace ramvol
