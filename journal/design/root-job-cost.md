# The root leader's work for a job with a cache and an output

**Problem.** In the [main job](../measurements/main-job.md), each of 30,000 jobs clones one of 16 cache keys, and publishes that key and an output. The root completed 285 jobs per second, at 3.0 ms of its leader's CPU time each.
The target is 2,000 per second, and 0.25 ms on the development machine. **The CPU target is met there only by a saturated leader of a small cluster. In the last of the full-size runs below, the leader was still the bottleneck, at about 800 jobs per second.**

## Result

| Full size: 800 nodes on 100 saturated virtual machines, single runs that include all other changes of their time | The step | Leader's CPU time per job |
|---|---|---|
| `675029fd` | 109 s | 3.0 ms |
| With A and B below | 71 s | 2.3 ms |
| With A and B, and [the fixes for a saturated leader](../../docs/design/gateway.md#a-saturated-leader) | 38 s | 1.33 ms |

C to F came after those runs.

The local figures are **scaled down**: 11 nodes in network namespaces with TLS, on 4 CPUs of a busy EPYC virtual machine. The leader has one of them and no other replica. A driver keeps 1,800 jobs open for 7 s,
with the requests, attachments and seals of `run`, but no mount or write. `bench/job_starts.py --mode pipeline` has the same jobs in an open loop. The versions alternated, and each row includes those above it.

| Version | Leader's µs per job | Jobs per second |
|---|---|---|
| `675029fd` | 311; 433; 338 | 3,104; 1,933; 2,791 |
| A. The window. B. No work that grows, and indexes that change only by their difference | 221; 293; 305 | 4,184; 2,535; 2,862 |
| mimalloc, preloaded | 222; 232; 253 | 3,403; 3,814; 3,757 |
| C. Its arena of huge pages. D. No command for the smaller reservation. E. Cheaper reconciliation | 197; 234; 208 | 4,388 in one run¹ |
| F. Time slices share a log entry | 190; 191; 181 | 3,995 in one run¹ |

¹ The other runs used up the replica slots, at 32,000 volumes, and then waited for their refusals.

The machine's other load moves these figures by up to 40%, which is more than most single steps gain. C, D and E were not timed apart.

## The changes

**A. The window.** A request spends 4 to 7 round trips in it, since a relay doubles those to the nodes. It now grows to 4,096 instead of 1,024.
A request that has taken 1 s, and eight times as long as a recent one, leaves it and keeps its queue notices. A fixed age [had failed](root-overload.md#mistakes), because on a slow link every request reaches it.
`RootTest.DeletionsThatWaitForSlowNodesLeaveTheWindow` fills the window with such requests.

**B. Work that grew with the load.**

| Work | Grew with | Now |
|---|---|---|
| Each poll ran every waiting request | The window | A request runs when its volume changes, and every 200 ms |
| Each publication checked every unconfirmed version of its key, in each poll | The square of a key's rate | It visits only the oldest, and removes that from the index for all others |
| Each creation searched all nodes twice for the job's address | The nodes | A range of the index by address |
| Every 25 ms, all creations were advanced | The window | Only those that are late or have no plan, within a time slice (E) |
| Each change of a record removed and inserted its keys, its layers and its tenant's name | The logarithm of the clones | Only the entries that differ |
| A publication asked all three replicas for the seal | | A busy leader asks the volume's leader |

On 800 **simulated** nodes, with a round trip of 20 ms and 3,800 open jobs, A and the first four rows raised the rate from 2,051 to 2,963 jobs per second. The real CPU time of the leader's steps fell from 718 to 569 µs per job.
The simulator charged no time for it, and a patch made the leader step every 5 ms.

Our first fix of the second row listed the versions only after the new version's replicas had answered. That was still 13% of the profile: a whole batch of requests wakes before the reconciler has cleared any version.

**C. The allocator.** Single runs with A and B, in µs per job:

| glibc | glibc with huge pages and a larger thread cache | jemalloc 5.3 | mimalloc 2.0.9 | mimalloc with huge pages |
|---|---|---|---|---|
| 354 | 319 | 322 | 315 | 267 |

glibc's options need an environment variable, which the anchors of earlier releases do not set. mimalloc's own option first tries to take the machine's reserved huge pages, and would enlarge every idle daemon.
So the daemon gives it an arena with `MADV_HUGEPAGE`, which the event loop reaches only beyond its first 32 MiB. The cost is a new dependency, and 0.2 MB of anonymous memory in an idle daemon (1.55 → 1.76 MB).
Three alternating runs of `ramvol bench`, with writes of 4 KiB, writes of 1 MiB and a mix of 256 KiB, showed no difference beyond their noise.

**D. The smaller reservation.** The root told each replica of a sealed volume to shrink, and each reported that. A replica now does so before it reports its seal. The root still lowers its own figure only once all have reported,
and sends the update to a replica that lacks it. In `PipelineJobs.CostABusyLeaderFewCommands`, a job's updates fell from 9.5 to 5.2, its replica reports from 22.6 to 18.3, and its envelopes from 42.6 to 35.0.
Reports also omit the layers and the first configuration of a volume that this root has created.

The cost: a recovered root takes the smaller reservation from the first replica that reports it. Another replica may still be replaying its log then, and can use more than is reserved for it until it applies the seal.

**E. Reconciliation.** A clone takes a healthy layer's state from that layer's last reconciliation. A quorum is counted without visiting the nodes.

**F. Log entries.** On a slow CPU a time slice of 2 ms has one or two jobs, and each ended with its own entry. Slices that follow each other without a pause now share one, for up to three input intervals.
With 36 nodes, a leader with a fifth of a core and 600 offered jobs per second, it completed 486 and 598 per second instead of 462 and 453, with 16.7 and 15.6 packets per job instead of 18.5 and 18.1.

**Not measured.** A cluster of 800 nodes has twelve [relays](session-relays.md) instead of four, because at 2,000 jobs per second each of four would pass 19,000 envelopes per second.
And on a machine with several nodes, a job's local replica avoids the busy leader's node, which had been the emptiest one there.

## What stands in the way

With A and B, a job cost the leader about 0.3 ms here, and 1.33 ms beside 38 jobs on a nested virtual machine. Its caches are cold there, and each volume is visited in about ten different polls.
The profile after E has no part above a quarter:

| Part | Share |
|---|---|
| Starting requests, of which placing and recording a new volume is half | 28% |
| The reconciler | 24% |
| Reading and parsing envelopes, and applying reports | 14% |
| Sending the commands and answers of a commit | 9% |
| Waiting requests | 7% |
| Sending in the kernel | 5% |

A job still needs six creations, about five updates and three deletions, and a report for each. A node of a large fleet has nothing to batch, since it gets one of them every 30 ms.
2,000 jobs per second on those machines need a factor of 2.7 from 1.33 ms, of which C to F gained about 1.5 here. The rest takes fewer replicas per job, such as one group for all its private volumes, or a volume's leader that passes commands on and merges the reports,
or a root leader whose machine runs no jobs. None of those was built.
