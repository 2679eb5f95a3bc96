# A detached mount missed a rotated secret

**Found by** an independent tester, as a new user.

**Symptom.** After `rotate-secret --revoke-tokens`, a mount with `--config client.toml` failed for good, although its `secret_file` had the new secret.

**Cause.** The path of that file was relative, and the mount had changed to `/`.

**Fix.** The configuration's loader makes the path absolute, which also covers a program that uses the library and changes its directory.

**Test.** `test_a_detached_mount_reads_a_relative_secret_file_again`.

**Cost.** None.
