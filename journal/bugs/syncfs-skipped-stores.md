# `sync` and `syncfs` could skip mapped stores (partly open)

**Found by** an independent, model-run test of the mount on Linux 7.3.11. After `sync` and SIGKILL of a `fuseblk` mount, 5 of 8 runs had lost stores. `syncfs` lost them only on a congested connection.

**Cause.** FUSE has `SB_I_NO_DATA_INTEGRITY`, so `sync` only wakes the flusher before it sends `FUSE_SYNCFS`. `syncfs` also makes one pass, which `fuse_writepages` skips during congestion.

**Fix.** Before its reply, the mount has a probe write back each mapped file. Like any probe, that can raise inotify events on the file.

**Cost.** An independent, model-run test of the fix found two regressions. The fix stays, since the loss was worse.

- `syncfs` took 11.8 s instead of 0.07 s beside 1,000 open SQLite databases, because the probe read /proc/locks for each file. It now reuses its copy for 10 ms, and the call takes 1.3 s (one run; no test).
  A later test measured 5 s for 2,000 databases, against 0.13 s before the fix. That is open; one read of the table probably outlasts the 10 ms.
- The probe's open refuses or breaks a write lease that is taken during the call, or that /proc omits. That is open: `test_syncfs_breaks_no_write_lease` is expected to fail.

**Still open.** A file with a write lease, which an open would break, and a detached mount, whose probe could wait for the superblock's lock that the caller holds. So is a file that root without `CAP_DAC_OVERRIDE` may not read. Nothing was built for them:
an error would also fail every `syncfs` without congestion, which does save those files.

**Test.** `test_call_saves_stores_on_a_congested_connection`, in a guest. Its case with a lease is expected to fail.

## Leased and unreadable files, in 0.4.0

The mount now writes these back with `FUSE_NOTIFY_INVAL_INODE`, which opens nothing. A probe holds the inode's lock meanwhile, because a drop [can lose a write](../design/one-copy.md) without it.
Both cases of the test above with a lease, and `test_sync_saves_stores_to_a_file_that_the_mount_may_not_read`, fail with 0.3.0 and pass now.

Using the notification for every file would also end the broken leases, the inotify events and the reading of /proc/locks. It was rejected by reading: `invalidate_inode_pages2_range` also drops pinned pages,
so the `sync` of any process of the machine would [lose direct reads](direct-read-into-dropped-pages.md) into any mapping. That loss now exists for the two kinds of file above. A detached mount is still skipped.

A detached mount and the time beside many locks now have tests that are expected to fail: `test_syncfs_saves_the_stores_of_a_detached_mount` and `test_locks_do_not_slow_syncfs`.

## A detached mount

A new probe thread mounted the connection again, which waits for the superblock's lock that the `syncfs` holds. But while any file is open for writing, one probe keeps its mount.
The others now open that thread's descriptor in /proc instead, which takes no lock, so a detached mount is written back like any other. `test_syncfs_saves_the_stores_of_a_detached_mount` fails without that.
It was still skipped between the first writable `open` and that probe's start. On a `fuseblk` mount, an `open` with `O_RDWR` now waits until that probe has shared its descriptor, so no store precedes that.
The probe shares it before its first lookup, which needs the lock of a directory that a creation holds. The cost is one wake-up of a thread, for the first such `open` after 100 ms without a writable file.
`test_syncfs_saves_the_stores_to_a_file_opened_after_a_lazy_unmount` stops the probes for 0.3 s, and fails without this.

## Many locks

The probe searched the text of /proc/locks again for each file, and one read of it outlasted the 10 ms for which it was kept. It now parses the text once, and keeps the result for at least as long as the read took, which at most doubles the age of an entry.
Beside 3,000 locked files, `syncfs` took 1.23 s against 0.23 s without locks (one run). `test_locks_do_not_slow_syncfs` allows a factor of 3, and now passes.
