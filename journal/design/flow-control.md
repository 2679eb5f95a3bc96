# Flow control by credits

Its rules for renewals, timeouts and overdue entries are superseded by [renewal-rounds.md](renewal-rounds.md).

In the product. R7 holds for a cap alone in most runs, and **not during an upgrade**: see [What remains](#what-remains).
The sections up to [Speed](#speed) describe the first version, which was reverted once. [The second version](#the-second-version) replaces
its rules for turns, for growth, for the floor, for duplicates and for timeouts.

**Problem.** [The windows](overload.md) were on the senders' side, so none could protect a follower's link from 32 leaders.
On real machines a capped link caused elections and expiries, also in an upgrade. Each symptom had a mechanism of its own.

## Reproduction

The simulator had no packet loss, so it could not show this. It now has machines whose hosts share a link with a drop-tail buffer of
50 ms, and a Reno-like sender with segments of 60 KB. `CappedLink.*` runs 30 nodes on 5 machines and 108 jobs, each a
process of its own. One link is cut at once to a quarter of its load, for 16 s. The figures of the first version are simulated unless they say otherwise.

| The capped machine holds | Windows, one seed: drops; elections; failed operations | Credits, five seeds: mean drops; elections; runs with a failed operation |
|---|---|---|
| Leaders, with a rolling restart | 8,190; 16; 0 | 2,694; 0; 0 |
| Followers, with a rolling restart | 18,598; 15; 42 | 3,911; 0; 0 |
| 72 writers | 20,184; 13; 847 | 4,851; 0; 1 |
| 72 readers | 23,835; 12; 330 | 3,369; 0; 0 |
| All four | 25,114; 38; 420 | 3,268; 0; 0 |
| All four, with a rolling restart | 26,340; 34; 378 | 7,304; 1; 2 |

The link stays 85% to 99% used, and the p99 of other volumes stays within twice its value. The first column was measured before the
simulator's retransmission timeouts got a jitter. `--gtest_random_seed=N` selects other seeds.

## Where it differs from the first design

| First design | Built | Why |
|---|---|---|
| Control messages always use the control connection | They use the data connection, and a copy goes on the control connection while that is late | A healthy link keeps one packet per exchange. With either connection alone, one backoff of TCP still caused elections |
| Credits and delay samples on the control connection | In the data stream | A status then marks its own position, so the receiver counts nothing, and credits belong to one connection by construction. It also works through a proxy |
| The second connection shares a key exchange | It opens at the first scan, after 200 to 450 ms | It is off the path of a restart, with no change in the handshake. After 1 s was too late: a follower looked silent |
| Only receivers have a budget | Senders have one too, of the same class | 32 minimal windows overflow a leader's uplink |
| Every payload in chunks of 64 KiB | Chunks only beyond the credit, and of its size | A chunk costs two more copies |
| Followers admit entries before the leader appends them | Not built | A machine holds at most one replica of a volume, so a quorum needs a slow follower only after a second fault |
| Shared memory needs no credits | It has a fixed credit | A node stops a client whose writes pile up by withholding credit, instead of making it send them again |

## What the simulator corrected

Each step was run on two to six seeds of ten cases, so small differences are noise.

| Step | Effect |
|---|---|
| Growth by half in each round trip, and an initial budget of 1 MiB | 1 to 7 elections in nine of ten cases: all processes grow together, and overshoot |
| Slow growth after a shrink; 128 KiB at the start | Leaders: 190 drops and no election |
| Standing credit rounded down to pages | Followers: from 4,038 drops to 381. A credit of a few bytes made every connection exchange tiny chunks |
| A minimum of 1 KiB, paced | Needed for 72 processes. It would let a job's download starve ramvol, so delay alone stops at a floor, and only losses lower that (`ForeignTraffic.*`) |
| No exponential backoff on control connections (`TCP_THIN_LINEAR_TIMEOUTS`), copies on all links of a congested machine, and admission limited by the budget | From 29 elections in 20 runs to 5 |
| A leader on a lossy link asks its followers for one more second; jitter in the simulator's timeouts | 1 election in 60 runs |
| Three surveys before the first shrink | Healthy neighbours of the slow machine had shrunk by mistake: their p99 rose up to 4.5 times. Ranking peers by their last late round trip was worse |
| A fast start of the budgets | Saves a new process a round trip for each of its first large transfers. It costs drops, and is off after a restart, whose own pause empties the queue |
| A node's minimum of 16 KiB, not 8 | No expiry of a leader's own attachments in five seeds, against three. 24 KiB was worse |

Two bugs: a standby that waited for credit was deferred again and never got its entries, and a copy restarted while its chunk arrived in pieces.
A call's timeout is deferred only once it has waited 4 s in a moving queue. With 2.7 s, 3 of 4,000 random seeds exceeded the bound of 10 s; with 5 s, capped writers timed out.

## Speed

Real, three nodes on loopback, on a busy machine, where single runs vary by a third. With a local window of 4 MiB, saturated writes of 1 MiB fell from
1,380 to 770 per second: relayed entries were copied, and so were waiting writes, by a byte loop. A turn now needs
less than 2 MiB in flight, which keeps frames out of the transport's own queue, and a node admits up to 128 MiB.

Six alternating runs afterwards, with leaders spread evenly: saturated writes of 1 MiB 1,259 to 1,812 per second, against 994 to 1,326 for 0.1.0; p50 of 4 KiB
at depth 1 21.8 to 23.0 µs, against 21.5 to 31.2. Three earlier runs of nearly the same build had the opposite order: 986 to 1,321 against 1,191 to 1,574, and
25 to 27 µs against 23 to 25. Saturated 4 KiB, the mix and reads were no slower. NBD and the stalls after faults were not measured. Mixed clusters with nodes and
clients of 0.1.0, restarts and a capped link had no error or election in four real runs.

## The second version

The first version failed `test_overload.py --full-size` in two of four runs, 2 of 4,069 seeds, and 3 of 30 runs of `CappedLink.*`. It had never run on separate machines.
There it was worse than the windows: 10 machines had stalls of 2 to 7 s without a fault, and 100 machines collapsed under steady load.

| Symptom | Cause | Change |
|---|---|---|
| Expiries and `no_quorum` with 300 volumes | The queue's virtual time did not advance for new flows, so large payloads starved. A new entry also took turns with every group's committed backlog | Self-clocked fair queueing, and a class for the first replica. Not enough alone: the test still had 27 expiries |
| The same, and `CappedLink` with restarts (4 of 5 seeds failed) | A restarted daemon's limit doubled in every round trip of 0.6 ms, up to 512 MiB, before anything had arrived | It grows by what arrives. 0 of 12 seeds failed; the test then passed both later runs of that case |
| A read waited 4.7 s (seed 25918) | It was behind its channel's writes | Three lanes in `CallQueue` |
| Stalls and the collapse without a fault | **Wrong guess: that 25 ms is above a busy machine's delay.** Healthy round trips were 10 to 45 ms on 10 machines and 30 to 55 ms on 100, so limits sat at 16 to 64 KiB | Delay alone stops at a floor, which only losses lower. 1 MiB still gave a stall of 10.8 s, and five times the statuses. With 16 MiB, 100 machines carried 244,000 of 250,000 writes/s, against 175,000 |
| That stall of 10.8 s | The hypervisor took 20% of that machine's time, and its pauses looked like losses | A ping is lost only if others were answered meanwhile. Clients with one peer then saw no loss at all (6 of 6 seeds failed), so the interval depends on the peer count |
| Limits stayed high on a full link | A connection that opens under congestion takes the queue for its base delay | One base delay for the process. 72 writers: from 5 of 6 seeds failing to 0 of 6, together with the next row |
| Timeouts in a moving queue | Answers are rare on a lossy link | Either end's saturation defers a timeout, and the replacement of a connection |
| 222,000 drops and 260 elections in a real upgrade with a cap | Probably the probes of channels without a leader, 40 rounds a second each, and a duplicate of every control message | Probes follow the round trip, and duplicates need a stalled connection or a recent loss. 0 to 6 elections since |
| With 22 ms more delay, 90 attachments on all machines expired | Probably: healthy machines counted the capped peer's losses as their own | A status tells that its sender is saturated. The next run had 4 on eight machines, and the one after it 160, so the gain is not shown |
| A write timed out when the faster follower paused | The other's backlog kept the lower class | The responsive follower that is furthest ahead has the first class |

Tried without a gain, in `CappedLink.*` with all roles and restarts: a node's minimum of 4 KiB (4 of 12 seeds failed, against 0 at 16 KiB) and of 8 KiB (no clear difference);
a slower recovery of the clients' floors. Keeping a silent data connection while the control connection answers caused an election after a repaired path.
Pings from a node to its clients hid a cut in one direction. Linear retransmission timeouts on all sockets made no difference there, but removed a method of `Runtime`.
Both directions now share one limit, since round trips cannot tell them apart.

Of the first design, a renewal now passes other groups' payloads. A follower's admission is still not built. The root's connections have no credits; its windows bound them.

### On separate machines

10 virtual machines of 4 cores at about 85% CPU, with 100 nodes, 3,000 attachments, 25,000 writes/s and whole jobs ([fleet runs](../../docs/fleet-runs.md)). Their speeds differ by up to a factor of 2.
Each row is one run of a later build than the row before. Cells give elections; volumes whose attachment failed; failed whole jobs. The busier direction of the link was 96% used or more.

| Build | Added round trip | Cap | Cap of the root leader | Upgrade with a cap |
|---|---|---|---|---|
| First version | 0 | | 0; 14; 1 | 260; 75; 4 |
| Floor of 1 MiB | 0 | 0; at least 16; 1 | | |
| Floor of 16 MiB | 0 | 0; 0; 0 | 0; 0; 18, from the clients' retries at the root | 1; 1; 0 |
| Root's log in the first class | 0 | | 0; 0; 0 | 0; at least 10; 0 |
| Saturation in statuses | 22 ms | | 0; 0; 0 | 0; at least 5; 0 |
| Timeouts by either end | 22 ms | 0; 0; 0 | 0; 0; 1 | 2; over 160; 0 |
| Renewals pass; two upgrades in one run | 22 ms | | | 6 and 5; at least 8, and 58 of the fill; 1 |

A cut between two machines, in one direction or both, caused no election, and a stall of at most 2.0 s (one run). Every machine's client has volumes with a replica on the capped
machine, so these runs cannot show the p99 of the others. In the simulator that stays within twice its value. Two of the last five runs had a stall of 5 to 6 s without a fault, each on one
machine that was at 87% to 98% CPU and probably still wrote the fill data.

### Size

Lines of code without blank lines, comments and includes. Files that only do flow control count whole. In shared files, the lines that the first version removed count for the windows,
and those that it added count for credits; the second version's changes there are not counted. The module for old peers (`raft/legacy_keepalive.h`, 12 lines) is left out.

| | Release 0.1.0 | Now |
|---|---|---|
| Windows and the progress monitor; budgets, scheduler, admission and call clock | 220 | 780 |
| Standby, relay, throttle and copy pacing, in their own files | 299 | 318 |
| In shared files | 348 | 509 |
| Total | 867 | 1,607 |

The goal of less code is missed by far. Standby and relay show their own gains, and `CopyWindow` paces copies for the sake of the CPU, which credits do not.

## What remains

- **An upgrade during a cap lets attachments expire.** Most had one follower on the capped machine. The likely cause, not confirmed: their other follower restarts with a floor of 128 KiB,
  counts the capped peer's losses before it has heard of its saturation, and falls to the minimum. Then both followers are slow. Keeping the floor in the segment across a restart, or a
  follower's admission, would address it. The lag of a capped follower also has no bound in time, since a write waits only 2 s for it.
- **The first two seconds of a sudden cap.** Over other seeds, `CappedLink.*` had an election or an expiry in 3 of 60 runs, and in 10 of 90 two commits earlier. The default seed passes.
- **Seeds.** 5 of 20,000 fail a bound on time, none with a wrong answer. In 1034, 2922, 2934 and 7861 an operation takes 9 to 15 s, and 10031 has no write for 12 s.
  2922 and 10031 draw a budget of 50 KiB at a latency of up to 22 ms, so their links are saturated. A deferred timeout is documented, but the checker's bound does not know of it.
  With the deferral removed (`CallClock` never adds to `queue_time_`), the first four pass, and 10031 still fails. So it also starts where faults, and not load, leave a backlog:
  1034 drops and corrupts up to 30% of the frames, and 2934 and 7861 cut links. The next step is to defer only while the call's own position in the queue advances.
  Until then `make planted-bugs` stops at its first check of seeds 0 to 2,999, which must pass without a bug; name the bugs with other checks in `BUGS`.
- **A cap, and then a pause of the other follower,** still gave 7 errors in 7 rounds of a real history, against 83 before the follower ahead got the first class. The windows failed it too.
- Heartbeats and acknowledgements need no credit. At 3 MB/s into a machine with ten nodes, they and the minimums keep the link dropping packets.
