# A marker overtook the stores to a file that another process was resizing

**Found by** an independent, model-run test of the mount on Linux 6.1 and 6.12.

**Symptom.** After a crash of the mount, the volume had a marker, and lacked stores that were unmapped before it.

**Cause.** Before Linux 6.16, `munmap` does not wait for its write-backs. During a truncation, and while `fsync` or `close` waits for earlier write-backs, the kernel keeps new ones in the
inode (`fuse_set_nowrite`), where the [barrier of background requests](marker-overtook-stores.md) does not see them.

**Fix.** Each such call holds the inode's lock. A mapped file may be in that state after a write-back, a truncation, or the query of capabilities that precedes every truncation. A change of
any other file then waits until some request's sender holds that lock, if need be a probe (`mount/kernel_workarounds/inode_lock_barrier.cc`). Newer kernels skip this.

A `rename` can hold that lock while it waits for the lock of the held change. So the wait also ends 2 s after the file's last reply. The order is lost only if a runnable thread gets no CPU for that long.

**Tests.** `test_marker_follows_the_stores_to_a_file_that_another_process_extends` and `..._another_thread_synchronizes`, which can fail only in `make test-kernels`.
