# The simulator

## Problem

The promises depend on interleavings that real processes produce once in days: a crash between two
stores, followed by the loss of one particular node. We needed to run the production code through such
cases by the million, and to replay any failure.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to crash at a store | A real process and SIGKILL; a copy of the segment at each store; an exception from a hook | The exception. The others cost a fork or a copy for each crash. The price: no destructor may store to the segment, which the simulator checks. |
| How to check reads | A general linearizability search; a marker in every batch; the known order of writes | The known order. One writer per term fixes it, so the search branches only on batches of unknown outcome, and needs no marker that would bias the workload. |
| What the network is | Datagrams that may be lost; TCP | TCP, with the listener's backlog, resets, socket buffers and retransmission backoff, because warm restart and the 10 s bounds depend on those. Loss and reordering are added on top, between replicas only. |
| How to survive a failed `RAMVOL_CHECK` | A process per seed; workers that run many | Workers, which the parent restarts. They reuse their heap and their segments, since first touches are slow on a virtual machine. |
| With or without the root | | Half each. A real root moves replicas rarely and carefully; the stand-in moves them all the time. |

A seed covers about 29 simulated seconds and 1,600 operations, and takes about 0.1 s on one core of a
shared AMD EPYC virtual machine.

## Result

At `90bfee5`, 8 of seeds 0 to 99,999 fail, in 226 million operations. Seven exceed a bound on time: four of `tests/sim/late_seeds.txt`, and 7660, 15218 and 59891, which were not analyzed. In seed 97227, a cache's key names
a replaced version after a recovery of the root. Both kinds are [known issues](../../docs/known-issues.md).

At `2eaa9b6`, all of those seeds passed: 148 million operations in 800 simulated hours, in 1,195 s with 18 jobs on a busy
machine. They reach 71 of the product's 75 marked rare branches. Scenarios reach the other four: `root.supersede_node_by_name`,
and in `FullFollower.*` `raft.follower_full`, `volume.copy_target_full` and `volume.apply_waits`. The
last needs entries without a payload, such as long lists of discards, because every other append leaves room
for the index. Both recover once other groups commit.

Three earlier runs of that size failed at 4 of 100,000, 2 of 87,000 and 2 of 100,000 seeds, and gave bugs 10
to 14, 16 and 17; a later one gave 20. So we expect that a run ten times as long would find more.

## Bugs found

None lost an acknowledged write or returned wrong data. Two gave a false `lost` and one withheld it; the others stalled a
group or ended an attachment without need.

