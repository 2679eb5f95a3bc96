# Partly fixed: a killed write was saved in part

The open part is [superseded](../design/page-stores.md#killed-writes): ext4 does the same, and the docs say so.

**Found by** a model-run storm of killed writes, and by reading the [repair](killed-write-stayed-cached.md).

**Cause.** The repair evicted a killed write's pages although others of them were saved: by the write-back of a dirty page, or because several killed writes together crossed its window of 1 MiB.

**Fix.** Differing pages are saved, not evicted, if they adjoin a page that was written back or saved, or continue in the next window.

The storm tore one aligned write of 64 KiB, once, and its cause is not known. After the fix, storms that killed 6,168 such writers on three kernels tore none. No test forces the case of the window.

## Still open

If the write extends the file or ends inside an uncached page, its length was only in the withdrawn request, so it cannot be completed. If it has also overwritten a dirty page, the stores beneath it no longer
exist, so it cannot be undone. A page that is only mapped could be dropped, but nothing tells it from one that a direct read has pinned. A drop [lost such reads](killed-write-stayed-cached.md#the-first-fix-lost-direct-reads).

Linux 6.1 and 6.12 mark all pages of the write as not up to date, so no probe can read its bytes in the clean ones, and only the dirty ones are saved.

**Tests.** `test_killed_write_over_a_dirty_page_is_not_torn`, which passes on 7.3.11 only with the fix and fails on 6.1, and `test_killed_write_that_extends_a_mapped_file_is_not_torn`, which is expected to fail.
