# A job's descendants outlived a killed supervisor

**Found by** a model-run check of the project's own journal.

**Symptom.** After SIGKILL of `ramvol-job`, `run` exited with 137 and unmounted. The command's background children kept running, and wrote to the disk
beneath the mount point.

**Cause.** The supervisor was the only subreaper, so its orphans went to init.

**Fix.** The supervisor has a parent, `ramvol-guard`, which is a subreaper too. Whichever of the two survives kills every descendant. `run` unmounts only after
one of them has reported that none is left. Otherwise it saves the changes, fails, and leaves dead mounts, which refuse every write. `run` itself
was rejected as the subreaper: it would adopt the helpers of its mounts, and could not help if it is killed with the supervisor.

**Cost.** One more process for each job. If all three are killed, the descendants survive behind a dead mount, until the next job removes that.

**Test.** `test_killed_helper_lets_no_descendant_write_beneath_the_mount` in `tests/system/test_run_processes.py`.
