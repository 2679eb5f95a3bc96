# Overload of the root leader

**Problem.** Two symptoms had one cause. On 100 machines, 100 clients that created 30,000 volumes silenced the root leader
for 12 s, and jobs failed. With each cell on one saturated core, the root leader's daemon lost all 38 of its leaderships.

Local figures are from 198 nodes on 8 cores of a 32-core EPYC virtual machine that other builds kept at a load of 50 to 130.
The leader's daemon shared one core with a busy loop of higher priority. A preloaded library timed each iteration of its event loop.

## Causes

| Cause | Evidence |
|---|---|
| One iteration handled every request and report of up to 256 connections | With 10% of a core, the longest took 100 ms of CPU time and 1,058 ms of wall time. The root group and 119 volumes held elections |
| A page of a listing had 1,000 volumes | With 12 listing clients, building and encoding pages was 47% of the leader's profile, and iterations took up to 77 ms of CPU time |
| Each change of a record of 200 bytes sent its whole page to four followers | With the leader's machine capped to 100 Mbit/s, the only long queues were those four, with 12 MB together |
| A creation suspected every node whose report had been unread for 500 ms | 280 suspicions of 198 healthy nodes. Each abandons plans and reconciles the node's volumes again |
| A client probed after 0.5 s, reconnected after 2 s, and failed after 8.5 s | Its request was waiting at a live leader |

## Changes

- **Admission** (`root/request_queue.h`). 128 creations, deletions and inspections are in progress, and 2 listings. The others wait,
  and connections take turns, so a job waits for one request of each other client and not for their bursts. The window also
  bounds the commands, reports and log entries on their way. Lookups and probes are cheap, and do not wait.
- **Queue notices.** Every 400 ms in which the leader has answered something, each connection with a waiting request gets one
  frame that restarts the client's timeouts. A leader that makes no progress sends none.
- **Time slices.** Reconciliation, listings and admission each get 2 ms of a poll. A listing page has 200 volumes.
- **A second epoll instance** (`net/transport.cc`) watches handshakes and control connections, and gets 5 ms of an iteration. So
  the connections to peers are read in every iteration, however many nodes and clients are waiting.
- **Records stay at their offsets** (`root/record_page.h`), and a change writes its own bytes: about 200, or 2 for a removal.
- A node is late in a creation only relative to the first report of another, on a clock that leaves out the leader's stalls.

They were measured together, except for the two mistakes below.

| | Before | After |
|---|---|---|
| **3.4% of a core**; 20 clients create and delete 2,000 volumes, 12 list, 5 jobs start per second | | |
| Failed clients of 20 | 20 / 20 / 0 | 0 / 0 / 0 |
| Failed jobs | 48 of 90 / 35 of 93 / 0 of 39 | 0 of 130 / 0 of 143 / 0 of 139 |
| Elections; suspicions | 9 / 7 / 2; 407 / 343 / 204 | None |
| Longest iteration, ms | 1,184 / 948 / 1,365 | 355 / 362 / 364 |
| **A whole core**; 50 clients create and delete 12,000 volumes | | |
| Seconds | 5.2 / 5.2 / 5.0 | 5.5 / 6.0 / 5.0 |
| The leader's CPU seconds | 2.6 / 2.4 / 2.6 | 3.3 / 3.5 / 3.1 |
| Slowest job, s | 0.93 / 0.70 / 0.98 | 0.56 / 0.92 / 0.28 |
| **Each of 6 cells on one core**; 130,000 writes/s offered, and 200 jobs/s | | |
| Leaderships lost | 146 / 840 / 100 | 0 / 0 / 0 |
| Result of `ramvol scenario peak` | Failed three times | Passed three times |

In the third slow run the old leader lost the root group early, to a node with a whole core. A slow leader now keeps it, so
the same work takes 28 s instead of 8 s. A burst also costs the leader 30% more CPU time, probably because batches are smaller.

On 10 machines with 300 nodes and TLS, 100 clients each created 300 volumes:

| The leader's machine | Before | After |
|---|---|---|
| Not capped | No failure; 5 to 11 s | No failure; 10 to 23 s, on other machines |
| Capped to 100 Mbit/s | All 100 clients and 40 of 43 jobs failed | None of 193 jobs failed, but 42 clients did |

**This did not solve the capped run**; [a later entry](root-failover.md) continues. The queues to the followers were gone, but that machine also held a tenth of all replicas
and ten of the clients, and its link lost 10 to 25% of its packets. The leader declared healthy nodes dead, and lost an election after 78 s.

## Mistakes

- With one time slice for all work, listings took nearly all of it, and 4,000 creations took 123 s on 10% of a core.
- A request first left the window after 1 s, so that creations which wait for dead nodes would not block it. On a slow link every
  request took that long, the window bounded nothing, and a job failed in `RootOverloadTest`. Now only creations without a plan leave it.

Not built: refusing requests as `busy`, which makes every client poll; and a thread for the controller, which would
have to share the root group's replica with the event loop.
