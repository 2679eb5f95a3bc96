# The speed of copy passes

**Problem.** A rebuild on loopback moved 0.25 to 0.5 GB/s per source, against a goal of 1 GB/s at twice the foreground p99 at
most. The simulator needed 11.0 s for 225 GB at 1 GB/s, with 2.2 times the p99. [Earlier runs](rebuild-figures.md) had no profile.

## Roofline and profile

Every survivor is a source and a target, on one event loop. A probe that only checksums cold pages and sends them over loopback,
then receives, checksums and stores them, took 0.34 to 0.48 s of CPU per GB for both ends. So one loop can copy **2.1 to 2.9 GB/s**
with no other work. The daemons took 0.9 to 1.1 s per GB with chunks of 128 KiB, and 1.3 s with 64 KiB. All of this was on six
cores of a machine with a load average of 50 to 100.

| Event loops, with chunks of 64 KiB | Share |
|---|---|
| `sendmsg`, which includes the delivery on loopback and the wake-up | 39% |
| `recv` | 18% |
| CRC32C, mostly the source's first read of each page | 12% |
| `epoll_pwait2` | 4% |
| Storing the pages; the index and the allocator | 2%; 2% |

The cost is per message, so chunks should be large. Before any change the loops were idle for most of a rebuild.

On memory that the virtual machine had never touched, zeroing huge pages took 44% of all six cores, and the event loops 20% at most.
The hypervisor takes free memory back after 2 s, so touching it before the cluster starts does not help. That invalidates the
earlier finding that first touches are no limit. The runs below first fill the segments and delete the volumes, unless marked cold.

## Loopback

Each run is on an idle virtual machine with 8 cores: six nodes of 3 GiB, 72% full, lose one under 1,800 writes of the mix per
second. That copies 2.2 GB, so a p99 has only about 1,000 samples. Each row adds to the one above, and ran on three machines.

| Change | GB/s per source | p99 in the rebuild, over that before the loss |
|---|---|---|
| None | 0.52, 0.42, 0.52 | 1.6, 1.9, 1.5 |
| No spacing of chunks by their cost, and no wait for populated memory (`37e742a`) | 0.53, 0.51, 0.53 | 2.3, 1.6, 2.3 |
| Two chunks in flight, of 256 KiB here (`3b8bc04`) | 0.68, 0.69, 0.68 | 3.1, 3.0, 2.4 |
| Prompt reports, and no window slot for a request without a connection (`ed81d2f`, `d3a4b01`) | 1.00, 0.42, 0.91 | 2.8, 3.9, 1.9 |

The fixed part of the time was the node's scan every 200 ms, and 50 ms for each source whose link was not yet open. It is now 20 to
100 ms after the last pass. The third row also has the selector's change from the next section.

**A wrong guess.** On the busy machine, removing the spacing had raised the rate from 0.21 to 0.52 GB/s, and its noise hid the p99.
On idle machines the spacing did protect the p99, contrary to that commit's message. It paid for that with half of the loop's time even when no
write was waiting, so we tried to yield only to actual writes. These are six runs each, on three other machines:

| Chunks in a target's window | Polls that copies yield to an arriving large write | GB/s per source: median (range) | p99 ratio: median (worst) |
|---|---|---|---|
| 16 | 0 | 0.63 (0.51-0.94) | 2.3 (4.4) |
| 4 | 0 | 0.67 (0.44-0.76) | 2.1 (2.4) |
| 2 | 0 | 0.57 (0.34-0.71) | 2.0 (3.6) |
| 16 | 16 | 0.75 (0.55-1.08) | 1.4 (1.6) |
| **4** | **16** | 0.73 (0.69-0.82) | 0.9 (1.3) |
| 3 | 16, and 100 µs more after each | 0.60 (0.53-0.86) | 1.2 (1.6) |
| 4, of 128 KiB, with a progress report to the leader only every 2 MiB | 16 | 0.72 (0.54-0.80) | 1.1 (2.2) |
| 16; nodes of 4 GiB, on three further machines (`fde1912`) | 8 | 0.78 (0.59-0.88) | 2.1 (4.6) |

