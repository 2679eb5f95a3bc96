# A killed writer never exited (partly open)

**Found by** an independent, model-run test of the mount, in 1 of 940 kills under a load made for it. It came with the fix of direct reads into mappings.

**Cause.** A notification waits uninterruptibly for a page that an unanswered read has locked. Its thread keeps `/dev/fuse` open, so SIGKILL did not end the connection.

**Fix.** Before its first such notification, a writer starts a shell that aborts the connection through fusectl when a pipe closes (`fuse/abort_watchdog.cc`).

An independent, model-run test deadlocked the first version with `/bin/sh` in the volume itself. A helper thread now starts it (`test_extension_returns_if_the_shell_is_in_the_volume`).

**Still open.** If that shell is killed too, as with the whole cgroup, no process is left to abort. It is also absent until it has started, at the process limit, without `/bin/sh`, and without root unless fusectl is mounted. [Two further fixes](../design/mount-attempts.md#a-killed-writer-that-never-exits-and-readahead-that-fills-a-memory-limit) were built and rejected.

**Test.** `test_file_killed_writer.py`. Its case `with_watchdog` is expected to fail.
