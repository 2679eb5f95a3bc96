// Timeouts and limits of the control plane. The defaults are the product; tests vary the fields,
// and not the constants. No promise about safety depends on any of them but the two of the
// lease. control/limits.h has the
// limits on input.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace ramvol {

struct ControlTuning {
  Duration scan_interval = 200ms;    // A node compares its replicas with its last report.
  Duration heartbeat_interval = 1s;  // From a node to the root leader.
  Duration suspect_timeout = 3s;     // Of silence in either direction of a session.
  Duration dead_timeout = 20s;       // Of silence, before a node's replicas are rebuilt.
  // A new volume is placed elsewhere if one of its nodes reports its replica this much later than
  // another.
  Duration create_timeout = 500ms;
  Duration slow_node_duration = 10s;  // For which placements then prefer other nodes.

  // A node that has lost its session is suspect after this, which covers a daemon restart.
  Duration reconnect_timeout = 250ms;
  Duration first_session_timeout = 1s;  // The same, from a new leader's first invitation.
  Duration placement_backoff = 1s;      // A node that has failed to create a replica gets none.
  // A node delays its answer to a repeated probe until it leads the root group, or for this long.
  // Otherwise the clients that wait for an election would saturate its candidates by polling.
  Duration max_probe_delay = 500ms;
  std::uint32_t max_delayed_probe_count = 16384;  // One for each connection that a node accepts.

  // A new root leader connects to the nodes, and pulls their inventories, at its own rate. These
  // bound its work in one iteration of the event loop to about 10 ms, and the inventories in flight
  // to 256 KiB (journal/design/root-failover.md).
  std::uint32_t max_active_invitations = 32;
  std::uint32_t max_active_inventory_pages = 16;
  std::uint32_t inventory_page_replicas = 64;
  Duration paced_step_timeout = 500ms;  // Then a silent node no longer counts against those limits.
  // A node without a session waits for an invitation for half to all of this per node of the
  // cluster, before it searches for the leader. The limit keeps that within dead_timeout.
  Duration invitation_wait_per_node = 16ms;
  Duration max_invitation_wait = 12s;

  // The record of a deleted volume answers the retries of its creation for this long, and a later
  // retry gets kUnknownOutcome. The count bounds those records to about 6 MiB, and covers that time
  // at 2,000 jobs per second, or a whole burst of 40,000.
  Duration deleted_record_retention = 30s;
  std::uint32_t max_deleted_record_count = 65536;

  // The root leader counts as busy at this rate of answers. See LoadMeter.
  std::uint32_t busy_answers_per_second = 256;
  // The sessions with a busy leader take relays in a cluster of at least this many nodes.
  std::uint32_t min_relayed_node_count = 32;
  // Each costs the leader one packet for each batch, and itself one for each envelope. A large
  // cluster has more. See get_relay_count().
  std::size_t relay_count = 4;
  // The root aborts a sealed output that its job has not published within this time.
  Duration publication_timeout = 30s;

  std::uint32_t cell_size = 33;            // Unless `cluster init` has set one.
  std::uint32_t max_copies_per_node = 16;  // Rebuilds that have one node as their target.
  // Applies while more than 2 nodes, and more than a tenth of all nodes, are silent.
  double mass_silence_rebuilds_per_second = 10;

  [[nodiscard]] constexpr std::size_t get_relay_count(std::size_t node_count) const {
    return std::max(relay_count, std::min(node_count / kNodesPerRelay, kMaxRelayCount));
  }

  [[nodiscard]] constexpr Duration get_invitation_wait(std::size_t node_count) const {
    return std::min(invitation_wait_per_node * static_cast<std::int64_t>(node_count),
                    max_invitation_wait);
  }

  // The search for the root leader

