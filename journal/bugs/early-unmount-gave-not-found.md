# A mount that was detached at once exited with `not_found`

**Found by** `test_exit_leaves_another_mount_on_the_directory`, which failed in 5 of 8 runs on a busy machine.

**Symptom.** `umount --lazy` just after the mount appeared made `ramvol mount` exit with 3, and end the mount under its users.

**Cause.** The socket of `ramvol unmount` is named after the device, which was looked up by path at the end of the start. The writer's helper threads made that start longer.

**Fix.** It takes the device that was recorded when the directory was mounted.

**Test.** `test_mount_that_is_detached_as_it_starts_exits_with_0`. Both tests then passed 20 runs.
