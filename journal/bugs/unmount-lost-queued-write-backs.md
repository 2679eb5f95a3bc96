# Before Linux 6.16, an unmount could lose unmapped stores

**Found by** an independent, model-run test of the mount.

**Symptom.** In the default mode, `fusermount3 -u` succeeded right after a job had unmapped a file. Up to 4 MiB were then zeros if the mount was killed, or had neither root nor user namespaces.

**Cause.** On those kernels `munmap` only queues its write-backs, and they do not keep the mount busy. Only deferred changes did.

**Fix.** There, the `UnmountGuard` of every writer is also busy while a file counts as mapped. `FUSE_RELEASE` follows the write-backs. On 6.12 the original cases then lost data in 0 of 11 runs.

**Cost.** An unmount right after the close of such a file can give `EBUSY`. So does one while the file is open through a bind mount.
A mount cannot tell whether write-backs precede an unread `FUSE_RELEASE`. So on those kernels `test_exit_code_is_0_after_umount_with_a_queued_release` now requires `EBUSY`, and then exit code 0 after a lazy unmount.

**Test.** `test_unmount_is_refused_until_unmapped_stores_are_saved`.
