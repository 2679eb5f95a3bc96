# The write of a killed process stayed readable, and was never saved

Found by independent, model-run tests of the mount and with real tools. After SIGTERM of a process in `pwrite`, the writer showed its bytes also after `fsync`,
and the volume lacked them after exit code 0.

The kernel copies the bytes into its pages, and withdraws the request if a fatal signal arrives before the mount has read it.

Requests are numbered as they are queued, so a missing number is a withdrawn request (`mount/withdrawal_counter.h`). After one, the next `FUSE_FLUSH` of each file
that was writable waits until a probe has taken the inode's lock and another has dropped its pages (`mount/killed_writes.cc`). A dying process closes its files before it releases
its locks, and before `wait` returns. `--async` therefore handles `FUSE_FLUSH` too, which costs one local request for each written file.

A drop loses the bytes that a direct read is putting into a mapping of that file, so dropping at every exit would trade one loss for another. A mapped file is dropped only
after a withdrawal, and only if the closing thread exits by a signal, or a thread that wrote to the file has exited too. The first version dropped it for any exiting thread, and
an independent, model-run test then lost such reads beside an unrelated SIGTERM (`test_mapped_pages_survive_an_unrelated_kill`).

## Still open

- Such a read is still lost if a process with that file open is killed, or one that wrote to it exits, after any withdrawal. The second case of that test is expected to fail.
- If a thread's first write to a mapped file is killed by the exit of another thread, or /proc does not show the killed thread, the bytes stay cached until the last `O_RDWR` file is released.

Tests: `test_write_that_is_killed_in_the_queue_leaves_no_bytes`, whose unmapped case passes on 0.2.0 with Linux 7.3.0, and `test_read_into_a_mapping_is_saved` as a guard.
