# A detached mount kept its caller's descriptors

**Found by** an independent tester, as a new user.

**Symptom.** `flock LOCK ramvol mount --detach` held the lock until the unmount, and a runner that read a pipe on descriptor 3 hung.

**Cause.** Only descriptors 0 to 2 were replaced.

**Fix.** Every inherited descriptor is replaced by `/dev/null` once the mount is ready. Closing them earlier would break `--config /dev/fd/3`.

**Test.** `test_detached_mount_keeps_no_descriptor_of_its_caller`.

**Cost.** None.