We chose the bold row, with the window limited to 1 MiB so that it still holds 16 small chunks (`915cd7c`). That table is from a build
with these values as settings. The committed code did less well on other machines, with nodes of 4 GiB and 3 GB to copy:

| Load | Before: GB/s per source; p99 ratio | After, at `915cd7c` |
|---|---|---|
| The mix; three runs before, nine after | 0.37-0.58; 1.2-1.5 | 0.71 (0.54-0.92); 1.8 (1.4-3.3), and over 2 in three runs |
| 20,000 writes of 4 KiB per second; three runs | 0.41-0.58; 1.1-2.4 | 0.69-0.73; 2.6-3.3, from 0.6-1.0 ms |
| The mix, on cold memory; three runs | 0.18-0.20; 8-10 | 0.22-0.23; 6-7 |

Only the last row ran both versions on the same machines.

**Not solved.** The rate is half as high again, but **misses 1 GB/s**, and the p99 has paid for part of it. What remains to the roofline is the cost
of each message, the foreground's share of the loop, and the slowest target. Copies do not yield to small writes, so **their p99 is worse than
before**; a window in proportion to the mean write is the next thing to try. On cold memory the hypervisor's faults set both figures.

### Further attempts

Twelve nodes of 4 GiB on idle VMs with 32 EPYC cores (family 25), 86% full, under 3,750 writes of the mix per second. The nodes used 9 to 10 cores for 11 event loops,
and about 1.7 s of CPU time per GB. Checksums were 17% of the daemons' profile, the kernel's two copies 17%, and wake-ups 8%. One loop is a source and a target, so
**the roofline on this processor is about 0.6 GB/s**, with no time left for writes. In one run's log, the moves began 10 ms after the detection, and the first pass ended after 70 ms.

| Change | GB/s per source | Affected volumes' p99 in the rebuild, ms; 2.2 to 3.4 before |
|---|---|---|
| None | 0.38, 0.45, 0.39, 0.49, 0.39 | 4.4, 5.9, 9.6, 4.6, 8.5 |
| The source skips its checksum, since the target verifies | 0.31, 0.32 | 8.3, 9.2 |
| The same, and the target prefetches | 0.33, 0.32 | 8.4, 8.8 |
| The source prefetches one page ahead of its checksum | 0.42, 0.48 | 4.9, 4.7 |
| Chunks of 128 KiB | 0.45, 0.44 | 6.0, 4.4 |
| No source checksum and no `CopyWindow`; one run, while memory was still being populated | 0.35 | 12.5 |

We expected the skipped checksum to save a tenth, and it cost a quarter. Probably the checksum is what brings the pages into the cache for the kernel's copy. No other
change is outside the noise, so none has a commit, and both targets stay missed.

## The simulator

One cell of 33 nodes rebuilds 225 GB over links of 1 GB/s, beside writes of 4 KiB whose p99 is 0.79 ms. Seed 1.

| Chunks in flight for each copy | Source selection | Seconds | p99, ms |
|---|---|---|---|
| 1 of 128 KiB | As before | 10.6 | 1.68 |
| The same | Followers get the commit index at once, so that they never refuse; batches of 1 to 32 chunks | No gain | 1.9-2.1 |
| 2 of 128 KiB | As before | 9.7 | 3.46 |
| 3 of 64 KiB | | 9.8 | 2.54 |
| 2 of 64 KiB | | 10.0 | 1.72 |
| 2 of 56 KiB | | 10.2 | 1.55 |
| 1 of 112 KiB | Switch for 15% less time, and let the other source's time decay a quarter as fast | 10.4 | 1.55 |
| 2 of 64 KiB | The same | 9.5 | 1.65 |
| **2 of 56 KiB** | The same | 9.7 | 1.48 |

The bytes in flight decide the p99, and at equal bytes two chunks keep the links busier than one. So small writes need small chunks,
while the CPU needs large ones. A chunk is therefore twice the target's mean write, from 56 to 256 KiB.

A target cannot name the second chunk's first key, since a volume of files is sparse. It asks the source to skip one chunk instead,
which keeps the source stateless, and discards an answer that does not start where the previous one ended.

The first pipelined runs took 12 s. That was the simulator's stand-in for full volumes, which rewrote requests so that the source
dropped 4% of them.
