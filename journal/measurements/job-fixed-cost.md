# The fixed cost of a job

**Problem.** A machine of the [main job](main-job.md) runs 300 small jobs, 38 at once or all attached at once. `ramvol run -- true` took 20 to 26 ms of CPU time, three times what the job's tools need.
That cost grew with the other jobs of the machine, and an attached job that did nothing woke 25 times per second.

All figures are **scaled down**: the jobs of `bench/main_job.py` on 4 CPUs of one shared machine with Linux 7.3, and 6 nodes on the same CPUs. Other work changed the CPU time of a whole run by up to 25%.
So the builds were compared within one run: each job uses the next build, with the same fixtures.

## Where the time went

| `run --cache --output -- true`, alone, with local nodes | ms |
|---|---|
| The dynamic linker: 23 libraries, 8,000 symbols | 4.5 |
| The two mounts, with their threads, and the reads of the mount table | 3.0 |
| The guard, the supervisor and the command: three forks and their exits | 2.2 |
| OpenSSL: its configuration, the first HMAC and the first random bytes. TLS adds 0.8 and the handshakes | 2.0 |
| The unmounts and the exit | 1.5 |
| The attachments and the cache's metadata | 1.5 |
| A buffer of 1 MiB for the configuration file | 0.45 |

No other item exceeded 0.5 ms. With 300 attached jobs, each also spent 23 ms in the thread `ramvol-mounts`, and 7 ms in the kernel for 14 reads of the mount table.

## What was changed

| Change | Why it detects as much as before |
|---|---|
| The event loop no longer watches the mount table while `ramvol-mounts` does (`fuse/mount_table_events.h`) | The loop only needs to know that a mount has left. That mount is then hidden, which the thread reports |
| The table is parsed only as far as a search needs, and is read about 8 times instead of 14 | It is still read before and after each mount. The checks at the command's start and end ask `statmount` first |
| No check for renames every 100 ms | inotify now also watches the mount points in the path, which only another mount namespace can rename. The timer remains for a path with a link, on a file system that another machine can change, or without inotify |
| A staged output is not polled every 10 ms while nothing changes | Each change but a store to a mapping raises an event. The failure of an orphan wakes the loop, so that a later change is not attributed to it |
| The configuration is read in parts | |
| A reader of a sealed volume forks no watchdog | It had been killed again after the first read |
| The linker gets `-z now`, and the three largest libraries first | |
| `run` registers only its own options | |
| [No perf counter for the guard and the supervisor](../bugs/helpers-got-perf-counters.md) | Neither opens a file in the directory |

Each row gives the CPU time of `run` and its command in ms, before and after, in three runs. The tools take 7 to 10 ms of a job with a cache and an output, and 21 to 28 ms of one on a shared volume.

| Change | Job | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| The first three together | Cache and output, 38 at once | 45.2, 42.2 | 55.7, 51.2 | 43.7, 40.3 |
| | Shared volume, 38 at once | 128.9, 122.6 | 120.2, 116.5 | 113.9, 104.2 |
| | Shared volume, 300 attached | 177.1, 143.3 | 147.4, 119.0 | 183.4, 147.3 |
| The same without `statmount`, simulated by seccomp | Cache and output, 38 at once | 65.2, 55.6 | 59.3, 50.7 | 67.0, 57.9 |
| | Shared volume, 38 at once | 171.2, 142.4 | 180.6, 145.0 | 156.4, 123.2 |
| The staged poll and the configuration together | Cache and output | 52.6, 51.1 | 50.0, 48.4 | 48.8, 48.3 |
| `-z now` | Cache and output | 50.1, 49.8 | 51.8, 50.9 | 49.2, 48.4 |
| The order of the libraries | Cache and output | 49.8, 48.8 | 50.9, 50.9 | 48.4, 47.4 |
| The options | Cache and output | 34.5, 33.7 | 44.1, 42.5 | 46.1, 45.2 |

The watchdog's fork and exit had 0.7 ms in a profile, and were not timed by themselves. In 300 attached jobs, `ramvol-mounts` went from 3,050 wake-ups and 138 to 182 ms of CPU time per second to none.
That needs an inotify instance for each job. This machine allows 1,024, but the kernel's default of 128 serves only 120 jobs of one user, and the others keep the timer.

**Cost.** If an ancestor of the directory is a mount point, its parent is now watched for renames. At first 16,384 of them while `run` was paused overflowed inotify's queue, and failed the job. [That watch now uses fanotify](../bugs/renames-beside-mount-point.md).

## Tried, and not kept

| Option | Gain for a job with a cache and an output, of 49 ms | Why not |
|---|---|---|
| Abseil as static libraries: 15 libraries instead of 23 | 1.0 to 1.6 ms | Debian's CMake files have only the shared ones, and the package would have to be rebuilt for their fixes |
| Also OpenSSL, libgcrypt, libfuse, protobuf and the IPsec library | 0.9 to 1.7 ms, so no more | The same |
| No position-independent executable | None | |
| One malloc arena, and higher thresholds for `mmap` and for trimming | -0.2 to 0.5 ms | No gain |
| Also huge pages for the heap: a quarter fewer page faults | 1.2 to 2.3 ms | glibc offers that only through the environment, which the command would inherit |
| OpenSSL without its legacy names of algorithms | 0.2 to 0.4 ms | A configuration or a provider may need them |

Three more were rejected without a trial:

- **dnotify** instead of the remaining timer. One-shot marks make Linux 6.1 visit every cached entry of the directory at each event, and lasting ones make each change in `/tmp` signal every job.
- **Listing only the mounts that are newer than the last check.** A mount gets its id before it is attached, so an older one could enter the job's directory unseen.
- **Starting a writer's helper threads on demand.** They start early because the job may later exhaust its limit on processes.

## What stands in the way

1. **The kernel wakes every job for each mount of any job,** and keeps no record of a mount that has left. So each job must check its own mounts at once, and `listmount` visits every mount of the namespace.
   With 300 attached jobs that costs each 17 ms in its lifetime, of which `listmount` takes 6. With 38 it is 1.3 ms. Before Linux 6.8 each check is a read of the whole table, now by one thread instead of two.
2. **The rest is flat.** Under load, no function has 4% of a job's time. Page faults take 5 ms, and more than half of the 2,700 are for the buffers that hold its 2 MB of data.
3. **An attached job's event loop still wakes about 7 times per second** without any call, for the renewals, their replies, and the timers that a completed request leaves. With an append every 2 s, its threads wake 17 times per second, and use 0.6 ms of CPU time.
4. **Closing an inotify instance waits for the marks of all other jobs** to be freed. With 12 jobs at once, each waits 15 to 21 ms at its start and its end together, without using a CPU.
