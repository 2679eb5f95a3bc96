# Partly fixed: the writer's probes could fail

Found by an independent, model-run test of the mount.

| Trigger | Symptom | State |
|---|---|---|
| The job is at its process limit when the attachment lapses | No thread started, and mappings kept their old data for good | The eviction is repeated until a thread starts |
| A write lease, and any killed call | The comparison with the volume opened the file, so the holder got `SIGIO` | The probe first reads `/proc/locks`, and the repair waits for the end of the lease |
| A write lease, and `futimens` or `ENOSPC` | `SIGIO`; a later write-back replaces the time, or the mount fails | Open |
| `ENOSPC` for part of a page, if the probe cannot fork or may not read the file | The mount fails | Open |

`sync_file_range` and `mincore` need an open file. No fix was built for the last two rows. At the process limit, the probes for sizes, markers and killed writes are skipped too.

Tests: `test_lapsed_writer_drops_its_pages_once_it_can_start_a_thread` and `test_unrelated_kill_breaks_no_write_lease`. `test_futimens_breaks_no_write_lease` and
`test_refused_write_to_an_unreadable_file_fails_only_that_call` are expected to fail.
