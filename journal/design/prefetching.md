# Prefetching

## Problem

A first read paid a round trip for each file, and for each part of a large one. With a round trip of 1.5 ms, a sealed tree of 2,485 files took
6.0 s against 0.06 s on tmpfs, and 500 MB took 2.0-2.9 s against 0.4 s for plain TCP. A job that reads 1% of a tree must not pay for the cure.

## Design

One cache of at most 64 MiB holds chunks until they are read. A chunk is valid while its inode has the version from before its fetch. A
reader that is not sealed confirms first, as for any read, and sends that confirmation ahead of the next chunks. It prefetches no small
files: their data travels with the confirmation anyway. A writer prefetches only files that it has not changed, since its kernel has the others.

| Question | Chosen | Rejected |
|---|---|---|
| Which files | The nearest in the tree, outwards from the last miss. Any walk finishes a directory first, in whatever order it takes siblings | Neighbouring inode ids: right only for a tree that was created by one walk |
| How much | Credit. A used byte earns three, so a wrong guess stops by itself | A fixed window |
| When to start | Once 2% of the files of the tree, or of one directory, have been read | 32 KiB for every miss, see below |
| When the cache is full | Only a miss evicts, and an evicted file can be chosen again | Choosing each file once: in a test with a cache of 5% of the tree, 300 files then took 122 round trips. Now all 1,000 take under 60 |

**A wrong guess.** 32 KiB for each miss seemed free, since a link carries more than that in a round trip. But 24 random files took 0.179-0.219 s
against 0.154-0.159 s without prefetching. Now such a reader fetches nothing else.

## What each change gains

An emulated round trip of 1.5 ms and no local node, on a loaded machine. Seconds of the whole `ramvol run`, of which 0.08 s mount and unmount; ranges
of three runs unless one figure is given. The trees are `fs/` of Linux 6.12 (2,485 files, 48 MB) and C++ and system headers (1,965 files, 18 MB).
The policy was designed before either was measured; only the rule for starting was changed afterwards.

| Change | Work | Without | With |
|---|---|---|---|
| Neighbours | Linux, sealed, `find` and `cksum`, against 049eba2 | 6.04 | 0.37-0.43 |
| 512 KiB for a miss, after 2% of the tree | The same, in sorted order | 0.59-0.62 | 0.44-0.49 |
| | In random order | 1.28-1.32 | 0.64-0.66 |
| | One tenth of the files, adjacent | 0.25-0.26 | 0.20 |
| | Headers, sorted | 0.35-0.38 | 0.34-0.37 |
| Nothing for a sparse reader | 24 random files, the read alone, nine runs, against 049eba2 | 0.058-0.076 | 0.057-0.085 |
| Streams | 500 MB, sealed | 1.39-1.69 | 0.92-1.12 |
| | 500 MB, not sealed, reads of 1 MiB | 3.83-4.27 | 2.28-2.89 |
| | 500 MB on a writer, against 049eba2 | 2.04 | 1.19-1.21 |
| Reads of a sealed volume without a quorum | 500 MB | 0.85-1.10 | 0.92-1.12: no gain, since they are pipelined |
| One receive call for each turn of the loop, so that requests wait less (not kept) | 500 MB, not sealed | 2.28-2.89 | 2.24-2.76 |
| A process that walks ahead with `POSIX_FADV_WILLNEED`, as an upper bound for filling the kernel's cache (not kept) | Linux; headers | 0.44-0.49; 0.29-0.34 | 0.33-0.35; 0.22-0.27 |

The last would need a helper thread with a path to each file, and the mount would no longer see which chunks were used. `FUSE_NOTIFY_STORE` cannot
replace it: a sealed mount gets no `OPEN`, so it cannot know that no read holds the page's lock.

GCC 12 compiled `std::ranges::copy` of a chunk to a loop over bytes, which was 20% of the profile of a large read.

## What remains

On separate machines (2.2 ms, two runs, before the rule for starting):

| Work | 049eba2 | Now | Target |
|---|---|---|---|
| 1,000 sealed files | 2.8-3.6 | 0.37-0.58 | 0.20 |
| 1% of them | 0.15 | 0.13-0.14 | No slower |
| 500 MB through `dd` and `cksum`, not sealed | 7.2-11.8 | 3.9-5.4 | 2.9-3.8; TCP takes 2.3-3.0 |

