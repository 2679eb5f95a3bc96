# Concurrent callers on a mount

The reply threads of this entry were later replaced ([scheduling.md](scheduling.md)).

## Problem

npm on the default mount took 2.5 times as long as on bindfs, and ccache only matched it. Both call from several
threads or processes. [Reply threads](../measurements/mount-latency.md) had been tuned for one caller.

Two machines were used, always with the benchmark's tree of 4,000 files and alternating runs. **Idle** is 16 CPUs
of an otherwise idle EPYC (family 25) VM with Linux 6.18. **Shared** is 6 CPUs of a loaded EPYC (family 26) VM
with Linux 7.3, where runs with much steal time were dropped as long as three remained.

## Profile

From the tracepoints `fuse_request_send` and `fuse_request_end`, on the idle machine:

| | Requests | Lookups | Lookup p10 / p50 / p90, µs | Answered on the caller's CPU | Seconds with 0 / 1 / 2 / more requests open |
|---|---|---|---|---|---|
| npm | 57,338 | 48,697 | 36 / 64 / 123 | 18% | 1.76 / 1.53 / 0.58 / 0.56 |
| ccache | 71,353 | 45,073 | 13 / 48 / 139 | 31% | 0.54 / 0.54 / 0.31 / 0.78 |

One thread that calls `stat` in a loop gets 99% of its replies on its own CPU, in 12 µs. So the confirmation
was not the cost, and neither was a lack of overlap: npm mostly has one request open. The reply threads were absent:

- Node's four pool threads take turns, each with one system call of about six requests. A caller needed four
  requests in a row to get a reply thread, and then took over the one that had been idle longest. That thread
  reached the new CPU when the burst was over.
- Those misses, and repeated timeouts of one preempted thread, suspended all reply threads for 20 ms.

A scheduler trace on the shared machine showed a second cost. Waking a thread on another CPU occupies the *sender* for
16 to 19 µs, against 2 µs on its own CPU. In ccache the event loop spent 0.80 s waking callers and 0.34 s waking
daemons, but 0.22 s reading and writing `/dev/fuse`. That is why batching had gained nothing.

The earlier suspicion, that reply threads had made npm slower, was wrong. Without them it took 4.29 and 4.84 s,
and with them 3.68 and 3.95 s. The same code took from 3.68 to 4.88 s on two such VMs, which covers
the apparent regression from 3.5 to 4.5 s almost entirely. The earlier commit was not timed again.

## Attempts

Commit c6ed0c0 has every variant, and f5a5309 reverts it. Seconds on the idle machine, median and range of four
runs. Each row adds one change to the row above.

| Default mount | npm | ccache | git |
|---|---|---|---|
| bindfs | 1.92 (1.71-2.25) | 1.78 (1.66-1.87) | 1.71 (1.44-1.84) |
| Before | 4.19 (3.91-4.88) | 2.01 (1.90-2.16) | 1.72 (1.18-1.96) |
| **A. A caller keeps its reply thread; a timeout skips only that thread, until it runs again** | 3.41 (3.13-4.05) | 1.73 (1.56-1.86) | 1.46 (1.43-1.60) |
| **B. After a miss the thread follows its caller at once, instead of sleeping** | 3.48 (2.98-3.70) | 1.87 (1.71-2.05) | 1.36 (1.15-1.55) |
| **C. Any idle reply thread writes the replies of callers that have none** | 3.29 (3.09-3.55) | 1.78 (1.68-1.89) | 1.43 (1.43-1.68) |
| D. Reply threads poll for 1 ms, not 0.3 | 3.39 (3.02-3.54) | 1.82 (1.66-1.98) | 1.30 (0.98-1.53) |
| E. The mount's loop polls for 1 ms, not 0.2 | 3.54 (3.10-3.87) | 1.77 (1.55-2.08) | 1.43 (1.30-1.55) |
| F. No loop [sleeps on a shared core](polling.md) | 2.97 (2.90-3.35) | 1.65 (1.63-1.98) | 1.34 (1.18-1.68) |
| G. Nor after losing its core for 0.5 ms | 3.20 (2.69-3.63) | 1.76 (1.60-1.95) | 1.35 (1.22-1.46) |

A, B and C are kept. A is the clear gain, and removes code. Its first half alone gave 3.83 and 3.66 s for npm,
against 3.68 and 3.95 s, so the suspension mattered most. B and C are within the noise here. B is needed
once nothing suspends the threads: a caller in another session never preempts its reply thread, so each reply
would count as a miss and cost a wake-up. With A and B, git from another session went from 1.22 to 0.93 s on the shared
machine. C took four parallel extractions there from 1.85 to 1.66 s, and from 1.80 to 1.55 s in a second series.
D and E cost npm 1 to 2 s of CPU time for no clear gain.

