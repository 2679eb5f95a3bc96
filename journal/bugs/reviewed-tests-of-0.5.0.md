# Tests of mounts and jobs that 0.5.0 had weakened

**Found by** an independent reader of the changed tests, who listed ten changes. No product code was changed in response.

**Cause.** Several fixes covered only a part of a bug, and its test was adapted to that part when it lost its expected-failure mark.

## Restored

Each of these tests ran 20 times on a loaded machine, and none ran in a guest.

| Test | What it checks again | Result |
|---|---|---|
| `test_walk_through_a_replaced_link_succeeds` | The old link keeps a name | It gives `ENOENT` in every run, and is expected to fail. The changelog and the manual had called the case fixed |
| `test_syncfs_saves_the_stores_of_a_detached_mount` | The file was just opened, and nothing waits for a probe | It passed every run, but the race is open, so the case has its mark again |
| `test_syncfs_saves_the_stores_to_a_file_opened_after_a_lazy_unmount` | This new test opens the file after the unmount, which exposes that race | It lost the store in 8 of 20 runs, and is expected to fail |
| `test_unmount_of_a_moved_mount_is_refused` | It writes data, and reads the call's result. Outside FUSE and guests, the write must be deferred and the unmount refused | It passes |
| `test_sendfile_without_a_watchdog_reaches_the_new_end` | No error is accepted, and a second case stops the watchdog with `ptrace`, which SIGCONT does not undo | Both cases give the old size, and are expected to fail |
| `test_job_fails_if_a_link_in_its_path_was_replaced` | The link is replaced and restored while `run` is running | It passes |
| `test_killed_writer_that_proc_does_not_show_prevents_the_publication` | The refusal is not the one for a descendant that has not exited | It passes |
| `test_idle_server_costs_neither_the_output_nor_the_writer_timeout` | A short-lived command also changes the output | It passes |

## Left as they are

- The servers in `test_run_completion.py` stay detached for seals and outputs, and a handler's `exit 1` still costs those. Both follow from [the intended rule](../design/evidence-of-completion.md), whose cost is a [known issue](../../docs/known-issues.md#a-harmless-background-process-fails-a-job-with-an-output-or-a-seal).
- The limits on the CPU time of a reader's update are not restored, because they [failed on a loaded machine](update-cpu-time-depends-on-placement.md). So no test notices quadratic work outside the two files that `tests/work_count` instruments, unless it sends messages.
- `test_publishing_job_evicts_the_version_beside_which_its_clone_does_not_fit` cannot assert that the key `other` survives. That assertion was tried and failed, rightly: a clone of 16 MiB does not fit beside 8 MiB in a quota of 20 MiB.
