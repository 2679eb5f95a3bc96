# A probe raises inotify events on a watched file (open)

For unaligned writes this is [superseded by page stores](../design/page-stores.md).

**Found by** an independent, model-run test of the mount.

**Cause.** A writer's probe opens the file to load or inspect a page. Its private directory hides that from a watch on the parent, but not from one on the inode.

**Two built attempts failed.** Each loaded the first page of a write without an open, and passed the test on Linux 7.3.0.

| Attempt | Failure |
|---|---|
| `FUSE_NOTIFY_STORE` of the volume's page | It overwrites a page that a mapping has loaded meanwhile: 28 of 1,177 stores were lost, and none with the probe |
| `POSIX_FADV_WILLNEED` on a copy of the caller's descriptor | It [deadlocks](writer-probe-fails.md) on Linux 6.1 |

Only the descriptors of fanotify raise no events, and they need root. Without the probe, an unaligned write is torn, which is worse.

**Test.** `test_unaligned_append_reports_no_open_of_its_file` is expected to fail.
