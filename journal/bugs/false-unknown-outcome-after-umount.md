# `umount` right after `close` ended the mount with `unknown_outcome`

Found by an independent, model-run test of the mount. The unmount aborted the connection and discarded a queued `FUSE_RELEASE`, so the mount took the file for mapped.

The thread that keeps [the private directory](hole-punch-failed-or-hung.md) open while a file is writable now also keeps the connection, until the release is read.
A mount with neither root nor user namespaces has no such thread.

Test: `test_exit_code_is_0_after_umount_with_a_queued_release`.