  // Of a probe, with its handshake. A busy node answers within it.
  static constexpr Duration kProbeTimeout = 2s;
  // A search waits this long for a daemon whose machine has accepted the connection: as long as
  // that daemon keeps a handshake. If clients gave up sooner, a backlog would waste every
  // handshake.
  static constexpr Duration kMaxHandshakeWait = 5s;
  // The next candidate is probed as well if one has not accepted the connection after the first
  // delay, or has not answered after both. That covers a handshake at a round trip of 50 ms.
  static constexpr Duration kConnectHedgeDelay = 100ms;
  static constexpr Duration kAnswerHedgeDelay = 300ms;
  // Of a leader's silence, before it is also probed through a node. Covers one lost packet.
  static constexpr Duration kProxyDelay = 500ms;
  // Between rounds. The first ones cover a daemon restart, and only a job waits for a client.
  static constexpr Duration kMinSearchBackoff = 4ms;
  static constexpr Duration kMaxClientBackoff = 100ms;
  static constexpr Duration kMaxNodeBackoff = 1s;
  // Added to a node's backoff, so that a fleet sends each voter at most 200 probes per second.
  static constexpr Duration kSearchSpreadPerNode = 10ms;
  // Nodes outside the root group can add only a newer view, and each costs a handshake.
  static constexpr std::size_t kOtherNodesPerRound = 3;
  static constexpr Duration kOtherNodeInterval = 1s;
  // Anchors that are just starting refuse connections.
  static constexpr Duration kRefusalTimeout = 1s;
  // Long enough to learn of newer root members, and shorter than a volume operation's timeout.
  static constexpr Duration kLossTimeout = 4s;

  // Clients

  // A leader that has been silent for this long is probed before it gets a request that changes
  // something. If it is paused, the request then fails as kNoQuorum instead of kUnknownOutcome.
  static constexpr Duration kLeaderConfirmationTimeout = 500ms;
  // The resolution of that timeout.
  static constexpr Duration kProgressInterval = 100ms;
  // Long-lived clients must cost the leader no connection. The count limits a survey of all nodes.
  static constexpr Duration kIdleConnectionTimeout = 5s;
  static constexpr std::size_t kMaxIdleConnectionCount = 32;
  // Before a connection with several calls is replaced: half of a client's timeout.
  static constexpr Duration kMaxSharedSilence = 4s;
  // `cluster init` and `cluster recover-root` probe up to 2,000 nodes, which may still be starting.
  static constexpr std::size_t kMaxParallelProbeCount = 64;
  static constexpr Duration kBootstrapRetryDelay = 20ms;
  static constexpr Duration kRecoverySurveyTimeout = 1s;

  // Gateways (docs/design/gateway.md)

  // The starts, and the ends, of one tenant that a gateway may have open at the leader. So a job
  // needs no round trip for credit, and a burst on 1,000 nodes puts 4,000 into the leader's queue.
  static constexpr std::size_t kMinGatewayCredit = 4;
  // The leader may lower that of the starts to this, since attempts expire in a long queue.
  static constexpr std::size_t kMinGrantedCredit = 2;
  static constexpr std::size_t kGatewayLookupCredit = 32;
  // If more tenants have requests of one class at a gateway, this many of them have one open each.
  static constexpr std::size_t kMaxGatewayTenantCount = 16;
  // Then a waiting attempt goes back to its client, long before its deadline.
  static constexpr Duration kMaxGatewayWait = 2s;
  // A gateway holds a client's first probe for less than kAnswerHedgeDelay.
  static constexpr Duration kMaxFirstProbeDelay = 250ms;
  // A gateway whose clients are waiting searches for the leader after the first time without a
  // session, or after the second without an answer, which exceeds kNoticeInterval.
  static constexpr Duration kGatewayInvitationWait = 50ms;
  static constexpr Duration kGatewaySilenceTimeout = 700ms;
  // Replaces the latter while the leader is saturated, and so may only answer heartbeats.
  static constexpr Duration kSaturatedSilenceTimeout = 2s;
  // For which that search then has the short backoff of a client.
  static constexpr Duration kExpeditedSearchDuration = 1s;
  // A client tries other nodes once an available gateway has waited for this long without a search.
  static constexpr Duration kMaxGatewaySearchWait = 4s;
  // Between the other gateways that a client then tries, while its own still answers.
  static constexpr Duration kMinAlternativeBackoff = 250ms;
  static constexpr Duration kMaxAlternativeBackoff = 2s;
  static constexpr std::size_t kPeerSampleVolumeCount = 4;  // For GatewaySearch.peer_addresses.
  // For which a node takes the leader as busy. It covers the time until the next heartbeat's
  // answer.
  static constexpr Duration kLeaderStatusLifetime = 1500ms;

