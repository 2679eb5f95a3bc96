// The frames between a client and a replica.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace ramvol {

enum class RequestType : std::uint8_t {
  // Asks whether the replica leads. Any replica answers. Argument: the Duration for which the
  // client's oldest read or write has waited, or 0.
  kProbe = 0,
  // Followed by the Extents. Argument: with kIsConditional, the "unchanged since" index. The
  // response has one CRC32C for each piece, and the data as its payload.
  kRead = 1,
  kWrite = 2,  // Followed by the batch. Argument: the sequence number, from 1.
  // Followed by the holder's name. Argument: the id of the replica that should lead, or 0. A kBusy
  // response has the current holder's name.
  kGrant = 3,
  kRenew = 4,  // Argument: the client's estimate of the group time.
  kRelease = 5,
  kRenewReader = 6,
  kSeal = 7,
  kVerify = 8,
  kGetVerifyReport = 9,  // Argument: the index of the kVerify entry. Response: a VerifyReport.
  // Followed by a PageKey. Argument: kSalvageKeepsLayers. Response: the copy chunk from that key.
  kSalvage = 10,
  // Requests 11, 12 and 14 are from before kReaderSessionFeatureLevel. See
  // ReaderService::answer_obsolete_request().
  kWatch = 11,
  kReportFiles = 12,
  // Followed by a ReaderQuery. The response has kIsUnchanged if a reader is still not current.
  kAwaitReaders = 13,
  kListRegisteredStreams = 14,
  kPollSession = 15,  // Followed by a SessionPoll. Response: a SessionPollResult.
  kListHolds = 16,    // Followed by a HoldQuery. Response: a HoldListHeader.
  // Followed by a LeasePoll. Response: a LeaseNotice. It needs kReadLeaseFeatureLevel.
  kPollLease = 17,
  kSealByHolder = 20,  // Argument: 1 to empty the list of layers.
  kRetireByHolder = 21,
  // Like a kRead of a sealed volume, but for the node cache of the client's machine. ReplicaNodes
  // precede the Extents. After any verdict but kOk, the client asks a replica. A response whose
  // call_id is 0 is a progress notice.
  kCachedRead = 30,
  // Asks the node of the client's machine to renew a sealed volume. Followed by ReplicaNodes. Needs
  // kNodeRenewalFeatureLevel. See wire/node_renewal.h.
  kPollNodeRenewal = 31,
};

// Without it, a clone's replica sends no page: the copy would show zeros for the inherited ones.
inline constexpr std::uint64_t kSalvageKeepsLayers = 1;

// With Verdict::kBusy. The name of a holder is the only text of a replica that old clients show.
inline constexpr std::string_view kOldClientNotice =
    "(this ramvol is too old; upgrade it to 0.4.0 or later)";

// Echoed in the response.
struct CallTag {
  std::uint64_t channel_id = 0;
  std::uint64_t call_id = 0;
  std::uint64_t attempt = 0;

  bool operator==(const CallTag&) const = default;
};

struct ClientRequest {
  static constexpr std::uint8_t kDependsOnPrevious = 1;
  static constexpr std::uint8_t kIsReadWaiting = 1;  // On a probe: its argument is about a read.
  static constexpr std::uint8_t kIsConditional = 2;
  static constexpr std::uint8_t kIsSalvageGrant = 2;  // On a grant. See wire/salvage_marker.h.
  // On a read: the client also probes another voter, so the replica may answer without a
  // confirmation. Such a response has the flag of the same name.
  static constexpr std::uint8_t kIsWitnessed = 4;
  // With kIsConditional: only writes to the pages of the read count. An absent page is changed.
  static constexpr std::uint8_t kComparesPages = 8;
  // On a read: the replica sends a whole page with its stored checksum, and leaves the check to the
  // client. After a mismatch the client repeats the read without the flag, which starts a repair.
  static constexpr std::uint8_t kSkipsPageCheck = 16;
  // On an attach, whose route may come from a token that is older than a `volume update`.
  static constexpr std::uint8_t kAsksForParameters = 32;
  // On a read or probe of a layer: a complete replica that has applied the seal answers alone, also
  // after the volume's deletion, and any other with kNotLeader. attachment_id holds the LayerKey.
  static constexpr std::uint8_t kIsLayerRead = 64;
  static constexpr std::uint8_t kIsBulk = 128;  // On a read: its reply is of TrafficClass::kBulk.

