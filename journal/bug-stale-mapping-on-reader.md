# A reader's mapping lagged behind an acknowledged write

**Found by** independent, model-run tests of the mount and of the documents.

**Symptom.** 472 of 500 loads right after `pwrite` and `fsync` returned the previous version. The sizes that `FIONREAD` and `copy_file_range` use lagged too,
and without `CAP_SYS_ADMIN` or a free fanotify group so did `sendfile`.

**Cause.** No request precedes these accesses ([reader-page-cache.md](reader-page-cache.md)), and the writer's acknowledgement did not wait for readers.

## Fix

1. At `OPEN` a reader reports its open files to the leader, which confirms that like a read. The open then applies the earlier writes.
   After each notice, and each second, the reader updates its kernel and reports that log index (`fs/file_registration.h`).
2. The response to a write says whether it touches a registered file. The writer's mount then asks the leader until those readers have reported
   the write or expired (`fs/reader_barrier.h`). The daemon holds no write, so a dead reader causes neither `unknown_outcome` nor a lapse.
3. A reader that cannot confirm or report drops its pages after 9 s. So the writer waits at most 9.5 s for a change, whatever a reader sends.
4. The table is in the leader's memory: at most 4,096 readers with 512 ranges of ids each, charged as waiting requests. Further files widen the ranges.
   The log has only the sum of the readers' random ids, in unused fields of `kReaderRenewal`. A new leader knows all readers once their ids
   reach that sum. Until then, for at most 9.5 s, every older file counts as registered (`volume/reader_table.h`).

A list of readers in the log would have needed a feature level. Always waiting 9.5 s after a restart would have stalled each upgrade.

The fanotify interceptor stays: it also joins the parts of a split `readv` or asynchronous read, and keeps `sendfile` exact beside an older writer or leader.

**Tests.** `tests/system/test_file_registration.py`, and `test_earlier_mapping_of_a_reader_sees_every_acknowledged_write` in `test_file_history.py`.

## Open

A mount that is killed, or paused for over 9 s, drops nothing (`test_mapping_of_a_killed_reader_has_no_old_data`, expected to fail). Neither does one whose
confirmation is still in progress on a slow link, until it ends. Nothing below has been built.

- A watchdog process would read `ChangeWatcher::get_deadline()` and the open files from shared memory. Through a clone of `/dev/fuse` it would invalidate
  each file, and raise its size with `FUSE_NOTIFY_STORE`. An invalidation blocks at a page with a read in flight, so it must split the range among threads.
  It must also take the queued requests, or SIGKILL of both processes leaves those threads blocked.
- `kListRegisteredStreams` lets the writer keep an [unlinked file](bug-unlinked-inodes-deleted-early.md) that a reader has open. No mount sends it yet.
