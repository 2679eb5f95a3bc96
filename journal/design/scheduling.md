# Where and when the mount and the daemons run

[request-cost.md](../measurements/request-cost.md) adds a way to join a sleeping caller, and one reply thread.

## Problem

With `--async` no call waits for the network, so a job's extra time is its 40,000 to 55,000 FUSE requests times the cost of one.
That cost is mostly wake-ups. In the VMs measured here, an interrupt to another CPU occupies its *sender* for 16 to 20 µs.
The [reply threads](../measurements/mount-latency.md) avoided one of the two on idle CPUs, but polled on two CPUs to do so. On busy CPUs
they starved, and the same work took 3.8 to 6.9 s from run to run.

Unless a table says otherwise, figures are from 4-CPU EPYC (family 26) VMs with Linux 7.3 or 6.18 and `preempt=none`, three nodes on
loopback, and alternating runs. The same work varies by 20% there, so only differences that several machines showed are counted.
"Busy" is one spinning process per CPU. **Mix** is a short file-heavy job that was used for tuning, so that the benchmark's jobs were
not: `git clone`, `tar -x` of 600 files, copies of them by Python and by Node's thread pool, three parallel extractions, 100 `cp`
processes, `tar -c` and `rm -rf`.

## Design

1. **The mount's thread pins itself to the CPU of a caller** that has sent eight requests in a row (`fuse/affinity_policy.h`). A request
   is then two context switches. The CPU comes from `/proc/TID/stat`, at every 32nd request. The thread unpins when callers alternate,
   when the caller does not stay, or when a request takes over 100 µs of CPU time. It then polls, [as before](polling.md).
2. **The serving threads take the nice value -20** where they may (`base/thread_priority.h`): the mount's loop, its renewal and helper
   threads, the anchor, and the daemon from its `fork`. Their children do not inherit it, and the job is forked earlier.
3. **The event loop keeps one `timerfd` set** across its waits (`net/deadline_timer.h`).

A nice value acts within a cgroup and obeys its quota, so a job cannot use its mount to take CPU time from another cgroup. Within
one, the mount works only for a caller that has its normal share. A daemon in its own cgroup gains nothing from the value, and has
that cgroup's share instead; that case was not measured.

### Why the caller stays

The earlier finding, that a mount which follows its caller pushes it to the next idle CPU, holds only for a caller that has left the
run queue. Since Linux 6.12, a task that sleeps after using more than its share stays queued (`DELAY_DEQUEUE`), and is woken in
place, without `select_idle_sibling`. Beside a thread of 87 times its weight, the caller nearly always has. So on idle CPUs the
priority is what makes the affinity work: 94% of the samples find the caller in place, against 17 to 27% without it. Then, and by the source
of Linux 6.1 always, the policy backs off and the mount polls. On busy CPUs there is no idle CPU to move to, and 95% stay without privileges.

### A deadlock to avoid

Reading `/proc/TID/stat` takes `exec_update_lock`, which `execve` holds while it closes files, and so while it waits for `FUSE_FLUSH`. The
loop reads it only during a request that blocks its sender and is never sent under that lock. No other thread of that process can hold
it, because `de_thread` first waits for the sender to exit.

## Each change's gain

Seconds for the mix with `--async`, as the median of three to seven runs. A cell has one figure for each machine.
The builds with reply threads were a few commits older than the others.

| Idle CPUs | Time | CPU time of the mount |
|---|---|---|
| tmpfs | 0.81, 0.82, 0.87 | |
| Reply threads | 1.78, 1.71, 1.44 | 1.60, 1.85, 1.55 |
| Without them, at nice -20 with a slice of 0.1 ms | 2.11, 2.56, 2.20 | 1.50, 1.89, 1.53 |
| And the affinity | 1.95, 2.30, 1.82 | 1.00, 1.31, 1.11 |
| And the default slice | 1.70, 2.04, 1.85 | 0.95, 1.09, 1.02 |
| A later series: reply threads | 1.28, 1.53, 1.99, 2.04 | 1.35, 1.78, 1.96, 2.05 |
| Affinity and priority | 1.64, 1.99, 2.26, 2.35 | 0.94, 1.15, 1.17, 1.28 |
| **And the timer** | 1.59, 1.68, 2.05, 2.08 | 0.85, 0.88, 1.07, 1.11 |

