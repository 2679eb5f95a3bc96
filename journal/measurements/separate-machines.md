# Separate machines

## Problem and set-up

Everything else was built and tested on one machine, where a link moves gigabytes per second and every
replica is local. This entry records what happened on separate virtual machines: first on seven, and from
"The deployment guide" onwards on up to 100. The first seven had 4 AMD EPYC cores, 16 GiB and Linux 7.3. Five were nodes with 10 GiB segments, installed from the Debian package
by `docs/deployment.md`. Two were only clients. TLS was on.

The network is a tunnel that uses the machines' own cores. By pair and minute, a TCP round trip with
4 KiB took 1.2 to 4.1 ms, and one connection carried 29 to 215 MiB/s. So each figure has a probe of the
same links beside it, taken just before. The MTU was 60,000 bytes for the speed figures, and 1,500 for
the later runs on slow links and for the history. Three runs are listed as `a / b / c`.

## Large writes on slow links

With each machine capped to 20 Mbit/s, **one** writer of 1 MiB batches completed no write: it got
`unknown_outcome`, and groups with a backlog from the previous run held elections. Without a cap, 56 writers got
no error, but single volumes stalled for up to 2.5 s. There were seven causes.

| Cause | Change | Fails without it, in `slow_link_test.cc` |
|---|---|---|
| Heartbeats wait behind 4 MiB of queue, a socket buffer and one frame | Keepalives and copies of votes use a second connection, opened only under congestion | `CarryPipelinedLargeWrites…` |
| A link with no complete frame for 2 s was replaced, so a slow frame never arrived | `TCP_INFO` shows that bytes move | The same |
| A renewal commits behind 8 MiB of the writer's own batches, and after 3 s the client sent them all again | A window of 0.5 s of acknowledged bytes; no resend on an open connection | The same |
| The groups that ran first took all room on a link | Each may have 256 KiB in flight past the limit. The longest stall of the 56 writers fell to 0.7 s | `AreShared…` |
| A copy chunk was requested again after 2 s, which discarded the one on its way | No new request while the link moves bytes | `CarryACopy…` |
| A follower that acknowledged less often than every 300 ms never throttled the writer. It fell out of the log, and the loss of the *other* follower stalled writes for over 8 s | Keepalives count, and a lag of 1 MiB that is 1 s old throttles too | `KeepTheSlowerFollower…` |
| A renewal waited for the previous one, so two had to commit within 9.5 s together | Renewals are pipelined | `KeepAnAttachment…` |

The last two appeared only when an anchor was killed and rebuilt under the load:

| Load, with one anchor replaced during the run | Before them | With the lag bound | With both |
|---|---|---|---|
| No cap, 48 writers: failed attachments; longest stall | 1; 8 s | 0; 6.6 s | Not run |
| 20 Mbit/s, 6 writers: failed attachments | 1 of 6 | 2 of 12 | 1 of 18 |

In these runs a term rose only in the groups whose leader was killed, though by up to 5, because the
fast campaigns of 20 to 60 ms are shorter than a congested round trip. Seven writers at 20 Mbit/s with no
fault had no error and no election. The remaining failure is a limit: one batch took 4 to 5 s there, and
the one whose leader was killed had to cross the links twice within its 8 s. `docs/limits.md` states it.

**Not solved:** 20 Mbit/s with 60,000-byte packets and seven writers. TCP's smallest windows then overflow
the link's queue, every connection waits for retransmissions, and two attachments failed (before the last
two changes). Two writers were fine.

Options that were rejected without being built:

- Count any byte from the leader's node as a heartbeat. A replica that has stopped leading would then
  suppress elections for as long as other groups send.
- Always use two connections. That doubles the sockets of an idle fleet.
- Split large entries into interleaved frames. It needs reassembly, and the socket buffer still queues.

## The leader on the writer's machine

`ramvol run` on a node did **not** use that node: only `local_node` did that, and `cluster configure`
does not write it. The client now sends its interface addresses, and the root prefers a node with one of
them. `volume create` does not, because an operator's machine would collect every volume.

