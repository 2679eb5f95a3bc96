# `syncfs` skipped mapped stores in the default mode

**Found by** an independent tester. After `syncfs` and a kill of the mount, stores to a shared mapping were missing in the default mode and with `--lease-reads`.

**Cause.** Only a mount of the type `fuseblk` gets `FUSE_SYNCFS`, and only the modes that defer changes used that type.

**Fix.** Every writer uses it where it can, except a cache or an output, which counts only once it is published. That was [built earlier, and dropped for its cost](../design/mount-attempts.md#a-loss-syncfs-skips-mapped-stores-in-the-default-mode). A loss is worse than that cost, so it is now kept.

**Test.** The four cases of `test_syncfs_saves_writes_and_stores` for those modes fail without it.

**Cost.** Three alternating runs on four CPUs, on Linux 7.3.0 with a load of about 120 on 32 CPUs:

| | `fuse` | `fuseblk` |
|---|---|---|
| Median of 15 short jobs, in ms | 88, 84, 85 | 89, 94, 143 |
| 150 concurrent jobs that sleep for 2 s, in s | 3.65, 3.38, 3.93 | 3.83, 4.01, 3.71 |

All 150 got a loop device, and released it at their end. The kernel keeps the free devices for later mounts. A killed mount holds its device until the dead mount is removed.

The side effects of the type now reach the default mode, and none of them was fixed:

| Side effect | Why it stays |
|---|---|
| A stopped job blocks every `sync` (`test_sync_does_not_wait_for_a_stopped_mount`) | Another process cannot take only that request from the queue. The kernel's request timeout would also end a running mount whose write-backs wait for a slow link. An abort by a watchdog would keep the resumed mount from dropping its old pages, and a frozen cgroup stops the watchdog too |
| A `sync` [can break a new write lease, or lose a direct read](syncfs-skipped-stores.md) into a leased or unreadable file | A write-back needs either an `open`, which breaks a lease, or an invalidation, which drops pinned pages |

These reasons are from the kernel's source. Nothing was built for them.

**Still open.** Before Linux 6.18, without root or without loop devices, [the kernel sends no request](syncfs-and-umount-save-nothing.md#still-open).
