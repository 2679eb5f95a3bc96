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
