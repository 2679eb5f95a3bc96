// The frames that replicas exchange. Each body starts with the struct that is named after its
// FrameType.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "wire/batch.h"
#include "wire/configuration.h"
#include "wire/entry.h"
#include "wire/frame_type.h"

namespace ramvol {

// Names both ends of a data connection. If `receiver` is not its own incarnation, the accepting
// daemon answers with a Hello and ignores everything else on the connection. It is followed by
// FlowOptions, or in the probe of a path by padding or nothing. The answer repeats either.
struct Hello {
  enum class Role : std::uint32_t { kClient = 0, kPeer = 1, kPeerControl = 2 };

  std::uint32_t wire_version = kWireVersion;  // The highest that the sender supports.
  Role role = Role::kClient;
  Incarnation sender;  // None for a client.
  Incarnation receiver;
};

// Follows the Hello of a path's probe. It exceeds a jumbo frame, so that a path which drops
// full-size packets fails the probe.
inline constexpr std::size_t kProbePaddingBytes = 9216;

// The comments name the body of a RaftMessage of that type, if it has one.
enum class RaftMessageType : std::uint16_t {
  kPreVoteRequest = 1,  // VoteRequest. `term` is the proposed term.
  kPreVoteResponse = 2,
  kVoteRequest = 3,   // VoteRequest.
  kVoteResponse = 4,  // RenewalMessage: the voter's latest.
  // Append. Followed by AppendedEntries (kHasEntry), or by a Member (kHasCopySource) and optionally
  // the leader's Address, and that of the proxy through which it reaches the receiver.
  kAppend = 5,
  // CopyReport if kIsCopying, AppendRejection if kIsRejected, and otherwise AppendMatch.
  kAppendResponse = 6,
  kReadIndexRequest = 7,
  kReadIndexResponse = 8,  // ReadIndex.
  kTimeoutNow = 9,
  // Release 0.1.0 has used 10 and 11.
  kRelayRequest = 12,  // RelayRequest. Followed by a RelayTarget.
  kRelayRefusal = 13,
  // These two need kRenewalRoundFeatureLevel. A request with kIsIdle gets no response.
  kRenewal = 14,          // RenewalMessage.
  kRenewalResponse = 15,  // RenewalMessage: the follower's latest.
  // Append, of a committed entry, followed by the Configuration at that entry. It needs
  // kCopyLogFeatureLevel, and is answered like an append.
  kStartCopyLog = 16,
  // These three need kDormantGroupFeatureLevel. See docs/design/dormant-groups.md.
  kStartDormancy = 17,  // From the leader, which sends no further heartbeat.
  kEndDormancy = 18,    // To all members.
  kNodeHeartbeat = 19,  // For all dormant groups of two nodes. It has no other field.
};

struct VoteRequest {
  LogIndex last_index = 0;
  RaftTerm last_term{};
  std::array<std::uint64_t, 2> reserved{};
};

struct Append {
  LogIndex previous_index = 0;  // Of the entry before the first one.
  RaftTerm previous_term{};
  LogIndex commit_index = 0;
  LogIndex base_index = 0;  // The start of the leader's log.
};

// The three responses to an append. Each has the follower's copy floor, and its node's
// NodeDelay::upper_quartile, which release 0.4.0 ignores and sends as zero.
struct AppendMatch {
  LogIndex match_index = 0;
  Duration node_delay{};
  LogIndex floor_index = 0;
  std::uint64_t padding = 0;
};

struct AppendRejection {
  LogIndex probe_index = 0;  // The next entry to compare.
  Duration node_delay{};
  LogIndex floor_index = 0;
  LogIndex rejected_index = 0;
};

struct CopyReport {
  std::uint64_t reserved = 0;
  Duration node_delay{};
  LogIndex floor_index = 0;
  LogIndex pass_base_index = 0;  // Of the running pass.
};

struct ReadIndex {
  std::array<std::uint64_t, 2> reserved{};
  LogIndex read_index = 0;
  std::uint64_t padding = 0;
};

// Asks a follower to send its entries to another.
struct RelayRequest {
  LogIndex last_index = 0;
  std::array<std::uint64_t, 3> reserved{};
};

struct RaftMessage {
  static constexpr std::uint16_t kIsRejected = 1 << 0;
  static constexpr std::uint16_t kIsTransfer = 1 << 1;  // A vote request that the leader asked for.
  // In an append response, where kIsTransfer has no meaning: the entries are in a copy log.
  static constexpr std::uint16_t kHasCopyLog = kIsTransfer;
  static constexpr std::uint16_t kHasEntry = 1 << 2;
  static constexpr std::uint16_t kHasCopySource = 1 << 3;  // Start copy passes on a mismatch.
  static constexpr std::uint16_t kHasQuorum = 1 << 4;      // The leader receives from a majority.
  static constexpr std::uint16_t kIsCopying = 1 << 5;
  static constexpr std::uint16_t kIsComplete = 1 << 6;   // In an append or its response.
  static constexpr std::uint16_t kCannotStore = 1 << 7;  // No free page, or a bad payload checksum.

