// The sessions of a files volume's live readers, and the writer's questions about them. Part of the
// wire and segment formats. docs/design/reader-sessions.md describes the protocol.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace ramvol {

// How long a lease lasts after the poll that renewed it, and so the longest wait of a change for a
// reader's kernel. With the 8 s after which the next request of the same call fails, it stays
// within the failover bound.
inline constexpr Duration kReaderLeaseDuration = 1750ms;
// A reader starts to drop its pages this long after it sent that poll.
inline constexpr Duration kReaderPageTimeout = kReaderLeaseDuration - 450ms;
// The leader answers a waiting poll at its next heartbeat, which is due within this time.
inline constexpr Duration kReaderPollDuration = 300ms;
// The leader ends a session that has been silent for this long, or that has kept a change waiting
// for space for this long. That change then still completes within the failover bound.
inline constexpr Duration kReaderSessionTimeout = 8s;

inline constexpr std::size_t kMaxReaderSessionCount = 4000;
inline constexpr std::size_t kMaxTokenSessionCount = 3000;
inline constexpr std::size_t kMaxPollRegistrationCount = 2048;
inline constexpr std::size_t kMaxListedHoldCount = 16384;
// A leader's table has a random id with this bit set. Lower ids name no leader's table.
inline constexpr std::uint64_t kMinSessionTableId = 2;

// Consecutive stream ids. It is empty by default.
struct StreamInterval {
  [[nodiscard]] bool contains(std::uint64_t stream_id) const {
    return stream_id >= first_id && stream_id <= last_id;
  }
  void add_stream(std::uint64_t stream_id) {
    *this = {std::min(first_id, stream_id), std::max(last_id, stream_id)};
  }
  bool operator==(const StreamInterval&) const = default;

  std::uint64_t first_id = UINT64_MAX;
  std::uint64_t last_id = 0;
};

// What the log says about one session. It is the body of a kReaderSession entry, which replaces the
// record with the same reader_id.
struct SessionRecord {
  static constexpr std::uint64_t kHasEnded = 1;  // The entry removes the record.
  // The reader's lease has expired, so a new leader delays no acknowledgement for it.
  static constexpr std::uint64_t kIsSuspended = 2;
  static constexpr std::uint64_t kHasReadOnlyToken = 4;
  // The record is that of a read lease (wire/read_lease.h), and reader_id is its holder_id.
  static constexpr std::uint64_t kIsReadLease = 8;

  std::uint64_t reader_id = 0;
  std::uint64_t flags = 0;
  // For at least this long, no leader had received a poll when the entry was appended. A new leader
  // continues the lease and the timeout from there, so restarts do not renew a dead reader.
  Duration silence_duration{};
  StreamInterval leased_streams;  // Of a read lease. It includes every stream that it has covered.

  [[nodiscard]] bool has_flag(std::uint64_t flag) const { return (flags & flag) != 0; }
  bool operator==(const SessionRecord&) const = default;
};

// A point in what a leader has told a reader.
struct ReaderPosition {
  LogIndex write_index = 0;
  // Changes whenever a writer needs to know which orphans the readers hold at present.
  std::uint64_t hold_round = 0;

  bool operator==(const ReaderPosition&) const = default;
};

// Replaces what the leader knows about a session's use of one inode.
struct InodeRegistration {
  // The reader's kernel uses the file's pages and size without a request.
  static constexpr std::uint64_t kIsOpen = 1;
  // The reader's kernel uses the directory's name and parent without a request.
  static constexpr std::uint64_t kIsDirectory = 2;
  // The inode has no name, and the reader's kernel still refers to it.
  static constexpr std::uint64_t kIsHeldOrphan = 4;

  std::uint64_t inode_id = 0;
  std::uint64_t flags = 0;  // 0 ends the registration.
};

