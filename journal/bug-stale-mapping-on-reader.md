# A reader's mapping lagged behind an acknowledged write

**Found by** independent, model-run tests of the mount and of the documents.

**Symptom.** 472 of 500 loads right after `pwrite` and `fsync` returned the previous version. The sizes that `FIONREAD` and `copy_file_range` use lagged too,
and without `CAP_SYS_ADMIN` or a free fanotify group so did `sendfile`.

**Cause.** No request precedes these accesses ([reader-page-cache.md](reader-page-cache.md)), and the writer's acknowledgement did not wait for readers.

## Fix

1. At `OPEN` a reader reports its open files to the leader, which confirms that like a read. The open then applies the earlier writes.
   After each notice the reader updates its kernel and reports that log index. It repeats the report every 0.4 s (`fs/file_registration.h`).
2. The response to a write says whether it touches a registered file. The writer's mount then asks the leader until those readers have reported
   the write or expired (`fs/reader_barrier.h`). The daemon holds no write, so a dead reader causes neither `unknown_outcome` nor a lapse.
3. A report renews a lease of 1.75 s, and its response names the last write. The kernel may use a state that has this write for 1.3 s from the sending of that report.
   Then a timer drops the pages (`mount/page_reader.h`). So the writer waits at most 1.75 s, whatever a reader sends. A reader that cannot update its kernel renews only for an open or a fault.
4. The table is in the leader's memory: at most 4,096 readers with 512 ranges of ids each, charged as waiting requests. Further files widen the ranges.
   The log has only the sum of the readers' random ids, in unused fields of `kReaderRenewal`. A new leader knows all readers once their ids
   reach that sum. Until then, for at most 1.75 s, every older file counts as registered (`volume/reader_table.h`).

A list of readers in the log would have needed a feature level. Always waiting after a restart would have stalled each upgrade.

A first version had a lease of 9.5 s, and was reverted: after a failover, writes took up to 15.5 s. It dropped whole files, which blocks at the first page that a read has locked, so it
failed those reads, and that is `SIGBUS`. A short lease expires in every election. So the mount now records which pages it has filled, and invalidates only those (`mount/page_invalidator.h`).

A second version had 2.5 s. A call that waited for a dead reader and then met an outage took over 10 s, also because each new leader waited again. The digest now has only readers with a lease.
It also expired by the group's clock, which was [unsafe](bug-clock-jump-ends-reader-lease.md). An independent, model-run test of that version found four more faults, each of which now has a test:

| Symptom | Cause |
|---|---|
| After an expiry, `sendfile` ended at the old size | The raised size was lowered to the recorded one, not to the present one |
| So did `copy_file_range` on a reader with fanotify | Its size was not raised, but the kernel uses that before the event |
| A short outage ended a program whose file had been deleted | The expiry dropped pages that cannot be read again |
| `ENOSPC` beside a reader with 1,000 open files | Widened ranges kept files that nobody had open |

It also found that at 4 Mbit/s each lease expired behind a large read. Reports now take the bypass connection too. A later such test found that a leader which had been paused
granted leases beyond its digest's expiry, because it timed the digests in running time. It now uses the group's clock.

A mount that is killed or paused drops nothing, so a child process does (`mount/page_watchdog.h`). It holds each file that has pages, and calls `mmap` on it, for which `fuse_file_mmap`
drops the pages without a request. Notifications were not used: a process that waits for a page while it holds `/dev/fuse` survives SIGKILL, and keeps the mount hanging.

The fanotify interceptor stays: it also joins the parts of a split `readv` or asynchronous read, and keeps `sendfile` exact beside an older writer or leader.

**Tests.** `tests/system/test_file_registration.py`, `test_released_registration.py`, `ReaderTableTest.*`, and `test_earlier_mapping_of_a_reader_sees_every_acknowledged_write` in `test_file_history.py`.

## Open

Until a write is acknowledged, a mapping can be [older than another mount's read](bug-mapping-older-than-read.md).

A drop takes time in proportion to the mapped pages of all processes, and the writer waits only for the lease (`test_many_mappings_see_an_acknowledged_write`, expected to fail).
The journal does not name the overwritten range, so the whole file is dropped. No fix was tried.

The watchdog cannot raise a size, or pass a page on which a fault waits for a paused mount. Nothing runs if it is killed or paused with the mount
(`test_mapping_of_a_killed_reader_has_no_old_data`, expected to fail).

`tests/system/test_file_reader_limits.py` has an expected failure for each of these. No fix was tried.

| Symptom | Cause | Found by |
|---|---|---|
| On a paused mount without fanotify, `sendfile` ends at the old size | Only the mount can raise the size. With fanotify the call waits | Reading the code |
| `FIONREAD` gives the old size during a partition | The kernel sends no request that could wait | Reading the code |
| One large write takes over 10 s beside a reader that is paused for 1 s at a time | The wait is bounded for each FUSE request, not for the call | An independent, model-run test of the reader |
| A fault in a mapping breaks a write lease | The mount opens the file for its watchdog | Reading the code |

A modified client with a read-only token can register every file and never report a write, which delays each write by 1.75 s. That is read from the code, and has no test.