A grant now names the client's only local voter, and the leader transfers to it when it applies the grant.
A hint in renewals would also return the leadership after a failover, but a renewal can meet any daemon
restart, and warm restart promises an unchanged term. For the same reason no transfer starts within 3 s
of a closed link. A candidate that restarts campaigns at once, so a restart inside a transfer costs under
150 ms in the simulator instead of an election timeout. Two guards were wrong: requiring all members to
be current, and counting a refused connection as a restart. Both block the transfer after the previous
writer's machine has died, which is when a job is retried.

| Writer on a follower's machine; round trip to the old leader 1.5 / 2.0 / 1.4 ms | Leader stays | Leader follows |
|---|---|---|
| 4 KiB write, p50 in ms | 3.46 / 3.70 / 3.08 | 2.33 / 1.93 / 2.13 |
| `tar -x` of 62 entries, in s | 1.57 / 1.71 / 1.73 | 1.23 / 1.12 / 1.12 |

## Speed

`ramvol bench` at depth 1 for 4 KiB, and depth 8 for 1 MiB. The clusters with and without TLS ran
alternately on the same machines, but chose different followers, so compare only the ratios.

| Writer on the leader's machine | TLS | No TLS |
|---|---|---|
| Round trip to the nearer follower, ms | 1.49 / 1.46 / 1.74 | 2.34 / 2.46 / 2.24 |
| Write p50, in round trips (target: 1.3) | 1.12 / 1.10 / 1.11 | 1.08 / 0.99 / 1.08 |
| Read p50, in round trips | 1.04 / 1.04 / 0.94 | 1.22 / 1.24 / 0.76 |
| Link to the slower follower, MiB/s | 44 / 42 / 43 | 29 / 36 / 31 |
| 1 MiB writes, as a share of it | 107 / 109 / 104% | 149 / 115 / 132% |

A share above 100% is the follower's permitted lag of 32 MiB, in a run of 3 s.

| Writer on a client machine | TLS | No TLS |
|---|---|---|
| Round trip to the leader, ms | 2.09 / 2.18 / 2.01 | 2.16 / 2.35 / 1.97 |
| Write p50, in round trips | 2.5 / 2.1 / 2.6 | 1.9 / 2.0 / 2.2 |
| Read p50, in round trips | 1.7 / 1.8 / 1.8 | 1.0 / 0.9 / 1.1 |
| Link to the leader, MiB/s | 57 / 58 / 59 | 58 / 58 / 58 |
| 1 MiB writes, as a share of it | 86 / 94 / 91% | 89 / 92 / 92% |

TLS costs no throughput that these links can show. The slower reads match the round trip of 3.5 to 4.1 ms
to one follower of that cluster: a read's witness is not chosen by its latency.

| Fault, under 2,000 operations/s from a client 1.3 ms from the leader; 16 MiB volume | Longest stall, ms | Target |
|---|---|---|
| None | 8 | |
| SIGKILL of the leader's daemon | 33 / 29 / 28 | 50, and no election |
| SIGKILL of all daemons | 25 / 26 / 31 | The same |
| SIGKILL of the leader's anchor | 26 / 25 / 35 | 250 |
| SIGSTOP of the leader's daemon | 1,213 / 1,078 / 1,112 | 2,000 |

There was no error, and no daemon kill changed a term.

| `tar -x` of 699 entries; local leader, round trip 2.7 ms | Seconds | Round trips per entry |
|---|---|---|
| Default mount | 19.3 / 18.7 / 20.9 | 10 |
| `--write-back` | 3.3 / 3.2 / 2.7 | 1.6 |
| tmpfs | 0.016 | |

The default mount is the weak point at this round trip, because each component of each path is confirmed
(`kernel-caches.md`). `git add`, `commit` and `fsck` of that tree took 150 s.

## The main job

`ramvol run` on a node extracted a tree, committed it with git, compiled it and published by rename,
while each of the five daemons was killed 14 times. It succeeded in `raft_term` 1. Its machine then lost
power while it held the attachment. A retried job on another machine took over, and a client machine
verified every checksum and ran the program. The machine with the new leader was then destroyed and
replaced by an empty one, which joined, read the same files, and deleted the volume. `ramvol bench` on
five other volumes ran through all of it, with no error or violation and a longest stall of 1.0 s.

