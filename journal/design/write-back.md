# Write-back mounts

## Problem

An assembler writes an object file in thousands of small pieces, and by default each is a round trip.
The kernel's `writeback_cache` would merge them, but it writes files back in any order, so a rename or a
marker file could overtake its data.

## Design

The writer already applies a change to its tree before the volume acknowledges it, and decides `ENOSPC`
itself ([file-system.md](file-system.md)). So write-back only replies earlier. Changes collect in one
batch, in which adjacent writes to a stream merge, until something awaits it, it is full, or 20 ms pass.
There is one pipeline, so the order of calls is kept.

The kernel sends `fchmod`, `fchown` and `futimens` without their descriptor. Acknowledging them would add
up to three round trips per file to `tar`, so they are deferred if the calling thread opened the file for
writing. The first version forgot that thread at any `FLUSH`. But every `exec` in a child flushes the
inherited descriptors, which the test with paused replicas exposed. It now forgets at `RELEASE`.

Queries rely on the attachment's deadline, so the kernel may cache attributes, missing names, listings and
pages until 0.5 s before it. With cached attributes, `default_permissions` is free and exact.

## Gains

Seconds, median and range of five alternating runs. All processes shared one core at the highest priority,
because the machine was otherwise too loaded for stable figures; so these measure CPU time, not wake-ups.
`tar` extracts 4,000 files. "Link" copies, assembles and links the benchmark's C++ program.

| Mount | tar | Link |
|---|---|---|
| Default | 4.09 (3.59-4.29) | 2.38 (1.94-2.51) |
| Write-back without the contents cache | | 1.61 (1.36-1.84) |
| Write-back | 1.43 (1.25-1.54) | 1.16 (1.03-1.33) |
| bindfs | 0.58 (0.56-0.68) | 1.15 (1.01-1.27) |
| tmpfs | 0.11 (0.09-0.13) | 0.81 (0.67-1.10) |

The contents cache exists because `as` and `ld` read back what they have just written, and each such read
had to flush the batch and then fetch the data. It holds whole files, so it needs no record of which bytes
are valid.

What remains for `tar` is eight FUSE requests per file, and the round trip of `close`.

## Tried and dropped: sending every change early

On idle cores `close` took 104-170 µs, against 60 µs for a write on a default mount. The likely cause is
that the daemons fall asleep between files. Sending changes early keeps them awake:

| `tar`, when a deferred change is sent | 16 shared cores, 7 runs | One core, 3 runs |
|---|---|---|
| When awaited (kept) | 1.90 (1.32-2.62) | 1.53 (1.30-1.60) |
| If no batch is in flight | 1.40 (1.15-1.77) | 2.01 (1.92-2.13) |
| Always | 1.41 (1.09-1.82) | 2.69 (2.62-3.04) |
| If it is an attribute change, which often precedes `close` | 1.89 (1.47-2.21) | 1.43 (1.29-1.53) |

It may gain a quarter where cores are free, and loses a third where they are not. The nodes' cores belong
to the builds. The second row is the commit "Send a deferred change at once if no batch is in flight".

## git, npm and the C++ build

These missed the target of adding half of what bindfs adds to tmpfs. [Concurrent callers](concurrent-callers.md)
describes the idle and the shared machine. Requests by kind, with a tree of 4,000 files:

| | git | npm | C++ build |
|---|---|---|---|
| With a round trip: `FLUSH` of a written file | 1,042 | 1,044 | Under 40 |
| With a round trip: `MKDIR`, `UNLINK`, `RMDIR` | 118 | 987 | Under 40 each |
| `LOOKUP` | 2,618 | 3,337 | 43 |
| `CREATE`; `WRITE` | 1,042; 3,024 | 1,044; 1,954 | Under 40; 3,846 |
| `GETATTR` | 1,250 | 646 | 70 |
| `OPEN`; `READ`; `RELEASE` | 1,078; 1,104; 2,120 | 86; 61; 1,130 | Under 40; 2,917; 69 |
| All; on bindfs | 13,659; 17,653 | 10,592; 16,494 | 7,050; 13,297 |
| Seconds with a request open, shared machine | 0.65 | 1.15 | 0.24 |
| Of the requests' time, in round trips | About half | About 55% | Almost none |

