# Backpressure on a saturated link

[Credits](flow-control.md) have replaced the windows, the priority link and the keepalives that this entry describes. Commit 049eba2 has them.

**Problem.** On 100 machines, 40 and 55 attachments expired although their groups had a majority. All
used one machine whose link an open loop had saturated. In another run 51 reads failed with `no_quorum`.
Overload may delay an operation, but must cause no expiry, election or error.

`tests/system/test_overload.py` reproduces it with a token bucket of 5 to 50 MB/s on one node, 1 to 40
clients and a daemon restart. All 7 cases had expiries, and one had 37 elections. All 7 now pass. The
simulator's `SaturatedLink` cases failed and pass likewise. All local figures are from a shared machine with
a load average of 50 to 160.

## The queues

The first guess was the client's connection. It was one of six.

| A renewal, or a read, waited | Old bound | Now |
|---|---|---|
| In the client, behind a write that the connection did not take | 1 to 8 MiB for each attachment | After 1.5 s it goes on a priority link |
| On the connection, behind other attachments' writes | 8 MiB and the socket | One window for each node, and the priority link |
| Its response, behind read data | 16 MiB | Reads share that window |
| In the log, behind entries that wait for the followers' links | 16 MiB for each group | One window for all groups of the leader |
| Its acknowledgement, behind the entries that the follower's node sends back | 32 MiB for each peer | Keepalive responses acknowledge too |
| In TCP's backoff, because the link's buffer overflowed | None | A short target for the windows; see the limit below |

It never waited in the leader's proposer, which lets it pass. A client's window alone is not enough: with
one job in each process, 40 clients with one write of 1 MiB each are 16 s of a link of 5 MB/s. So the
leader needs its own, and writes beyond it wait outside the log.

A window is the bytes that its path acknowledges in its shortest latency plus 80 ms. Senders are admitted in
the order in which they began to wait. One write of up to 16 KiB for each volume needs no turn. A transfer
that is 2 s old leaves the window and blocks only its own sender, so a group without a quorum does not stop
the others.

## Timeouts

A call that waits for its turn can wait longer than 8 s. The simulator's rule that every operation ends
within 10 s was kept for all random runs, and rejected three definitions of "only slow":

| The timeout is deferred while | Result |
|---|---|
| The leader answers, or renewals commit | 11 of 1,501 seeds failed: a leader can answer and not serve |
| The leader answers, and a window or link of the group is congested | 1 of 1,501: another volume's backlog counted |
| The same, but only a window for which this channel waits | About 1 in 5,000: the backlog after a fault, and pipelines that were retried in vain |
| **The same for 5 s in all, with no request to retry** | Chosen. None of 4,001 |

A bug on the way: a leader that answered on the priority link, while its other link was reconnecting, was
found and lost again in every round trip. The simulator's check for busy loops caught it.

## Packet loss

Ten machines with ten nodes each showed a second mechanism. One machine needed 245 Mbit/s in each direction,
and had a cap with a queue of 50 ms. Its 540 connections, with segments of 60 KB, overflow that queue even at
TCP's smallest window. Keepalives and renewals were then lost, not queued. Single runs:

| Version | Cap, Mbit/s | Expiries | Elections |
|---|---|---|---|
| Before | 220 | 288 | About 270 |
| Windows aimed at 200 ms | 220 | 147 | 307 |
| Acknowledgements in keepalives; **80 ms, and a minimum of 16 KiB** | 220 | 0 | 0 |
| The same at 30 ms, with no exemption for small writes | 220 | 0 | 0, but 203 Mbit/s and stalls of 10 s |
| 80 ms | 180 | 262 | 286 |
| 80 ms, and pacing (`43fa19d`) | 200; 180; 150; 120 | 0; 10; 203; 273 | 3; 28; 249; 293 |

With a rolling upgrade, a later build had no expiry at 220 Mbit/s, but 1 to 4 elections. Each followed the
restart of a daemon on the capped machine, whose new connections lost packets.

**What remains.** At 180 Mbit/s and below, the entries that the machine gets as a *follower* fill its link. Their
writers commit through the other follower, and are slowed only when a volume lags by 1 MiB. The machine then
loses a quarter of its packets, its groups elect other leaders, and its clients' attachments expire. No answer was
wrong. Three attempts did not remove that:

- Smaller windows (40 ms, 4 KiB) in a local imitation with 32 nodes stopped the expiries there, but more than halved the
  throughput of the healthy machines.
- Reno locally, and CUBIC on the machines, still had expiries.
- `SO_MAX_PACING_RATE`, cut on each connection that retransmits over 10%, helped at 180 Mbit/s, but not below. It cannot
  tell random loss from congestion, and at its minimum a large write outlasts an attachment. It is reverted.

The next step is a rate for each peer, for entries that are already committed, which lets the follower lag sooner.

## Small writes beside large ones

One client writes 1 MiB at depth 32 to 8 volumes, and another 4 KiB, 20 times per second, to a ninth. One node leads
all of them. The three nodes are in network namespaces, with TLS. Ranges are of three alternating runs, or two
for the two middle rows. The first row also lacks the relay of large entries, which was added meanwhile.

| Queue target of client; leader | 50 MB/s: p50, ms | p99, ms | Large writes, MB/s | No cap: p50, ms | p99, ms |
|---|---|---|---|---|---|
| Before: 500 ms for each attachment | 411-428 | 738-1,049 | 22-24 | 10-12 | 69-83 |
| 80 ms; 80 ms | 101-104 | 212-306 | 24 | 14-32 | 48-84 |
| 80 ms; 15 ms | 30-32 | 89-163 | 40-43 | 12-13 | 48-52 |
| **15 ms beyond 2 MiB; 80 ms** | 19-39 | 92-221 | 36-37 | 17-21 | 78-158 |

The middle rows ran at a load average of 65, and the others at 100. A client target of 15 ms without the 2 MiB gave a
p50 of 6 to 13 ms on the capped link, and 10 ms without a cap. It was not chosen, because a busy machine's scheduling
delay would then shrink the window to one write. A short queue at the leader costs a copy of each waiting write.

Without a cap the CPU is the bound, and the p50 is **worse** than before. A likely cause, not verified, is that the relay
moves the queue from the client's connection, which the small write bypasses, to the follower's. Sending small entries
on the priority link would remove the rest of the wait, but they could then overtake their predecessors. It was not built.
