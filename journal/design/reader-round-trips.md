# The round trips of a reader, and its floor

Figures are from `bench/jobs.py` on a shared VM. Counts are exact, from the kernel's tracepoints.

## Without a lease

The target was a third of the time of 0.3.0, which took 10.6 s for `find` and `cksum` on 500 files at an emulated 1.5 ms. That allows about 4.1 round trips for a file. **It is missed, and no design can meet it.**

| Requests with a round trip, for 500 files | Count | For each file |
|---|---|---|
| `GETATTR`: each directory of the path, the file at `open`, `fstat`, and the calls of `find` | 3,770 | 7.5 |
| `READ`: the data, and the end of the file | 1,038 | 2.1 |
| `OPEN`, for its registration | 500 | 1.0 |
| `READDIR` and `STATFS` | 105 | 0.2 |

Without a clock, each system call needs a round trip that starts after the call does. `cksum` makes four for a file: `openat`, `fstat` and two `read`. `find` adds 0.8. So the floor is 4.8 round trips, or a gain of 2.6,
even if the mount knew where each call begins. It does not know: the `GETATTR` for a directory of a path equals that of an `fstat` of the directory, which must be confirmed. Requests that arrive together already share a read.

| Design | Round trips for each file | Seconds | Verdict |
|---|---|---|---|
| Confirm each request | 10.8 | 9.7 | |
| **Register a file with the `GETATTR` before its `OPEN`**, if the previous file was opened too | 9.8 | 9.1 | Kept. A wrong prediction makes changes to that file wait for the reader for 100 ms, and gives no wrong answer |
| Read the caller's path, and predict its walk (`ebf6ccd7`) | 5.5 | 4.8 | [It deadlocked](read-leases.md#the-prediction-of-path-walks-is-withdrawn) |
| Read the path on a helper thread, [as the writer does](path-calls.md) | About 5.8, computed | | Not built. If another thread changes the path during the call, the writer still has its deadline. A reader would return an old answer |
| Read only the registers. In an `open`, answer for directories from the known tree, and check those answers at the final `LOOKUP` or `OPENDIR` (`6d46bdfc`, reverted by `bc44f685`) | 6.9 | 6.8 | A path that leaves the mount ends without that request, so it could pass a directory that was just closed. It gains nothing for `stat`. On loopback 2,500 files took 1.8 and 2.3 s instead of 1.1 and 1.3 s |

The seconds are single runs. On a quiet machine, 200 files took 3.41 to 3.45 s in three runs, and 3.92 to 3.95 s with 0.3.0. A reader that needs speed takes a lease.

## With a lease

2,500 files at an emulated 1.5 ms, the median of two runs on eight reserved CPUs.

| | First read (s) | Second read (s) |
|---|---|---|
| Alone | 0.88 | 0.78 |
| Beside a writer that keeps changing files of the root directory | 0.94 | 0.75 |
| Sealed | 0.10 | 0.06 |
| SeaweedFS 4.18, in a run in which the first row took 0.81 and 0.76 | 5.93 | 0.75 |

That writer changes the root's times, so its `GETATTR` would need a confirmation for every path. The mount therefore checks the registers of the caller if only the times and files of a directory have changed. An `open` uses neither before its `LOOKUP`,
which is confirmed if a notice has named that entry. This check has no exception, because the lease covers the directory's mode and subdirectories.

## An append beside two readers

On loopback an append took 0.12 ms alone, and 0.44 ms beside two readers with the file open. A trace of the system calls and context switches showed about 0.25 ms of that in each reader's probe, which applies the new size.
It sent three requests: `GETATTR` of the root, `LOOKUP` of the private name, and `GETATTR` of the file. With the task and its result that is eight wake-ups of an idle CPU, of 30 to 50 µs each in this VM.

| Option | Result |
|---|---|
| **The probe keeps the file open between appends** | One request and four wake-ups. In one pair of runs the readers added 0.20 ms instead of 0.48 ms. It needs a detached mount, because the descriptor would otherwise fail an unmount |
| Each reader's threads on one CPU, by `taskset` | The readers added 0.30 ms instead of 0.52 ms, in a noisy pair. Not built: a reader has no caller whose CPU it could follow, and would stay on a CPU that a job fills |
| `FUSE_NOTIFY_STORE` of the last byte from the event loop | No wake-up, but it locks a page for which a queued read can be waiting. Not built |
| Skip the confirmation of the journal's read | A witness already confirms it in the same round trip. Not built |
| The journal's new frames in the answer to the session's poll | Would save that read, one of three round trips. Not built, and the next step |

On four CPUs of a quiet machine, `append` now takes 0.40 to 0.46 ms in three runs, and 0.43 to 0.45 ms beside leased readers. 0.3.0 takes 2.2 ms. So the target of 0.3 ms is missed.

## 256 leased readers

`node` with 600 files and `--async` at an emulated 1.5 ms took 3.04 and 3.05 s alone, and 3.45 and 3.47 s beside 256 leased readers: 14% more, where the target is 20%. The readers shared three CPUs with the followers.
The leader used 2.3 CPU seconds instead of 0.1. In a profile, the largest parts were polling, and the scans of all holders in each iteration.

Earlier attempts gave no result or 57% more, because of the benchmark. It started and stopped the readers one at a time, at first on the job's CPUs and in one mount namespace, and each started two processes every second.
