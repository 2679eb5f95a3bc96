# Open: a link in place of a directory before `..` takes a job's writes

**Found by** an independent, model-run test of the mount.

**Symptom.** A job uses `outer/../job`, or a link in `outer` whose target starts with `..`. `outer` is then replaced by a symbolic link. Later writes go elsewhere, and `run` exits with 0.

**Cause**, by reading. `run` does not watch a directory that the path leaves through `..`, and compares only the text of a link's target.

**Fix.** Not reached: nothing was built. `run` could resolve the given path again in each check.

**Test.** `test_job_fails_if_a_directory_before_dot_dot_was_replaced`, which is expected to fail.
