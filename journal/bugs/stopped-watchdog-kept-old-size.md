# A reader that was stopped with its watchdog reported an old end of file (open for a frozen cgroup)

**Found by** a review of [reader sessions](../design/reader-sessions.md). For root, 0.3.0 had held each `sendfile` with fanotify while the mount was paused. In 0.4.0 only the watchdog raises the size, and a SIGSTOP of the whole process tree stops that too.

**Fix.** The watchdog keeps a POSIX timer whose signal is SIGCONT, and moves it ahead while it runs. So the kernel continues it when the lease expires. That covers all users, and mappings too, which fanotify did not. [A killed mount](old-size-after-lost-contact.md) has a fix of its own.

**Test.** `test_reader_that_is_stopped_with_its_watchdog_gives_no_old_answer`.

It failed in 1 of 20 runs at a load of over 120 on 32 CPUs. The watchdog had lost the mount's priority in its fork, and checked only every 100 ms, with 175 ms to spare. It now raises its priority, and checks every 10 ms from the drop on.

**Cost.** SIGSTOP no longer keeps the watchdog stopped.

## Open

A frozen cgroup runs no code, so for root that case is still worse than in 0.3.0. It affects callers outside that cgroup: their asynchronous reads, and `sendfile` on kernels that send it through the page cache, as 7.3.0 does and 6.1 and 6.12.124 do not.

fanotify is the only hook before those calls, and it was not restored. Its event cannot be limited to them, so it had made each `pread` take 58 to 132 µs instead of 20 to 38 µs. It also opens the file for each event, which denied every read to the holder of a write lease.

## The history checker

It had excused every `sendfile` of a reader, and every call of a leased one, for 1.75 s without a majority. It now excuses a `sendfile` only through an earlier descriptor, and a leased reader's other calls for 1.3 s.
The first stays at 1.75 s: the sizes are raised after 1.5 s, by a thread that can be late, and no change is acknowledged before 1.75 s. For the same reason an end of file within that time is a right answer.