| Busy CPUs | Time | Range on the first machine |
|---|---|---|
| tmpfs | 1.40, 1.27 | 1.24-1.58 |
| bindfs | 7.36, 4.30 | 6.53-7.97 |
| Priority alone | 3.40, 2.96 | 2.79-3.76 |
| **Priority and affinity** | 2.43, 2.33 | 2.17-2.93 |
| At nice 0, on a third machine (tmpfs: 1.45): reply threads | 6.61 | 3.81-6.90 |
| Without them | 3.78 | 3.12-6.10 |
| **With the affinity** | 3.16 | 2.97-3.72 |

The timer came from a trace: `epoll_pwait2` starts and cancels a kernel timer in each wait. In one wait of ten, that was the CPU's next
timer, and each of the two writes of the deadline MSR took 11 µs.

## Whole jobs

The jobs of `bench/jobs.py`, each on one machine. Seconds, as the median and range of three runs, or of five or six on idle CPUs.
"Before" has the reply threads, which commit 89bb0a9 removes.

| | C++ | Node | Python |
|---|---|---|---|
| Busy: tmpfs | 6.88 (5.44-7.07) | 5.51 (5.27-5.91) | 10.4 (10.2-12.0) |
| bindfs | 13.6 (11.6-14.3) | 10.7 (9.92-10.9) | 18.7 (15.1-19.0) |
| `--async`, before | 9.61 (9.54-9.64) | 9.20 (8.34-10.2) | 15.0 (14.0-15.3) |
| **`--async`** | 7.42 (7.24-7.46) | 6.55 (6.49-7.25) | 12.8 (12.6-12.9) |
| Busy, without root: tmpfs | 7.17 (7.14-7.62) | 5.46 (4.81-5.48) | 10.7 (9.19-12.3) |
| `--async`, before | 10.3 (9.96-11.0) | 8.56 (7.70-9.66) | 14.6 (12.2-18.3) |
| **`--async`** | 9.29 (6.93-9.45) | 7.01 (6.77-7.62) | 13.1 (11.5-13.6) |
| Busy: tmpfs | 8.66 (8.05-9.30) | 6.21 (5.89-6.27) | 8.33 (6.99-9.84) |
| **Default mode** | 25.5 (24.8-26.5) | 20.3 (20.2-21.2) | 23.1 (22.2-28.6) |
| Busy, without root: tmpfs | 8.36 (8.23-8.74) | 5.35 (4.80-6.17) | 8.42 (7.22-9.35) |
| **Default mode** | 43.6 (39.8-43.6) | 36.1 (35.2-46.1) | 69.5 (68.7-74.4) |
| Idle: tmpfs | 4.06 (3.91-4.16) | 3.35 (2.72-3.49) | 8.69 (8.22-9.63), three runs on a loaded host |
| `--async`, before | 4.87 (4.73-5.13) | 4.61 (3.64-5.01) | 24.4 (23.9-27.5) |
| **`--async`** | 4.90 (4.68-5.04) | 4.66 (3.89-5.21) | 16.9 (14.4-17.8) |
| CPU time of the mount: before, now | 1.77, 1.05 | 2.08, 1.17 | 6.90, 3.30 |
| Idle, without root: tmpfs | 3.39 (3.14-3.47) | 3.08 (2.60-3.51) | Not measured |
| `--async`, before | 4.24 (3.66-4.58) | 4.19 (3.56-4.38) | |
| **`--async`** | 4.67 (3.97-5.02) | 4.83 (3.87-4.95) | |

With `--async` on busy CPUs and as root, the job and ramvol together take 13.6, 6.5 and 12.4 s from the spinning processes, against 11.8, 4.8
and 8.7 s on tmpfs. In the default mode, the mix on busy CPUs took 20.6 s before and takes 9.4 s. At nice 0 it takes 1.8 times as long as at -20.

