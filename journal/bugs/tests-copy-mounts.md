# Tests that unmount could wait for a concurrent test

**Found by** a run of the mount's tests beside a loop of `unshare --mount sleep 35`. No ordinary run is known to have failed in this way.

**Symptom.** Four tests unmounted a volume, and its process did not exit within 10 to 30 s: `test_unmount_releases_attachment`, `test_reader_can_be_unmounted_right_after_an_update`,
`test_exit_code_is_0_after_umount_with_a_queued_release` and `test_job_fails_if_its_volume_is_unmounted`.

**Cause.** Many tests create a mount namespace, which copies the mounts of all others. The kernel ends a FUSE connection only with its last mount.

**Fix.** `FrontEnd.wait_after_unmount` removes the mount point, which detaches those copies. Assertions and timeouts are unchanged.

**Test.** Beside that loop, each of the four failed its one run before, and passed 20 of 20 afterwards.
