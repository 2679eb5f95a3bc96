# The cost of one FUSE request

The reply threads of this entry were later replaced ([scheduling.md](../design/scheduling.md)).

## Problem

The default mount was slower than bindfs for git, npm and ccache. It must send a request for each path
component, and confirm it ([kernel-caches.md](../design/kernel-caches.md)). Requests with a tree of 4,000 files, from the
tracepoint `fuse_request_send`:

| | tar | Read the tree | git | npm | ccache |
|---|---|---|---|---|---|
| Default: all; lookups | 40,976; 18,172 | 39,162; 16,102 | 28,498; 18,689 | 57,368; 48,725 | 71,148; 45,158 |
| `--write-back` | 30,798 | | 12,853 | 10,589 | 23,505 |
| bindfs | 46,817 | 18,309 | 17,030 | 16,507 | 28,938 |

A request took about 50 µs, of which the confirmation was 6. An `ioctl`, which the mount refuses at once, shows
where the rest goes. These are p10 to p50 in µs, on a VM that other work kept busy:

| The reply is written | Request |
|---|---|
| From another CPU | 22-54 |
| From another CPU, while a thread keeps the caller's CPU from halting | 22-71 |
| By a mount that is pinned to the caller's CPU | 9 |
| By a reply thread on the caller's CPU | 8-23 |

The first guess was the halted CPU. It is mostly the interrupt between the CPUs, which is expensive in a VM
even if its target runs. The mount polls, so a request needs none. Only the reply does.

## Design

The kernel wakes the caller on an idle CPU. So a mount that follows its caller pushes it to the next CPU, and
pinning the job is not the mount's business. FUSE over io_uring has a queue per CPU, but needs Linux 6.14 and
a module parameter that was off. What remains is that a CPU which runs only `SCHED_IDLE` threads counts as idle.
So a `SCHED_IDLE` thread polls on the caller's CPU, takes the finished reply from the event loop and writes it.
The caller preempts it on the spot. No decision moves to that thread, so the answers are the same.

Such a thread can be starved at any instruction. The event loop therefore waits 10 µs for it to take a reply,
and else writes the reply itself. It also writes a taken reply again within 1 ms. That is harmless, because the
kernel never reuses a request id, and refuses the second copy.
Frequent failures at first suspended the threads for 20 ms; [concurrent-callers.md](../design/concurrent-callers.md) removed that.

Two things went wrong:

- `SCHED_IDLE` gives way only within one cgroup or session, but the CPU looks idle to all. That is the likely
  reason why a reader's confirmed requests took 41 µs while its unconfirmed `OPEN` took 7. The thread now yields
  while it polls. On the busy VM, that took the medians of seven runs from 0.63 to 0.55 s for `tar` of 700 files, 0.29
  to 0.21 s for reading them, and 0.36 to 0.23 s for `tar` with write-back. Single runs were up to five times
  slower in either form. The tables below predate this change.
- A process ends only once all its threads have run. With a busy loop on every CPU and no privilege to raise
  their priority, the exit took 0.4 to 0.6 s instead of 0.02 s, and 1.0 to 1.5 s with two loops. This remains.

## Attempts

Seconds on 16 CPUs of an idle EPYC VM with Linux 7.3, 2,000 files, median and range of three alternating runs.

| Default mount | tar | Read the tree | git | npm | ccache |
|---|---|---|---|---|---|
| tmpfs | 0.06 | 0.04 | 0.19 | 0.93 | 0.80 |
| bindfs | 1.76 (1.68-1.83) | 0.58 (0.56-0.60) | 0.75 (0.68-0.81) | 1.10 (0.97-1.10) | 1.65 (1.63-1.80) |
| No reply threads | 1.05 (0.95-1.22) | 0.72 (0.65-0.77) | 1.10 (0.95-1.10) | 1.80 (1.65-1.84) | 2.16 (2.12-2.39) |
| **Reply threads** (kept) | 0.90 (0.79-0.92) | 0.62 (0.56-0.63) | 0.68 (0.63-0.75) | 1.78 (1.76-1.85) | 1.84 (1.78-1.86) |
| And A: up to 16 requests per iteration, with one confirmation | 0.92 (0.83-0.98) | 0.63 (0.62-0.77) | 0.75 (0.73-0.82) | 1.78 (1.77-1.80) | 1.88 (1.72-2.08) |
| And A, with one confirmation in flight | 0.93 (0.91-0.97) | 0.67 (0.66-0.69) | 0.63 (0.58-0.81) | 1.81 (1.74-1.83) | 1.76 (1.70-1.81) |
| And A, and a lookup waits only for changes of its own inodes | 0.96 (0.81-1.01) | 0.77 (0.70-0.77) | 0.72 (0.58-0.86) | 1.71 (1.67-1.93) | 1.79 (1.77-1.89) |
| Reply threads and `--entry-cache` (opt-in) | 0.74 (0.64-0.75) | | 0.53 (0.44-0.67) | 1.25 (1.02-1.32) | 1.35 (1.34-1.44) |