In a later, shorter run, fio verified its writes through NBD during 20 daemon kills and the power loss of
the leader's machine, with no error. The leadership followed the retried job to its machine.

`docs/deployment.md` worked as written, and `cluster upgrade` after installing a newer package did too. It
lacked the set-up of job machines, and did not say which options differ between nodes. The machines had
no systemd, so the service file was not run.

One more bug appeared. `ramvol nbd &` ended silently with the script that had started it: Debian 12's
nbdkit sets a parent-death signal even without `--exit-with-parent`. The plugin now clears it.

## One history across machines

The checker needed all clients of a volume on one clock, so it could not see a stale read on *another*
machine. `harness/shared_workload.py` bounds each machine's clock offset with UDP probes and a drift of
200 ppm, and widens every operation by that bound. No ordering that it uses can be false.

The median uncertainty was 1.3 to 1.7 ms. Shifting one machine's recorded clock by 10 ms made the check of
a clean history report 6,328 stale reads, so it does compare across machines.

Each of the seven machines ran a writer and a reader of the same six volumes, through the API, NBD and the
mount. Both client machines also ran the one-clock workload on volumes of their own. Each run had 10
minutes of faults: 19 partitions (7 of them one-way), 6 periods of 2 to 25% packet loss, a power loss of each
node, 4 pauses of a whole machine, about 160 daemon kills, about 80 daemon pauses of up to 12 s, about 160 wall
clock steps of 15 s or 1 h, and kills and pauses of clients. The checker was not told the node faults, so it
skipped `unexplained_error`, `late_takeover` and `success_without_quorum`.

| Commit | Merged history: operations; violations | One-clock histories: operations; violations |
|---|---|---|
| 3c423a2 | 2,300,396; none | 2,215,109; 6 `operation_timeout` |
| b0e025e | 2,169,341; none | 1,891,567; 4 `operation_timeout` |

Afterwards the replicas of the shared volumes were identical, and no daemon had aborted.

All ten findings came from the period with loss, reordering and jitter, in which a connection carried
under 1 MiB/s. In each run one writer submitted 13 batches, about 7 to 8 MiB, at once. All succeeded in
order, the last after 12.1 and 14.3 s, with at most 6.3 s between two verdicts. The client deliberately
does not time out a write while those before it succeed, but the rule counted from the submission. The
promise and the rule now count from the previous write's acknowledgement. Checked again with that rule,
the same two histories have no violation, and their longest operation took 8.3 s.

## The deployment guide

Three new machines each booted Debian 12 with systemd in a container that shared the machine's network.
The dependencies were in apt's cache, because the machines reach no mirror. Followed as written, the guide
failed in three places:

| Step | What happened |
|---|---|
| `ramvol cluster configure` | `command not found`. The guide and the packaging page each sent the reader to the other first |
| `install -o ramvol secret /etc/ramvol/secret`, on the machine that had created it | `are the same file`. The secret stayed root's, the service failed five times, and systemd then refused to start it |
| "Edit the addresses and the size" | The example's `failure_domain = "rack-1"` put all nodes in one domain |

The guide is now one sequence of six steps, and it worked in three new containers. Each machine then ran
three jobs, each a `tar -x`, a git commit, a compiler and a rename. Meanwhile each node got `systemctl reload`
and a newer package, and `cluster upgrade` followed. All nine jobs succeeded in `raft_term` 1, another
machine verified each, and every anchor kept its pid.

The secret was copied by the test's own means, and `sed` stood in for the editor. The machines lack
`CAP_SYS_RESOURCE` and cgroup v2, so `LimitMEMLOCK`, `OOMScoreAdjust` and `MemorySwapMax` were not checked.

## The history with every rule

`shared_workload check --faults` now takes the faults' Unix times. Each workload records one pair of wall
and boot times at its start, and the median converts them, so later clock steps do not matter.

