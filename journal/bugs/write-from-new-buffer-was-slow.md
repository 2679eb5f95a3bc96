# A write from a new buffer to a reader's open file took 1 s per MiB

**Found by** the control run of a test of paused readers. It came with the [wait for readers](stale-mapping-on-reader.md).

**Symptom.** One `write` of 16 MiB from an unaligned buffer that was not resident, as from `calloc`, took 17 to 20 s on Linux 7.3.

**Cause.** `fuse_fill_write_pages` ends a request after a short copy, so each page of such a buffer took two. Each request waited for the reader,
which paused for 2 ms after each notice.

**Fix.** Removing that pause was tried, and left 9 s. Now, after eight short requests of one call, a helper thread reads one byte
of each page of the caller's buffers (`mount/kernel_workarounds/buffer_populator.h`). 48 MiB then took 0.3 s.

**Test.** `test_large_write_from_non_resident_pages_is_not_late` in `tests/system/test_file_registration.py`.

**Open.** If the mount may not trace the caller, it cannot reach the buffer, or tell the last request of a call from the others. Such a write is as slow as before
(`test_untraceable_write_from_non_resident_pages_is_not_late`, expected to fail).
