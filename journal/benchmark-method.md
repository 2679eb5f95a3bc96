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
