# A reader's mapping was older than a completed read

**Found by** the history checker, with the recorder's `--keep-mapping`.

**Symptom.** Before a write was acknowledged, a `read` returned it, and a later load or `FIONREAD` on the same mount did not.

**Cause.** A `read` goes to the volume, but the kernel's pages and size followed only the leader's notice.

**Fix.** The reply to a `read` waits until the kernel has no older state of that file (`InodeUpdater::complete_read`).

**Test.** `test_mapping_and_size_are_not_older_than_a_completed_read` in `tests/system/test_file_registration.py`.

**Open.** Until the acknowledgement, a cached page can be older than a page that a fault has just read, or than a read on another mount
(`test_mapping_is_not_older_than_a_read_on_another_mount`, expected to fail). No fix is possible for a load on the writer: its kernel copies a `write`
into the mapped page before it sends the request. For the other cases, each read and fault would have to wait for all readers.

An attempt worked only in part, and was undone. Each `read` on a reader first waited for the other readers, with the writer's `kAwaitReaders`. That test then passed 3 of 3 times.
But one paused reader delayed the reads of another by 1.74 to 1.85 s, instead of at most 0.03 s, and the daemon refuses that request from a read-only token.
A fault on one reader still got newer data than the mapping of another. A fault cannot wait in the same way: it holds the lock of its page, for which the update of its own mount waits.
