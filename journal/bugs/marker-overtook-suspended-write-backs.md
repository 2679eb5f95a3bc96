# A marker overtook the stores to a file that another process was resizing

**Found by** an independent, model-run test of the mount on Linux 6.1 and 6.12.

**Symptom.** After a crash of the mount, the volume had a marker, and lacked stores that were unmapped before it.

**Cause.** Before Linux 6.16, `munmap` does not wait for its write-backs. During a truncation, and while `fsync` or `close` waits for earlier write-backs, the kernel keeps new ones in the
inode (`fuse_set_nowrite`), where the [barrier of background requests](marker-overtook-stores.md) does not see them.

**Fix.** Each such call holds the inode's lock. A mapped file may be in that state after a write-back, a truncation, or the query of capabilities that precedes every truncation. A change of
any other file then waits until some request's sender holds that lock, if need be a probe (`mount/kernel_workarounds/inode_lock_barrier.cc`). Newer kernels skip this.

A `rename` can hold that lock while it waits for the lock of the held change. So the wait also ends 2 s after the file's last reply. The order is lost only if a runnable thread gets no CPU for that long.

**Tests.** `test_marker_follows_the_stores_to_a_file_that_another_process_extends` and `..._another_thread_synchronizes`, which can fail only in `make test-kernels`.

## The timeout is gone

A thread under `SCHED_FIFO` that gets no CPU for 4 s lost the order on 6.1 and 6.12, in the first run of `test_marker_follows_the_stores_that_a_starved_thread_has_suspended`.

Failing the change after 2 s was rejected by reading: the lock's holder can also be a write that waits for a failover, and every other change would then fail.
A direct read gives the missing proof. `fuse_direct_io` takes the inode's lock only if `fuse_range_is_writeback` finds a write-back in its range, which includes the suspended ones.
So once a second, a probe reads the whole file with `O_DIRECT` into a null buffer. If that returns, no write-back is left, whoever holds the lock. A change that has neither proof after 12 s fails with `EINTR`.

**Cost.** That probe opens the file, which inotify reports. Under a write lease it cannot run, so a change beside a lock that is held for 12 s now fails: `test_change_beside_a_blocked_write_to_a_mapped_file`.
One bound remains: a truncation that waits over 12 s between its first request and the inode's lock is forgotten after one more look at that lock.
