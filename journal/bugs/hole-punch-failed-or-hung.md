# Punching a hole failed with `EINTR`, or never returned

Found by an independent, model-run test of the mount.

| Case | Cause | Fix |
|---|---|---|
| `EINTR` without a signal | The probe that drops the pages looked the file up in the root directory, whose lock a `rename` of that file can hold | Probes use a private directory, whose lock no caller takes (`mount/kernel_workarounds/file_probes.cc`) |
| No return beside readers | The kernel discards the probe's reply after any other reply for that inode | The other replies wait during a drop |

`EINTR` remains possible if the kernel has evicted the private directory and the root stays locked for 12 s. A thread keeps that directory open while any file is writable.

Tests: `test_hole_is_punched_while_the_root_directory_is_locked`, which expected `EINTR` before, `test_punching_does_not_deadlock_with_renames`, which retried, and
`test_punching_completes_beside_many_readers`.
