# Preloading the page cache

Its last section is superseded by [the limit of a job that reads its whole cache](warm-cache-limit.md).

## Problem

A warm job that reads a whole cache of 1 GB in 50,000 files was [slower than one that unpacks an archive](cache-speed.md): 14.7 s against 3.4 s without a local node, on the shared writer's mount.
The archive thus costs 68 µs for each file, of which reading from tmpfs is 18 µs.

## Profile

`find` and `cksum` over 20,000 files of 20 KB on average, on four CPUs of a shared VM, at an emulated round trip of 1.5 ms. The location of the data made no difference: a local replica, a node cache and no node were within 5% in a private mount.

| Mount | µs for each file | Where |
|---|---|---|
| Shared writer | 290 | Not profiled |
| Private | 125, all on one CPU | `cksum` with its side of `OPEN` and `RELEASE` 33; the mount's system calls 26 and its own code 21; storing the pages 15; `find` 12; freeing the pages at the unmount 11 |
| Sealed | 105 | One `READ`, which wakes two CPUs |

## Attempts

Seconds of the whole job on a node without a replica, three alternating runs. The first run of each series also filled the node cache.

| Attempt | Sealed | Private |
|---|---|---|
| None | 2.87, 5.25, 2.04 | 2.21, 2.10, 2.21 |
| Prefetch only 16 MiB ahead, in bursts of 2 MiB (not kept) | 2.38, 3.05, 2.08 | 2.16, 1.87, 2.22 |
| **A second thread stores the next prefetched files** | 2.83 (first), 1.67, 1.10 | 2.35 (first), 1.74, 1.94 |
| Both (not kept) | 1.21, 1.47, 1.15 | 1.95, 1.93, 2.15 |

[Earlier](../design/prefetching.md) such stores were rejected, because a sealed mount cannot know which pages are locked, and would no longer see which files are used. The thread may now block, since a watchdog can abort
the connection. And the first file after each batch is still read through the mount, which shows the reader's progress. A private mount sees each open, and cancels the store there.

## What remains

A sealed mount now takes about 57 µs for each file, which is less than the archive. A private mount takes about 92 µs, so **the target is still missed**. The difference between the two is `OPEN` and `RELEASE`, with five context switches for each file.
The kernel can omit them only for a whole mount, and a private mount needs them to know that no process still writes. Overlayfs over a sealed mount would avoid them, but [changes the semantics](../../docs/design/staged-directories.md).

At full size, with `bench/jobs.py` on the same VM, as the median and range of three runs in seconds:

| Job | From an archive | `--cache` |
|---|---|---|
| `cache-tree`, with a local replica | 3.20 (2.72-3.20) | 4.96 (4.49-5.03) |
| `cache-sparse`, without a local node | 2.07 (2.00-2.09) | 1.26 (1.24-1.39) |
