# SIGCONT let a command read beside its paused reader

**Found in** the project's own list of known issues.

**Symptom.** After Ctrl-Z and `fg`, or a SIGCONT from a runner, the command read old sizes and pages, and the job succeeded.

**Cause.** The supervisor assumed that a stopped descendant stays stopped.

**Fix.** Before it resumes the descendants, and at its exit, it checks that each is still stopped. Otherwise the stop counts as late, which fails the job if the volume was written. `WCONTINUED` would have shown only its own children.

**Test.** `test_sigcont_beside_a_paused_reader_fails_the_job_only_after_a_write`.

**Cost.** Such a job fails with `expired`. Its command can have seen old data before that.
