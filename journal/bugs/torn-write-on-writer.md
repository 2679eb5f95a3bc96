# Partly fixed: an unaligned write, and a read on the writer, were not atomic

The probe is mostly [superseded by page stores](../design/page-stores.md), and a read on the writer is now documented semantics.

Found by an independent, model-run test of the mount. Release 0.1.0 promised both, with `direct_io`, which [loses data](refused-write-stayed-cached.md) beside mappings.

`fuse_fill_write_pages` ends a request at a partly written page that is not up to date, and `fuse_write_in` has no field that says that more follows. Holding that first part is no fix: in the default mode
its reply is the acknowledgement, and after a fault in the buffer no second part follows.

But before each write the kernel asks for the file's capabilities, with the inode's lock held. The mount now finds the call's offset in /proc, and withholds that reply while a probe reads the first
page (`mount/kernel_workarounds/first_page_loader.cc`). The kernel then sends one request. The original case went to 0 torn reads of 2,000, and 0 torn files of 10. The changelog has the cost.

/proc shows a call only once its thread sleeps, so the mount repeats the query for a preempted caller. Without that, `test_unaligned_write_of_a_preempted_caller_is_whole` failed on Linux 6.1.

## Still open

| Case | Reason |
|---|---|
| The first page is beyond the end of the file | No read fills it. A built attempt filled it with a notification, and the case `beyond_end` passed. But that raises the kernel's size: after a write had failed with `EFAULT`, the next append to a file of 100 bytes made it 8,194 bytes long |
| The write touches 257 pages | A request has at most 256 |
| io_uring, AIO, `sendfile`, or a caller that the mount may not trace | /proc does not show the offset |
| A lease, or without root an unreadable file | The probe cannot open the file |
| A read on the writer | A write copies into the cached pages one by one, and a read takes no lock of the inode. The mount sees neither call end, so it cannot keep them apart |

Tests: `test_reader_sees_all_or_nothing_of_an_unaligned_write` and `test_reader_sees_only_whole_records`. Its case `beyond_end`, and `test_writer_sees_all_or_nothing_of_a_write`, are expected to fail.
