# Readahead kept space, and can exhaust a memory cgroup (partly open)

**Found by** an independent, model-run test of the mount, with no fault.

| Symptom | Cause | Fix |
|---|---|---|
| `ENOSPC` right after an unlinked file was read and closed | Readahead delays `FUSE_RELEASE`, and only a removal waited for it | So does the request that precedes each change of another file's data, also with `--async` |
| `POSIX_FADV_WILLNEED` for 300 MiB got the mount killed under a limit of 256 MiB | Its pages are locked until the reply, and the mount allows 65,535 background requests | A sealed volume allows 64. That was not rerun under a memory limit |

**Still open.** Other mounts keep the high limit, and no fix was built. A writer needs it to keep write-backs and releases in order, and a reader to know each read that locks a page.

**Tests.** `test_file_readahead.py`. The unsealed case of its second test is expected to fail.