Each run had five nodes and two client machines of 2 cores, TLS, and 10 minutes of faults: 10 partitions
(2 one-way, and 2 with no majority anywhere), loss of 1, 2 and 15%, a power loss of each node, a pause of a
machine and 3 of daemons, about 80 daemon kills, over 200 steps of the wall clock by up to 2 h, and kills and
pauses of clients. Only a partition or the 15% loss permitted an error, besides a client's own pause.

| Commit | MTU | Operations | Sent without a quorum | Takeovers; the longest | Violations |
|---|---|---|---|---|---|
| `ee20c66` | 1,500 | 2,121,303 | 578 | 162; 9.49 s | 1 `unexplained_error` |
| `22e3d83` | 60,000 | 2,134,846 | 990 | 165; 9.62 s | None |

The violation was real, and only a rule that had been skipped could show it. A reader got `ESTALE` for a file
replaced at most 13.5 s earlier, where 30 s are promised. A new writer continued each orphan's grace period
by comparing two machines' wall clocks. It now uses the volume's clock (`file-system.md`).

## Anchor loss with real data

Ten machines with 8 cores ran one node each, 85.9% full. One connection carried 41 to 266 MB/s, by pair.
Rebuild time was linear from the start, but foreground writes paid for it:

| Target's pacing | Rebuilt | Seconds | Write p99, ms: before; during | Ratio |
|---|---|---|---|---|
| A share of the event loop's time | 2.8 GB | 3.5 | 13.1; 39.6 | 3.0 |
| | 5.3 GB | 5.3 | 17.3; 34.3 | 2.0 |
| | 5.3 GB | 6.1 | 10.6; 99.6 | 9.4 |
| | 10.5 GB | 17.0 | 14.8; 51.4 | 3.5 |
| | 19.8 GB | 29.0 | 10.3; 44.6 | 4.3 |
| A window of chunks that return within 5 ms | 5.3 GB | 18.4 | 17.7; 18.6 | 1.05 |
| The same, with chunks of 128 KiB instead of 512 | 5.3 GB | 12.4 | 12.1; 13.8 | 1.15 |
| **Within 10 ms**, with chunks of 512 KiB | 10.4 GB | 19.0 | 12.5; 21.8 | 1.7 |

CPU was not the limit here. A target had one chunk in flight for each of its copies, about 4 MiB, and a link of
70 MB/s queues that for 60 ms. A separate connection does not help, because the queue is in the network.
`CopyWindow` grows by one after a chunk that returns in time, and otherwise shrinks by one. A fixed window
would either idle a fast link or fill a slow one. The product has the 10 ms window and the smaller chunks.

**Copy passes without any fault.** While 36 client threads filled nodes of 3 or 6 GiB, up to 54
replicas per run fell out of their leaders' logs, and caught up by copy passes. With a full log pool, a leader
kept entries only for a follower that had answered in the last 0.3 s and stored something in the last 2 s. The
follower of an idle volume failed the second test, so its timer now starts when it first lacks an entry.
`KeepTheLogForAFollowerThatWasIdle…` fails without that. But the final runs still had 36 and 53 such passes at
those sizes, and none at 12 or 24 GiB, whose pool of 5% is larger. [Log retention](../design/log-retention.md) has the remaining causes.

**One failure is not fully explained.** In the 10.5 GB run, at `d78132c`, 51 reads of the final read-back
failed with `no_quorum` after 8 s, on three clients. No data was wrong. The 36 threads each had 16 MiB of reads in
flight, and each failed volume that was named had two replicas on the three slowest machines. That client sent all
open reads again, to the leader, after a stall of 200 ms, so the likely cause is a queue of over 8 s on those
links. The nodes' logs were not kept. Two attempts with 25 s of such reads did not reproduce it, at 1.6 s at most.
The read path has been rewritten since, but reads still have no window: `docs/limits.md` states that.

## 100 machines

