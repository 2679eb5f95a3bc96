# Flow control by credits

**Not in the product.** The commit "Replace the senders' windows with credits from the receiver" has all of it, with its tests and
documentation, and the next commit reverts it. [What remains](#what-remains) says why. Revert that one to continue.

**Problem.** [The windows](overload.md) were on the senders' side, so none could protect a follower's link from 32 leaders.
On real machines a capped link caused elections and expiries, also in an upgrade. Each symptom had a mechanism of its own.

## Reproduction

The simulator had no packet loss, so it could not show this. That commit gives it machines whose hosts share a link with a drop-tail buffer of
50 ms, and a Reno-like sender with segments of 60 KB. `CappedLink.*` runs 30 nodes on 5 machines and 108 jobs, each a
process of its own. One link is cut at once to a quarter of its load, for 16 s. All figures on this page are simulated unless they say otherwise.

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

## What remains

These three failures are why it is reverted:

- `test_overload.py --full-size` failed in two of four runs of its case with 300 volumes, 4 clients and reads, on a busy machine: 129 expiries, and one
  `no_quorum`. The windows passed both of their runs. The cause is unknown, and an imitation in the simulator had no error. A guess: a new entry takes
  turns with the committed backlog of all other groups on its connection.
- 2 of 4,069 seeds of the last run. In 3120 a write took 10.6 s: the deferral of timeouts credits up to 3 s for one sample, and also starts on a
  link with much jitter. In 25918 a read waited 4.7 s behind its own channel's writes, which were refused and sent again; reads should pass them.
  An earlier seed starved a reader with a window of at most 16 KiB on a round trip of 40 ms; that limit is now drawn from 64 KiB.
- The first seconds after a sudden cap, in 3 of 30 runs above. A process learns of it only from its own first late round trip, so dozens of idle
  writers each send one whole frame. One budget for all processes of a machine might remove that.

Also open:

- Round trips do not tell the two directions apart, so a full downlink also shrinks the sending budget.
- Copies use credits, but `CopyWindow` and the chunk sizes still pace them, for the sake of the CPU. The root's connections have no credits.
- The code is larger than the windows are, and has not run on separate machines.
- `Leader` is still one class.