## What failed

| Attempt | Result |
|---|---|
| `SCHED_FIFO` | No faster than nice -20 on busy CPUs (mix: 2.49, 2.74, 3.66 against 2.67, 2.17, 3.19 s; default mode: 21.9 against 19.5 s). On idle ones it is not in the fair run queue, so the caller always leaves: 107 against 34 µs for a `stat` on a minimal server. It would also need a bound of its own |
| A slice of 0.1 ms, which needs no privilege | No gain on busy CPUs (3.56 against 3.16 s; default mode: 18.8 against 19.4 s). On idle ones only 65-74% of the callers stay. The likely cause: a wake-up that preempts skips the next clock update, so the caller's last run time is not yet counted when it sleeps |
| Nice -5 | As good on busy CPUs (2.41, 2.56 s). It was not tried on idle ones, where the weight matters |
| Never unpinning | Three parallel extractions took 0.51-0.53 against 0.36-0.41 s on idle CPUs. No difference on busy ones |
| Sampling at once after a reply that took over 8 µs, as one with an interrupt does | 1.53, 1.80, 2.39, 2.22 against 1.59, 1.68, 2.05, 2.08 s. At nice 0 it moved the thread at every tenth request, and lost 3-9% |
| `SCHED_BATCH` while pinned, so that `RELEASE` and `FORGET` wait for the next request | `rm -rf` gained 3-10%, the mix nothing (1.57, 1.81, 2.26, 2.13 s). A second caller could wait for a scheduler tick |
| Polling while the pinned thread waits for a daemon | Default mode: 11.7 against 9.35 s on idle CPUs, and 10.4 against 9.42 s on busy ones |
| No backoff after unpinning | C++ job on idle CPUs: 5.45, 4.59, 4.71 against 5.26, 4.33, 4.90 s |
| Polling for 1 ms when unpinned; never polling on busy CPUs | Within the noise |

Serving threads on every CPU were not built. `/dev/fuse` has one wait queue, so a request cannot wake the thread of its own CPU; only FUSE over
io_uring can. Threads with `SCHED_IDLE` would run at the right moment, but can starve while they hold the file system's lock.

## What it costs

- **Idle CPUs.** The mix takes 2 to 24% longer than with the reply threads, which needed up to twice the mount's CPU time. The difference is in steps with
  parallel callers, and in `rm -rf`, where the mount's work used to overlap the caller's. Without the privilege the mix takes 27 to 33% longer than
  with them (2.28, 2.29 against 1.80, 1.68 s). Whole jobs on idle CPUs take the same time as root. Without root, C++ takes from 3% less to 10% more,
  and Node 15-16% more. Keeping the threads for that case would have meant two mechanisms, and CI machines are busy.
- **A reader on idle loopback.** Reading 2,500 files that are not sealed takes 2.4 against 1.3 s, and on busy CPUs 2.6 against 6.8 s (both with the polling
  that was then dropped, which changed neither by much). Sealed files take 0.35 against 0.28 s. Large files are unchanged.
- **The default mode on busy CPUs** misses its target of 1.75 times the tmpfs time. The Node job sends 277,000 requests in it, so each could cost
  17 µs, which is what a request with no confirmation costs. A confirmation wakes the leader, a follower and the mount again.
  Besides the priority and the affinity, three attempts failed: `SCHED_FIFO`, the short slice, and polling for the daemons' answers. Letting the daemons
  follow the caller too was tested by its limit, with everything on one busy CPU: the mix took 7.8 times its tmpfs time there, and 6.5 times on four CPUs.

## The default mode on idle loopback

It took 1.3 to 1.8 times as long as at `049eba2`, and a reader that is not sealed 1.9 times. The first suspect was the removal of the reply threads. Counters in the
policy and traces of the scheduler showed two other causes, and then how much is left for that one.

