# Failures of comparable systems, as tests

Before the consensus core was written we collected 35 public bug reports and incidents of other
replicated stores, and derived from each a situation that ramvol must survive. Random simulation reaches
most of them only rarely, so each has a named test. Unless a file is given, it is in
`tests/sim/scenarios` (`build/tests/sim_test --gtest_filter=NAME`). The data plane's scenarios also check
their whole history and their replicas at the end.

## Warm restart

| | What went wrong | Where | Test |
|---|---|---|---|
| 1 | Data was acknowledged before it had reached the memory that survives | slates | `WarmRestart.KeepsAnAcknowledgedWriteWhenAllDaemonsCrash`; for each interface, `tests/system/test_failover.py` |
| 2 | A crash separated the applied index from the data | etcd | `WarmRestartAtStores.*`: every store of a 20 KiB write, every 97th of a 1 MiB write, each with a second crash after the restart |
| 3 | Stored times counted from the process start; fixing that broke the layout | slates | `WarmRestart.DoesNotMoveTheExpiryOfAnAttachment`, `WarmRestart.LeavesASegmentWithAnUnknownLayoutUnchanged`; the rollback is in `tests/system/test_anchor.py` |
| 4 | A resumed leader did not count its own log | Openraft | `WarmRestart.CommitsUncommittedEntriesInTheSameTermWithoutANewWrite` |
| 5 | A vote was forgotten within its term | Redpanda | `WarmRestart.DoesNotVoteTwiceInOneTerm` |
| 6 | The retry of a committed write got a definite error | CockroachDB | `WarmRestart.NeverRefusesTheRetryOfACommittedWrite` |

## Loss of state

| | What went wrong | Where | Test |
|---|---|---|---|
| 7 | An empty node took its predecessor's identity and voted again | slates | `AnchorReplacement.IgnoresMessagesForThePreviousIncarnation`, `RootAnchorReplacement.*` |
| 8 | An empty replica helped to elect one that lacked committed entries | NATS | `AnchorReplacement.DoesNotElectAReplicaThatLacksACommittedWrite` |
| 9 | Clients believed an erased server's "no such entry" | BookKeeper | `MajorityLoss.IsReportedAsLostAndNeverAsZerosOrNotFound` |
| 10 | Recovered data was deleted as an orphan | NATS | `RootTest.JobsContinueWhileTheRootMajorityIsPaused`, `RootRecoveryTest.*` |

## Expiry and reads

| | What went wrong | Where | Test |
|---|---|---|---|
| 11 | A stalled former leader revoked live leases | etcd | `Fencing.KeepsALiveWriterAttachedThroughALongPauseOfTheLeader` |
| 12 | Elections restarted the leases | etcd | `Fencing.DoesNotExtendAnAttachmentAcrossLeaderChanges`, `Fencing.RefusesAWriteAfterTheLapseAlthoughNoSuccessorExists` |
| 13 | A lock did not exclude its former holder | etcd | `Fencing.RefusesAWriteAndARenewalThatArriveAfterTheSuccessor` |
| 14 | Old replies confirmed new reads on a deposed leader | etcd | `Reads.AreNotConfirmedByDelayedReplies`, `Reads.AreNotConfirmedByRepliesToThePreviousDaemon` |
| 15 | A new leader read at its outdated commit index | etcd | `FirstRead.*` |
| 16 | Follower reads were stale after a transfer | TiKV | `FollowerReads.SeeEveryAcknowledgedWriteDuringTransfers` |
| 17 | A restarted follower voted while a leader's lease depended on it | TiKV | `Reads.FailOnALeaderThatARestartedFollowerHelpedToDepose` |
| 18 | A late transfer message deposed a leader that still served reads | raft-rs | `Reads.FailOnALeaderThatADelayedTransferHasDeposed` |
| 19 | A paused machine's clock stood still | Cloud Hypervisor | `Reads.FailOnALeaderWhoseClockWasFrozen`, `Fencing.RefusesTheWriteThatAFrozenLeaderHadInItsSocket` |
| 20 | An unfenced replica completed the old writer's quorum | BookKeeper | `Fencing.NeverCompletesAWriteThatOnlyTheDeposedLeaderStored` |

ramvol has no leader lease, so 17 and 18 cannot fail in their original way. The tests stay, in case reads
ever get one.

## Elections

| | What went wrong | Where | Test |
|---|---|---|---|
| 21 | With pre-vote, two survivors could not elect either one | etcd | `Elections.SucceedWhenOneSurvivorHasTheHigherTermAndTheOtherTheLongerLog` |
| 22 | The only electable replica of an idle group never campaigned | TiKV | `Elections.SucceedInAnIdleGroupWhereOnlyOneFollowerCanWin` |
| 23 | A short outage activated all groups and caused an overload | CockroachDB | `ElectionStorm.*`, with the full 113 replicas per node but only 20 nodes |
| 24 | One group's term was applied to others | CockroachDB | `Elections.InOneGroupChangeNoTermOfAnother` |
| 25 | A node counted as alive while its group was not running | ScyllaDB | `Elections.ReplaceALeaderWhoseDaemonNeverStarts`, `Elections.ReplaceALeaderThatCrashesSoonAfterEveryStart`. The daemon has one event loop, so a blocked thread is the pause of 11 |
| 26 | A leader that heard nobody kept its followers from voting | Openraft | `Elections.ReplaceALeaderThatSendsButDoesNotReceive`, `Elections.ReplaceALeaderThatDoesNotReceiveAndKeepsRestarting` |
| 27 | Restarting a follower changed the leader | Redpanda | `RootUpgrade.RestartsEachDaemonOnceAtTheGivenRateWithoutAnElection`, on a small fleet |

## Membership and rebuild

| | What went wrong | Where | Test |
|---|---|---|---|
| 28 | A stale message recreated a removed voter | TiKV | `RootTest.DeletesARemovedReplicaWhenItsNodeReturns`. No Raft message creates a replica here, so the original cause cannot occur |
| 29 | The placement driver believed an old leader's report | TiKV | `RootRebuild.ConvergesWithDelayedControlMessagesAndRootFailovers` |
| 30 | A new leader changed the members before it had committed anything | Copycat | `Reconfiguration.WaitsForTheNoOpOfANewLeader` |
| 31 | A removed replica left before the others knew | CockroachDB | `ReplicaMove.SurvivesTheFailureOfEachParticipantAtEachStep`, `RootRebuild.ATransferSurvivesTheFailureOfEachParticipant` |
| 32 | A live voter was replaced instead of the dead one | slates | `RootTest.ReplacesOnlyTheDeadMemberWhileAnotherIsBrieflyUnreachable` |
| 33 | The log moved on during a copy, which then started again | CockroachDB | `Rebuild.ResumesAfterRestartsOfTheSourceAndTheTarget` |
| 34 | A stalled copy kept the log from being truncated | CockroachDB | `Rebuild.KeepsTheLogBoundedWhileTheLearnerIsPaused`, `RootTest.ReplacesALearnerThatItsLeaderCannotReach` |
| 35 | After a partition, all volumes looked for space at once | Amazon EBS | `RootRebuild.APartitionOfAFifthOfAFullFleetIsRateLimitedAndSettles` |
