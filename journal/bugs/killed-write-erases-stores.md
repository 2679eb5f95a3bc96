# A killed write erased the stores in its page

Found by an independent, model-run test on Linux 6.1 and 6.12: 7 of 80 files, without root and with `--async`.

After a withdrawn request, `fuse_send_write_pages` of those kernels clears the up-to-date flag of the page, also if it is dirty. A `read` or a fault then refilled it from the volume.

A `read` now waits for the [repair](killed-write-stayed-cached.md), which writes the page back first. A fault or `sendfile` sends only `FUSE_READ`, with the page locked. Until the repair, the mount
withholds each such request for one page while a probe writes that page back (`mount/kernel_workarounds/dirty_page_guard.cc`). That returns at once for a clean page. If it blocks, the page is dirty, and the request fails with `EINTR`.

## Still open: that read fails

Every successful reply overwrites the whole page, no write-back can lock it meanwhile, and `FUSE_NOTIFY_RETRIEVE` of 6.12 skips it. So only an error keeps the stores. The kernel repeats a fault once,
and raises `SIGBUS` if that takes the lock before the probe does.

Tests: `test_killed_write_keeps_the_stores_in_its_page`, `test_fault_after_a_killed_write_keeps_the_stores_in_its_page`, and `test_fault_after_a_killed_write_succeeds`, which is expected to fail.
