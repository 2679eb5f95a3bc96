# The writer's four modes

## Problem

A tool makes one call at a time, so a job's time on a network is its count of serial round trips. On separate machines a whole
job took 28 times its tmpfs time by default, 20 times with `--entry-cache`, and 2.7-3.8 times with `--write-back`.

## Decision

One enum, in which each mode gives up one thing more. The file system decides what a call waits for, and the mount what the kernel caches.

| Mode | A query waits for | A change waits for | The kernel caches |
|---|---|---|---|
| Default | A confirmation, unless its system call has had one | Its acknowledgement | Names and pages |
| `--lease-reads` | The changes in flight that it would show | Its acknowledgement | Attributes too, until the deadline |
| `--write-back` | Nothing | The same, but through a descriptor only at `close` | The same |
| `--async` | Nothing | Nothing until `fsync` | The same |

`--entry-cache` saved the round trips of path components, and kept the last one of each call. It already relied on the clock for
some calls, so `--lease-reads` makes the same assumption and saves them all.

Only attributes carry the deadline. The kernel uses a cached name only after a permission check of its directory, which needs
valid attributes. So names never expire, and missing names are not looked up again every few seconds.

## `--lease-reads` and `--write-back` against the probe

Both have the probe's serial round trips within 5%, except where the kernel [splits an unaligned `write`](one-copy.md): `tar` of 1,000 files sends 3,675 `WRITE`
requests for 2,483 calls. The rest is the cost of each round trip. The probe sleeps for the median round trip to the nearer follower. A change also wakes the leader and the mount,
is processed three times with cold caches, and pays the mean round trip to the follower that is not [on standby](standby-follower.md).

`git clone` of about 65 files with `--lease-reads`, on separate machines 1.4 ms apart. Medians of 30 alternating runs, which include 0.07 s for the mount.

| Attempt | Seconds | CPU seconds: mount, leader | Verdict |
|---|---|---|---|
| The probe | 0.81 | 0.09 | |
| ramvol | 1.09 | 0.25, 0.09 | |
| The mount polls through each round trip | 1.07 | 1.01, 0.08 | No gain for a whole CPU |
| The mount and the daemons poll for 0.5 ms, so that the leader is awake for the next change | 1.06 | 0.35, 0.19 | 3% for 60% more CPU time |
| All poll through each round trip | 0.98 | 0.92, 0.82 | The bound for any cheaper wake-up. It takes a CPU on each of three machines |
| The leader sends to both followers, and takes the first answer | 1.02 | 0.24, 0.09 | 6%, for two more messages in each write of the fleet. Not kept |

Two ways to save the round trip of a split `write` were not built. Answering its first part early needs proof that a second follows; the call's length in `/proc/TID/syscall`
is none, since a fault in the buffer ends the call. Storing the partial page, so that the kernel does not split there, waits for a lock that the `write` holds.

`--write-back` cannot be 3 times faster than SeaweedFS where the probe is not: `close` is a round trip in both.
