# A reader's mapping was older than a completed read

**Found by** the history checker, with the recorder's `--keep-mapping`.

**Symptom.** Before a write was acknowledged, a `read` returned it, and a later load or `FIONREAD` on the same mount did not.

**Cause.** A `read` goes to the volume, but the kernel's pages and size followed only the leader's notice.

**Fix.** The reply to a `read` waits until the kernel has no older state of that file (`InodeUpdater::complete_read`).

**Test.** `test_mapping_and_size_are_not_older_than_a_completed_read` in `tests/system/test_file_registration.py`.

**Open.** Until the acknowledgement, a cached page can be older than a page that a fault has just read, or than a read on another mount
(`test_mapping_is_not_older_than_a_read_on_another_mount`, expected to fail). No fix is possible for a load on the writer: its kernel copies a `write`
into the mapped page before it sends the request. For the other cases, each read and fault would have to wait for all readers. That was not tried.
