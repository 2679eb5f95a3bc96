// Read leases, with which a reader answers from its own copy. The leader commits no write before
// each holder has acknowledged the notice of it, or has lost its lease.
// docs/design/read-leases.md describes the protocol.
#pragma once

#include "ramvol/volume_io.h"
#include "wire/reader_session.h"

namespace ramvol {

// A lease lasts this long at the leader, from the arrival of the poll that has renewed it.
inline constexpr Duration kLeaderLeaseDuration = kReaderLeaseDuration;
// The holder uses it for this long after it has sent that poll. The difference covers clock rates,
// and the time in which a mount drops its pages.
inline constexpr Duration kHolderLeaseDuration = kReaderPageTimeout;
// How long a holder that has delayed writes repeatedly gets no lease on the whole volume.
inline constexpr Duration kLeaseRevocationDuration = 60s;

inline constexpr std::size_t kMaxLeaseCount = 4000;
inline constexpr std::size_t kMaxTokenLeaseCount = 3000;
// Each session and each lease has a SessionRecord.
inline constexpr std::size_t kMaxSessionRecordCount = kMaxReaderSessionCount + kMaxLeaseCount;
inline constexpr std::size_t kMaxLeasedStreamCount = 1024;
inline constexpr std::size_t kMaxNoticeChangeCount = 4096;
inline constexpr std::size_t kMaxNoticePayloadBytes = 1 * kMiB;

// Followed by the ids of the leased streams, unless it has kCoversVolume.
struct LeasePoll {
  static constexpr std::uint64_t kCoversVolume = 1;
  static constexpr std::uint64_t kEndsLease = 2;  // The holder never uses holder_id again.
  // The leader keeps the poll until a write waits for the holder, or until its next heartbeat.
  static constexpr std::uint64_t kMayWait = 4;

  std::uint64_t holder_id = 0;  // Random.
  std::uint64_t sequence = 0;
  std::uint64_t flags = 0;
  Time send_time{};  // On the holder's clock. The leader only returns it.
  // The holder has dropped what the entries up to this index of this leader's log outdate.
  RaftTerm raft_term{};
  LogIndex dropped_index = 0;
  StreamInterval followed_streams;  // The notice has the bytes that are written to them.

  [[nodiscard]] bool has_flag(std::uint64_t flag) const { return (flags & flag) != 0; }
};

// One operation of a write that may not be committed yet.
struct LeasedChange {
  LogIndex log_index = 0;
  Extent extent;
  std::uint32_t payload_bytes = 0;  // Of a write to a followed stream, or else 0.
  std::uint32_t is_discard = 0;
};

// The answer to a LeasePoll. It is followed by the LeasedChanges of the entries in (base_index,
// last_index], in log order, and by their bytes. If those are many, they are the frame's payload.
struct LeaseNotice {
  static constexpr std::uint64_t kGrantsLease = 1;  // From granted_send_time.
  // The changes do not fit into a notice, so none follows and any stream may change.
  static constexpr std::uint64_t kHasUnnamedChanges = 2;
  // The holder gets no lease with kCoversVolume for kLeaseRevocationDuration.
  static constexpr std::uint64_t kIsRevoked = 4;
  static constexpr std::uint64_t kIsRefused = 8;  // The volume has too many holders.
  // The holder's record has every stream of the poll, so later leaders wait for it too.
  static constexpr std::uint64_t kCoversStreams = 16;

  std::uint64_t flags = 0;
  Time granted_send_time{};  // LeasePoll::send_time of this poll or an earlier one.
  LogIndex base_index = 0;   // The entries from the poll's dropped_index to here are committed.
  LogIndex last_index = 0;   // The end of the leader's log.
  std::uint64_t change_count = 0;

  [[nodiscard]] bool has_flag(std::uint64_t flag) const { return (flags & flag) != 0; }
};

static_assert(Record<LeasePoll> && Record<LeasedChange> && Record<LeaseNotice>);

}  // namespace ramvol
