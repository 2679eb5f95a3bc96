# Layering in the client

**Partly superseded.** The metadata is now [read on demand](metadata-index.md).

## Problem

Each job of a cache needs a private, writable copy of a sealed version. With 1 GB in 50,000 files its command must start within 0.25 s, or 1 s beside
63 others, and publishing may add 0.25 s. [layer-lifetime.md](layer-lifetime.md) has the servers' half, and [performance-0.2.md](../measurements/performance-0.2.md#caches)
the machines and the current figures. Their links carried only 40 to 60 MB/s, which weighs against every design that moves data.

## Layers or a plain copy

Both were built. The copy is the flattening below, run to its end before the mount starts: commit `783afe0`, which `f1f6cab` reverts. It has no switch,
because its start costs more than the layers do in any job that we measured. Three runs each, alternating where both ran:

| | Layers | Plain copy |
|---|---|---|
| Start, with a replica on the job's machine | 0.10-0.11 s | 17.1-18.8 s |
| Reading the whole tree after that | 8.2-9.3 s | 8.8-10.2 s |
| 256 jobs on 64 machines, median start. Scaled down to 20 MB in 1,000 files | 0.51-0.53 s | 10.7-22.8 s. In one run 8 jobs failed with `no_quorum` or `expired`, all on the parent's three saturated machines |
| The same with 1 GB | 1.1-2.1 s | Not run. Extrapolated: 9 to 19 minutes |
| The fleet's memory for those 256 jobs, at its peak | At most 10 MiB more, with 1 GB | 8.5-12.3 GiB more with 20 MB. Computed for 1 GB: 768 GB |
| Reading the whole tree after 1,000 versions | 6%, 29% and 39% slower than the first version, on three sets of machines. The cause was not examined | Not run: 1,000 copies take 5 hours, and no version depends on another |

A popular parent does cost the layers something. When the 256 jobs each read 1% of the files, all 2.6 GB come from three machines, and take 9-10 s.

## The metadata

| Option | Why not |
|---|---|
| A clone starts with a checkpoint of its parent's tree | 8.7 MB to three replicas, for each job |
| An indexed image whose directories are loaded on demand | A start in constant time, but every use of the tree would become asynchronous |
| **The journal continues that of the parent** | Chosen. A job writes only its changes |

Only the last was built. A range of pages has the *depth* of its layer, counted from the volume whose journal has the record. So no layer is ever
renumbered, and an emptied list needs no rewrite. The journals of all layers are read in parallel.

A version of 50,000 files with random names had 11.1 MB of journal, and loading it read 15.3 MB, because its length is not stored. That is 1 GB for 64
jobs, which three such links cannot carry in a second. Now a writer that may publish compresses its checkpoints with the DEFLATE of ISA-L, which is linked
anyway, and writes one when the changes after the last exceed an eighth of the tree. The journal is 1.9 MB. The load took 100-130 ms of a
busy machine before, and 90-100 ms after, together with a faster check of names. Publishing waits for a checkpoint only if the job's own changes call for it.

What remains is 1.6 µs for each file, in B-trees and first touches of 25 MB. So 64 jobs on *one* machine of four CPUs miss the target, also after [four attempts](../measurements/cache-speed.md#64-starts-on-one-machine).

## Partial pages

A replica fills the rest of a partly written page with zeros, so a change to part of an inherited page first reads it. Meanwhile other calls arrive.

| Option | Why not |
|---|---|
| Only that call waits | A write-back of mapped stores could overtake it, and the volume would differ from the page cache |
| Only the calls of that file wait | A rename could then overtake a queued write-back |
| **All changes wait, in order** | Chosen. The reads of queued calls overlap, and a call that replaces all bytes of a page needs none |

The copy of a page is a change that nobody can see, and the same code as flattening. It must not change the inode's version, which would end prefetching and
drop readers' pages. But a reader's reply from before the copy has zeros there, so the pages have a version of their own.

**A wrong guess.** The records of a split range first counted toward the quota, and the reserve for metadata was to absorb them. The independent check filled
that reserve too: a clone of a full cache then refused overwrites, and failed its mount on a mapped file. Now a clone is charged exactly like a plain volume.
A split costs at most 126 bytes and exists only beside a page that the clone does not store, so it always fits.

## Flattening

The bounds are 8 layers, and as much dead data as live data. So a cache holds at most three times its size, and one version in 9 to 17 is a copy. Other bounds were not measured.
The copy starts with the job's first change, because an unchanged clone is never published: a job that only reads would copy the cache each time.

**What failed.** The first version kept 8 MiB in flight, and went on while the mount drained its requests. One job did not notice. But 64 short jobs on one machine, past the bound,
all started a copy, and their ends took 58 s and 111 s (9-15 s on loopback). Now the copy stops before the unmount, a job younger than 1 s starts none, and the window halves while
writes take over 25 ms. These were changed together. With them, 64 jobs of 5 s on separate machines, all copying, ended in 0.11-0.15 s by the medians and 0.28 s at worst.
The median end of 1,000 short jobs in series fell from 0.25 s to 0.04-0.05 s.

All concurrent jobs past the bound copy, and only the last publisher's copy is used. Choosing one of them would not help, since it wins only once in so many
times. Merging only the upper layers would make most copies small, but needs a list of layers that can shrink in the middle.

## Reading a whole tree

It loses to a compressed archive. With a local replica, a file costs 170 µs: `OPEN`, `READ` and `RELEASE`, of which three quarters is the kernel, all on the job's own path, while
`tar` and `zstd` use several CPUs. Without one, the layers send 1 GB where the archive of that text has a fifth. [cache-speed.md](../measurements/cache-speed.md#reading-the-whole-tree)
has the attempts, of which one has since removed the `READ`.
