# Readahead kept space, and can exhaust a memory cgroup (partly open)

**Found by** an independent, model-run test of the mount, with no fault.

| Symptom | Cause | Fix |
|---|---|---|
| `ENOSPC` right after an unlinked file was read and closed | Readahead delays `FUSE_RELEASE`, and only a removal waited for it | So does the request that precedes each change of another file's data, also with `--async` |
| `POSIX_FADV_WILLNEED` for 300 MiB got the mount killed under a limit of 256 MiB | Its pages are locked until the reply, and the mount allows 65,535 background requests | A sealed volume allows 64. That was not rerun under a memory limit |

Writers later [gave up `FUSE_ASYNC_READ`](killed-writer-never-exited.md#without-the-watchdog). A read now ends before its caller can close the file, so both symptoms are gone there, and the first fix was removed.

**Still open.** The reader of an unsealed volume keeps the high limit, and no fix was built. It needs that limit to know each read that locks a page.

**Tests.** `test_file_readahead.py`. The reader's case of its second test is expected to fail.