`docs/scale.md` has the set-up and the current figures. This section is about the first version that ran there. The first attempt ran `ramvol scenario` on all 100
machines, and never reached its first phase on 91 of them. Each client listed all 30,000 volumes, which filled
the root leader's link and delayed its answers by over 2 s. That was the tool's load, but it exposed two
reactions that made an overload worse:

| Reaction | Change |
|---|---|
| A node whose heartbeat was unanswered probed for the leader, found the same one, and replaced its session, with a handshake and an inventory. The root saw 10,956 such sessions in 80 s | The session stays for up to 6 s while the same leader answers probes. `NodesKeepTheirSessions…` fails without that. It was not measured again on machines |
| Every channel that stalls for 200 ms asks the root for its route | Already being changed for overload on one machine, in `7562917` |

The later runs used `ramvol bench` on every machine, and listed the volumes from one. At `9c47e9a`, every fault of
`docs/scale.md` ran with no forbidden error, expiry, election or rebuild, and a history of 760,140 operations
had no violation. Then `93fd794` ran on other machines, some of them far slower, and showed two weaknesses.
Neither was solved in that version.

| Run at `93fd794` | What happened | Evidence for the cause |
|---|---|---|
| First start of the peak load | 100 clients created 30,000 volumes at 3,000 per second. The root leader answered nobody in time for about 12 s, and saw 2,500 sessions close. 90 load generators and 89 jobs failed to start, so the faults ran at a tenth of the load | Its machine had lost three times as much CPU time to its host as a normal one, and had 5,642 TCP timeouts. The root has no admission control. The second run started at 1,200 per second |
| The same run | About 55 attachments expired although their groups had a majority. Two clients had them all, and both used one machine, which was not the destroyed one | Latency there grew from 60 ms to 19 s. A probe then moved 36 MB/s instead of 250 |
| Second run, during the upgrade | 40 attachments expired, all led by one machine | Its probes moved 31 to 47 MB/s, and its operations took 4.8 s before the upgrade |

The likely cause of the expiries is that a renewal shares its connection with all of a client's attachments. Each of
300 attachments limits only its own writes in flight, so an open loop above the link's rate queues more than 7 s. No answer was wrong.
[overload.md](../design/overload.md) has the other queues that a renewal waited in, and the fix.

### The stall of a restart

One daemon's restart stalls its volumes for 100 ms, against 30 ms on seven machines. The new daemon uses about 60 ms
of CPU in its first 0.3 s, and a restart of ten on 4 cores takes five times as long as one, so CPU is the bound. It
authenticates about 64 connections, since both ends dial. Stalls just above 1 s are probably a lost SYN.

The source was frozen, so the attempts are settings. Each is ten kills on 100 machines, with a third of the volumes.

| Setting | Stall, ms: median (range) | CPU of the new daemon, ms |
|---|---|---|
| Default; two runs | 147 (52-665); 87 (35-132) | 58; 62 |
| `tls = "never"` | 60 (42-74) | 30 |
| Two nodes per machine instead of ten | 87 (75-141) | 97, with five times the load |
| `cluster init --cell-size 10` | 36 (27-90) | 40 |

So the handshakes are about half of the cost, and their count decides. Small cells meet the target, but a rebuild then
has 9 sources instead of 32, so the default stays. Cheaper handshakes, without the key exchange, would lose forward secrecy.

### Throughput per machine

100 machines wrote 30% less per machine than the first ten. All four cores are three quarters busy, and ramvol uses
about half of that; the rest is the tunnel. The same write took 65 µs of CPU on the first ten machines and 97 µs on all.

| Attempt on the 100 machines | 4 KiB writes per machine, thousand/s | Mix, MB/s |
|---|---|---|
| Default | 16.2 / 16.3 / 17.5 | 97 / 106 / 95 |
| Ten separate clusters, to remove the fleet's size | 17.8 / 17.2 / 18.3 | 91 / 91 / 98 |
| `tls = "never"`, one run | 15.8 | 97 |
| Two nodes per machine, for larger batches; one run | 19.2 | 94 |

So most of the gap is the hardware: the first ten were faster machines, and ran without the other 90. An earlier set of
10, 30 and 100, at `1e941f5`, wrote 19.3, 20.7 and 16.6 thousand per second.

