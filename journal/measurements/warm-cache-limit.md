# The limit of a job that reads its whole cache

A warm job that reads all of 1 GB in 50,000 files should beat one that first unpacks an archive. It [took 5.0 s against 3.2 s](page-preloading.md), and **still misses that target**.

Unless a table says otherwise, the figures are seconds of `find` and `cksum` on four reserved CPUs of a loaded VM, with three nodes on loopback. The archive is `tar --zstd -x` onto tmpfs, without a download.

## The end of the job

The unmount freed the kernel's inodes and pages, for 0.48 to 0.69 s. A second thread would only have overlapped that with the seal, since a process's exit waits for its threads, and a child that outlives `run` would look like a leak.
So the mount keeps a descriptor of its root through the unmount, and leaves it in a cycle of Unix sockets. The garbage collector of those releases it on a worker of the kernel.

The end now takes 0.03 to 0.09 s, within the 0.25 s that a publication may add. The kernel's work is the same, and a tmpfs's times do not include it either.

## The roofline

| Variant | `find` | `cksum` | Whole job, each run |
|---|---|---|---|
| The archive | | 0.86 for both | 2.94, 3.08, 3.37; and 5.34 in a noisy minute |
| The private mount | 0.92, 0.94 | 3.72, 3.77 | 4.55, 4.63, 4.76, 4.78, 4.86 |
| The same, with all pages already in the kernel | 0.89-1.09 | 2.23, 2.47, 2.57 | At least 3.2, as a sum |
| Without `OPEN` and `RELEASE`, which is incorrect | | | 2.49, 2.69 |
| A sealed mount, which has neither | 0.70, 0.72 | 1.49, 1.54 | 2.28, 2.31 |

The third row is a second `cksum` in the same job, so it is what the mount would reach if fetching and storing the data cost nothing. It only ties with the archive.
`OPEN` and `RELEASE` cost 29 µs for each file, and they keep the mount on its caller's CPU, where all its other work delays that caller too.

In the profile of `cksum`, a file takes 32 µs in that process, 23 µs in the mount's system calls and 30 µs in the mount's user space. `malloc` and `free` are a quarter of the last, and no function of the mount has 1 µs.
The thread that stores the pages takes 19 µs on another CPU.

## Tried, or not built

| Design | Result |
|---|---|
| The mount never joins its caller's CPU | 4.14, 4.38, 4.61 against 4.55, 4.63, 4.78. Each `OPEN` then costs two wake-ups. Not kept, because whole jobs gain from the affinity |
| `SCHED_BATCH` while it has joined, so that a `RELEASE` does not preempt the caller | 128,000 context switches instead of 230,000, and 4.42, 4.59 against 4.76, 4.86. Not kept: another caller's request could then wait for a time slice, and busy CPUs were not measured |
| A thread that answers `OPEN` beside one that fetches | Not built, since the third row bounds it |
| One read for several small files | Not built. The client's part of a read is about 3% of the profile |
| No `OPEN`, with writers found through `/proc` or fanotify | The kernel's switch covers the whole connection, and cannot be undone. Every cached file could then be mapped, so each `utimens` would need a probe. And `close` would either send a `FLUSH` for every file, which is again a request for each, or none, so that [a killed write outlives its locks](../bugs/lock-released-before-repair.md) |
| No `OPEN` in a cache that is mounted read-only | It would be exact, and take the time of the fourth row. `--cache` has no such option |
| An empty cache as a staged directory | It would [kill a container that has its own memory limit](../design/staged-directories.md#which-directory-serves-which-case), which works today |

## A small sealed tree

2,500 files from another host at 1.5 ms take 0.19 to 0.23 s, against a target of 0.145 s. The mount takes 0.07 s, the read 0.13 s and the end 0.01 s.
The read has only 74 `READ` requests and 504 of `READDIRPLUS`, and the mount uses 0.15 s of CPU time with a flat profile. The start and the time on tmpfs alone add up to 0.13 s, so a faster read would not reach the target.
