# Scenarios as commands

**Problem.** One node holds 0.4% of the volumes, so a fleet-wide p99 cannot show its failure. The system
tests could, but only on a local cluster. An operator needs the same answer from their own cluster, and
from many load machines at once. The result is `ramvol scenario` ([reference](../../docs/scenarios.md)).

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the load comes from | `ramvol bench`, with a supervisor that can change its rate and end it. A scenario is a function that calls one runner | A script around `ramvol bench`: it cannot know how long a rebuild or an upgrade will take, and 30,000 attachments must stay alive across the phases |
| Who causes a fault | A hook program with plain arguments, signals for a local cluster, or nobody (`--external`) | A pause or kill request in the protocol: whoever held the secret could then destroy every segment with one message |
| Latency of the affected volumes | 12 bytes per operation, divided by phase and volume set after the run. Five minutes at 250,000 writes/s take 0.9 GB | Histograms per set: an external fault is located seconds after it began. A histogram per volume and phase: about 17 KB each, or 1.5 GB for three phases, and phases could not be moved back |
| Counting elections | The increase of each volume's Raft term | The daemons' counters: a restart resets them, which is what an upgrade does |
| Counting expiries | An empty read on every write attachment at the end | Errors of the load: with Zipf traffic most volumes see no operation for seconds |
| Root against group | A quorum read that carries the replica's configuration, compared with the root's record, again for up to 5 s if they differ | `volume info`: it is the root's own view |
| Pausing a writer | Not running the event loop of a second client, which skips its own deadline check | SIGSTOP of a child process: the same on the wire, with a process to manage |
| Merging clients | Histograms in the JSON, so the quantiles of a phase are exact | Averaging quantiles, which is wrong. The series takes the maximum, an upper bound, to keep the file small |

The alternatives were reasoned about, and not built. The first version started the `rebuild` phase at the
poll that saw the dead node. By then 64 of 169 MiB had been copied. It now starts at the poll before.

## An upgrade on a saturated host caused elections

The first upgrade of 800 daemons in one minute (`877ec2a`, 5,000 writes and 5,000 reads per second) had
**142 elections**, and no error. The machine had 400 to 600 runnable threads at that moment, and its host
took 40 to 48% of the CPU time. The obvious reading was starvation, and no fault of the product.

The logs said otherwise. The elections deposed leaders on only five nodes, within 0.4 s, and each of those
had restarted 0.6 to 1.4 s earlier. The other 795 were as starved and kept every leadership. The restarts
themselves had taken 2 to 42 ms from the old daemon's exit. What remained was the reconnection: about five
message delays, against one for a heartbeat, within the same 1 s. Nodes also run builds, so busy hosts are normal.

In the simulator, a leader's daemon was killed while every message had a fixed delay. The table gives the runs,
of 8, that changed the term. At 350 ms a write fails even with both parts.

| Delay | 150 ms | 200 ms | 250 ms | 300 ms | No delay, and the daemon is absent for 1.5 s |
|---|---|---|---|---|---|
| Before | 0 | 1 | 8 | 8 | Not run |
| Only: followers wait 1 s longer after the link closes | 0 | 1 | 8 | 8 | Not run |
| Only: the restarted leader has 2 s for its quorum check | 0 | 0 | 0 | 0 | Election |
| Both (`55a12a0`) | 0 | 0 | 0 | 0 | No election |

The uniform delay made the followers' part look useless. But all 140 deposed leaders of the real run had logged
term 2, so their followers had timed out first: there the restarted daemon was slow, and its peers were not. Both
parts are needed, and `warm_restart_test.cc` has a test for each.

The cost is a failover of up to 2.5 s instead of 1.5 s when a daemon dies, its anchor lives, and no daemon
returns. The extension is granted once per contact, so a crash loop cannot renew it. A longer one was not
tried: an upgrade to a binary that hangs would stall its groups for as long.

Afterwards three upgrades had no election: in one minute, in ten, and in one minute under overload, with a
median latency of 0.5 s and up to 51% of the CPU time taken by the host. These runs also include `89eabcd`, after which
the fleet used 9 cores instead of 16, so only the simulator shows the effect of this change by itself.

## Losing a rack populated 110 times what it copied

The same fleet lost a rack of 20 nodes, with 35 MiB of pages in 2,250 replicas. The rebuild stalled the whole fleet
for 4.5 s, and **2,669 elections** were in groups with no replica on that rack. In a repeat, the machine's shared memory grew by
3.9 GiB: each target populated 8 MiB before its first request, and this virtual machine supplies untouched memory slowly.

| Variant; the first two alternated | Growth of shared memory | Rebuild | Longest stall | Elections in unaffected groups | Errors |
|---|---|---|---|---|---|
| 8 MiB for each target | 3.9 GiB in the first run | 6.3 s, 9.5 s | 4.1 s, 9.0 s | 2,522, 8,090 | 0; 224, and 113 expiries |
| No preparation | None | 1.7 s, 2.0 s | 0.42 s, 0.31 s | 0, 16 | 0 |
| 16 times the last chunk (`5c51ab5`) | None in the second run | 9.7 s, 1.1 s | 7.5 s, 0.08 s | 19, 0 | 0 |

In the run with 9.7 s the host took 48 to 60% of the CPU time throughout the rebuild, and other processes changed the
shared memory by gigabytes. It is reported, but says little. Large copies still get their memory ahead: 512 MiB on
12 nodes took 0.45 to 0.68 s, against 0.57 to 1.16 s before, in three alternating runs on the busy machine.

## Pauses

The upgrade and pause figures in `docs/scale.md` are of `55a12a0`. In them the latency of the fleet rose and fell
every 2.5 s, the renewal interval: the client did not yet spread the renewals of attachments that began together.

Every full-size pause passed at its first run. With 5% of the daemons paused at random, 237 and 286 of 30,000 volumes had
two replicas among them; 3 × 0.05² predicts 220. No design with three replicas keeps those attachments for 12 s, so the
result lists them apart. It does not excuse any other volume.