### Mistakes of the test itself

- New anchors were twice started with the seeds of a cluster that was still running, and joined it. Its root voters were then
  replaced, and it rightly reported `lost`.
- A fixed schedule twice stopped anchors under a late client. That spoiled a rebuild run, and gave one machine 32
  errors in the last round of the ten clusters.
- A history was first collected while seven of its eight machines were still recording. The checker reported 61,273
  corrupt reads, of writes that it had not been given. The complete history has no violation.

## 100 machines, after the fixes for overload

Waiting for a slow machine to appear by chance was too costly, so each of the three faults above was first reproduced on ten
machines, with one link capped. Each run takes one to two minutes. The cap is a queue of 50 ms that then drops packets, as a UDP probe showed.

| Fault | Cap, Mbit/s | At `062ab21` | What `ss -ti` showed | Fix |
|---|---|---|---|---|
| Expiries at the peak load, which needs 245 Mbit/s | 220 | 288 expiries, and 297 elections | Send queues of only 9 MB, but 50,000 retransmission timeouts, mostly towards that machine | [overload.md](../design/overload.md) |
| A silent root | 100 | All 100 clients failed | Only the four connections to the root's followers had a queue | [root-overload.md](../design/root-overload.md) |
| Copy passes in a fill | 300 | 7 passes, and 2 clients' attachments expired | Timeouts of 0.3 s and more on live connections | [log-retention.md](../design/log-retention.md) |

The guess that renewals only waited in a long queue was wrong: most were lost. The later runs found these:

| Run | Finding | Outcome |
|---|---|---|
| Upgrade at 220 Mbit/s, three clusters of ten, `69c52cc` | 4, 2 and 1 elections, most within about 2 s of a restart | A lost SYN is now repeated after 250 ms. The one valid run with that had 1 election |
| The same on 40 machines, with jobs and a history client on the capped one, `f79c888` | 170 elections, 17 expiries, and 29 failed reads of that client | **Not solved.** The traffic that the machine receives as a follower fills its link |
| SIGKILL of all 1,000 daemons, `7faa7a3` | 27 elections | Fixed in `d11b35d` ([restart-handshakes.md](../design/restart-handshakes.md)). None at `76258c2`, under 2.5 times the load |
| History on seven machines, `d11b35d`; 2,914,193 operations | One `unexplained_error`: on a reader, `..` of a directory that had moved 38 s earlier gave `ESTALE` | Its old parent had been reclaimed. Fixed in `fcf877c` |
| Pause of the root leader at the peak load, `76258c2` | 231 nodes and 8 jobs found the new leader silent for 8.5 s | **Not solved**, and not profiled. It has 1,000 handshakes and inventories to process on a saturated machine, with 5 ms of each iteration for them. At 40% of the load, `93fd794` had no failed job |
| Saturated mix with no fault, on a trial build of the windows | Once, the writes to both volumes of one node timed out after 8 s | **Not explained.** The logs were not kept. About 2,100 such runs at `76258c2` and `fcf877c` had no failed write. But 304 stalled for 2 to 4 s, many for exactly 2 s, which is both the limit of the throttle and the age at which a transfer leaves its window |

One daemon's restart at 40% of the peak stalled its client for 36 to 141 ms, with a median of 81, on 100 machines at `7faa7a3`. The round
trip was 4.1 ms, so the target is 83 ms. At the peak the median is 161 ms, against 88 ms for the second before a kill.

`docs/deployment.md` again worked as written on three machines, with the package of `d11b35d` and systemd in containers, as did
`systemctl reload` and `cluster upgrade`.

### A fair comparison of throughput

In one cluster of ten, single machines wrote from 5,800 to 31,800 times per second, so no ten of them represent the hundred. Now every machine
is in one cluster of each size, and the sizes take turns. A profile of two saturated machines at `062ab21` had 31 and 36% of the samples in
the daemons, 4 and 5% in the client, 25 and 26% in the tunnel and its drivers, and 37 and 30% idle. No function of ramvol had 1%.

