# Separate machines

## Problem and set-up

Everything else was built and tested on one machine, where a link moves gigabytes per second and every
replica is local. This entry records what happened on seven separate virtual machines, each with 4 AMD
EPYC cores, 16 GiB and Linux 7.3. Five were nodes with 10 GiB segments, installed from the Debian package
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
