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
