# The write of a killed process stayed readable, and was never saved

Found by independent, model-run tests of the mount and with real tools. After SIGTERM of a process in `pwrite`, the writer showed its bytes also after `fsync`,
and the volume lacked them after exit code 0.

The kernel copies the bytes into its pages, and withdraws the request if a fatal signal arrives before the mount has read it.

Requests are numbered as they are queued, so a missing number is a withdrawn request (`fuse/withdrawal_counter.h`). Nothing says whose it was: the request that precedes a write can be withdrawn too.
So each file that was writable is repaired under its inode's lock, and its next `read`, `fsync` or `close` waits for that (`mount/kernel_workarounds/killed_writes.cc`). A dying process closes its files before it releases
its locks, and before `wait` returns. `--async` therefore handles `FUSE_FLUSH` too, which costs one local request for each written file.

## The first fix lost direct reads

It dropped the pages of a mapped file if /proc suggested that the closing process had been killed. A direct read goes on to fill the pages that it has pinned, also after their drop, so
an independent, model-run test lost such reads into a mapping.

Only a file that is not mapped is dropped now. The cached pages of any other are compared with the volume (`mount/kernel_workarounds/page_reconciler.cc`):

| Pages that differ | Action | A killed write is then |
|---|---|---|
| None is mapped, dirty or pinned | `POSIX_FADV_DONTNEED` evicts them | Not applied |
| Otherwise | The cached bytes are written to the volume, as one change | Applied |
| That write does not fit, or they are beyond the end of the file | They are dropped, like those of a [refused write](refused-write-stayed-cached.md) | Not applied |

The first two are also harmless for a store or a direct read, so the mount need not know the cause of a difference. After each withdrawal, such a file's cached pages are read from the volume once.

## Limits

- A killed write [can be saved in part](killed-write-was-torn.md).
- On Linux 6.1 and 6.12, a page that the killed write itself created, and that was mapped before the signal, shows its bytes in that mapping until it is read.
- Before Linux 7.3, a file that [no probe can map](writer-probe-fails.md) is repaired once it is no longer mapped.

Tests: `test_write_that_is_killed_in_the_queue_leaves_no_bytes` and `tests/system/test_file_killed_calls.py`.

## A read passed the repair after 200 ms

Found by a review of the mount's timeouts. `read` and `lseek` send the same query, and `lseek` holds the lock that the repair needs. So the query waited only 200 ms for that lock.
Behind a write whose buffer faulted slowly, a `read` on Linux 7.3.11 then returned the killed bytes, which the repair later removed. Linux 6.1 and 7.3.0 read that page again by themselves.

A query whose sender /proc shows in a read call now waits for 12 s. The short timeout remains for a caller that the mount may not trace, and for the other files that a `close` repairs.
The test is `test_read_after_a_killed_write_waits_for_a_slow_holder_of_the_lock`, with `--kernel latest`.
