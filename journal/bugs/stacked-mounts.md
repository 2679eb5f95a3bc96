# Two jobs in one directory received each other's files

**Found by** a model-run design review.

**Symptom.** A second `ramvol run` mounted on the directory of a running job. The first job's later files, although fsynced, were published under the
second job's key. Both exited 0.

**Cause.** Only the directories of one run were compared. A mount could cover another, be hidden by one on an ancestor, or take over a subdirectory.

**Fix.** `DirectoryGuard` refuses a directory at or above a live mount of a volume, and one inside the mount of a run that did not start this process.
It reads the mount table before the attach, after the grant and after the mount. `run` also fails, and publishes nothing, if any mount covers its own
when the command exits.

A run locks all its directories at once before it attaches a volume, so jobs that wait cannot deadlock. The locks are byte ranges in a file of the user.
`flock` on the directory was rejected: an untrusted job can hold it, and `flock DIR ramvol run` would wait for itself. Processes of different users or
mount namespaces share no lock on paths. If they race, the check after the mount fails one or both.

A mount's owner holds a lock too, so a paused job cannot block the check. That lock first had the path and the namespace in its key, and a model-run attack on the fix got past it
by a rename and from other namespaces; it now names the file system. The same attack found that a bind mount of a directory onto itself counted as a cover.
Any other mount is probed from a thread, and counts as live after 2 s.

**Cost.** Four reads of the mount table for each mount. A refusal takes 1 s, in which a killed predecessor can exit. [A later fix](mount-inside-a-job.md) replaced the locks that identified a job.

**Tests.** In `tests/system/test_run_isolation.py`: `test_job_cannot_cover_the_directory_of_another`, `test_jobs_that_start_together_take_turns_in_a_directory`,
`test_covered_job_fails_and_publishes_nothing` and three more.

**Later finds.** An independent, model-run test of the fix found these. Their tests are in `tests/system/test_run_nesting.py`.

| Symptom | Cause | Fix |
|---|---|---|
| After SIGKILL of a job with a nested mount, every retry exited 2 | The guard walked through the dead outer mount to remove the inner one | It removes the outermost, unless a mount inside it has an owner |
| A job's command got `busy` inside its own directory from a new PID namespace | The owner's pid is 0 there | The command inherits the run's id in `RAMVOL_JOB_IDS`, and the run holds a lock with that id |
| The user of a `run --user`, or root with a read-only `/run`, could mount inside a job and receive its files | They shared no lock file | The run also declares its mounts in that user's file, and root falls back to `/tmp` |

The check after mounting first took a plain mount that its user had covered at once for a conflict, and exited with `busy`: 12 of 60 starts in a tight loop, and one run of an existing test.
Outside `run` it now looks only for another volume (`test_mount_that_is_covered_at_once_is_not_taken_for_a_conflict`).
