# The writer's four modes beside 0.3.0, 0.2.0 and bindfs

This continues [request-cost.md](request-cost.md). Unless a table says otherwise, figures are from `bench/jobs.py` at an emulated 1.5 ms, on 8 reserved CPUs of a loaded 32-CPU EPYC VM with Linux 7.3.
A cell is the median and range of three alternating runs, in seconds. Most jobs are scaled down, which the tables state.

## Counts first

One traced run each.

| Mode, job | | Requests | Serial round trips | So |
|---|---|---|---|---|
| Default, a tenth of `node` | 0.3.0; 0.4.0 | 32,255; 32,420 | 20,874; 8,516 | Only the count could change: [one confirmation for each path call](../design/path-calls.md) |
| `--lease-reads`, a fifth of `node` | 0.3.0; 0.4.0 | 60,221; 60,063 | 2,530; 2,526 | Each is a change that the mode must acknowledge. Those and the tools' own time are 72% of 0.3.0's time, so a quarter less needs nearly free requests |
| `--write-back`, a fifth of `node` | 0.2.0; 0.4.0 | 12,375; 60,038 | 1,623; 1,724 | The whole gap is the `GETATTR` requests that attribute timeouts used to save |

## Each change's gain

After a round trip the caller had left its run queue, and was woken on another CPU. So with `--write-back` only 17% of the requests found the mount pinned, and the others took 20 µs instead of 7.
Reading `/proc/TID/syscall` before a write to a large file has the same effect. Both replies now use `SCHED_IDLE`, while a departure has shown that a CPU is idle and no such reply has taken over 1 ms. That needs root.

| Change | Work | Without | With |
|---|---|---|---|
| `SCHED_IDLE` after a round trip | `--write-back`, a fifth of `cxx`, two runs | 4.57, 4.72 | 4.14, 4.20 |
| | A fifth of `node` | 6.50, 6.54 | 6.10, 6.21 |
| | A tenth of `cxx` on busy CPUs | 3.72, 4.26 | 3.88, 4.14 |
| | The default mode, 2% of `node`, one run | 7.74 | 7.95 |
| `SCHED_IDLE` after an inspection | A write of 10 KiB to a large file, µs, four runs | 108-123 | 81-91 |

## Results

| Row, job | tmpfs | Earlier release | 0.4.0 | bindfs |
|---|---|---|---|---|
| J1 `--async` against 0.3.0, half of `cxx` | 2.42 | 5.01 (4.42-5.21) | 4.14 (3.92-4.29) | 4.10 (3.99-4.15) |
| Half of `node` | 2.67 | 6.41 (6.25-6.60) | 6.38 (6.26-6.61) | 5.32 (5.20-6.25) |
| J10, a fifth of `unpack` | 0.36 | 12.9 (12.7-13.3) | 4.57 (4.33-4.62) | |
| J2 `--lease-reads`, a fifth of `cxx` | 1.35 | 11.4 (9.97-13.0) | 9.09 (9.09-10.3) | |
| A fifth of `node` | 1.80 | 8.84 (8.49-9.71) | 8.32 (8.12-9.42) | |
| J2 `--write-back` against 0.2.0, a fifth of `cxx` | 1.13 | 3.29 (3.19-3.32) | 3.82 (3.71-4.11) | |
| A fifth of `node` | 1.53 | 4.74 (4.72-5.24) | 5.68 (5.42-6.03) | |
| J3 against 0.3.0 at 0.2 ms, 4% of `node` | 0.99 | 5.43 (5.03-5.85) | 3.88 (3.48-3.91) | |
| Without root at 1.5 ms, 2% of `node`, one run | 1.2 | 15.0 | 7.69 | |
| J4, busy: the default mode, the same; without root | | 18.3; 16.9 | 8.04; 10.5 | |
| `--async`, a fifth of `cxx` | 2.42 | 3.17 (3.16-3.66) | 3.60 (3.39-3.90) | 3.53 (3.07-3.78) |
| `--async`, a fifth of `node` | 3.49 | 5.16 (4.41-5.22) | 5.00 (4.79-5.36) | 4.76 (3.90-5.06) |
| Busy on loopback: `--async`, a tenth of `cxx`; of `node` | 1.62; 2.76 | | 2.39; 3.32 | |
| The default mode, a tenth of `cxx` | 1.62 | 3.59 (2.93-3.74) | 3.75 (3.17-4.26) | |
| The default mode, a tenth of `node` | 2.76 | 4.86 (4.18-6.01) | 5.54 (4.30-6.24) | |

In the last two rows an average of the confirmations still decided whether to inspect callers. A score has replaced it, and those rows were not measured again.

## On an otherwise idle machine

A 32-core EPYC ran four of these benchmarks at a time, each on 8 CPUs. Commits 4f265de and 7bc0f8ae alternated three times. The tmpfs and bindfs times are the medians beside the second.