The contract needs every one of those round trips. The kernel decides the other requests: git's `lstat` and its
`open` with `O_EXCL` are a lookup each, and a `write` invalidates the size that `fstat` then asks for. The reads of git
vary from 270 to 1,100, since `git status` rereads the files that are as new as its index. So the
gain had to come from `close`, whose p50 was 174 µs where polling daemons need 30.

Commit c6ed0c0 has the variants, and f5a5309 reverts it. Seconds on the shared machine, median and range of three runs:

| git, when a deferred change is sent | Seconds | CPU seconds |
|---|---|---|
| When awaited | 1.11 (0.95-1.20) | 2.3 |
| The first after a `close`, if the pipeline has been idle for 150 µs | 1.01 (0.96-1.21) | 2.4 |
| If no batch is in flight | 0.78 (0.76-0.87) | 2.5 |
| The first two after a `close` | 0.72 (0.68-0.73) | 1.9 |
| When awaited, but `CREATE` wakes the daemons with an empty read | 0.76 (0.69-0.78) | 1.9 |
| When awaited, but all loops poll for 1 ms | 0.70 (0.57-0.78) | 2.2 |
| **The second after a `close`** | 0.70 (0.69-0.91) | 1.9 |

The last is kept, in a form that needs no state and suits concurrent callers: **the first write to an empty file is sent at once.**
For a file with one write that is no extra batch. Otherwise it is one, where the rules of the previous section added
one per change. On one core, `tar` went from 2.27 (2.26-2.76) to 2.42 s (2.08-2.90), and git from 1.04 to 0.87 s.
The idle machine gained less: in two runs git took 0.84 and 0.86 s against 0.84 and 0.92 s, and npm 1.83 s twice against 1.87 and 2.04 s.

Each row below adds one change to the row above:

| Shared machine | git | npm |
|---|---|---|
| tmpfs | 0.38 (0.31-0.40) | 1.37 (1.30-1.54) |
| bindfs | 1.58 (1.20-1.61) | 2.12 (2.04-2.57) |
| Before | 1.07 (0.96-1.11) | 2.15 (2.15-2.70) |
| **Reply threads for [concurrent callers](concurrent-callers.md)** | 0.85 (0.78-0.93) | 2.17 (2.16-2.24) |
| **The first write is sent at once** | 0.75 (0.72-0.81) | 2.12 (2.07-4.85) |
| `READDIRPLUS` and cached symbolic links: 540 fewer requests for npm | 0.86 (0.70-0.88) | 2.03 (2.02-2.27) |

git now adds a third of what bindfs adds. npm still adds as much as bindfs: it sends two thirds as many requests, and 2,000 of
them are round trips after pauses in which the daemons fall asleep. With all loops and reply threads polling for 1 ms, it took
1.85 and 1.76 s on the idle machine against 1.87 and 1.82 s (tmpfs 1.66 and 1.57 s), for 5 s of CPU time instead of 3.

The build's requests are the small reads and writes of `as` and `ld`, at about 11 µs each. That is 0.08 s in all, and
less than tmpfs varies between runs. To see any effect, this times one compilation and the link:

| Shared machine | Requests of the whole build | Seconds |
|---|---|---|
| tmpfs | | 1.31 (1.29-1.44) |
| bindfs | 13,301 | 1.46 (1.16-1.52) |
| `--write-back` | 7,048 | 1.33 (1.19-1.36) |
| The page cache for descriptors that read and write | 5,092 | 1.24 (1.14-1.35) |
| `st_blksize` of 1 MiB | 7,047 | 1.25 (1.14-1.28) |
| The first write is sent at once | 7,049 | 1.38 (1.33-1.40) |
| No reply threads | | 1.40 (1.31-1.53) |

No difference exceeds the noise. The page cache removes 2,364 reads, but the kernel then splits an unaligned `write` in
two, which would no longer be atomic.
