# How ramvol is compared with its peers

## Problem

Every speed target is a ratio to another system. On the 32-core VM used here, the same system varies
more between conditions than the targets allow, so a figure from another run cannot be the divisor.

| Work | Machine nearly idle | Load average about 45 |
|---|---|---|
| bindfs, `tar -x` of 10,000 files | 8.2 s (one run) | 1.9-2.2 s |
| Valkey, 4 KiB write at depth 1 on 16 CPUs, p50 | 257 µs (one run) | 83-182 µs |
| The same on one CPU | 81 µs (one run) | 81-88 µs |

A busy machine is *faster* at serial work, presumably because waking an idle virtual CPU is expensive.

## Decisions

- **One command runs all systems alternately**, on the same CPUs, and depth 1 is also run on one CPU.
  Each side is represented by its best configuration, which the table names.
- **Generated inputs, not `/usr/include`.** Real headers are more realistic, but differ between
  machines and cannot be scaled to 100,000 files. The generator keeps their mean size and their files
  per directory. npm installs local tarballs, so no step needs the network.
- **A separate Valkey driver, not a `VolumeIo` over Valkey.** One load generator for both would be the
  purest comparison, but overlapping extents need `SETRANGE`, and `WAIT` blocks its connection, so
  Valkey's natural form is batches of `SET`. That variant was not built. The driver shares the data
  generator, the size distribution, the histogram and the report. Fresh data did not cost Valkey
  visibly: 272,000 writes/s at 4 KiB, against 267,000-305,000 in earlier runs with a constant payload.
- **The probe runs one group per CPU.** With one group per four CPUs it moved 2.9 GB/s of 1 MiB writes,
  the same as Valkey, because each group is a serial pipeline. It was no limit at all. With 16 groups
  it moves 8.5-12 GB/s. Its stores first had 512 MiB each, and touching them took 5 s per run; 128 MiB
  still exceeds the 32 MiB cache.
- **Reads are checked against bounds, not a recorded history.** A volume has one writer, so its writes
  have a total order, and 16 bytes per block hold the oldest version that a read may return. That
  costs no memory per operation, and works across threads. It misses a torn read whose missing write
  is hidden by a later write to the same block.
- **A stall is not the maximum latency.** In an open loop, the maximum includes the queue that builds
  up behind a slow period. The stall is the longest time in which an attachment had work due and no
  success, per volume, so one stalled volume shows among thousands.
- **Equal writes in flight at 1 MiB.** The suite first kept 16 in flight for ramvol and 8 for Valkey, and now keeps 8
  for both. ramvol's p99 fell from 16.9 ms to 6.1 ms because of that change, not because of the product: the first
  working commit also fell, from 17.6 ms to 7.0 ms.

## What the table lost between two commits

The table was measured at `8a5b63e` and at `5933923`, on different idle VMs of one type, each time alternating with the
first working commit. These rows became worse. None was profiled again or bisected.

| Work | `8a5b63e` | `5933923` | Reference, then and now |
|---|---|---|---|
| npm, default mount, s | 3.54 (3.05-3.84) | 4.54 (3.71-4.55) | bindfs 2.05, 1.82 |
| npm, `--write-back`, s | 1.75 (1.68-1.97) | 1.94 (1.84-1.97) | tmpfs 1.69, 1.55 |
| 4 KiB, depth 1, p99, µs | 75 (62-83) | 94 (88-99) | Probe 62, 58 |
| Saturated mix, thousand/s | 17.8 (17.6-18.8) | 16.6 (15.2-17.3) | First working commit 16.1, 18.2 |
| Its p99, ms | 6.7 (6.2-7.1) | 7.9 (7.8-8.1) | First working commit 7.4, 6.6 |
| Stall of all three daemons with 20 GiB, ms (one run each) | 27 | 53.6 | |

At `4f1a0c0` npm was back at 3.02 s, and the stall with 20 GiB at 14 ms. Three figures were worse than before, and were not bisected:

| Work | Before | After |
|---|---|---|
| Saturated mix, CPU per write, µs: `062ab21` and `7faa7a3` alternately on one idle VM, runs of 1 s | 625 / 644 / 648 | 714 / 631 / 723 |
| RAM beyond 8 GiB of full volumes; at `76258c2` the unused part of the segment is as large with 24 GiB | 1.4% | 3.1% |
| p99 of the affected volumes in a rebuild on 12 nodes, over that before the loss: `cdb80de` and `76258c2`, which took 1.2 and 0.8 s | 2.3 / 1.8 / 2.6 | 4.8 / 2.2 / 3.2 |
