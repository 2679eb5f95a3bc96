# Reading a whole cache, and 64 starts on one machine

Its reading of the whole tree is superseded by [preloading](page-preloading.md).

## Problem

With [layers](../design/layering.md), a cache of 1 GB in 50,000 files missed J8 twice. A job that reads all of it took 9.3 s with a local replica, against 5.8 s from an archive.
And 64 jobs that start on one machine of four CPUs took 2.1 to 3.0 s, against a target of 1 s. Both targets are still missed.

Each attempt was a switch in one build of `9701f11`, and ran alternately with the others on one cache (`cache-tree` and `cache-concurrent` of `bench/jobs.py`, without publishing).
The job's machine had four CPUs. With a local replica the two other nodes had one CPU, and otherwise all three had four. The VMs share their hosts, and the same
build took 5.4 to 16 s for the tree within ten minutes. So only large differences count.

## Reading the whole tree

**Profile**, with a local replica, as shares of four CPUs: 65% is idle. The kernel takes 12% in `cksum`, 7% in the mount and 5% in the daemon. In user space the mount takes 3%, the daemon 2%
and `cksum` 1%. Checksums are 0.2%, so none was removed. The job is one thread that waits for its FUSE requests: `OPEN`, `READ`, `RELEASE`, and a `GETATTR` because the read invalidates the access time.

Seconds of the whole job, for each run. In the first series the machine became faster throughout, which favors the later rows. The second had another order and a slower machine, and shows only noise.

| Attempt | Local replica | The same, second series | No local replica | Result |
|---|---|---|---|---|
| None | 9.58, 8.54, 7.55 | 16.0, 11.3 | 10.9, 9.28, 8.92 | |
| **Store a prefetched file's pages at `OPEN`** | 8.47, 6.34, 5.10 | 13.2, 12.7, 16.6 | 9.76, 10.2, 8.20 | Kept; see below |
| No `OPEN` and `RELEASE`, as on a sealed volume | 7.22, 4.98, 4.28 | 6.35, 14.8, 16.0 | Not run | The largest gain, 42% in the first series, but only a bound. The kernel's switch covers the whole mount, and a writer must know which files are open and can be mapped |
| Store the pages from a second thread, as soon as they are prefetched | 7.97, 6.25, 4.82 | 7.12, 12.4, 18.8 | Not run | 1 to 6% faster than at `OPEN`. Such a store can overwrite the page of a concurrent `write`, so it needs a lock that would cost some of that |
| Prefetch 24 MiB at a time, not 8, with three times the credit | 8.79, 6.99, 6.11 | 8.16, 12.1, 13.3 | 12.4, 13.4, 9.98 | 18% faster in the first series, but 12 to 44% slower over the network |

The mount already stored the pages of files in the writer's own cache, so the kept change (`de96b6f`) adds no mechanism. An earlier trial on a busy machine
(6.8, 7.4 and 7.5 s against 7.2, 7.6 and 9.7 s) had been dismissed as noise. So the final code ran again, five times on each of two machines, with publishing:

| | Before | After | From an archive |
|---|---|---|---|
| First machine | 5.65 (5.37-6.40) | 4.78 (4.66-5.02) | 6.91 (6.32-7.18) |
| Second machine | 9.38 (8.42-10.9) | 9.42 (7.91-10.0) | 7.45 (6.11-7.71) |

Nine of the ten pairs were 5 to 25% faster, and one 7% slower. The first machine beat the archive even before the change; the archive took 5.5 s from a server with four CPUs.
Without a local replica the change has no measurable effect, and the layers send five times the bytes of the archive. Compressing the replies was not built.

## 64 starts on one machine

**Profile**, on a machine with no node, as shares of the busy CPU time. The `ramvol` processes take 33% in the kernel, 27% in their own code, 15% in libc (first `malloc` and `free`), 8% in ISA-L to inflate the checkpoint,
6% in TLS and 2% in the dynamic linker. The largest function of the tree, the lookup of an inode, takes 7%. With 100 files the median start is 0.35-0.37 s on one machine and 0.65-0.77 s on another, so the fixed cost
alone takes one to two thirds of the target.

Median start in seconds, for each run:

| Attempt | No node on the machine | Change of the median | With a node, on a machine that became faster |
|---|---|---|---|
| None | 3.02, 2.40, 2.16 | | 3.35, 1.79, 1.10 |
| 32 MiB of the heap in transparent huge pages | 3.20, 3.60, 3.12 | 33% slower | 3.76, 3.43, 2.51 |
| Populate 24 MiB of the heap with one call | 2.33, 2.56, 2.29 | 3% faster | 2.65, 2.03, 1.70 |
| Use the checkpoint's order: append entries at the end of their B-tree, and try the last inode before a lookup | 2.56, 2.24, 2.35 | 2% faster | 2.26, 2.03, 1.50 |
| Do not free the tree at the end, which competes with the jobs that still start | 2.21, 2.27, 2.15 | 8% faster | 2.70, 1.67, 1.58 |

None was kept: apart from huge pages, all are within the noise. **A wrong guess** was that the count of page faults matters; why huge pages are slower in these VMs was not examined.
No part is large enough to give the factor of 2.4. That needs a start that does not build the tree: an indexed image whose directories are loaded on demand ([not built](../design/layering.md#the-metadata)).

## The class of a layer's prefetches

Since `2ca7605` they are sent as bulk, and yield to other traffic. That did not slow these jobs measurably. Seconds, as the median and range of three runs:

| Job | Local replica | Bulk | Foreground |
|---|---|---|---|
| Read all files | Yes | 8.54 (7.55-9.58) | 8.64 (7.00-9.51) |
| | No | 13.7 (13.6-14.4) | 14.1 (13.5-15.3) |
| Read 1% | Yes | 0.22 (0.21-0.22) | 0.22 (0.22-0.25) |
| | No | 2.47 (2.24-2.59) | 2.22 (2.09-2.30) |
| | No; ten more runs, in the other order | 1.50 (1.37-2.24) | 1.82 (1.32-2.34) |
| Build through ccache | No | 1.32 (1.27-1.32) | 1.25 (1.24-1.37) |