| | Symptom | Cause | Found by | Test |
|---|---|---|---|---|
| 1 | A transfer of leadership took an election timeout | Followers connect to each other only when one campaigns. The vote request that was repeated on the new link lacked the transfer flag. | A scenario, on its first run | `Reads.FailOnALeaderThatADelayedTransferHasDeposed` |
| 2 | A writer lost its attachment without any fault | With the leader's queue full, the writes after a refused one took the room, were replicated and refused at apply, and kept out the retry of the first. | 5 of the first 3,000 seeds | `Overload.AFullQueueDoesNotKeepOutTheOldestWrite` |
| 3 | A healthy volume was reported as `lost` | The client judged by an old route, whose anchors had been replaced after the volume had moved. | 5 of 1,500 seeds with a root | `MajorityLoss.IsNotInferredFromAnOutdatedRoute` |
| 4 | Two live voters never elected a leader | One had crashed between storing and applying its replay after a copy. Not whole, it could not campaign; with the longest log, it refused its vote. | Reading the code. The scenario confirmed it at 15 of 41 crash points. 35,000 seeds with the bug missed it. | `ElectionAfterCopy.*` |
| 5 | A write ended as `unknown_outcome` while those before it succeeded | Its timeout counted from its submission, however slowly the pipeline moved. | 1 of 15,000 seeds | `Overload.AWriteDoesNotTimeOutWhileEarlierWritesSucceed` |
| 6 | A healthy root, and with it a volume, was reported as `lost` | After a partition, a client with an old view heard first from two replaced anchors. The fix of 3 had made this verdict earlier. | 1 of 12,000 seeds | Only its seed |
| 7 | Copies on a full node never finished | Copying replicas kept their old logs, which held the pages that the copies needed. | 1 of about 60 seeds with full segments | `Overload.AReplicaFreesItsOldLogBeforeItCopies` |
| 8 | Two groups on full nodes stopped for good | After an election nothing commits until a follower holds the whole log. Each leader's own log left no room for the other's. | 1 of 1,200 seeds with full segments | `Overload.TwoLeadersOnFullNodesLeaveSpaceForEachOthersEntries` |
| 9 | A corrupt replica was never replaced | The root looked only at other nodes, and the root group may occupy all of them. | 11 of 1,500 seeds with a root | `RootRebuild.ReplacesACorruptReplicaEvenIfOnlyItsOwnNodeHasSpace` |
| 10 | Writes timed out after a warm restart | A node that replaces a corrupt replica has two members. The client compared link events only with the first, and so did not resend. | 1 of 37,000 seeds | `WarmRestart.ResendsToALeaderThatSharesItsNodeWithAFormerMember` |
| 11 | The root group kept two voters for good | The fix of 9 did not apply to a corrupt learner while other learners waited, and a leader promotes its learners together. | 1 of 100,000 seeds | `RootRebuild.ReplacesACorruptLearnerOnItsOwnNodeWhileAnotherLearnerWaits` |
| 12 | A leader overflowed its connection to a peer | Each rejection sent the rest of the log again, and entries without a payload had no queue limit. It needs frames to be lost or reordered. | 1 of 100,000 seeds | Only its seed |
| 13 | A volume that could never resume stayed `unavailable`, and blocked upgrades | A voter and the learner were lost during a move. The survivors held a joint configuration that could never commit, which the root could not see. Replicas now report it, and the volume is `lost`. | 1 of 87,000 seeds | `MajorityLoss.IsReportedWhenItHitsTheNewHalfOfAnUncommittedJointConfiguration` |
| 14 | One lost member stopped a group for good, during a move | Only the former leader had the joint configuration, so it needed the learner's vote. Only the learner had the lost leader's no-op, so it refused, and as a learner it did not campaign. Now a replica that refuses a shorter log may campaign. | 1 of 87,000 seeds | `Reconfiguration.ElectsALeaderWhenOnlyALearnerHasTheLatestLog` |
| 15 | A successor waited 11.7 s | Its wait counted from the arrival of a renewal that a partition had [delayed](delayed-renewals.md). | Seed 16232, and a real history | `Fencing.AdmitsASuccessorInTimeAlthough*` |
| 16 | A volume had no writer for 10.5 s | A grant that TCP had delayed reached its client after the client's own deadline. The client neither used nor released it. | 1 of 100,000 seeds | `Fencing.ReleasesAGrantThatArrivedAfterItsClientsDeadline` |
| 17 | The check of page accounting never ended | A flipped bit closed the list of a log's pages into a cycle. Recovery and truncation stop at such a link, but this walk had no bound. | 1 of 100,000 seeds | `LogStore.FailsTheReplicaIfItsPagesFormACycle` |
| 18 | A client sent 100,000 probes per second | A leader that answered only on the priority link was found and lost again in each round trip ([overload](overload.md#timeouts)). | 14 of 26,558 seeds | Only its seeds |
| 19 | A read took up to 20 s | The backlog after a fault counted as congestion, which defers timeouts. | 6 of 26,558 seeds | Only its seeds |
| 20 | A leader and a follower exchanged a million frames per second | The cause of 12 again: the queue limit bounded the memory, but not the rate. A stream now resumes at most three times per tick. | 1 of about 20,000 seeds | Only its seed |

Two further failures were faults of the checks, both after a recovery of the root. A deleted volume reappeared as `lost`, which is
documented; that is now accepted if most of its replicas are really gone. And a node that the new root had never heard from has
reservations but no known capacity.

## `lost` without a root

A client that had lost the root judged by its own route, and reported `lost` for a volume that had moved out of
its reach. The checker tolerated that, and no longer does (`RootAndVolumeLoss.*`).

| Option | Verdict |
|---|---|
| Believe a surviving member that knows no newer configuration | Not proof: it may have been removed while it was cut off |
| Ask every node for the volume | The client knows only a sample of the nodes, and no list that it has is certain to be current |
| Never say `lost` without the root | Sound, but on three nodes every majority loss takes the root too, and would never be reported as such |
| **`no_quorum` with a message that names what is gone; `lost` only if the root was lost on exactly the volume's anchors and the survivor answers** | Chosen. The exception is wrong only if both groups have left all three nodes without that survivor's knowledge, and no node that the client reaches knows. The verdict on the root is then wrong as well |

## What remains

- The fix of 8 limits a leader's uncommitted log to an eighth of its own node's free pages. By our
  reading, a full follower can still fill with the partial logs of several groups, if their leaders are
  on emptier nodes, all have just been elected, and it is the only live follower of each. They resume
  when another follower answers or memory is freed. No seed has shown this, but the scenario `PartialLogs.*` does. A complete fix would reserve
  one whole log on each node, for one group at a time.
- Once a move has appended its joint configuration, the learner counts as a voter. Losing it and one
  other target voter in that short time loses the volume, although two old voters may hold all its data
  (bug 13). `volume salvage` is the way out.
- A leader with corrupt pages that reaches only a follower which needs a copy makes no progress until it
  reaches the third replica. Nor does a group whose longest log has a corrupt uncommitted entry while
  another member is lost. Each is two faults in one group.

## Wrong guesses

- **Uniform faults are not enough.** Bug 4 was out of their reach, and so were 17 of 36
  [planted bugs](planted-bugs.md) in 600 seeds. We then aimed faults at rare branches, compressed time in
  a third of the seeds, added a fault that deposes a frozen leader together with some of its clients,
  checked votes and configuration changes directly, and compared digests at every applied index instead
  of at random times. Of 12 survivors that we tried again, 9 now fail within 750 seeds, and 6 of those
  within 100. Five of the 9 are caught by the digests or the direct checks alone. The three that survive
  3,000 seeds (`commit_entry_of_earlier_term`, `confirm_follower_read_alone`, `renew_from_arrival`) have
  scenarios or unit tests.
- Most early failures were errors of the checker. It took the log index of a retried write for the index
  at which it applied, let an empty batch separate two "unchanged" reads, and trusted the local deadline
  of a client that had been told to ignore it.
- Writers abandoned their attachments so often that many runs spent most of their time waiting for a
  lapse, with no write in flight for a fault to hit.
- No seed filled a log pool while the large writes went to `files` volumes, because near its quota such a
  volume takes one write at a time. Bugs 7 and 8 appeared once they went to `block` volumes.
- One seed found no progress for 10 s with only the leader paused. Its heartbeats, which an earlier fault had
  delayed by up to 12 s, kept arriving. The end of the faults now delivers all delayed frames.

## New seeds for 0.5.0

Of 15,000 new seeds at `4a1d4e0f`, three failed. Some thousands more ran on later commits, mostly with memory errors, jitter or clock rates 20% off. Those runs were stopped without a count.

| Seed | Cause | State |
|---|---|---|
| 2005563 | [A takeover waited for the leases of 0.4.0](../bugs/consecutive-waits.md#the-same-wait-for-the-leases-of-040) | Fixed |
| 2010435 | [A corrupt entry that only a copy log had](../bugs/corrupt-pinned-entry.md) | Fixed |
| 2011093 | [A series of faults](../bugs/series-of-faults.md) | Fixed |
| 5009216 | [A busy loop of reads at a supplier](../bugs/supplier-chose-corrupt-voter.md) | Fixed |
| 5010159, 6001585, 6001997 | [Two regressions of the fix for retried commands](../bugs/retried-command-undid-a-later-one.md) | Fixed |
| 5004346 | A paused reader's session had ended, as it must after a reset of its connection. The check asked the reader's lease, which its frozen clock had kept valid. It now sends a poll | Fixed in the check |
| 5043490 | Four faults in a row delayed a reader's loads, beside a writer that made a checkpoint at nearly every change. The reader gave up [after 6 s of loads](../bugs/outage-counted-as-reloads.md) | Open, with no attempt |
| 7001701 | The successor had its attachment after 8.4 s, and no write within the remaining 1.9 s, probably because of a reader's lease | Open, as a [late takeover](../bugs/consecutive-waits.md) |
| 7036149 | A bit flipped at offset 0 of a page, and the node then owned one page more than it referred to. A log page has its link there, which is only checked to be a page of the same replica. That cause is from reading | Open, with no attempt. A checksum would change the segment's format, and a copy of the links in the heap would not cover a restart |
| 7015759 | A leader stepped down 2.4 s after the cut of one pair of hosts | Open, and not traced |
| 1202109 | It failed for 0.4.0, then passed by chance. The successor waits 6.4 s for its attachment, and then reads 2.1 MB and writes over 1 MB through a budget that the seed limits to 56 KB | Open. It has moved from `seeds.txt` to a test that is expected to fail |

**The fleet.** On 1,000 nodes at `4a1d4e0f`, 18 of the 20 scenarios passed, in 2 to 65 minutes and about 7 GB each. `lose-rack` was stopped after 50 minutes, in the middle of its rebuild, and then passed on 100 nodes.
`lose-node` was stopped after 272 simulated seconds. Its rebuild had ended, but the scenario also waits for a status without any degraded volume, and the status kept listing volumes with "no leader has reported".
We infer that those are the 200 that it creates each second, whose first reports are late in such a fleet. On 100 nodes, none of 400 statuses had one. `lose-root` found such a status after 237 s, so its `rebuild_seconds` means nothing. That was [a bug of the status](../bugs/busy-cluster-never-healthy.md), and both pass since its fix.

## The runs of 0.4.0

The machine had a load of 50 to 200, and its host withheld up to half of the CPU time. So the planned sizes were not reached before the code was frozen.

| Code | First seed | Seeds run | Failed |
|---|---|---|---|
| `7d76cff1` | 1,000,000 | About 9,500 | 1001609, 1006455, 1008627 |
| `7d76cff1`; only one broken path, with clock rates 20% off | Selected from 2,000,000 | 739 | None |
| With the fixes of the simulated reader, the saturated leader and the uncounted nodes | 1,010,000 | 9,454 | 1015103 |
| `39e01d42` | 1,020,000 | 15,948 | 1027427 |
| `24d4233a`, the final `src/` | 1,200,000 | 100,000 | 1202109, 1213959, 1219686, 1225185, 1250250, 1255038, 1258885, 1270531, 1273162, 1275272, 1282568 |

| Seed | Symptom | Cause | State |
|---|---|---|---|
| 1008627 | A job published the files of a deleted key | [A deletion that spared a later version was not stored](../bugs/deleted-cache-is-published-again.md) | Fixed |
| 1006455, and earlier 700104 | A writer of a full volume waited over 10 s | The simulated reader unmounted before it had sent the poll that ends its session. It now waits up to 500 ms, like a real mount. 700104 already passed at `7d76cff1`, so its cause is known only from its old trace | Fixed in the simulator |
| 1027427 | An update got `invalid_argument` | A deletion had overtaken it, and a recovered root kept that volume as a layer. The check now accepts exactly that case | Fixed in the check |
| 1001609, 1015103 | A write took 10.2 and 21.0 s | Budgets of under 40 KB and a series of faults. The first was deferred for 3.3 s of progress; the second's progress was not traced | Open: "a series of network faults" |
| 1202109 | No write within 10 s after the faults | After the lapse of its predecessor, the successor read 2.0 MB and wrote 1.7 MB through a budget of 56 KB | Open |
| 1213959 | The same | The leader was a replica that had just been copied, and refused all grants for over 5 s after the lapse. We infer, but have not shown, that it [could not trust the grant's age](../bugs/copied-grant-age-from-a-jumped-clock.md) | Open |
| 1225185 | The same | The leadership was transferred 1.6 s after the last fault, and the attachment lapsed 1 s later. The new leader still answered `busy` with "0.0 s left" 3.6 s after that, and granted nothing in 7.5 s. That looks like 1213959 | Open |
| 1219686 | The same | After two jumps of clocks with rates 20% off, a grant lapsed at once, and its successor waited 11.3 s. Not analyzed further | Open |

In seed 1250250, which has only daemon crashes, a leader transferred its leadership 50 ms after a restart of another node. That is no election by timeout, but a warm restart must not change the term. The reason for the transfer was not traced.

Seeds 1273162 and 1282568 finalize an upgrade, and a client gets `invalid_argument`. In the first, a deposed leader that was still at feature level 2 answered a request of level 3 with `kInvalid`.
`ReaderService` takes that level from its own state, which can be stale, so the verdict should probably be a retry. Seed 1275272 is another late takeover. In 1255038, 1258885 and 1270531 one operation took 10.1 to 11.9 s. Those four were not traced, and none of these six has a test yet.

The other open ones exceed a bound on time. Such a run ends at that point, so its history is not checked. No fix was attempted for the table's last four, which a test expected to fail [until 0.5.0](../bugs/restored-tests-of-0.5.0.md#seeds-that-no-longer-show-their-bugs).

**The fleet.** All 20 scenarios passed on 100 nodes with 4,000 volumes and seed 1: `upgrade-10min` at `7d76cff1`, and the others at `39e01d42`. None ended on 1,000 nodes, where a simulated second took 14 s.
A node's rebuild took 9.9 s after its detection, and that of a rack's 968 GB took 17.5 s. The slowest operation during the ten-minute upgrade took 33 ms.

**R7.** At `39e01d42`, `cap-upgrade` on 40 nodes had no election, error or rebuild in the 58 new seeds 2001 to 2058; the last two of the 60 were not run. That does not show that the longer term of a saturated leader is the reason.
In the first 20 s of the cap in 40 other seeds, no leader was without answers for 3 s, which is the case that it changes.

**Planted bugs.** 123 of 124 were caught: 119 were run at `7d76cff1`, in parts and with the tests built at `-O0`, and the five with system tests on the final `src/`. `publish_deleted_clone` survived, because the root now erases the record of a deleted
cache clone before the test published it. `Caches.PublishNoDeletedVolumeThatStillHasAReplica` catches it. The command itself had been broken by a false warning of GCC 12 outside a unity build.
