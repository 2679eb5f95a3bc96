# A split read was torn while its thread waited for a CPU

`test_read_into_unaligned_buffers_sees_one_write` saw one torn read of 1 MiB in a loaded guest with Linux 6.1.

**Cause.** The mount joins the requests of a split `read` by the caller's `/proc/TID/syscall`. That file says only `running` until the thread sleeps in `request_wait_answer()`.
A mount at nice -20 preempts the caller between the queueing of its request and that sleep. The mount waited for about 20 ms, and then took the request for the start of a new call.

**Evidence.** With three spinning processes in a guest with one CPU, a build that logged each such timeout had two of them, both at the second request, and two torn reads.
The other suspect was the writer, since `fuse_fill_write_pages()` of 6.1 ends a request at a short copy. No torn read was left for it to explain.

**Fix.** The read is deferred, and the thread is inspected again after 1 ms, without a limit. Other requests are served meanwhile. The wait ends because the connection has no `FUSE_ASYNC_DIO`:
`fuse_direct_IO()` then waits for each request, also for an asynchronous read, so the thread sleeps as soon as it runs.

A longer timeout was rejected: a throttled cgroup keeps a thread runnable for 100 ms, and a starved one for any time.

**Test.** `test_split_read_waits_until_its_thread_has_a_cpu` mounts a file with `running` over the caller's entry, before either request. Both cases failed without the fix.