  // Relays (docs/design/gateway.md)

  // At 2,000 jobs per second on 800 nodes, the nodes of one relay send and receive 7,000 envelopes
  // per second. The maximum leaves candidates in a view's sample for the relays that fail.
  static constexpr std::size_t kNodesPerRelay = 64;
  static constexpr std::size_t kMaxRelayCount = 12;
  // Between the batches of all relays together, so that more relays cost the leader no more input.
  static constexpr Duration kRelayBatchInterval = 500us;
  // A larger envelope would delay those of the other nodes.
  static constexpr std::size_t kMaxRelayedEnvelopeBytes = 8192;
  // The leader's deadlines are late by up to the resolution. The timeout leaves 100 ms for the
  // round trip, and repeats a creation before create_timeout.
  static constexpr Duration kRelayAcknowledgementDelay = 100ms;
  static constexpr Duration kRelayDeadlineResolution = 50ms;
  static constexpr Duration kRelayTimeout = 250ms;
  // Replaces it while the leader is saturated, since without its relays that would have less time
  // still. It is half of suspect_timeout.
  static constexpr Duration kSaturatedRelayTimeout = 1500ms;
  // A node's backoff grows by this with each failed relay, until one works for kStableRelayTime.
  static constexpr Duration kRelayBackoff = 1s;
  static constexpr Duration kMaxRelayBackoff = 16s;
  static constexpr Duration kStableRelayTime = 30s;

  // The leader's event loop (journal/design/root-overload.md)

  // A busy leader reads its sessions in batches, whose changes share a log entry. The interval
  // grows with its rate of answers, and is longest from kFullLoadAnswersPerSecond on.
  static constexpr Duration kMinBusyInputInterval = 3ms;
  static constexpr Duration kMaxBusyInputInterval = 10ms;
  static constexpr std::uint32_t kFullLoadAnswersPerSecond = 3000;
  static constexpr int kInputIntervalsPerEntry = 3;  // At most, while the leader has no pause.
  // From this size on, placements avoid a busy leader's node, which is under 1% of the cluster.
  static constexpr std::size_t kMinLargeClusterNodeCount = 128;
  // These bound the commands, reports and log entries that are on their way. The minimum suits a
  // slow link, and the maximum 10,000 requests per second at a round trip of 50 ms.
  static constexpr std::size_t kMinVolumeRequestWindow = 128;
  static constexpr std::size_t kMaxActiveVolumeRequests = 4096;
  // The window grows while requests take less than this, and the leader reads all its input. A
  // creation takes 0.4 s at that round trip.
  static constexpr Duration kTargetRequestTime = 750ms;
  static constexpr std::size_t kMaxActiveListings = 2;
  // While another tenant has made a request within the first time, a tenant has a maximum rate of
  // requests, on average over the second time. Turns alone would leave every event loop busy with a
  // flood, which made the jobs of other tenants start 4 times later
  // (journal/design/tenant-fairness.md). The nodes bound that rate in a small cluster, and the
  // leader in a large one.
  static constexpr std::size_t kTenantRequestsPerNodeSecond = 24;
  static constexpr std::size_t kMinTenantRequestsPerSecond = 2000;
  static constexpr std::size_t kMaxTenantRequestsPerSecond = 6000;
  static constexpr Duration kTenantContentionTime = 10min;
  static constexpr Duration kTenantBurstTime = 8ms;
  // A queue refuses the requests of a tenant's tokens beyond this many, which bounds its memory.
  static constexpr std::size_t kMaxWaitingRequestsPerTenant = 4096;
  // Then a request no longer counts as active, if it is a creation that waits for nodes, or if it
  // has taken this many times as long as another one. Requests differ by up to 5 in their rounds.
  static constexpr Duration kMinBlockedRequestTime = 1s;
  static constexpr int kMinBlockedRequestRatio = 8;
  // Of queue notices. Shorter than kLeaderConfirmationTimeout.
  static constexpr Duration kNoticeInterval = 400ms;
  // A leader that has answered nothing for this long sends none, so that its clients time out.
  static constexpr Duration kMaxAnswerInterval = 4s;
  // A client that has no connection for those notices hears of the overload from other nodes. That
  // extends its calls by at most the first time, and keeps a silent connection for the second.
  static constexpr Duration kMaxOverloadWait = 60s;
  static constexpr Duration kMaxOverloadSilence = 15s;
  // Of each kind of work in one poll. Then the other kinds and the event loop get their turn.
  static constexpr Duration kTimeSlice = 2ms;
  // A new leader's load of the records gets more, because every job waits for it.
  static constexpr Duration kLoadTimeSlice = 20ms;
  // Each of these takes about 1 ms.
  static constexpr std::size_t kPagesPerLoadStep = 16;
  static constexpr std::size_t kMaxVolumesPerStep = 512;
  static constexpr std::size_t kMaxPlansPerStep = 64;
  static constexpr std::size_t kMaxCandidatesPerStep = 16;
  static constexpr int kMaxExpiriesPerStep = 128;
  static constexpr std::size_t kMaxEvictedVolumesPerStep = 512;
  static constexpr int kMaxPageVolumeCount = 200;
  // Uses of a cache that are closer together than this share one change of its record.
  static constexpr Duration kCacheUseResolution = 100ms;

