# A mount on the working directory published an empty output

**Found by** an independent tester, as a new user.

**Symptom.** After `ramvol mount --output NAME "$PWD" --detach`, the shell wrote beneath the mount, and `unmount --publish` published an empty volume with exit code 0.

**Cause.** A process stays in the directory that it has entered. `run` enters it again for its command, but `mount` cannot move its caller.

**Fix.** A writable `mount` refuses to cover its own working directory. Any other process can be there too, so `unmount --publish` also fails if the covered directory's modification time has changed. That does not show a change in a subdirectory, or in an existing file.

**Tests.** `test_writable_mount_does_not_cover_the_working_directory`, `test_publish_fails_if_a_file_was_created_beneath_the_mount`.

**Cost.** A script must leave the directory before it mounts there.
