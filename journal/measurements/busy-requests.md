# The cost of requests when many jobs share a CPU

## Problem

With 38 jobs at once on 4 CPUs, the step `volume` of [`bench/main_job.py`](../../docs/main-job.md) took 281 ms of CPU time for `run` and its command on the machines of a fleet, against 18 ms on tmpfs. The target is 100 ms.
**The changes here save about 6%, so they do not reach it.** The job copies 150 files from a sealed mount to one with `--async`, and archives them there.

All figures are from 4 CPUs of one 32-CPU Xeon VM with Linux 7.3, beside other work, with three nodes on loopback. There the job took 81 to 143 ms at `675029fd`, depending on that other work, and 11 ms on tmpfs.
So a comparison is one run whose jobs alternate between two builds. Its ratio still varies by about 3%.

## What a job does

| For one job, at `675029fd` | `volume` | `pipeline` | `check` |
|---|---|---|---|
| FUSE requests | 3,450 | 325 | 20 |
| Of those `GETATTR`; `GETXATTR`; `RELEASE` | 2,000; 340; 300 | 8; 0; 150 | 17 are `READ` |
| Voluntary context switches | 7,100 | 620 | 190 |
| The mount's calls of `epoll_wait`; `read`; `writev` | 4,500; 4,100; 4,800 | 720; 520; 340 | 67; 92; 25 |
| `timerfd_settime`; `sched_yield`; `sched_setaffinity` | 550; 48; 16 | 81; 50; under 15 | 19; under 15; under 15 |
| Signals to the local daemon, for batches and reads | 93 | 58 | 28 |

The first suspects were polling, changes of the affinity and probes. The counts clear them: a mount stops polling on a shared CPU, and stays pinned. The samples of a caller's CPU take about 1% of the job, and the inspections of `tar`'s writes about 4%.
`pipeline` and `check` have too few requests to matter beside [the fixed cost](job-fixed-cost.md).

## The cause: each request runs with cold caches

| The same requests, one run each | CPU time of a job, ms |
|---|---|
| 4 CPUs: 4 jobs at once; 38 | 64; 103 |
| One CPU: 1 job; 10; 38; 300 | 82; 132; 208; 370 |

A trace shows why. After nearly every reply, the scheduler picks the caller of another job. A caller that has just run is ahead of the others, so EEVDF does not count it as eligible, and no time slice protects it.
Twenty processes then take turns on a CPU, and x86 Linux keeps the TLB entries of six. The mount's user space took 37 of its 64 ms, in a flat profile. With 38 jobs on one CPU, a function that only follows three pointers took 250 ns for each call.
So a request pays for each distinct page and cache line that it touches, and hardly for its instructions.

## Each change's gain

Milliseconds for a job of `volume`, without and with the change, in three runs of 152 jobs.

| Change | Without | With | Mean gain |
|---|---|---|---|
| A request runs only the poller of its own mount, and a wait keeps its absolute deadline | 94.8, 103.1, 108.3 | 94.4, 98.9, 109.8 | 1%, within the noise |
| A status query allocates nothing, idle probe threads are not visited, an invalidation bypasses libfuse, and `/proc` is parsed without a stream | 103.9, 86.1, 83.9 | 100.8, 84.0, 82.1 | 2.5% |
| An `open` stores only the last page of a small file that was just written | 91.6, 84.9, 82.9 | 89.2, 82.4, 82.6 | 2% |
| All three, in separate alternating runs, as multiples of the command's own CPU time | 4.39, 4.45, 4.43 | 4.16, 4.17, 4.14 | 6% |
| All three: `pipeline` | 38.9, 37.5, 33.2 | 38.0, 37.3, 32.1 | 2%, within the noise |
| All three: `check` | 29.0, 23.5, 27.3 | 29.4, 23.6, 27.1 | None |

The first change gained 2 to 9% in four earlier runs on `675029fd`, and nothing in a fifth. A wait used to compute its deadline from a timeout and a later reading of the clock, so the deadline moved, and the timer was set again. A job now sets it 55 times instead of 550.
The third change costs a `READ` if the kernel has evicted an earlier page of that file.

