# Rebuild with survivors 85% full

**Question.** When an anchor dies in a nearly full cell, does every volume heal without an overflow,
how fast, and what do foreground writes pay? The goal is a write p99 of at most twice its earlier value.

[scale-0.2.md](scale-0.2.md#anchor-loss-r6) has the later figures and their command.

## First runs

These used a system test that `ramvol scenario anchor-loss` has replaced. It had 34 nodes on one 32-core machine, over loopback, with 2.13 GiB of capacity each, 85.1-86.5% of it stored
pages. There are 1,316 volumes of 16 MiB. The killed node has 116 replicas with 1.95 GB. Sixteen of its
volumes are overwritten in batches of 256 KiB to 1 MiB, at up to 100 operations/s for each writer and
each reader, and every read is checked. This is a scaled-down fleet: a real node holds 225 GB.

The machine also ran other work in the first two runs. It was otherwise idle in the third.

| | `efc6a58` | `1cbeca5` | `6946282` |
|---|---|---|---|
| Load average | About 60 | 17-36 | About 3 |
| Kill to `dead` | 20.0 s | 19.0 s | 19.4 s |
| `dead` to every volume `healthy`, polled | 0.27 s | 1.20 s | 0.43 s |
| Copy rate of the cell | 7.3 GB/s | 1.6 GB/s | 4.5 GB/s |
| The same, divided by 33 sources | 0.22 GB/s | 0.05 GB/s | 0.14 GB/s |
| Write p50 / p99 before the kill | 32 / 89 ms | 80 / 266 ms | 55 / 438 ms |
| Write p50 / p99 from the kill to `dead` | 2.0 / 12 ms | 3.5 / 24 ms | 1.4 / 29 ms |
| Write p50 / p99 during the rebuild | 2.7 / 163 ms | 8.8 / 312 ms | 2.4 / 229 ms |
| Writes during the rebuild | 329 | 1,316 | 537 |
| Errors, wrong reads, overflows, daemon restarts | 0 | 0 | 0 |

**Reading the figures.** The p99 during the rebuild is 1.8 and 1.2 times the p99 before the kill, but
that comparison flatters it. Writes got 16 to 23 times faster when the node died, so the first interval
was saturated. The likely cause is the test: all sixteen hot volumes have a replica on that one daemon.
Against the interval between the kill and the rebuild, the p99 is **13 to 14 times** higher. So these
runs do not show that the goal is met. Each source copies only about 60 MB, on cores that all 34 nodes
and the clients share, so they do not show the sustained rate of a source either.

The idle run (84.2-86.5% full, 1.93 GB on the killed node) confirms the miss: **8 times** against that
interval. An untested explanation is first-touch page faults in the targets' event loops. Each target
takes 58 MB of memory that it has never used, this VM supplies 0.26 GB/s per thread, and the quotient is
the observed 0.23 s. The next step is to populate a joining replica's memory before its copy starts, and
to pace the target as well as the source.

## Pacing the target

We built both steps, and tried smaller chunks. These runs lose one of 8 nodes of 4 GiB that are 80% full, on an
idle 32-core machine with 2,500 writes of the mix per second. The variants alternated, and each cell has three runs.

| Variant | Write p99 in the rebuild, over that before | GB/s per source |
|---|---|---|
| Only the source is paced, with chunks of 512 KiB | 2.0, 1.7, 1.9 | 0.44, 0.44, 0.47 |
| The target spaces its requests by their cost | 1.7, 2.0, 2.0 | 0.39, 0.37, 0.42 |
| The target waits until 8 MiB are populated | 2.0, 1.6, 3.4 | 0.39, 0.55, 0.53 |
| Both | 2.0, 1.6, 2.5 | 0.45, 0.38, 0.46 |
| Both, with 64 MiB | 1.6, 2.4, 1.6 | 0.46, 0.39, 0.39 |
| The same, with chunks of 128 KiB | **1.2, 1.3, 1.3** | 0.43, 0.40, 0.33 |

**The guess was wrong.** Neither step has an effect beyond the noise here, and the old code is at 2 times, not 8, under a
load that does not saturate a node. What a write waits for is one chunk, so chunks are now 128 KiB. Populating ahead even did
[harm](../design/scenarios.md) with 800 nodes on one machine, and is now proportional to the chunks. The queue at the target stays,
because the [window](separate-machines.md) that helps on slow links uses it.

First touches do not limit the rate either. With all memory touched beforehand, 12 nodes that were 73% full copied 0.24 to 0.27 GB/s per
source, against 0.25 to 0.28 on new memory at 86%. Their p99 rose 1.4 to 2.2 times, and 1.4 to 1.9 times on new memory.

**What remained.** 1 GB/s per source was missed: without the fixed 0.45 s, it was about 0.45 GB/s. Thirty-three survivors on 32 cores
raised the p99 7 times. [The speed of copy passes](copy-speed.md) continues with a profile, and corrects the finding on first touches.