| Row, job | tmpfs | bindfs | 0.3.0 | 0.4.0 | Target |
|---|---|---|---|---|---|
| J1 `cxx` | 3.52 | 6.99 | 8.52 (8.24-9.40) | 7.65 (7.08-7.76) | Missed: 2.2 times tmpfs |
| J1 `node` | 4.18 | 8.62 | 10.1 (9.47-10.6) | 10.5 (9.93-11.4) | Missed: 2.5 |
| J1 `python` | 5.35 | 11.7 | 13.0 (12.2-13.9) | 12.5 (11.8-12.5) | Missed: 2.3 |
| J2 `--write-back`, a fifth of `cxx` | | | 4.09 (4.00-4.23) | 4.09 (3.91-4.15) | Missed |
| Of `node` | | | 6.00 (6.00-6.25) | 5.94 (5.90-6.23) | Missed |
| Of `python` | | | 18.9 (18.9-19.5) | 19.5 (18.8-20.3) | |
| J2 `--lease-reads`, a fifth of `cxx` | | | 7.13 (7.08-7.48) | 7.12 (6.89-7.14) | Missed |
| Of `node` | | | 7.47 (7.22-7.61) | 7.60 (7.59-7.66) | Missed |
| Of `python` | | | 22.2 (20.6-23.7) | 22.4 (21.2-22.7) | Missed |
| J3, 2% of `cxx` | | | 22.3 (22.3-22.6) | 13.0 (12.8-13.2) | Met |
| Of `node` | | | 14.9 (14.6-15.2) | 8.06 (7.98-8.13) | Met |
| J7 write, where plain TCP took 0.41 | 0.34 | | 1.35 (1.35-1.48) | 1.07 (1.01-1.10) | Missed: 38% |
| J7 read, where it took 0.36 | 0.90 | | 1.42 (1.38-1.43) | 1.32 (1.30-1.39) | Missed: 27% |
| J10, a fifth of `unpack` | 0.32-0.35 | | 13.6 (12.6-14.8) | 5.27 (4.96-5.32) | Missed: 15 times tmpfs |

This machine did **not** confirm the gain of `SCHED_IDLE` after a round trip: both J2 modes took 0.3.0's time. The reason is not known, since no trace was taken there. Nor is it known why `unpack` is slower there than on the loaded machine.

## The limits that remain

**J1, J2, J4 and J10: the cost of a request.** In a loop of `stat` on the caller's CPU, 75% of the samples are in the kernel, where the two wake-ups and context switches take a third of all. The mount's user space has 18%, and no function of it over 3%.
`tar` sends 21 requests for each file: 8.3 `GETATTR`, 2.9 each of `GETXATTR` and `WRITE`, 1.5 each of `LOOKUP` and of retrievals, and four others. At an empty server's 9 to 10 µs, those and `tar` itself take 6.5 to 7 times the tmpfs time before any data is copied or sent.
The steps with concurrent callers (`npm install`, the C++ build, `compileall`) run on other CPUs than the mount, and a request there takes 15 to 45 µs until its reply, plus the caller's wake-up.

| Design | Result |
|---|---|
| A blocking `read` instead of `epoll_wait` after each `GETATTR`, without the pollers, and a timer signal that ends it | 11.2 against 13.2 µs for each request of that loop, but `tar` took 1.69 against 1.69 s. It would delay other mounts of the process by the timer's period. Not kept |
| `sched_yield` after each such reply, so that nobody must wake the mount | `tar` took 2.4-2.7 against 1.64 s |
| A cloned descriptor and a thread for each CPU | Not built. A clone has its own list of sent requests, but all clones read one input queue, so a request cannot choose the thread of its CPU. Only FUSE over io_uring has a queue for each |
| No `GETXATTR`, retrieval or page store before a write | Not built. By the counts it would save about 13% of `tar`, and would tear unaligned writes again |

**J7.** The emulated link has no bandwidth limit, so plain TCP moves 500 MB in 0.35 to 0.43 s. On tmpfs alone, `dd` takes 0.40 s to write, and `dd | cksum` 0.87 s to read. During the write the followers use 3.3 s of CPU time on their three CPUs,
more than half of it to populate and collapse fresh memory, which bounds it at about 1.1 s. The mount uses 0.6 s. So that set-up measures CPUs, and `--link-mbit` was added. Seconds of two runs, or of one without a limit:

| Link | Work | Plain TCP | 0.3.0 | 0.4.0 | Of TCP's rate |
|---|---|---|---|---|---|
| No limit | Write; read | 0.43; 0.35 | 1.53; 1.82 | 1.19; 1.77 | 36%; 20% |
| 2.5 Gbit/s | Write | 1.61 | 1.84, 3.37 | 3.03, 3.32 | 51% |
| | Write from a host without a node | 1.61 | | 2.64, 3.42 | 53% |
| | Read from such a host | 1.61 | | 1.88, 1.90 | 85% |

The leader's one link carries the copies of both followers, which takes 3.2 s. So a write fills that link, and can reach 80% of one connection only if the second copy falls behind by most of the file.

**Inspections.** A write still reads `/proc` if its file has over 256 KiB, has evicted pages, or is open with `O_RDWR` and has a cached last page. No request has the offset of a write before the kernel splits it, and the kernel reports no eviction, so
taking each such write for an append would tear the others. Every other workaround still has a test that needs it on a supported kernel, according to its header; none was deleted.
