# A file lease, or many directory moves, stopped a reader

**Partly superseded** by [reader sessions](../design/reader-sessions.md). The open entry is fixed, since readers no longer use fanotify.

**Found by** an independent, model-run test of the mount.

| Symptom | Cause | Fix |
|---|---|---|
| A read by the holder of a write lease blocked all reads of the mount for 45 s | fanotify opens the file of each event. That open waited for the lease, whose holder waited for the event | The open has `O_NONBLOCK` |
| After 12,000 directories had moved into 4,096 others, every path gave `EMFILE` | An update held a descriptor for each parent with an unvisited child | It caches 64, and looks the others up again |
| After 60,000 directories had moved into one, the mount stalled for 15 s | The name of each was found by a scan of its parent | Each parent is scanned once for each update |

**Open: no fix is possible with fanotify, without which `sendfile` would return old data.** The holder's own read now fails with `EPERM`, and its lease is broken. `create_fd` in `fs/notify/fanotify/fanotify_user.c` opens the file for every permission event, `break_lease` precedes
the file system's `open`, and the kernel denies the event if that fails. Permission events allow neither `O_PATH` nor `FAN_REPORT_FID`, and `F_SETLEASE` sends no FUSE request, so the mount cannot exempt the file in time.
Read leases work, and so do write leases on a writer, a sealed volume, or a reader without `CAP_SYS_ADMIN`.

**Tests.** `tests/system/test_file_directory_moves.py`; `test_read_under_a_write_lease_blocks_no_other_file` and, expected to fail, `test_holder_of_a_write_lease_reads_its_file` in `tests/system/test_file_reader_reads.py`.