// Followed by the InodeRegistrations that have changed since the last answered poll. A reader sends
// no further poll until one that has any is answered, or has failed.
struct SessionPoll {
  static constexpr std::uint64_t kStartsSession = 1;  // No poll of reader_id has been answered.
  static constexpr std::uint64_t kEndsSession = 2;
  static constexpr std::uint64_t kRenewsLease = 4;
  // The leader keeps the poll until a writer waits for the reader, or until its next heartbeat.
  static constexpr std::uint64_t kMayWait = 8;
  static constexpr std::uint64_t kHasMoreRegistrations = 16;  // The next poll continues them.

  std::uint64_t reader_id = 0;  // Random.
  // Of the table that has the earlier registrations. A leader with another table only answers with
  // its id, and the reader then sends all registrations again.
  std::uint64_t table_id = 0;
  std::uint64_t sequence = 0;
  std::uint64_t flags = 0;
  ReaderPosition known_position;  // From the last answer.
  // The reader has registered each orphan that it holds as of this position.
  ReaderPosition applied_position;
  // The reader's kernel has no state of a registered inode from before this write.
  LogIndex current_index = 0;

  [[nodiscard]] bool has_flag(std::uint64_t flag) const { return (flags & flag) != 0; }
};

struct SessionPollResult {
  enum class State : std::uint64_t {
    kLive = 0,
    kEnded = 1,    // The reader needs a new reader_id.
    kRefused = 2,  // The volume has too many sessions.
  };

  std::uint64_t table_id = 0;
  State state = State::kLive;
  // While the lease lasts, every later change to a registered inode waits for the reader.
  ReaderPosition position;
};

// Asks whether any reader can use a state of an inode from before a write.
struct ReaderQuery {
  std::uint64_t stream_id = 0;
  LogIndex write_index = 0;
  LogIndex min_creation_index = 0;  // The inode did not exist at this index.
};

// Asks which orphans the readers hold, of those that were unlinked up to write_index.
struct HoldQuery {
  LogIndex write_index = 0;
  std::uint64_t first_inode_id = 0;
  // 1 if a change waits for space. The leader then starts a hold round, and waits for the readers.
  std::uint64_t is_urgent = 0;
};

// In ascending order of precedence.
enum class HoldKind : std::uint64_t {
  kRevocable = 0,  // The reader may be dead, so the orphan must not cause ENOSPC.
  kToken = 1,      // The reader has a read-only token.
  kPinned = 2,
};

struct InodeHold {
  std::uint64_t inode_id = 0;
  HoldKind kind = HoldKind::kRevocable;
};

// Followed by InodeHolds in ascending order. If they number kMaxListedHoldCount, more can follow.
struct HoldListHeader {
  // Each session with a hold has reported it after the query arrived.
  static constexpr std::uint64_t kIsConfirmed = 1;
  // A session has timed out recently. Its reader may hold any orphan, and may still return.
  static constexpr std::uint64_t kHasUnknownHolds = 2;
  // Release 0.4.0 uses the flag 4.

  // The list has every hold on an orphan that was unlinked up to this index. It is 0 while a
  // session has not reported to this leader.
  LogIndex passed_index = 0;
  std::uint64_t flags = 0;
};

static_assert(Record<SessionRecord> && Record<SessionPoll> && Record<SessionPollResult> &&
              Record<InodeRegistration> && Record<ReaderQuery> && Record<HoldQuery> &&
              Record<InodeHold> && Record<HoldListHeader>);

// Returns nothing unless `bytes` are at most `max_count` whole records.
template <Record T>
std::optional<std::vector<T>> decode_records(Bytes bytes, std::size_t max_count) {
  if (bytes.size() % sizeof(T) != 0 || bytes.size() / sizeof(T) > max_count) {
    return std::nullopt;
  }
  std::vector<T> records;
  records.reserve(bytes.size() / sizeof(T));
  while (const auto record = consume_record<T>(bytes)) {
    records.push_back(*record);
  }
  return records;
}

}  // namespace ramvol
