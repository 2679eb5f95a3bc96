# Open: an unaligned write, and a read on the writer, are not atomic

Found by an independent, model-run test of the mount. Release 0.1.0 promised both, with `direct_io`.

Checked against `fs/fuse/file.c` of Linux 7.3.11: `fuse_fill_write_pages` ends a request at a partly written page that is not up to date, and `fuse_write_in` has no field that says
that more follows. It also copies into the cached pages before it sends the request, and a read takes no lock of the inode. Only `direct_io` avoids both, is fixed at `open`, and
[loses data](bug-refused-write-stayed-cached.md) beside mappings.

So the mount can make neither the writer's read atomic, nor a `write` whose process is killed between two requests. For the others it could delay a first request that ends at a page
boundary until the caller has released the inode's lock. The first reply must come before the second request, though, and in the default mode that reply is the acknowledgement.
The second need not follow, even if /proc shows a longer call: after a fault in its buffer, the call returns the first part as written. Holding that part in the deferring modes is not built.

Tests: `test_reader_sees_all_or_nothing_of_an_unaligned_write` and `test_writer_sees_all_or_nothing_of_a_write`, which are expected to fail.
