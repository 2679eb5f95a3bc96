# One confirmation for each system call

The counting of system calls was [removed](../bugs/confirmation-reused-under-bpf-filter.md) later.

## Problem

`find` and `cksum` of 1,000 files on a reader that is not sealed took 9,929 serial round trips: 7,620 `GETATTR`, 2,078 `READ` and 204
`READDIR`. P3 needs one confirmation that starts after a system call does, and these are about 4.7 calls for each file: `open`, `fstat`,
`read`, the `read` that finds the end, and the listing. The rest is one `GETATTR` for each further component of the path.
[kernel-caches.md](kernel-caches.md#no-lookup-can-skip-its-confirmation) shows that no rule that sees only requests can skip one.

## Evidence that two requests belong to one call

| Evidence | Verdict |
|---|---|
| The registers in `/proc/TID/syscall`, and the path in the caller's memory | Not built. A loop repeats both, so it needs a model of each call, of `.` and of the walk's start. Reading the memory can fault on this mount |
| A hardware breakpoint at the call's return address | Not built. It takes debug registers from the job |
| **The thread's count of the tracepoint `raw_syscalls:sys_exit`** | Chosen. If it is equal at two requests, the thread has not returned in between. It needs no model, and costs 2-4 µs |

What could make equal counts wrong, and why it does not:

| Case | Defence |
|---|---|
| The thread has exited and its id is reused; or `execve` has detached the counter | The event then reports `POLLHUP`. Without a mapped page it always does, so one is mapped |
| A worker of io_uring or a kernel thread makes no system calls | Its flags in `/proc/TID/stat` exclude it |
| io_uring runs a read as task work, outside any call | A `GETATTR` that names an open file is never shared. Path operations go to workers |
| A BPF program on the tracepoint returns 0, which drops the event for everyone | The mount counts its own thread too, and shares only while that advances. A program that filters by process would escape this, so a confirmation is also shared for 100 ms at most |

Opening the counter takes `exec_update_lock`, which `execve` holds only after its last permission check, so the caller cannot hold it.
The planted bug `share_confirmation_between_calls` ignores the count, and its test fails.

## Cost

| | Measured |
|---|---|
| A system call of any process, while a counter exists | 211 ns before; 311-324 ns; 459-504 ns on a counted thread |
| Opening the first counter; closing the last | 1-31 ms; 125-131 ms |
| Opening a further one | 30-240 µs |

So counting starts only after 0.4 s of waits, on a thread of its own, and ends after 5 s without a request. At first every wait counted,
and on idle loopback the tree then took 0.80-1.26 s instead of 0.65-0.82 s. Now only the part above 100 µs counts. It needs root on the
host; elsewhere each component is confirmed.

## The fanotify event of each read

The event of [reader-page-cache.md](reader-page-cache.md) adds four wake-ups to each `read`. Its `OPEN` reaches the mount first, and is sent
after the call began. So the mount then starts the read that would follow the file's last one, and uses the result if the request matches.
The thread of the events also looked like a second caller to the [pinning](scheduling.md); it is now pinned with the loop.

## What each change gains

An emulated round trip of 1.5 ms and no local node, unless stated; ranges of three alternating runs on a loaded machine.

| Change | Work | Without | With |
|---|---|---|---|
| Shared confirmations | 1,000 generated files, against 049eba2 | 21.9-22.8 s | 11.5-11.8 s |
| | The same on separate machines, 2.2 ms, two runs | 26.8-27.6 s | 15.5-15.8 s |
| | Confirmed `GETATTR` of that read (one run, 0.4 ms) | 7,628 | 2,704 |
| | Confirmed `GETATTR` of the whole job `node` on a default writer (one run, 0.4 ms) | 207,184 | 46,791 |
| All changes | 1,000 files on separate machines, 2.8-3.1 ms, against two runs of 049eba2 | 32.6-44.6 s | 13.3-16.5 s |
| Starting the read at the event | 286 headers | 3.66-3.82 s | 3.33-3.64 s |
| | 500 MB in reads of 1 MiB | 1.83-2.03 s | 1.73-1.98 s |
| Treating that thread as part of the mount | 1,965 headers on loopback; not alternated | 1.76-3.10 s | 1.24-1.67 s |

What remains is one round trip for each system call, which is 2.1 times fewer than before, plus the local requests. On idle loopback the
reader is slower than at 049eba2 (1.2-1.3 s against 0.65-0.69 s for those headers): the event costs 0.2-0.4 s, and the rest came with the
removal of the reply threads. On busy CPUs it is faster (0.47-0.53 s against 2.6-2.8 s for 286 headers).

## The default mode without root

Without root the writer has 5% more serial round trips than `049eba2` (`cxx`: 86,100 against 82,100, in one traced run at an emulated 0.6 ms, which took 78 against 84 s).
Of the 4,000, the [split writes](writer-modes.md) are 1,200. The others are the kernel's second permission check of a directory before it creates or removes a name.
No evidence was found that such a `GETATTR` belongs to the call that sent the one before it:

| Evidence | Why not |
|---|---|
| It follows a `GETATTR` of the same directory by the same thread | So does an `fstat` of that directory in the next call |
| The `LOOKUP` that `O_EXCL` forces | `lookup_open` checks the permission first |
| The thread's counts of context switches, or `/proc/TID/io` | A return to user space changes neither |