F was faster than E in all four pairs of runs for npm, by 6 to 18%. The likely cause is that a yield to a reply thread or to
a woken caller looks like a shared core, so that the loop sleeps for up to 64 ms. It is not applied: the daemons need that rule where
many share a core. In the mount's loop alone, it took npm with two pool threads from 2.99 (2.26-3.11) to 2.58 s (2.43-2.73) on the shared
machine, but a second series did not confirm that (3.59 against 3.63 s). So the gain probably comes from the daemons, which would need
a way to tell a reply thread from a competitor.

Overlapping and sharing more gained nothing again:

| Attempt | Work | Without | With |
|---|---|---|---|
| Up to 16 requests per iteration, which share a witness, and queries that wait only for their own inodes | npm, idle, two runs | 3.43, 3.98 | 3.70, 3.67 |
| The same | ccache | 1.95, 2.04 | 1.92, 2.06 |
| Only the 16 requests | Four extractions of 1,110 files, shared, five runs | 1.35 (1.24-1.70) | 1.57 (1.47-1.78) |
| Only the narrower wait | The same | | 1.34 (0.97-1.39) |
| Group commit: one batch in flight (1620dfe, which d77d4ea reverts) | The same | | 1.46 (0.70-1.98) |

## What it costs

With more callers than spare CPUs, the suspension had been useful. Eight ccache jobs on the six shared CPUs take 0.299 s
(0.251-0.361) against 0.283 s (0.206-0.318), and 0.94 against 0.85 s of CPU time, in 15 runs. Without reply threads they take 0.285 s.
With a busy loop on every CPU, 1,000 requests take 0.87 against 0.71 s.

## What remains

- **npm.** bindfs adds about 0.3 s to tmpfs. Even at the 12 µs of a single polling caller, 57,000 requests take 0.7 s, and npm
  overlaps few of them. The target needs fewer requests, which [the promise forbids](kernel-caches.md).
- **Busy CPUs.** With a busy loop on each of six CPUs, git took 23 s, against 3.0 s on bindfs and 5.2 s with `--write-back` (two runs,
  before these changes). A confirmed request wakes four processes, and a trace shows one of them waiting for the next 4 ms
  scheduler tick every few requests. Three attempts failed: a time slice of 0.1 ms for the loops (25 s), no polling
  and no reply threads (27 s), and nice -10 for the mount and the daemons (1,000 requests in 1.66 against 0.89 s).

## Other tools

Seconds on the shared machine after these changes, under a load that made some runs twice as slow as others. The tree has 4,000 files.
A cell has both of two runs; for `dd` it is the median of three, or one run on bindfs. The 4 KiB rows are scaled down to 64 MiB.

| Work | tmpfs | bindfs | Default | `--write-back` |
|---|---|---|---|---|
| `cp -r` | 0.27, 0.30 | 2.48, 3.34 | 1.36, 2.08 | 1.08, 1.54 |
| `rm -rf` | 0.05, 0.08 | 0.88, 0.99 | 0.32, 0.34 | 0.30, 0.30 |
| `find -size` | 0.02, 0.03 | 0.38, 0.44 | 0.18, 0.24 | 0.05, 0.06 |
| `rsync -a` | 0.31, 1.29 | 4.50, 6.42 | 3.32, 4.61 | 2.15, 2.58 |
| `unzip` | 0.64, 0.84 | 4.96, 6.96 | 4.55, 6.36 | 2.05, 2.13 |
| Four `tar -x` of 1,110 files at once | 0.06, 0.12 | 1.02, 1.61 | **1.88, 4.47** | 0.83, 0.88 |
| `make -j6` of 100 C files | 0.67, 0.93 | 1.01, 1.07 | **1.37, 3.11** | 0.74, 0.76 |
| sqlite, 1,000 transactions | 0.06, 0.07 | 3.14, 5.46 | 1.30, 1.45 | 0.53, 1.17 |
| `dd`, writing in blocks of 4 KiB | 0.07 | 3.52 | 0.83 | 0.27 |
| 1 GiB in blocks of 128 KiB | 0.57 | 27.7 | 1.57 | 0.76 |
| 1 GiB in blocks of 1 MiB | 0.62 | 24.5 | 0.98 | 0.75 |
| `dd`, reading in blocks of 4 KiB | 0.04 | 0.09 | **0.26** | 0.07 |
| 1 GiB in blocks of 128 KiB | 0.38 | 1.30 | 0.48 | 0.73 |
| 1 GiB in blocks of 1 MiB | 0.43 | 1.93 | 0.48 | 0.76 |

The default mount loses in three rows. Each small `read` must be confirmed, where bindfs reads ahead. In the two parallel
jobs, the callers and the polling loops need more than the six CPUs. Parallel extraction was the worst gap, and
the attempts at it are above; none closed it.