  // A heartbeat, or an entry in its place, that waits for nothing. It is answered with the
  // follower's own heartbeats, which halves the packets of an idle fleet.
  static constexpr std::uint16_t kIsIdle = 1 << 8;
  static constexpr std::uint16_t kIsRelayed = 1 << 9;  // An append that a follower has passed on.
  // The leader's link drops packets, so its follower waits longer for the next heartbeat.
  static constexpr std::uint16_t kIsLossy = 1 << 10;
  // These three are in append responses. See the methods of RaftState with the same names.
  static constexpr std::uint16_t kHasUnrenewedReader = 1 << 11;
  static constexpr std::uint16_t kHasTimeGap = 1 << 12;
  static constexpr std::uint16_t kHasTtlLeft = 1 << 13;
  // In an append: a quorum had no time gap within an election timeout before group_time.
  static constexpr std::uint16_t kRefutesTimeGap = kHasTimeGap;
  // In an append response: the leader's daemon keeps restarting.
  static constexpr std::uint16_t kHasSeenCrashLoop = 1 << 14;
  static constexpr std::uint16_t kIsResignation = 1 << 15;  // A kTimeoutNow of a stalled leader.

  VolumeId volume_id{};
  ReplicaId sender_id{};
  ReplicaId receiver_id{};
  RaftTerm term{};
  GroupTime group_time{};
  std::array<std::uint64_t, 4> body{};  // See RaftMessageType.
  std::uint64_t read_round = 0;         // Echoed in the response. See ReadRounds.
  std::uint32_t copied_page_count = 0;  // In an append response: the follower's running total.
  RaftMessageType type{};
  std::uint16_t flags = 0;

  [[nodiscard]] bool has_flag(std::uint16_t flag) const { return (flags & flag) != 0; }

  template <Record Body>
  [[nodiscard]] Body get_body() const {
    return std::bit_cast<Body>(body);
  }
  void set_body(const Record auto& value) { body = std::bit_cast<decltype(body)>(value); }
};

inline LogIndex get_floor_index(const RaftMessage& append_response) {
  static_assert(offsetof(AppendMatch, floor_index) == offsetof(AppendRejection, floor_index) &&
                offsetof(AppendMatch, floor_index) == offsetof(CopyReport, floor_index));
  return append_response.get_body<AppendMatch>().floor_index;
}

inline Duration get_node_delay(const RaftMessage& append_response) {
  static_assert(offsetof(AppendMatch, node_delay) == offsetof(AppendRejection, node_delay) &&
                offsetof(AppendMatch, node_delay) == offsetof(CopyReport, node_delay));
  return append_response.get_body<AppendMatch>().node_delay;
}

// One of the consecutive entries of an append. Followed by its body. The frame's payload is that of
// all entries.
struct AppendedEntry {
  EntryHeader header;
  Duration age{};  // On the sender's unadjusted clock.
  std::uint32_t body_bytes = 0;
  std::uint32_t payload_bytes = 0;
};

struct RelayTarget {
  Member member;
  RaftMessage append;  // The leader's message for the first entry.
};

// Asks for the next chunk of a copy pass. The source keeps no state between chunks.
struct CopyRequest {
  VolumeId volume_id{};
  ReplicaId source_id{};
  std::uint32_t is_urgent = 0;                // Not a learner's first pass, so it is not paced.
  std::uint32_t max_page_count = UINT32_MAX;  // The source applies its own limit too.
  // The max_page_count of a pending request from first_key, or 0. The chunk follows that one's.
  std::uint32_t skipped_page_count = 0;
  std::uint64_t request_id = 0;
  LogIndex base_index = 0;   // Pages that were last written at or before it are not sent.
  LogIndex floor_index = 0;  // A source that has applied less refuses.
  PageKey first_key;
};

// Consecutive pages that the source stores.
struct PageRun {
  PageKey first_key;
  std::uint64_t page_count = 0;
};

// One page of the payload.
struct PageVersion {
  PageKey key;
  LogIndex write_index = 0;
  std::uint32_t checksum = 0;
  std::uint32_t reserved = 0;
};

// Describes the keys from first_key up to end_key. Unless refused, it is followed by a Snapshot,
// from kGroupFeatureLevel on by an ExtendedVolumeState, and then by the PageRuns, the
// PageVersions and any SessionRecords. A key outside every run is absent.
struct CopyResponse {
  // In is_refused: the chunk follows, but has pages that fail their checksums. Only a voter and a
  // salvage take it.
  static constexpr std::uint16_t kHasCorruptPages = 2;

  VolumeId volume_id{};
  std::uint64_t request_id = 0;
  RaftTerm term{};
  GroupTime group_time{};
  PageKey first_key;
  PageKey end_key;
  std::uint32_t run_count = 0;
  std::uint16_t page_count = 0;
  std::uint16_t is_refused = 0;
};

// As a request, asks for one version of one page. As a response, carries it as the payload.
struct RepairMessage {
  VolumeId volume_id{};
  PageVersion version;
};

static_assert(Record<Hello> && Record<RaftMessage> && Record<CopyRequest> && Record<PageRun> &&
              Record<CopyResponse> && Record<RepairMessage>);

}  // namespace ramvol
