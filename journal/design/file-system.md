# Pipelining system calls without undo

## Problem

Many threads call the file system at once, and each change takes a round trip. No caller may see a
change that can still be refused or lost, and a full volume must refuse a write and carry on.

## Options

| Option | Why not |
|---|---|
| One change at a time | A parallel build would get one round trip's worth of throughput in all |
| Apply a change when it is acknowledged, with a lock per inode | A refused batch leaves a gap in the journal, so its successors must be planned again. Deferred acknowledgement would need a second mechanism |
| Apply at once, and undo a refused change | Every record needs an inverse, on a path that runs only when the volume is full |
| **Apply at once, and never be refused** | Chosen |

None of the first three was built. The writer knows which pages each file has, which `st_blocks` and
`SEEK_HOLE` need anyway, so it computes the exact usage after all pending changes and decides `ENOSPC`
itself. `fallocate` becomes a real reservation that stores nothing. Every other error ends the
attachment, so the tree can be dropped rather than repaired. This depends on the volume refusing only
when the net result of a batch exceeds the quota. A per-batch headroom in the volume's quota check, built
for the other options, was therefore removed.

The tree is thus ahead of the volume. A query is evaluated at once and held until the batches before it
are acknowledged and an empty read has confirmed the attachment. The two waits overlap.

The quota charges the metadata 2.25 times: the checkpoint in the journal, the next one, and a quarter for
new frames, so that a full volume rewrites at most four bytes of checkpoint per byte of change.

## What went wrong

The volume does not order a read with later writes, and a read takes the file's size before it is sent.
So a change to a file waits for that file's reads in flight, unless it is an append. The first version
made a change wait only if it wrote or discarded pages. The model test found the hole at seed 34: a
truncate that frees no page, then an "append" below the old size, and the read returns the new bytes with
the old length. After the fix, 3,000 seeds of 4,000 steps passed.

A successor first computed an orphan's age from its `ctime` and its own wall clock. The history workload
with clock steps on separate machines found a reader's `ESTALE` 13.5 s after the rename: a successor whose
clock was ahead deleted every orphan as it mounted. The unlink now records the group's time, which follows
no wall clock. Restarting the 30 s at each mount would need no record, but a series of short jobs would
then never free anything.

## The reader

The length of the journal is not in the superblock, because that would write one more page per change.
Frames delimit themselves, and the reader fetches a window that grows when a frame is cut off. Up to
eight reads are in flight, and further requests share the next. So data from one log index can arrive after
the tree has moved to a later one. It is used only if the file has not changed in between.

Concurrent reads were built on the guess that parallel callers would wait one round trip instead of two. At
first they did not, because only a client's sole read got a witness, and the others shared the leader's
rounds. The change was reverted. Simulated microseconds per call:

| Callers | 1 | 2 | 8 | 32 |
|---|---|---|---|---|
| One read in flight | 321 | 572 | 572 | 572 |
| Eight | 321 | 492 | 548 | 631 |

It came back once every flush of reads had its own witness. With 0.2 ms between the nodes, eight parallel
`cksum`s of 400 files then took 0.28 s (0.27-0.30) instead of 0.39 s in all three runs, on an idle VM. On
loopback it makes no difference.

A new reader of 100,000 files spends 130 ms of CPU time on a busy VM, mostly where it first touches its 45 MB
of inodes and entries. A flat table of pointers and a B-tree, in place of the node-based hash table, changed
nothing (medians of nine alternating runs: 131 against 134 ms, and 166 against 169 ms), and were dropped.

A checkpoint was first encoded in one step, which blocked the mount ([checkpoints.md](checkpoints.md) replaces that). Measured against a volume in memory, on a
loaded machine:

| Files | Checkpoint | A reader's load |
|---|---|---|
| 100,000 | 0.09 s | 0.06 s |
| 2,070,000 | 1.9 s | 3.7 s |

A renewal can wait 7 s, which was the reason for the limit of 256 MiB of metadata.
