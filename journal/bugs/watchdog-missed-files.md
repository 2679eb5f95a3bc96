# A reader cached pages that its watchdog could not drop

**Found by** an independent, model-run test of the mount, and by reading the code.

**Symptom.** After a reader's mount was killed, some mappings kept their old data beyond an acknowledged write.

| Cause | Fix |
|---|---|
| The watchdog received no descriptor beyond its `RLIMIT_NOFILE` | It passes further files to a child of its own. Failing those faults would have ended a linker that maps thousands of files |
| The watchdog had been killed earlier, and the mount did not notice | The mount drops its pages, fails later page reads and logs the cause. A new watchdog would be a fork of a process with threads and the whole tree |
| A descriptor was discarded if the socket was full | The sender waits for 5 s, and then fails the page read |
| At the process limit, the watchdog could fork no worker | It drops the pages itself |

**Tests.** `test_watchdog_drops_more_files_than_its_descriptor_limit` and `test_mount_caches_no_page_after_its_watchdog_is_killed` in `tests/system/test_file_registration.py`.
The last two rows have no test.

**No fix is possible** if the mount and its watchdog are killed or paused at once. A load from a mapped page runs no code of the kernel, `fuse_abort_conn` drops no page,
and no process of ramvol is left to run. Only refusing every mapping, and so every `execve`, would prevent it (`test_mapping_of_a_killed_reader_has_no_old_data`, expected to fail).