| 4 KiB writes per machine, thousand/s; mix, MB/s | Clusters of 10, all at once | Clusters of 10, one at a time | One cluster |
|---|---|---|---|
| 40 machines, a trial build | 22.1 / 21.6 / 21.4; 128 / 124 / 128 | 21.4; 127 | 21.9 / 21.3 / 21.8; 137 / 136 / 137 |
| 100 machines, runs of 4 s, `76258c2` | 24.2 / 21.0 / 22.1; 155 / 111 / 158 | 20.3; 115 | Discarded: 24.5 / 24.0 / 27.1; 146 / 171 / 208 |
| 100 machines, a common window, `fcf877c` | 19.8 / 19.1 / 17.5; 97 / 96 / 95 | Not run | **12.3** / 17.9 / 18.3; **49** / 89 / 96 |

A cluster of ten is no faster while the other machines are idle, so contention for hosts does not explain the earlier gap of 30%. The choice of
machines does. The discarded figures are too good: those commands used up to twice the CPU time of the others, so they ran longer, and
their measured periods did not coincide. One machine was also lost in the first round, and five others' scripts then stopped early.

The common window showed why: the clients that start first saturate every machine, the root leader's too, and the others then attach slowly.
In the first round the median client started after 8 and 10 s, and in the others after 3 to 6 s. A client that has not started counts as 0, so those
figures are lower bounds. The slow attachments were **not profiled**, and a run that attaches before any load starts is still to be done.
In each size of cluster, about 70 terms above the second began during these rounds, with no fault.

### Mistakes of these tests

- New anchors again joined the remains of an earlier cluster. That spoiled five of the six runs with the repeated SYN.
- Four of the 100 machines disappeared within 20 minutes. The others had most of their memory free, so we assume that their hosts took them back.
  That cost the history of the long upgrade, and a first attempt at the capped one.
- In a first rebuild of 6 GiB nodes one client started late, so the results could not be merged. All nine passed, in 8.9 s.

## C6: whole jobs through every fault

[`bench/fleet.py`](../../docs/fleet-runs.md) replaced the ad hoc scripts of the earlier runs. Each machine follows one schedule and causes its own
faults with signals, `tc` and `nft`, so a run needs no controller and one lost machine stops no other. The machines have 4 cores and 16 GiB. Their network
is a tunnel on the same cores, which takes 1.2 of them at this load and ends at about 60,000 packets per second. So the round trip under load is 10 to 55 ms.
[The figures before these runs](first-fleet-figures.md) had no whole jobs, and no credits.

### Ten machines

Each run has 100 nodes, 25,000 writes per second, a whole job on every machine, a history on five, and 200 creations per second from five long-lived clients.

| Source | Phases | Result |
|---|---|---|
| `9dbe692`, the first credits | All | Upgrade, pauses, cut and killed root leader: no error. **Cap during an upgrade: 260 elections, 75 expiries, 4 failed jobs**, and 222,000 packets dropped at the capped machine's ingress. Cap of the root leader: 14 expiries, and creations of up to 31 s. The history had 13 timeouts, errors and late takeovers in these phases. A rebuild stalled writes for 5.5 s |
| `39a6ff5`, upgraded from 0.1.0 under load | No cap | No error or violation. **Stalls of 2.7, 3.5 and 6.8 s on a machine that no fault touched** |
| `2eeacd0`, before the credits, as a control | 150 s without a fault; a lost machine | The slowest operation took 0.22 s, and 1.6 s through the loss. So the stalls came from the credits. **One takeover of 10.44 s, not explained**: the successor was an NBD export, whose time includes starting its recorder on a machine with 92% of its CPUs busy |
| `7de931f` | A cut; a lost machine | No error or violation. A stall of 2.6 s without a fault, and of 4 to 5.3 s on every machine during the rebuild |
| `9003109` | No cap, no loss | No error or violation. A stall of 3.8 s without a fault |
| `6f01422` with the root's fix for handshakes; 22 ms of added round trip; 80 short jobs per second | All but the pause, cut and kill | The fill was still saturating the links during the upgrade, whose slowest operation took 10.6 s. One transfer ended in an election. **The two caps held no election, but about 90 attachments expired**, and a job failed. The history had 29 timeouts and late takeovers |
| `3d99781`; the same round trip; 40 short jobs per second | No cap | No error, forbidden election or failed job; stalls of up to 4.2 s. One takeover by a mount took 10.1 s, and one recorder needed over 30 s to exit. We accepted that for the third large run |

