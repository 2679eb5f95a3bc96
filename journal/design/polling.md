# Polling against sleeping

**Problem.** A 4 KiB write took 120 µs on an idle machine, and the probe needs 35 µs. The difference is
four wake-ups of idle cores. The loop already polled for 50 µs after a short wait, which had cut a
two-process round trip from 77 to 10 µs ([transport.md](transport.md)), so the first guess was that
polling was solved. But a write crosses three processes. Each gave up while another was still waking,
counted a failure and backed off, so the chain never started to poll.

**Change.** Poll for up to 200 µs, which spans a whole sleeping cycle. To keep that from costing the
jobs' CPU time, a table indexed by the last four waits (short or long) predicts the next one, and the
loop polls only for a predicted short wait. A poll that loses its core for over 0.5 ms suspends polling
for 50 times as long.

Three nodes on 16 CPUs of an idle EPYC (family 25) VM, `ramvol bench`, alternating, all three runs:

| Work | 50 µs with back-off | Predictor, 200 µs |
|---|---|---|
| Depth 1 write, p50 µs | 123 / 116 / 139 | 32 / 40 / 46 |
| Depth 1 write, CPU µs | 230 / 209 / 254 | 145 / 170 / 192 |
| Depth 1 read, p50 µs | 104 / 101 / 114 | 32 / 36 / 33 |
| 313 writes/s, p50 µs | 315 / 293 / 303 | 307 / 328 / 373 |
| 313 writes/s, CPU µs per write | 444 / 377 / 413 | 422 / 487 / 535 |
| 3,000 writes/s, p50 µs | 260 / 256 / 270 | 195 / 183 / 211 |
| 3,000 writes/s, CPU µs per write | 222 / 229 / 230 | 407 / 372 / 389 |
| Depth 1 beside 16 busy loops, p50 µs | 146 / 133 / 155 | 297 / 236 / 117 |
| The same, p99 µs | 285 / 4,555 / 291 | 528 / 479 / 365 |

**Decision.** Poll. A file system call is a closed loop of depth 1, where polling is three times as fast
and also saves CPU time. It costs elsewhere: about 70 µs per write at 313 writes/s (2% of one core over
the client and three nodes), and 160 µs at 3,000. With every core busy it was worse in two runs of three;
the cause is not known. `TransportOptions::max_spin` of zero always sleeps.

## Two cases in which polling lost

These figures are from 16 CPUs of another idle EPYC (family 25) VM, in turn, all three runs.

**A shared core.** With the client and three daemons on one CPU, each polled and yielded to the others, and
a profile (on a family 26 VM) had 37% of the time in context switches and `sched_yield`. A core that always has
another thread to run is never idle, so a
wake-up on it is cheap. After five polls in which a yield took over 4 µs, the loop now sleeps instead, for
0.5 ms, doubling up to 64 ms.

| 4 KiB, depth 1, one CPU | p50, µs | p99, µs |
|---|---|---|
| The first working commit | 104 / 99 / 103 | 182 / 205 / 212 |
| Always yield | 63 / 62 / 67 | 258 / 229 / 250 |
| Sleep on a shared core | 67 / 67 / 66 | 195 / 200 / 175 |

**Bulk load.** Under the saturated mix, most waits are below 200 µs, so every daemon polled through them,
although other requests hide a wake-up. The first rule limited polls to 25 or 60 µs whenever the loop moved
over 24 KiB per wait. It also caught a single large write, whose p50 rose from 729 / 565 / 602 to
668 / 750 / 741 µs. So the limit of 25 µs now applies only while bulk data moves on more connections than one
group has.

| Mix, saturated | CPU per write, µs | Thousand/s |
|---|---|---|
| Poll for up to 200 µs | 687 / 652 / 684 | 16.8 / 18.5 / 17.8 |
| 25 µs under bulk load | 635 / 551 / 591 | 16.2 / 17.5 / 16.5 |

That trades 7% of the peak throughput for 14% of the CPU time, which belongs to the jobs.

**The cost at 313 writes/s per node** is now within the noise. One volume on three nodes takes
280 / 364 / 292 µs of CPU per 4 KiB write with polling, and 365 / 248 / 290 without, over the client and all
daemons. Either is about 9% of one core.

## The tail of the saturated mix

**Problem.** The mix's p99 had risen above that of the first working commit. The suspect was the limit of 25 µs. A
profile of a leader had 7 to 10% of its time in waking followers. Probably the packets of one large entry arrive a
little more than 25 µs apart, so that a follower sleeps between them.

Sixteen CPUs of an idle EPYC (family 25) VM, in turn. The first of five rounds touched new memory, and is left out.

| Mix, saturated | Thousand/s | p99, ms | CPU per write, µs |
|---|---|---|---|
| 25 µs under bulk load | 11.4 / 15.6 / 14.4 / 15.3 | 15.7 / 6.5 / 9.2 / 7.5 | 630 / 704 / 674 / 688 |
| Always 200 µs | 15.8 / 16.6 / 16.1 / 14.2 | 7.0 / 7.1 / 7.8 / 8.5 | 750 / 731 / 722 / 829 |
| 25 µs, and no standby or relay | 15.6 / 12.6 / 16.1 / 14.1 | 7.2 / 9.6 / 7.4 / 10.2 | 684 / 714 / 599 / 671 |
| **25 µs, but 200 µs inside a frame** | 15.6 / 15.1 / 16.1 / 14.6 | 6.8 / 6.9 / 6.8 / 7.9 | 658 / 706 / 627 / 690 |

**Decision.** A wait inside a frame has the full limit and its own predictor, so a slow link still sleeps. It has the
lowest p99 and the CPU time of the short polls, although the ranges overlap.
