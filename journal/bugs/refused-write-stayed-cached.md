# A refused write stayed in the writer's page cache

Found by independent, model-run tests of the mount, of caches and with real tools. A `write` that got `ENOSPC` stayed readable on the writer, and
reached the volume through a copy or a mapped store. A retried `rsync --inplace` sealed a corrupt file with exit code 0.

The kernel copies a write into its pages before it sends `FUSE_WRITE`. [The design](../design/one-copy.md) assumed that it drops them after an error. Linux 6.1 and
6.12 only clear a flag that mappings ignore, and 7.3 does nothing.

Before an error or a short reply, a thread now sends `FUSE_NOTIFY_INVAL_INODE` for the refused pages (`mount/kernel_workarounds/refused_writes.cc`).

- A probe cannot drop them, because the kernel discards all attributes during an extending write.
- The write keeps a partly filled last page locked until its reply, unless that page is up to date, and invalidating it deadlocks. `mincore`, in a child process, tells which case it is. The first
  version asked with `FUSE_NOTIFY_RETRIEVE`, and an independent, model-run test deadlocked it on Debian's 6.1.170, which also returns pages that are not up to date.
- If a write-back of one of those pages arrives meanwhile, it mixes refused bytes with stores, and fails the mount.
- `direct_io` was rejected: it loses direct reads into a mapping, and shows zeros beside an append.

A successful write gains no request.

Tests: `test_refused_overwrite_...` and `test_every_view_has_only_the_accepted_part_of_each_write` in `test_file_writer_cache.py`. They also pass on 6.1.170.
