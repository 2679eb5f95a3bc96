# A `sync` during the start of a mount deadlocked both

**Found by** an independent, model-run test of the mount: 5 of 33 starts beside a `sync` every 10 ms. SIGKILL did not end the mount.

**Cause.** The serving thread made the second mount of a `fuseblk` connection, which needs the superblock's lock. `sync` held that lock and waited for that thread's reply.

**Fix.** The second mount is a private clone of the first, which needs no such lock. The original case then hung in 0 of 60 starts.
If another process has moved or covered the directory in the same instant, nothing can be cloned, and the old call with its risk remains.

**Test.** `test_sync_during_the_start_of_a_mount_returns`, in a guest.
