# `syncfs` and `umount` succeeded without saving (partly open)

**Found by** independent, model-run tests of the mount and of the documents.

**Symptom.** With `--async` or `--write-back`, a mount that was killed after either call lost its deferred changes.

**Cause.** A mount of the type `fuse` gets no request for either. Linux 7.3.11 sends `FUSE_SYNCFS` for `fuseblk` and virtiofs, and 6.1 and 6.12 only for virtiofs.

## Fixes

- **`syncfs`.** A deferring writer mounts as `fuseblk` on an empty loop device where it can (`fuse/block_mount.cc`). The device's node has the name of the volume, so the mount table keeps its source.
  The kernel's change is d3906d8f3cee, "fuse: enable FUSE_SYNCFS for all fuseblk servers", in the FUSE pull request for 6.18. The tests ran on 7.3.0 and 7.3.11, but not on 6.18.
- **Unmounting.** `FUSE_DESTROY` cannot fail an unmount, and is not sent beside a probe's mount. So `ramvol mount` holds a descriptor of its root from before the reply to a deferred change
  until that is saved (`mount/writer/unmount_guard.cc`), which gives `EBUSY`. `umount /ABSOLUTE/PATH` waits in its `statfs` instead. `run` needs neither, since an unmount fails the job.

With `fuseblk`, the thread that drops the last mount waits uninterruptibly for the reply to `FUSE_DESTROY`. By the kernel's source, the serving thread could be that thread: in a path lookup beside
`umount -l`, or when its exit ends the mount namespace. So the writer keeps a second mount, and a helper thread drops it.

An independent, model-run test found that the first version never ended beside many dirty pages. The `WriteBackBarrier` held the `syncfs` of a probe, and waited for that probe to close its directory.
It now counts only its own opens (`test_writer_ends_beside_many_dirty_pages`). The same test found that a moved mount was not kept busy.
A stress run found that after `umount -l`, the barrier's probe waited for the superblock's lock behind a held `syncfs` (1 of 54 ends; `test_syncfs_after_a_lazy_unmount_waits_for_no_probe` failed 3 of 5 guest runs without the fix). These kernels need no barrier, so a `fuseblk` mount has none.

**Cost.** `cp && fusermount3 -u` can fail with `--async`. The machine's `sync` waits for a paused `fuseblk` mount, by the kernel's source; that was not run.

## Still open

- `syncfs` without root or a loop device, or on an older kernel. A built attempt failed on Linux 6.1, 6.12, 7.3.0 and 7.3.11: a dirty page of a private file has no effect. If that page is also locked,
  `syncfs` waits, but a process then sleeps uninterruptibly whenever changes are deferred, and on 6.12 the job's cgroup never froze.
- `syncfs` does not wait for a cache that may be published, which counts only after exit code 0. The other two modes were [fixed later](syncfs-skipped-stores-in-the-default-mode.md).
- `umount -l`. No fix is possible: the kernel skips the check for references, and sends no request while a reference remains.

## A moved mount

A moved mount is kept busy only if its new path resolves from the kernel's cache, since a request could go to the waiting thread itself. Below a FUSE or network file system it does not, and the unmount lost the deferred changes.
Opening the path on a helper thread would leave the first change unguarded until that thread has run. So such a mount now defers nothing, at the cost of a round trip for each change.
`test_unmount_of_a_moved_mount_is_refused[True]` fails without that. [The remaining cases](../design/writer-open-issues.md) have no fix.

**Tests.** `tests/system/test_file_syncfs_and_unmount.py`. The case `lazy_umount` and `test_syncfs_waits_without_a_loop_device` are expected to fail.
