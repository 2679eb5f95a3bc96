# A reader's mapping lagged behind an acknowledged write

**Partly superseded** by [reader sessions](../design/reader-sessions.md). Sessions replace the registrations and fanotify, and fix `getcwd` and the size on a paused mount.

**Found by** independent, model-run tests of the mount and of the documents.

**Symptom.** 472 of 500 loads right after `pwrite` and `fsync` returned the previous version. The sizes that `FIONREAD` and `copy_file_range` use lagged too,
and without `CAP_SYS_ADMIN` or a free fanotify group so did `sendfile`.

**Cause.** No request precedes these accesses ([reader-page-cache.md](../design/reader-page-cache.md)), and the writer's acknowledgement did not wait for readers.

## Fix

1. At `OPEN` a reader reports its open files to the leader, which confirms that like a read. The open then applies the earlier writes.
   After each notice the reader updates its kernel and reports that log index. It repeats the report every 0.4 s (`fs/reader/file_registration.h`).
2. The response to a write says whether it touches a registered file. The writer's mount then asks the leader until those readers have reported
   the write or expired (`fs/writer/reader_barrier.h`). The daemon holds no write, so a dead reader causes neither `unknown_outcome` nor a lapse.
3. A report renews a lease of 1.75 s, and its response names the last write. The kernel may use a state that has this write for 1.3 s from the sending of that report.
   Then a timer drops the pages (`mount/reader/page_reader.h`). So the writer waits at most 1.75 s, whatever a reader sends. A reader that cannot update its kernel renews only for an open or a fault.
4. The table is in the leader's memory: at most 4,096 readers with 512 ranges of ids each, charged as waiting requests. Further files widen the ranges.
   The log has only the sum of the readers' random ids, in unused fields of `kReaderRenewal`. A new leader knows all readers once their ids
   reach that sum. Until then, for at most 1.75 s, every older file counts as registered (`volume/readers/reader_table.h`).

A list of readers in the log would have needed a feature level. Always waiting after a restart would have stalled each upgrade.

A first version had a lease of 9.5 s, and was reverted: after a failover, writes took up to 15.5 s. It dropped whole files, which blocks at the first page that a read has locked, so it
failed those reads, and that is `SIGBUS`. A short lease expires in every election. So the mount now records which pages it has filled, and invalidates only those (`mount/reader/page_invalidator.h`).

A second version had 2.5 s. A call that waited for a dead reader and then met an outage took over 10 s, also because each new leader waited again. The digest now has only readers with a lease.
It also expired by the group's clock, which was [unsafe](clock-jump-ends-reader-lease.md). An independent, model-run test of that version found four more faults, each of which now has a test:

| Symptom | Cause |
|---|---|
| After an expiry, `sendfile` ended at the old size | The raised size was lowered to the recorded one, not to the present one |
| So did `copy_file_range` on a reader with fanotify | Its size was not raised, but the kernel uses that before the event |
| A short outage ended a program whose file had been deleted | The expiry dropped pages that cannot be read again |
| `ENOSPC` beside a reader with 1,000 open files | Widened ranges kept files that nobody had open |

It also found that at 4 Mbit/s each lease expired behind a large read. Reports now take the bypass connection too. A later such test found that a leader which had been paused
granted leases beyond its digest's expiry, because it timed the digests in running time. It now uses the group's clock.

A mount that is killed or paused drops nothing, so a child process does (`mount/reader/page_watchdog.h`). It holds each file that has pages, and calls `mmap` on it, for which `fuse_file_mmap`
drops the pages without a request. Notifications were not used: a process that waits for a page while it holds `/dev/fuse` survives SIGKILL, and keeps the mount hanging.

The fanotify interceptor stays: it also joins the parts of a split `readv` or asynchronous read, and keeps `sendfile` exact beside an older writer or leader.

**Tests.** `tests/system/test_file_registration.py`, `test_released_registration.py`, `ReaderTableTest.*`, and `test_earlier_mapping_of_a_reader_sees_every_acknowledged_write` in `test_file_history.py`.

## Open

Until a write is acknowledged, a mapping can be [older than another mount's read](mapping-older-than-read.md).

Each of these has a test that is expected to fail, in `test_file_reader_limits.py` or `test_file_reader_known_issues.py`.

| Symptom | State |
|---|---|
| A mapping keeps its data if the mount and its watchdog are killed or paused together | [No fix is possible](watchdog-missed-files.md) |
| The same with the mount alone, if the watchdog could not open the file, or for the pages behind one on which a fault waits during a pause | An attempt failed. It refused the page reads of a file that the watchdog could not open. Without root, another user's program of mode 0711 then ended with `SIGSEGV` on a healthy mount, 3 of 3 times. A temporary mode would [expose the file](closed-directory-searched-on-reader.md) to the mount's user. Without user namespaces, the watchdog's descriptor would make an unmount fail, and a refusal would prevent every `execve`. No fix was tried for the pause |
| With about 100 GB of mappings, the drop outlasts the lease | No fix is possible for every size. A drop visits each page table entry, and the mount cannot bound their number: neither `mmap` nor a fault on a cached page sends a request. The writer's wait must be bounded. A longer lease would raise the limit, and break the 10 s of a failover |
| `FIONREAD` gives the old size on a reader that is cut off, paused or killed | No fix is possible. `do_vfs_ioctl` answers from `i_size` and cannot fail, and such a reader cannot learn the new size |
| On a killed or paused mount, `sendfile` and `copy_file_range` can end at the old size | A prototype failed. A second process held `/dev/fuse`, and raised the size as an expiry does. The call still returned 0 once the mount continued. A notification after the mount had continued made `sendfile` return 4,096 bytes of a file of 6. After a kill, callers hung for as long as that process held the device |
| `getcwd` gives an old path | An attempt was undone. The reader registered each directory that it had looked up, and the writer waited for it at each move or removal. A running reader was then right in 200 of 200 moves, instead of none, but a paused one was not: `getcwd` sends no request. A working directory looks like any cached one, so a reader was never idle again. It delayed publishing a directory by 1.75 s when paused, removing 2,000 directories took 9.2 s instead of 2.3 s (one run each), and `test_planning_an_update_takes_linear_time` failed |
| One large write takes over 10 s beside a reader that is paused for 1 s at a time | No fix was tried. The wait is bounded for each FUSE request, not for the call |
| A modified client with a read-only token renews its lease and reports no write, which delays each by 1.75 s | No fix was tried. Shown only on `ReaderTable` |
| A fault in a mapping breaks a write lease | No fix was tried. The mount opens the file for its watchdog |

An independent, model-run check of recorded requests also saw old mappings while a node's clock ran 2 to 10 times too fast. The leader then ends a silent reader's lease before that reader
does. A lease needs clocks of similar rate, and without one a dead reader would block the writer for good. The limit is the ratio of the lease to the reader's timeout, 1.75 s to 1.3 s.
`ReaderLease.DISABLED_OutlastsThePagesDespiteADoubledClockRate` shows it: the lease ends after 0.99 s.
