# A paused `run` published the output of a failed writer

**Found by** an independent tester of jobs.

**Symptom.** `run` was paused for 3.5 s across its command's exit. A background writer was killed meanwhile, and its truncated file was published with exit code 0.

**Cause.** `run` took the arrival of the supervisor's message for the time of the exit. It also found late writers by sampling, and took no sample while it was paused.

**Fix.** The supervisor sends the times of the exit and of each failure, and the mount stores the time of the last close of a writable file. If the supervisor itself was paused, it reports the last time at which the command was running, and excuses no signal.

**Test.** `test_pause_across_the_exit_hides_no_failed_writer`, for both processes, and for caches too.

**Cost.** A job whose supervisor is paused across the exit fails if it has killed a server without waiting for it.