  // Volumes and nodes

  // A creation without enough nodes fails after this, or this margin before its client's timeout.
  static constexpr Duration kMaxCreationTime = 6s;
  static constexpr Duration kResponseMargin = 500ms;
  // It may take this much longer while its nodes are up, as on a full link.
  static constexpr Duration kMaxSlowCreationTime = 30s;
  // For which the publication of a cache waits for that of its job's output. Its job can no longer
  // cancel it meanwhile, and afterwards decides again.
  static constexpr Duration kMaxPrecedingOutputWait = 1s;
  // Two elections and a report. Then a group whose voters are reachable is unavailable.
  static constexpr Duration kElectionGracePeriod = 4s;
  // Between the repetitions of a command to a group's leader, which may ignore it.
  static constexpr Duration kRevisitInterval = 250ms;
  // An answer then describes a silent node as it was last seen.
  static constexpr Duration kRefreshTimeout = 300ms;
  // Rebuilds are planned in batches, and again later while a target is busy or no node has space.
  static constexpr Duration kRebuildStepInterval = 10ms;
  static constexpr Duration kWaitRetryInterval = 100ms;
  static constexpr Duration kBlockedRetryInterval = 1s;
  // A replacement anchor usually follows its predecessor within this time.
  static constexpr Duration kRootShrinkDelay = 3s;
  // Allows the rate of an upgrade of 1,000 nodes in a minute.
  static constexpr Duration kUpgradeStepInterval = 25ms;
  // For which a new binary serves on one node before any other gets it.
  static constexpr Duration kFirstNodeTrialTime = 1s;
  // The anchor keeps the previous binary for 10 s of a daemon's service.
  static constexpr Duration kRollbackPeriod = 13s;
  // The nodes that a view names, through which to find a recovered root.
  static constexpr std::size_t kAddressSampleSize = 16;
  // The nodes outside the root group that store the tombstones of one silent node.
  static constexpr std::size_t kTombstoneCopyCount = 8;
  static constexpr Duration kTombstoneInterval = 500ms;
  // Both for one node's record. The bytes hold about 1,500 deletions.
  static constexpr std::size_t kMaxTombstoneBytes = 4000;
  static constexpr int kMaxRecentDeletionCount = 32;

  // The root's lease on its names (docs/design/root-recovery.md). Grants are up to two heartbeats
  // old, and a successor's knowledge of the lease another one. The rest covers two elections.
  static constexpr Duration kNameLeaseDuration = 6s;
  // For which a recovered root serves nothing. It allows for clock rates that differ by a quarter.
  static constexpr Duration kNameLeaseWait = kNameLeaseDuration * 5 / 4;

  // The node agent

  // A replica without a settled leader is scanned this often, for up to one scan_interval.
  static constexpr Duration kWatchDuration = 200ms;
  static constexpr Duration kWatchInterval = 5ms;
  // A search that is shorter than half of this, as in a failover, is not logged.
  static constexpr Duration kWarningInterval = 6s;
  // For the repair of a corrupt page of the root volume.
  static constexpr Duration kLoadRetryDelay = 200ms;
};

}  // namespace ramvol
