# A sleeping or failed background process left a partial output (partly open)

**Found by** the project's own list of known issues.

**Symptom.** `(write a; sleep 3; write b) &` was sealed without `b`, with exit code 0. So was the file of a writer that failed before the command's exit, within 0.5 s of it, or with exit code 143. A staged output was also published after a refused `fallocate` of a process outside the job.

**Cause.** `run` took a sleeping process for an idle server, and an early failure for the result of the command's own `kill`.

**Fix.** Outputs and seals [need evidence](../design/evidence-of-completion.md). The counter of `ENOSPC` is also attached to each known writer that has a file open at the command's exit.

**Tests.** `test_run_descendants.py`, and `test_refused_allocation_outside_the_job_prevents_the_publication`. The tests of idle servers in `test_run_completion.py` now detach their server for outputs and seals, and are unchanged for caches.

**Cost.** A job with an output must stop its background processes. Each writing thread costs a read of `/proc` at most every 100 ms, and so does each of its ancestors.

## What stays open

- `(write; exit 1) & wait` leaves no trace: the shell reaps the process. Even with its exit code, `run` could not tell it from `(write; exit 1) || true`, which must succeed.
- A detached process that has changed nothing is, call for call, an idle `ssh-agent` until it wakes.
- A tmpfs counts no refusals, so an `ENOSPC` is seen only in a process that has a counter. [A later fix](late-writer-missed-enospc.md) gives one to more processes.
- An independent tester ran the mount of a job with several steps in a PID namespace of its own, and `unmount --publish` missed 8 of 8 sleeping or killed writers outside it. FUSE and fanotify both give 0 as the id of such a process, so neither the mount nor `unmount` can know it. To refuse after each such change would refuse every publication there.
