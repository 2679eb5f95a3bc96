# A killed write stays readable if no exiting process closes its file

**Found by** the history checker, when the recorder killed children that shared its descriptor table (`CLONE_FILES`).

**Symptom.** A thread is killed in `pwrite` to a mapped file, by the `execve` of another thread or as such a child. After `fsync` the writer reads its bytes, and a reader does not.

**Cause.** The pages of a [withdrawn write](bug-killed-write-stayed-cached.md) to a mapped file are dropped only at the `FUSE_FLUSH` of an exiting thread. These threads send none.
After `execve` the bytes go once the new program is killed.

**Open.** No fix was tried. `FUSE_FSYNC` could drop the pages too, but a drop loses the bytes that a direct read is putting into a mapping of that file.

**Test.** `test_write_that_execve_kills_leaves_no_bytes` in `tests/system/test_file_killed_threads.py`, whose case with a live process is expected to fail.
