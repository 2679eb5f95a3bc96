# One deadline for a reader's call, and notifications that may block

## Problem

Testers found `SIGBUS` after a pause of 0.4 s, calls of 16 to 24 s in one outage, and old sizes after a partition. Each earlier fix had added a timer to one wait. [The three rules](../../docs/design/reader-sessions.md#the-three-rules-of-a-reader) replace them.
The statements about the kernel are from the source of Linux 6.12. The tests also ran on 7.3.

## A notification that meets a locked page

| Option | Result |
|---|---|
| Fail the read, and rely on the kernel's retry | The old design. A request does not show whether it is the retry, and a fault from `/proc/PID/mem` has none |
| Prevent the race | Not possible: each `mmap` evicts the file's pages without a request |
| Leave the thread blocked, with the writer's abort watchdog | Not built. It needs root or fusectl, and a kill of the cgroup ends that watchdog too |
| **Leave it blocked, with only a clone of `/dev/fuse`** | Chosen. The kernel ends the requests that were read from a descriptor when that one is closed, so SIGKILL unlocks the page |

A request that nobody has read yet survives that, so the watchdog has a clone too, and fails such requests until the mount's threads are gone. [An earlier prototype](../bugs/stale-mapping-on-reader.md) held the same descriptor and read nothing, which is why it hung.
A first version let a worker of the watchdog drop the pages by notifications at once. `test_killed_reader_exits_during_updates` hung: it kills the watchdog a moment after the mount, which left the worker waiting for a request that nobody read.
The watchdog now drops pages by `mmap` first, and sends the notifications only after it has survived for 100 ms.
If the watchdog is killed as well, a caller's retry can block the thread until that caller ends.

## The deadline

| Option | Verdict |
|---|---|
| 8 s from the arrival of each request | It would fail reads that make progress on a slow link, and the kernel's retry is a new request |
| One timeout fails everything that waits | An idle reader polls, so a call that begins 7 s into an outage would get 1 s |
| **8 s of the call's wait without an answer of the leader** | Chosen. Polls use the control connection, so they are answered on a slow link |

A call can also wait inside the kernel, for the locks of other calls' pages. The mount does not see when that wait began. So the reads of one file fail together, and its requests fail at once for up to 1 s afterwards.

## Who drops the pages of a changed file

With `FUSE_AUTO_INVAL_DATA`, whichever thread applied a new time or size dropped the whole file, and waited for each locked page. That made `stat` and updates wait for faults, and [starved those faults](../bugs/writer-starved-page-fault.md).
A reader now sets `FUSE_EXPLICIT_INVAL_DATA`, and drops exactly the pages that it has filled, as an expiry always did. An overwrite under a read lease then needs no probe at all.