With all changes, in three runs at 2.8-3.1 ms: the sealed files took 0.29-0.38 s against 2.5 s, with a target of 0.17 s. The large file took
3.6-4.7 s against 6.7-13.5 s, and TCP 2.4-4.2 s, which is 81% of its rate by the medians.

- **The sealed tree.** Mounting alone takes 0.07-0.11 s. A trace with a round trip of 10 ms shows 38 round trips: 13 to find the volume through
  the root, 4 to connect to its replicas, and 21 to load a journal of about 1 MB on a new TCP connection. The rest is one `READ` for each file. In the profile of
  the mount two thirds are the kernel, led by context switches; ramvol's own code is 8%.
- **The large file.** P3 makes each `read` wait for a round trip, so a cycle takes the longer of a chunk's transfer and of that round trip plus the
  caller's own work, which is 2.7 + 2.4 ms for each MiB here. On a fast link the mount's one thread is the limit: TLS is 22% of it, and copies 25%.

## A second pass, on separate machines

The reader has no node, the round trip is 1.3 to 3 ms, and one TCP connection carries 110 to 230 MB/s. Seconds of the whole `ramvol run`, as medians of alternating runs.

### The sealed tree

2,500 files took 0.53 s where TCP took 0.18 s: 0.09 s to mount, 0.40 s to read and 0.035 s to unmount. The mount's profile has 11% in the wake-up of the reader, 10% in polling,
9% in page faults, and 12% in the kernel's freeing of its page cache at the unmount. A log of the prefetcher showed that the link was mostly not the bound. All but 1% of
the bytes had arrived when the caller had read 40% of the files, and yet it missed 26 times. The credit is nearly always spent, so a file above 128 KiB was fetched only in part.

| Attempt | Runs | Without | With | Verdict |
|---|---|---|---|---|
| **A prefetcher that is 1 MiB ahead waits for the credit for a whole file** | 15 | 0.90 | 0.65 | Kept. In the first seven runs, before the hosts became loaded, 0.59 and 0.47 |
| A first journal window of 64 KiB, which saves two round trips | 7 | 0.58 | 0.54 | The mount itself gains 8 ms. Every mount of an empty volume would fetch those zeros |
| 2 MiB in flight instead of 8, so that a miss waits less | 7 | 0.58 | 0.53 | It would bound a faster link. Bulk reads let a miss pass instead |
| Eight times the credit for a miss | 7 | 0.58 | 0.58 | |
| Pinning the mount at `READ`; and with synchronous reads | 7 | 0.58 | 0.58; 0.58 | A fifth less CPU time. But `READ` does not block its sender, so the sample [could deadlock](scheduling.md#a-deadlock-to-avoid) |
| No trimming of the heap; and huge pages for it. With a local node | 5 | 0.31 | 0.31; 0.32 | |

Without any transfer, the mount, the unmount and 2,500 requests take about 0.3 s. So the target of 1.5 times the sum of tmpfs and TCP needs a link below about 200 MB/s.

### The large file

Each `read` of 1 MiB takes a round trip, the copy and the caller's own work, 4 ms in all, while the link needs 4.4 to 6 ms for the next chunk. A confirmation waits behind that chunk,
so the queue never holds more than one, and any delay on either side leaves the link idle. Chunks also waited for a round among the replicas, which a large read needs
for its own confirmation. They need none, since each `read` is confirmed by itself, and a chunk is used only while its inode has the same version.

| Attempt | Runs | Without | With | Plain TCP |
|---|---|---|---|---|
| Chunks are not confirmed | 3; 5 | 3.50; 3.72 | 3.02; 4.28 | 2.32; 2.61 |
| Chunks are bulk reads, which a confirmation may pass | 3 | 3.50 | 3.36 | 2.32 |
| **Both** | 3; 5 | 3.50; 3.72 | 3.07; 3.86 | 2.32; 2.61 |
| **Both**, against `2eeacd0` | 6 | 4.74 | 4.05 | 2.95 |
| 2 MiB in flight instead of 4 | 3 | 3.50 | 3.93 | 2.32 |
| No trimming of the heap, with a local node | 5 | 2.03 | 2.16 | 2.48 |

Two of the three series with both gain 12 to 15%. In the other, the link's own rate fell by half from the first run to the last.
