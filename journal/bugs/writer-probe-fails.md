# The writer's probes could fail

Found by an independent, model-run test of the mount. Each probe needed a new thread, and some an open file or a child process. Its failure was ignored, or failed the mount.

| Trigger | Symptom | Fix |
|---|---|---|
| The job is at its process limit | Mappings kept their old data after a lapse, and `fstat` ran ahead of an append | The writer starts its threads when it mounts. An idle one closes its descriptors of the mount, and gets them again through a socket. A task waits for a thread, and leaves some for the tasks that it can depend on |
| A write lease, and `futimens` | `SIGIO`; a later write-back replaced the time | The probe first reads `/proc/locks`, which takes milliseconds. If it may not open the file, it calls `syncfs` |
| A write lease, and any killed call | `SIGIO`, and after a first fix the killed write stayed readable | From Linux 7.3 on, the pages are then compared through `FUSE_NOTIFY_RETRIEVE` |
| `ENOSPC` for part of a page, with a lease, an unreadable file or at the process limit | The mount failed | No probe is needed for a page that was never filled. From Linux 7.3 on, a retrieval replaces it for any other |

## Still open before Linux 7.3

The last two rows still need `mincore` there. A retrieval of 6.1 also returns a page that is not up to date, and one of 6.12.124 omits a killed write's pages although they are mapped.

A built attempt used a copy of the caller's descriptor (`pidfd_getfd`), which breaks no lease. On Linux 7.3.0, an `ftruncate` under a lease then exposed no store beyond the old end.
It was not kept. In a `write` on 6.1 it deadlocked: closing the copy flushes, which needs the inode's lock that the caller holds. It also cannot help at the process limit, after a kill, or with `truncate` by path.

Tests: `test_lapsed_writer_drops_its_pages_once_it_can_start_a_thread`, `test_size_does_not_exceed_the_readable_data_at_the_process_limit`, `test_futimens_breaks_no_write_lease`,
`test_unrelated_kill_breaks_no_write_lease`, `test_killed_write_under_a_write_lease_leaves_one_view` and `test_refused_write_fails_only_that_call_if_no_probe_can_map_the_file`.
