# A killed write stayed readable if no exiting process closed its file

**Found by** the history checker, when the recorder killed children that shared its descriptor table (`CLONE_FILES`).

**Symptom.** A thread was killed in `pwrite` to a mapped file, by the `execve` of another thread or as such a child. After `fsync` the writer read its bytes, and a reader did not.

**Cause.** The pages of a mapped file were dropped only at the `FUSE_FLUSH` of an exiting thread. These threads send none.

**Fix.** The [repair](killed-write-stayed-cached.md) no longer depends on who closes the file, and `read` and `fsync` wait for it too.

**Tests.** `test_write_that_execve_kills_leaves_no_bytes` and `test_every_view_has_all_or_nothing_of_a_killed_write`.