One whole job alone on its four CPUs is no slower. These are the medians and ranges of four alternating runs of `node` in `bench/jobs.py`, on loopback. It took 3.29 s (2.59-3.91) on tmpfs.

| Seconds | Before | After | The mount's CPU time: before; after |
|---|---|---|---|
| `--async` | 7.04 (5.28-7.97) | 5.96 (5.38-7.93) | 3.37; 2.91 |
| A cache | 3.83 (3.52-4.56) | 3.91 (3.49-4.23) | 1.20; 1.15 |

## What failed, or was not kept

| Attempt | Result |
|---|---|
| A prototype that answers `GETATTR` at once, without libfuse, the guards or any poller | Only 2 to 3% beyond the first change. That bounds all further work on that request |
| The program's code in huge pages of the page cache, through `MADV_HUGEPAGE` | 135.4, 137.5, 123.1 against 132.0, 131.3, 115.8 ms on two CPUs, and 1% of `pipeline`. Built in the commit "Keep the code of a mount's process in huge pages", and reverted. It costs nine bits of address randomization, and needs a kernel that collapses file pages |
| That, with libstdc++ and libfuse linked statically | 165 against 149 ms, in one run. The shared libraries would need a second libstdc++ |
| Ordering the functions by their samples | 167 against 170 ms, in one run |
| A heap in huge pages | 91.6, 115.3 against 86.7, 111.9 ms; on two CPUs 192.0 against 191.6 |
| `SCHED_BATCH` while pinned, so that a `RELEASE` waits for the next request | 85.2, 79.2 against 84.5, 79.1 ms. `pipeline` was unchanged |
| The mount at the priority of its command | 129, 116 against 139, 151 ms, in separate runs |
| A session, and so a scheduler group, for each job | 123, 93 against 117, 127 ms, in separate runs |
| Mounts that take turns, each for a few milliseconds | Not built. A waiting mount that is runnable becomes the only eligible thread, and one that sleeps leaves its CPU idle |
| Fewer batches for a slow job | Not built, because a deferred change must be sent within 20 ms. With 38 jobs on one CPU, a job signals its daemon 250 times, and the daemons take 40 ms instead of 14 |

## Hundreds of busy jobs

The guess was that mounts with the nice value -20 starve their own renewals, or a thread that carries their packets. No run here lost an attachment at that priority.

| On one CPU, one run each | Result |
|---|---|
| 300 jobs at once, with the three daemons, at `675029fd` | 220 s and no failure. The commands had 9% of the CPU |
| The same with these changes, and the first ones to the fixed cost | 153 s and no failure. The commands had 11% |
| 150 jobs, whose packets pass through a process with the nice value 0 on that CPU | 37 s and no failure. With the mounts at their commands' priority, 39 s and no failure |
| The same while emulated guests also ran on those CPUs | No failure. With the mounts at their commands' priority, 147 jobs failed with `no_quorum`, and all 100 in one of two runs with 100 jobs |
| The share of a spinning process beside 75 jobs | 0.2%. With the mounts at their commands' priority, 1%. In another scheduler group, 59% |

A mount works only for a request of its command, or on a timer. So the commands keep advancing unless the timers alone fill the machine, and those are the subject of [the fixed cost](job-fixed-cost.md).
Giving up the priority under overload was therefore not built: it failed more jobs, and would delay deferred changes. The lapses on the slowest machines of a fleet were not reproduced, so their known issue stays.
`test_busy_jobs_leave_another_process_half_of_its_share` shows the starvation, though no lapse. In one run, a process beside 75 jobs got 0.17% of their CPU, where an equal share is 1.3%.

## What stands in the way

Of a job's 86 ms after the changes, its command takes 21, and the mount's three system calls for each request 13, with their context switches. The kernel may cache [no attributes](../bugs/delayed-reply-was-cached.md), so the 2,000 `GETATTR` requests stay,
and each runs cold. The remainder is the mount's user space, in which no function has 2.5%, about 4 ms of page faults and copies for the written data, and the fixed cost. Four jobs at once on four CPUs need about a third less than 38, so the largest gain left is to run fewer at once.
