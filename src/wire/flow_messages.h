// The frames of flow control (link/flow_controller.h).
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace ramvol {

// Follows the Hello of a link, and the answer to it.
struct FlowOptions {
  std::uint16_t is_local = 0;    // The initiator is on the machine of the acceptor.
  std::uint16_t is_control = 0;  // The connection carries no payload.
};

// Of payloads. Control messages have none, and need no credit.
enum class TrafficClass : std::uint16_t {
  kNone = 0,
  kBulk = 1,            // Prefetched reads, and copies that no quorum needs.
  kForeground = 2,      // Writes to a leader, read replies and other copies.
  kFurtherReplica = 3,  // Entries that no commit waits for, since another follower is ahead.
  kFirstReplica = 4,    // The other entries, and all of the root group.
  kOverdue = 5,         // Entries that delay a commit by overdue_commit_time.
};
inline constexpr std::size_t kTrafficClassCount = 6;

// The counts are of payload bytes since the start of the connection.
struct FlowStatus {
  static constexpr std::uint16_t kIsPing = 1;  // Asks for a status with kIsPong.
  static constexpr std::uint16_t kIsPong = 2;
  static constexpr std::uint16_t kIsSaturated = 4;  // The link of this frame's sender is.
  // A leader on another node has just warned this frame's sender that its link drops packets.
  // Release 0.4.0 ignores the flag, so it needs no feature level.
  static constexpr std::uint16_t kHasLossyPeer = 8;

  std::uint64_t sent_bytes = 0;      // Before this frame.
  std::uint64_t received_bytes = 0;  // The sent_bytes of the latest status from the other end.
  std::uint64_t credit_limit = 0;    // For the other end's sent_bytes. It may decrease.
  TrafficClass backlog_class{};      // The highest that waits to be sent.
  std::uint16_t flags = 0;
  std::uint32_t reserved = 0;
};

static_assert(Record<FlowOptions> && Record<FlowStatus>);

}  // namespace ramvol
