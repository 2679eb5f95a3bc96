# A reader's read of 1 MiB mixed two writes

**Partly superseded** by [reader sessions](../design/reader-sessions.md). The proof no longer uses fanotify, and covers `readv` without root.

**Found by** an independent, model-run test of the mount.

**Symptom.** Beside a writer that replaced a file with whole writes, 39% of the reads of 1 MiB into a buffer from `malloc` had the start of one write and the end of another.

**Cause.** A request holds at most 256 pieces of pages. An unaligned buffer of 1 MiB has 257, and a `readv` of 1,024 small buffers has
1,024. The kernel sends the rest in further requests, and the reader fetched each from the newest version.

**Fix.** If a request can be the first of several, `DirectReader` fetches 1 MiB and keeps the rest. To answer a later *call* from it would be a stale read, so it needs proof:

| Mount | The same call if | Covers |
|---|---|---|
| With `CAP_SYS_ADMIN` | No event of fanotify came from the thread in between | Every interface. An asynchronous read shows no number of buffers, so 16 are assumed |
| Without | `/proc/TID/syscall` shows a `read` or `pread` whose buffer gives exactly that split, at both requests | Those two calls, if the mount may trace the caller |

The joined read saves a round trip. A large `readv` that was not split after all fetches up to 1 MiB in vain.

**Open.** Without the capability, a split `readv` or asynchronous read can still be torn. Its first request looks like any small read, so the mount would have to
inspect the caller at every request, and nothing that it can read tells two consecutive calls with the same arguments apart. A short read in place of the second part
was rejected: if that request begins a new call, it is a false end of file.

**Tests.** `test_read_into_unaligned_buffers_sees_one_write`, whose open case is expected to fail, `test_asynchronous_read_into_an_unaligned_buffer_sees_one_write` and
`test_next_call_is_not_taken_for_the_rest_of_a_split_read` in `tests/system/test_file_reader_reads.py`.
