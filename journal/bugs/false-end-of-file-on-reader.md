# A reader reported a false end of file

**Partly superseded** by [reader sessions](../design/reader-sessions.md). Readers no longer use fanotify.

**Found by** independent, model-run tests: a history check, a test of the mount, and a check of the documents.

**Symptom.** On a reader that root had mounted, `sendfile` and `io_submit` returned 0 for acknowledged bytes while no majority
was reachable. With no fault, so did an io_uring read on an `O_NONBLOCK` descriptor while its thread waited in `read` on an eventfd.

**Causes.**

- After a failed confirmation the interceptor dropped the file's pages, added one byte to its size, and allowed the call. An offset beyond that byte needs no request.
- It let a call pass unconfirmed if `/proc/TID/syscall` showed `read`. A worker of io_uring has the registers of its creator for good, and a linked
  request runs while its thread returns from an unrelated `read`. Nor did it check that `/proc` belongs to the mount's PID namespace: under `unshare --pid`, a later model-run
  test got stale data from 80% of its `sendfile` calls.

**Fix.** The call is denied. The errno is `EIO` from Linux 6.14 on; older kernels offer only `EPERM`. A call passes unconfirmed only if
`/proc/TID/stack` has `vfs_read` or `vfs_readv`, which always go on to a request. Where that file cannot be read, every call is confirmed.
When a reader drops its pages, after an outage or at its end, it now adds 8 TiB to the kernel's size instead of a byte.
Reading the stack took 14 µs instead of 10 µs.

**Tests.** `test_end_of_file_is_not_reported_after_the_mount_has_ended`, `test_end_of_file_is_not_reported_without_a_majority`, `test_sendfile_is_current_if_proc_belongs_to_another_pid_namespace` and `test_io_uring_read_is_current_while_its_thread_is_in_read` in `tests/system/test_file_reader_reads.py`.