### 100 machines

| Source | Phases | Result |
|---|---|---|
| `67358d8` | No cap | **Collapse without a fault.** 175,000 of 250,000 writes per second completed, attachments expired on 88 machines, 899 jobs failed, and the upgrade stopped at 525 nodes. The root answered nobody for 20 to 70 s, three times. The history had no wrong read, but 145 timeouts, 12 errors and 30 late takeovers |
| Nearly `d38ff30`, with 512 requests in progress at the root | Upgrade in 90 s; a lost machine; 200 short jobs per second throughout | 244,000 writes per second at a p50 of 13 ms. **The root collapsed for good** one second after the short jobs began: 200 started, and the next 39,600 failed, as did every whole job from then. So neither the upgrade nor the pause of the root leader took place. The history had 2 late takeovers |

**The first collapse.** The budgets aimed at a round trip of 25 ms, and these machines have 30 to 55 ms whatever ramvol sends, so the budgets stayed at their
minimum. Followers fell out of the log, at 50 copy passes per second, and the root group's own appends starved. The ten machines had shown it as single stalls,
which broke no ban. **We took them for a matter of speed and started the large run; that was the wrong decision, and cost 130 core-hours.** Delay alone now leaves
a large floor ([flow control](../design/flow-control.md)). Also, a creation took 0.4 s at that round trip, so the root's 128 requests in progress allowed 330 per second of the 400 needed.

**The second collapse.** The creations had come from five long-lived clients, and now each was a new process with its own handshakes, as a real job is.
The root leader's machine, already 88% busy, reached the tunnel's packet rate. About 1,700 waiting clients then repeated their handshakes every 2 s, and nodes lost their
sessions 190 times per second. That load sustains itself.

### The third run

[scale-0.2.md](scale-0.2.md#whole-jobs-on-100-machines-c6) has its figures, at `5d2d11f`. The short jobs ran only in their own phases, so that an overloaded root could not hide the other faults.

- **The upgrade was not clean.** The burst of 30,000 creations took 69 s instead of the planned 30, so it was still ending when the root leader restarted first. Four of the new
  volumes held an election 3 s later. **The cause is not established.** The remaining 600 s had no election or error.
- **The root still cannot take 200 new clients per second on such a machine**, but it now recovers. Its machine also carries a hundredth of the peak load. The root's own test, with 400 per second at a quarter of a
  core and no fault, had passed, so the limit here is probably the tunnel's packet rate. Each job dials the seeds, then the leader. Not tried: a local daemon that forwards a job's requests over its own session.
- **A slow machine and a pause together take a majority.** The pause left each volume two replicas. Where one of those was on a machine that had lost 40% of its CPU time, the attachment expired. The upgrade
  waits for such a replica, and a pause cannot.
- Stalls of 9 to 44 s occurred on a tenth of the machines during the upgrade, without an error. We did not separate their overload from flow control's reaction to it.
- The history's workload gave up on some clients after 30 or 60 s in the later phases, so those phases have fewer clients.
- The final comparison of the root's records with the groups did not run, because one load had already deleted its volumes. The loads now outlive the plan by 30 s.

**A false violation.** The checker reported `read_before_write`: a `sendfile` had returned zeros that "only a later discard" explained. A new writer had punched that hole during the read. But the
previous writer, paused for 12 s, punched the same slot 5 s later and got `EIO`. That discard has an unknown outcome and precedes the successor's writes in the order, so it was the earliest match. The checker
now leaves out a discard that was sent after a later writer's acknowledged write. That is stricter: had it applied, its zeros would be a `stale_read`.

Version 0.4.0 has [its own entry](fleet-0.4.md).