  CallTag tag;
  VolumeId volume_id{};
  std::uint64_t configuration_version = 0;  // The newest that the client knows.
  // 0 for a read attachment. In a kGrant or kSeal: an id for DelayedCallFilter.
  WriterTerm writer_term{};
  AttachmentId attachment_id;
  std::uint64_t argument = 0;
  ReplicaId replica_id{};
  RequestType type = RequestType::kProbe;
  std::uint8_t flags = 0;
  std::uint16_t extent_count = 0;
};

enum class Verdict : std::uint8_t {
  kOk = 0,
  // These three say nothing about the outcome: the client sends the request again.
  kNotLeader = 1,
  kNoReplica = 2,
  kRetry = 3,
  // These come from committed state, after the duplicate check.
  kBusy = 4,
  kExpired = 5,
  kNoSpace = 6,
  kUnknownOutcome = 7,
  kSealed = 8,
  kRetired = 9,
  // These come from the request alone.
  kInvalid = 10,
  kDenied = 11,
};

// Followed by a Configuration if kHasConfiguration, VolumeParameters if kHasParameters, and then by
// what RequestType describes.
struct ClientResponse {
  static constexpr std::uint8_t kIsLeader = 1;
  static constexpr std::uint8_t kHasConfiguration = 2;
  static constexpr std::uint8_t kIsUnchanged = 4;
  static constexpr std::uint8_t kIsSealed = 8;
  static constexpr std::uint8_t kIsWitnessed = 16;
  static constexpr std::uint8_t kIsCongested = 32;  // Its requests wait for their turn on a link.
  static constexpr std::uint8_t kHasParameters = 64;
  static constexpr std::uint8_t kHasReaders = 128;  // The last renewal of a reader has not lapsed.

  // The values of reader_flags, in the response to a write.
  static constexpr std::uint16_t kHasRegistrations = 1;
  static constexpr std::uint16_t kHasRegisteredStream = 2;  // The batch may have changed one.
  static constexpr std::uint16_t kHasMissingReaders = 4;  // They have not reported to this leader.
  static constexpr std::uint16_t kHasSessions = 8;        // A reader may hold any orphan.

  CallTag tag;
  RaftTerm raft_term{};
  GroupTime group_time{};
  LogIndex log_index = 0;
  std::uint64_t used_bytes = 0;
  WriterTerm writer_term{};
  GroupTime expiry_time{};
  ReplicaId replica_id{};
  Verdict verdict = Verdict::kOk;
  std::uint8_t flags = 0;
  std::uint8_t reader_flags = 0;
  std::uint8_t feature_level = 0;  // VolumeState::feature_level at log_index.
  LogIndex last_log_index = 0;  // No committed entry that the replica has ever stored is after it.

  [[nodiscard]] bool has_flag(std::uint8_t flag) const { return (flags & flag) != 0; }
};

struct VerifyReport {
  enum class State : std::uint64_t {
    kRunning = 0,
    kComplete = 1,
    kMissed = 2,  // The replica passed the index by a copy, or has restarted since.
  };

  State state = State::kRunning;
  std::uint64_t digest = 0;
  std::uint64_t page_count = 0;
  std::uint64_t repaired_page_count = 0;
  std::uint64_t corrupt_page_count = 0;
};

static_assert(Record<ClientRequest> && Record<ClientResponse> && Record<VerifyReport>);

}  // namespace ramvol
