# Mostly open: `syncfs` and `umount` succeed without saving

**Found by** independent, model-run tests of the mount and of the documents.

**Symptom.** With `--async` or `--write-back`, a mount that was killed after either call lost its deferred changes.

**Cause.** The kernel sends `FUSE_SYNCFS` and `FUSE_DESTROY` only for virtiofs and `fuseblk`, and Linux 6.1 and 6.12 send the former only for virtiofs.

**Partial fix.** `umount` of util-linux 2.38 first calls `statfs` on the root directory, and that request now waits for all changes. `umount(2)` and `fusermount3 -u` send none.
An independent, model-run test found that the command does not wait either with a relative path, the name of the volume, `-l` or `-c`.

## Attempts

A prototype server withheld its replies, and was then killed. The first two rows are from Linux 6.1, 6.12, 7.3.0 and 7.3.11, and the last from 7.3.0.

| Attempt | `syncfs` | `umount` | Verdict |
|---|---|---|---|
| A dirty page of a private file | Succeeds at once | | No effect |
| That page is also locked: a direct read dirties it again under a withheld write-back, and a store waits for that | Waits, and fails after the kill | Succeeds at once, since the mapping keeps the superblock | Rejected. The storing process sleeps uninterruptibly whenever changes are deferred. On 6.12 the job's cgroup then never froze, and `sync` of an unrelated process blocked behind the paused server |
| `fuseblk` on a loop device | Waits, and fails after the kill | Waits, but succeeds after the kill. Succeeds at once beside a second mount, such as that of a probe | Not adopted. It needs root and a loop device for each mount, and changes the type and the source in the mount table, by which jobs and earlier releases find mounts |

`umount` can never report a failed save: `fuse_conn_destroy` returns nothing. It could only be refused with `EBUSY` while changes are deferred, which would fail an ordinary `cp && umount`; that was not built.

**Test.** `test_call_waits_for_deferred_changes`. All its cases but `umount_command` are expected to fail.
