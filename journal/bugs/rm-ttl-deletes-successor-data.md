# A job inherited the TTL of another job's `--rm`

**Found by** an independent, model-run check of the documentation.

**Symptom.** A run with `--rm` was killed. Its retry, with `--ttl 1h` and without `--rm`, attached the same volume, saved its files and exited 0
with a warning. The volume was deleted 15 s later.

**Cause.** Nothing distinguished the TTL that stands in for a killed `--rm` from one that a user chose, so any writer could take the volume over.

**Fix.** Such a volume, and the clone of a cache, has a TTL of 15 s and 1 ns. A writer that finds it by name gets `busy` before it attaches, since an
attachment would restart the TTL. That covers `run`, `mount`, `write`, `nbd`, nbdkit and the library. With `--wait` the lookup is repeated, and `run` then
creates a new volume. A token names one volume on purpose, so its holder may write.

| Rejected | Why |
|---|---|
| A flag in the root's record | A root of 0.2.0 drops it, and `recover-root` would need it from the replicas. The TTL already survives both, and `volume update --ttl` removes the mark with it |
| The successor clears the TTL | It keeps a killed job's partial files, and races with the retirement |
| The successor deletes the volume at once | It adds a deletion that can overtake an operator's `volume update --ttl 0s` |

**Cost.** The retry of a killed `--rm` run waits about 25 s instead of 10 s, and longer while the old volume has readers. A `ramvol` of 0.2.0 neither sets nor
respects the mark.

**Tests.** In `tests/system/test_run_isolation.py`: `test_successor_of_a_killed_rm_job_gets_a_new_volume` and `test_no_writer_attaches_the_volume_of_a_killed_rm_job`.

**Later find.** An independent, model-run test of the fix found that SIGTERM during the creation left the volume, which then refused the next job until its TTL ended.
The run dropped the root's answer. A cancelled `--rm` run now waits up to 2 s for the creation and the attach, and then deletes the volume as usual. With a slower root
the volume still stays until its TTL ends. The test is `test_rm_job_that_is_cancelled_during_the_creation_leaves_no_volume` in `tests/system/test_run_nesting.py`.