1. **A mount that sleeps for a daemon loses its caller.** The scheduler then picks the delayed caller, and removes it from the run queue. The earlier attempt to poll
   there called `sched_yield`, which does the same. A pinned mount now polls without yielding while its caller waits (`PollingMode::kExclusive`), and backs
   off when that fails, since the daemon may need this CPU. Those polls do not count as the request's CPU time.
2. **The counters of [shared confirmations](shared-confirmations.md) started on loopback too.** They ignored the first 100 µs of each wait, but the rare long
   waits of any job added up to 0.4 s, and the counters never stopped. Short waits now subtract from that sum, and the counters stop when it is zero.

Seconds on 4-CPU VMs, as medians of alternating runs. "Steps" are the clone, `npm install` and the first bundle of `node`. Lines ran on different machines.

| Change | Work | Without | With | `049eba2` |
|---|---|---|---|---|
| Exclusive polls | 4,000 files are created, read twice and removed, one run | 5.97 | 2.99 | 2.41 |
| | `cxx`, three runs | 17.3 | 14.2 | 13.5 |
| | A reader of 2,500 files, six runs | 1.85 | 1.20 | 0.81 |
| | `cxx` on busy CPUs, three runs, before the longer backoff; without root | 19.7; 34.9 | 20.4; 36.9 | |
| | A quarter of the steps without root, eight runs | 2.80 | 2.63 | 2.09 |
| No counters at all | The first bundle, two runs | 4.25 | 2.20 | |
| Both | The steps, five runs | 10.0 | 8.37 | 6.95 |
| The probes' threads are pinned with the loop | 10,000 files as in the first line, with `--async`, five runs | 3.37 | 3.19 | |
| | `node` with `--async`, eight runs | 4.81 | 4.96 | |

What is left comes from [the permission checks](permissions.md), which send about 15% more requests; from the fanotify event of each `read`, without which the reader
takes 0.87 s; and without root from the reply threads, because the caller does not stay: at equal weights it preempts the mount after a reply,
and then sleeps with a positive lag. Running the daemons, or all of ramvol, at nice 0 made no difference in two noisy runs.

## Further attempts at `--async`

`node` takes about 1.4 times its tmpfs time: 56,000 requests of about 25 µs. Three in five find the mount pinned, and the others come from Node's thread pool.
In a profile of the mount, 15% is the interrupt that wakes a caller on another CPU, 10% is polling, 14% is `epoll_wait` with its context switches, and a third is user space, in which no function has 2%.
On one CPU, a request that does nothing takes 15 µs, against 11 µs in the probe, which blocks in `read`.

A job of other tools (git's checkouts and `gc`, Cargo, `javac` and `jar`, `make` with mold, SQLite, `zip`) showed no other gap. It took 1.33 times its tmpfs time and
the probe 1.63 times, in one run at an emulated 1.5 ms; no step's excess was above 40 µs for each request, of 152,000 in all, and none waited for the network.

Seconds of `node` on separate machines, as medians of six to ten alternating runs that vary by 15%. None was kept.

| Attempt | Without | With | Note |
|---|---|---|---|
| `SCHED_BATCH` while pinned | 4.66 | 4.63 | A loop of `open` and `close` gains 15%, since `RELEASE` no longer preempts. But a second caller, or an acknowledgement, can wait for a tick |
| Polling for 1 ms when unpinned | 4.84 | 4.73 | 10% more CPU time |
| The same, also on a shared CPU | 4.84 | 4.83 | 60% more CPU time |
| Never pinning, and polling for 2 ms | 4.66 | 5.05 | Three times the CPU time |
| A backoff of at most 128 requests | 4.84 | 4.83 | |
| Sending changes every 200 ms, as a bound for cheaper sends | 4.66 | 5.05 | The local daemon's CPU time falls from 0.22 to 0.14 s |
| No push of the modification time at `RELEASE` | 4.66 | 5.33 | 14,000 more requests |
| No trimming of the heap, and huge pages for it | 3.37 | 3.45 | The loop of 10,000 files |
| Without root on busy CPUs, `cxx`: a slice of 0.1 ms; `SCHED_BATCH`; no pinning | 8.34 | 8.26; 8.70; 9.32 | On loopback |
