# The cost of a FUSE request, and the limit of a shared volume's writer

[writer-modes-0.4.md](writer-modes-0.4.md) has later changes and figures, also for the default mode.

Figures are from a 32-CPU EPYC (family 26) VM with Linux 7.3.0, on 4 CPUs beside other work. The same run varied by up to 40%, so only counts, and differences that repeated, are used.

## The roofline

Attribute timeouts [must be zero](../bugs/delayed-reply-was-cached.md), and the kernel checks permissions. So it sends one `GETATTR` for each directory of each path.

| `--async`, before these changes | Requests | `GETATTR` | tmpfs, s | Mount, s | Excess for each request | With 7 µs for each |
|---|---|---|---|---|---|---|
| `cxx` | 220,000 | 80% | 3.3 | 6.7 | 15 µs | 1.47x, or less in parallel |
| `node` | 279,000 | 79% | 3.2 | 8.6 | 19 µs | 1.61x |
| `python` | 394,000 | 86% | 4.3 | 10.3 | 15 µs | 1.64x |

A server that only reads `/dev/fuse` and answers `GETATTR` gives the least cost of a request. Microseconds as its callers see them; four callers compute for 300 µs after each 30 requests.

| The empty server | One caller | Four callers |
|---|---|---|
| On the caller's CPU: stays runnable; blocks in `read`; waits in `epoll_wait` | 6.5-8; 7-8; 9-10 | |
| Polls on another CPU | 15 | 25 |
| Sleeps on any CPU | 56-59 | 46 |
| Four threads that block in `read`, at nice -20 | | 13, but 49 with two callers |
| A polling thread with `SCHED_IDLE` on each CPU | 24-26 | 10 |

So the target of 1.6 times the tmpfs time is about what an empty server reaches for `node` and `python`. On its caller's CPU the mount needs 11 to 12 µs, of which the kernel has 82% and no function of the mount 1%.
What can be gained is that requests stay on that CPU.

`--write-back` has 1,086 serial round trips in a fifth of `cxx`, and the probe 1,036. `--lease-reads` has one for each change. The default mode needs [one for each request](../design/shared-confirmations.md). None was removed.

## Each change's gain

| Change | Work | Without | With |
|---|---|---|---|
| No `/proc` for small files | Create a file with three unaligned writes, µs, one run | 496 | 226 |
| | The same on one CPU | 264 | 241 |
| One reply with `SCHED_IDLE` | `git clone`, ms, two runs | 271, 242 | 205, 201 |
| | Unpack 4,000 files, ms | 1,867, 2,599 | 1,705, 1,722 |
| | Its requests that found the mount pinned | 96%, 54% | 99%, 99% |
| The reply thread | Four processes unpack 4,000 files, ms | 1,479, 1,790 | 1,033, 1,143 |
| | Half of `node`; of `cxx`, s | 5.6, 6.2; 3.4, 4.1 | 5.7, 5.7; 3.5, 3.6 |
| A short reply in one buffer | Saves one of three page pins, each about 2% of a request's profile. Not timed alone | | |

**No `/proc`.** Reading `/proc/TID/syscall` waits until the thread has left its run queue. Its next wake-up then chose an idle CPU, so each write also ended [the affinity](../design/scheduling.md).
A retrieval of a small file shows that only its last page can be absent, so [the page store](../../docs/design/page-stores.md) needs no offset. It copies up to 256 KiB for each write.

**`SCHED_IDLE`.** The mount's migration takes longer than a busy caller's pause between two calls. So it arrived on an idle CPU, and its reply sent the caller elsewhere: in most runs of `git clone`, under a third of the requests found it pinned, against 89% now.
A CPU whose only thread has `SCHED_IDLE` counts as idle, so that reply now wakes the caller in place. Only a privileged thread can leave that policy. Without root, no caller stays on idle CPUs, and the unpacking takes 2.4 to 2.7 s.

**The reply thread.** With concurrent callers, the interrupt inside each reply was about half of the serving thread's time. [Earlier reply threads](mount-latency.md) wrote every reply, and starved on busy CPUs. This one gets a reply only while
requests are queued, and only if it is polling; the loop takes back one that has waited for 100 µs. It costs up to one more CPU during such a burst, and needs four CPUs.

## The result

Seconds with `--async` and an emulated round trip of 1.5 ms, as the median and range of three alternating runs of `bench/jobs.py`. Other CPUs of the machine were busy. The column of 0.4.0 includes all its other changes.

| Job | tmpfs | 0.3.0 | 0.4.0 | Times tmpfs | Target |
|---|---|---|---|---|---|
| `cxx` | 3.21 (3.14-3.42) | 7.18 (6.94-7.58) | 6.46 (6.05-7.83) | 2.0 | 1.6 |
| `node` | 3.28 (3.09-3.50) | 8.55 (8.32-9.07) | 8.43 (8.20-8.50) | 2.6 | 1.6 |
| `python` | 5.05 (4.29-5.25) | 11.6 (11.2-12.3) | 11.3 (9.87-11.5) | 2.2 | 1.6 |
| A fifth of `unpack` | 0.35 (0.26-0.36) | 10.8 (10.4-11.8) | 3.73 (3.50-3.97) | 10.6 | 8 |
| 6% of `unpack-parallel`, on busy CPUs and without root | 0.10 (0.09-0.11) | 3.93 (3.91-4.03) | 3.06 (2.37-3.14) | 31 | |

Every target is missed, and the ranges of the three whole jobs overlap those of 0.3.0. Most of their requests come from one caller that was already joined, or from concurrent callers.
The steps of the latter did not gain, not even `compileall`, which saturates the mount (1.74 against 1.76 s); that is not explained. The reply thread's own gain above was measured before it got its backoff of 20 ms.

## Tried, or not built

| Idea | Result |
|---|---|
| No pollers after a query that is answered at once | 2% of the profile, and no gain in time: 57 against 55 µs for five requests |
| Polling for 40 or 300 µs without a yield when unpinned | `npm install` gained up to 9%, and the C++ build gained nothing or lost 18% |
| `SCHED_BATCH` until the caller stays | Callers stayed no more often |
| A sample of the caller's CPU after each reply that took over 4 µs | 1,751 and 1,742 against 1,705 and 1,722 ms |
| A reply thread that yields | 10% slower |
| Several threads that read requests | They gain only while every CPU has a caller. Releases, write-backs and withdrawn requests depend on the order of reading |
| A polling thread on each CPU | It takes the requests of other CPUs, and can starve while it holds the file system |
| FUSE over io_uring | It gives each CPU its own queue, which is the remaining lever for concurrent callers. The module's `enable_uring` is off by default and on the development machine, so it could not be measured |
| No `OPENDIR`, `FLUSH` or `GETXATTR` | Together 2 to 5% of the requests. They prevent [the shared listing cache](../bugs/shared-listing-cache.md), [an early release of locks](../bugs/lock-released-before-repair.md) and torn writes |

**A BPF LSM program** could compare an absolute deadline inside each system call, so that the kernel might cache attributes. That would remove most requests. In earlier experiments in guests with Linux 6.1 and 6.12, such a program refused every tested call
except `lseek`, accesses to existing mappings, and some calls through overlayfs. The development machine does not allow it to be loaded, so its gain is unknown, and it was not built.
