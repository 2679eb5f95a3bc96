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

## Tried and dropped: sending early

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
