# A killed process released a lock before its write was repaired

**Found by** an independent, model-run test of the mount on Linux 6.1 and 6.12.

**Symptom.** The next holder of a lock on another file saw, through a mapping, bytes of the killed write that the volume never got.

**Cause.** A `close` waited only for the [repair](killed-write-stayed-cached.md) of its own file, and a dying process can close the lock file first.

**Fix.** After a withdrawn request, each `close` of a writable file waits for the repair of all files. So even with `--async`, it can then wait for the network.

**Test.** `test_close_of_a_lock_file_follows_the_repair_of_other_files`, which can fail only in `make test-kernels`.
