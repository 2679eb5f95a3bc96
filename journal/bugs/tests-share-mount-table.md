# Tests of undone renames failed beside many mounts

**Found by** a loop of the system tests on a machine with over 70 mounts of volumes.

**Symptom.** `test_job_fails_after_an_undone_rename_of_a_link` failed 20 of 20 runs, because its job exited with 0.

**Cause.** Beside over 63 other mounts of volumes, `run` [takes no inotify instance](mount-left-unnoticed.md). The test inherited the mounts of concurrent tests, and so showed that known issue,
which has its own case `64-other-mounts`. The case `watched` of `test_job_fails_after_an_undone_rename_while_run_was_paused` had the same mistake.

**Fix.** Both run their job in a mount namespace without other volumes (`HIDE_OTHER_VOLUMES`). Their assertions are unchanged.

**Test.** Both passed 20 of 20 runs beside 170 mounts.
