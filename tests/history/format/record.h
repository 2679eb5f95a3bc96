// One operation of one client, as stored in a history file. See docs/history-checker.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>

#include "ramvol/error.h"

namespace ramvol::history {

using Timestamp = std::int64_t;  // CLOCK_BOOTTIME in nanoseconds, which wall clock steps ignore.

inline constexpr Timestamp kSecond = 1'000'000'000;
inline constexpr Timestamp kEndOfTime = std::numeric_limits<Timestamp>::max();
inline constexpr Timestamp kFailoverTime = 10 * kSecond;  // The bound that ramvol promises.

// A volume is an array of slots. The content of a slot is identified by a tag, which is the
// invoke_time of the write that stored it, or one of these values.
inline constexpr Timestamp kZeroTag = 0;      // Never written, or discarded.
inline constexpr Timestamp kCorruptTag = -1;  // Content that no write can have produced.

inline constexpr std::size_t kSlotCount = 64;
inline constexpr std::size_t kMaxSlotsPerOperation = 4;

enum class OperationKind : std::uint8_t { kUnused = 0, kAttach, kWrite, kRead, kRelease };

// How an operation reaches the data of a file.
enum class AccessMethod : std::uint8_t { kReadOrWrite, kSendfile, kMapping, kFallocate };

inline constexpr ErrorCode kNoError{0};
// EIO from a mount or an export, which stands for no_quorum, lost or unknown_outcome.
inline constexpr ErrorCode kIoError{255};

struct Record {
  Timestamp invoke_time = 0;
  Timestamp completion_time = 0;  // 0 if the client ended before the operation did.
  // The writer_term of an attach, or the log_index of a write or read. 0 if it is not reported.
  std::uint64_t version = 0;
  std::array<Timestamp, kMaxSlotsPerOperation> tags{};      // Stored in, or read from, `slots`.
  std::array<std::uint8_t, kMaxSlotsPerOperation> slots{};  // Distinct.
  std::uint8_t slot_count = 0;
  OperationKind kind = OperationKind::kUnused;
  ErrorCode error = kNoError;
  // A write on a mount that returned unacknowledged. It commits before every later write.
  bool is_deferred : 1 = false;
  // A read on a writable mount that can see that client's unacknowledged writes.
  bool shows_own_writes : 1 = false;
  // Such a read that can also see part of a concurrent write, as kCorruptTag.
  bool may_be_torn : 1 = false;
  // The AccessMethod, for the shared pages of a mount.
  std::uint8_t method : 2 = 0;
  // A failure that a full volume permits: a write met ENOSPC, or a reader used a replaced inode.
  bool is_space_error : 1 = false;
  // A read of a shared page through a descriptor or a mapping from an earlier operation.
  bool uses_kept_file : 1 = false;

  [[nodiscard]] bool has_succeeded() const { return completion_time != 0 && error == kNoError; }
  [[nodiscard]] bool has_failed() const { return completion_time != 0 && error != kNoError; }

  [[nodiscard]] bool is_acknowledged_write() const {
    return kind == OperationKind::kWrite && has_succeeded() && !is_deferred;
  }

  // An operation on a mount is several system calls, and has one slot. So its last two tags hold
  // the start and the end of its longest call, counted from invoke_time.
  void set_longest_call(Timestamp start_time, Timestamp end_time) {
    tags[2] = start_time - invoke_time;
    tags[3] = end_time - invoke_time;
  }

  // Returns this operation with the times of its longest call, if those are recorded.
  [[nodiscard]] Record get_longest_call() const {
    Record call = *this;
    if (slot_count == 1 && tags[3] != 0) {
      call.invoke_time = invoke_time + tags[2];
      call.completion_time = invoke_time + tags[3];
    }
    return call;
  }

  // Returns true for the errors that promise that a write was never applied.
  [[nodiscard]] bool is_refused() const {
    return has_failed() && error != ErrorCode::kUnknownOutcome && error != kIoError;
  }
};
static_assert(sizeof(Record) == 64);

}  // namespace ramvol::history
