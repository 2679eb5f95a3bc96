# The writer's buffer and cache

## Problem

With `--async` no call may wait for the network. Three things in the write-back design still did:

- A call waited once six batches were unacknowledged. A batch can be 300 bytes, so that was no bound on memory, and a failover stalled the job.
- The cache held only whole files of up to 16 MiB. Any other read first waited for the file's batch, and then for a quorum.
- The first write to each file was sent at once, to wake the daemons for `close`.

## The cache

| Option | Why not |
|---|---|
| Whole files, with a larger limit | One large or older file still waits for its batch |
| Pages, from which each batch is built | A partial write to an uncached page needs a mask of valid bytes, and sending needs a second copy or copy-on-write |
| One log of all writes in large blocks | The 53-byte appends of parallel compilers interleave, and a batch has only 256 extents |
| **Ranges that point into the buffers of the batches** | Chosen. One copy, and appends grow one buffer for each file |

Only the last was built. A buffer stays until its batch is acknowledged, so the cache overlays whatever the volume
returns, and no read waits for a batch. Eviction is first in, first out, since the kernel keeps what is hot. Overwritten
buffers are not freed early, which would need a count of their ranges.

The first version delayed a cached read of the default mode until the file's changes were acknowledged. A page fault beside
a `fallocate` that waited for paused replicas then got `SIGBUS`. The kernel's page cache shows changes in flight anyway.

## Misses need no quorum

A writer that trusts its deadline, or has just confirmed its attachment, knows every write to the volume. So any replica that
has applied its last acknowledged batch has the right bytes. The daemon already answers at once if the client promises to ask
a witness; the client now skips the witness and compares the log index. That needs no change on the wire.

Seconds of two steps of the Node job with `--async`, at an emulated round trip of 1.5 ms, on a loaded VM. Three alternating runs;
one from a machine without a node. Each row adds one change.

| | `git clone` | Build | Build, without a local node |
|---|---|---|---|
| Only unacknowledged data is cached, and a miss is confirmed | 1.19 / 1.24 / 1.08 | 7.7 / 5.9 / 4.4 | 4.2 |
| **A miss is not confirmed** | 0.53 / 0.36 / 0.42 | 2.6 / 1.2 / 1.7 | 3.7 |
| **A cache of 64 MiB** | 0.31 / 0.28 / 0.27 | 1.07 / 0.80 / 0.84 | 0.87 |
| A cache of 256 MiB (dropped) | 0.34 / 0.28 / 0.28 | 1.18 / 0.82 / 1.12 | 0.96 |

## A large file

Writing 500 MB on separate machines, with the leader on the job's machine, took 6.96 / 6.94 / 7.14 s with `--async`. Plain TCP to
the slower follower took 6.5 / 7.5 / 7.3 s, and 0.1.0 with `--write-back` 6.4 / 6.8 / 6.2 s. So the links decide, and the deeper buffer gains
nothing. From a machine without a node it took 7.2 / 7.2 / 6.7 s against 8.6 / 7.7 / 7.9 s.

On one machine with an emulated delay it takes 1.9 s, against 0.5 s for plain TCP. The leader's thread is then busy for 1.4 s, a third of
it in TLS, beside 3.5 s of CPU time in which the three nodes first touch their memory. The mount's one copy into the batch takes less than 0.1 s, so
reading requests straight into the batches was not built.

## Merging

A write joins the last operation of the batch that it touches, and a discard removes those that it covers. A file whose
creation and unlink share a batch was never visible, so it is deleted before the send, and does not become a lasting orphan.

CPU time of `src/fs` alone, against a volume that stores nothing: 50,000 files, one call every 20 simulated µs, checkpoints included.
Medians of three alternating runs on a shared VM, where a figure varies by about 15%. Each column adds one change.

| Call | At first | `memcpy` | A table of 64 recent inodes (dropped) | One frame for consecutive writes |
|---|---|---|---|---|
| Create, µs | 1.80 | 1.77 | 1.65 | 1.66 |
| First write of 1 KB | 2.87 | 2.81 | 2.74 | 2.63 |
| Append of 53 bytes | 0.90 | 0.89 | 0.80 | **0.59** |
| Bytes sent for that append | 227 | 227 | 227 | **55** |
| Lookup | 0.50 | 0.49 | 0.61 | 0.53 |
| Cached read of 128 KiB | 62 | **12** | 14 | 11 |
| Unlink | 2.37 | 2.25 | 1.82 | 2.03 |

- The library of GCC 12 compiles `std::ranges::copy` of constant bytes to a loop, because it passes the arguments of its `memcpy` test
  in the wrong order. `copy_bytes` replaces it here, and in the block API, the read cache and NBD.
- The table of recent inodes saved about 0.1 µs of a request that takes over 10, which is not worth a second index.
- In a profile of a whole Node job of 5 s, `src/fs` with its allocations was about 0.15 s, and no function of it was above 25 ms. The rest of
  the mount's time was the kernel and polling. Each daemon took about 0.3 s, of which TLS was the largest named part.

## The simulator

Its writers draw one of the four modes, a cache from 1 byte to 1 MiB, and a buffer from 4 KiB to 16 MiB. Each version of a file records
the versions of all others at that call. Whoever sees it may no longer see older ones, which checks the prefix rule for readers and
successors alike. Three planted bugs fail within the first 15 seeds: an early `fsync`, a journal record that overtakes its data,
and the eviction of unacknowledged data.