The three rows with A are commit 08e0bba, which c493969 reverts. The client already shares one witness among
the reads of a flush, so little was left to batch. With 0.2 ms between the nodes and 400 files, one confirmation in
flight made npm slower (2.14 against 1.82 s), and the narrower wait gained 4% (1.74 s).

An earlier series on the same kind of machine tried only keeping CPUs awake:

| Default mount | tar | Read the tree | git | npm | ccache |
|---|---|---|---|---|---|
| Before | 1.17 (0.99-1.29) | 0.74 (0.68-0.80) | 0.89 (0.87-1.14) | 1.70 (1.67-1.93) | 2.30 (2.12-2.36) |
| A `SCHED_IDLE` thread polls on each caller's CPU; the loop replies | 0.95 (0.92-1.07) | 0.71 (0.64-0.84) | 0.82 (0.68-0.91) | 1.89 (1.74-1.93) | 2.26 (1.87-2.29) |
| `SCHED_IDLE` loops on all CPUs | 2.28 (2.00-2.60) | 1.70 (1.52-1.79) | 1.86 (1.76-2.01) | 2.58 (2.34-2.81) | 3.20 (2.90-3.56) |

| `--write-back` | tar | git | npm | ccache | C++ build |
|---|---|---|---|---|---|
| No reply threads | 0.92 (0.90-1.11) | 0.54 (0.53-0.61) | 1.01 (1.00-1.10) | 1.32 (1.28-1.34) | |
| Reply threads | 0.90 (0.89-0.91) | 0.45 (0.45-0.50) | 1.05 (1.01-1.06) | 1.23 (1.18-1.27) | 2.21 (2.10-2.22) |
| tmpfs; bindfs | As above | | | | 2.04; 2.55 |

## What it costs

The CPU time of all processes rose from 3.4 to 3.5 s for `tar`, 4.9 to 5.6 s for npm, 11.8 to 12.2 s for ccache,
and 1.6 to 2.3 s for `tar` with write-back. It is time in which the caller's CPU would be idle, but a cgroup's quota
counts it, hence `--reply-threads 0`. With a busy loop on every CPU, `tar`, reading and git of 1,000 files took 4.4,
3.8 and 2.6 s without the threads, and 4.3, 2.8 and 2.7 s with them. With 0.2 ms between the nodes they change nothing.

## What remains

Microseconds from the kernel's sending a request to its end, p10 / p50, on the busy VM with reply threads:

| Request | Default | `--write-back` | Reader |
|---|---|---|---|
| `LOOKUP` | 9 / 17 | 6 / 8 | 10 / 14 |
| `WRITE`; `READ` on the reader | 30 / 53 | 8 / 14 | 10 / 13 |
| `FLUSH` | Not sent | 68 / 204 | Not sent |

- npm sends 3.5 times the requests of bindfs, and ccache 2.5 times. bindfs adds so little to npm that each of
  ours would have to cost 6 µs, which is the confirmation alone. Even `--entry-cache` is slower than bindfs there.
- `tar` with write-back is bound by the round trip of `close`, for which the daemons have often gone to sleep.
  [write-back.md](../design/write-back.md) has the attempts at that.
- Reading took 35 µs per request on the idle VM, against 13 in the profile. Whether the missing yield explains all of
  that was not measured.
