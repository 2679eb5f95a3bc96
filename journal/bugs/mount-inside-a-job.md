# A mount of another user received a job's writes

**Found by** an independent, model-run test of the [fix for stacked mounts](stacked-mounts.md).

**Symptoms.** Another user, or a container with its own `/run`, mounted a volume inside a running job's directory. The job's later writes went there, and it exited 0.
And a job whose directory was inside a paused job's hung beyond `--wait`.

**Cause.** A job declared its mounts in a lock file, which those processes did not share. The job itself looked only for a mount on or above its directory, and only at its end.
The hang was the resolution of `DIR`, which sent a lookup to the paused mount before any check.

**Fix.**

- The job's id is in the source of its mounts, so the mount table identifies them for every user and namespace. The locks for that are gone. The check is repeated after mounting.
- `DIR` is resolved without a lookup inside another job's mount.
- `run` exits with 1, and publishes nothing, if a writable mount of another file system is inside its directory when the command exits.
- A thread watches the mount table, so `run` also fails after a mount that covered its own and left again.

**Cost.** A command must unmount what it mounts inside its directory. `df` shows a job's volume as `NAME@JOB_ID`. A directory inside the mount of a killed job gives `busy`, not
`invalid_argument`. [A later fix](mount-left-unnoticed.md) covers brief mounts, and inner ones that leave.

**Tests.** In `tests/system/test_run_isolation.py`: `test_job_cannot_mount_inside_another_from_elsewhere`, `test_covered_job_fails_and_publishes_nothing` and
`test_job_fails_after_a_covering_mount_has_left`. In `test_run_nesting.py`: `test_user_of_a_job_cannot_mount_inside_it_from_outside` and `test_paused_job_does_not_block_a_job_inside_its_directory`.
