# A mount in its job's memory cgroup: reserve the memory first

**Problem.** `ramvol run` shares a cgroup with its job. When the job filled that cgroup with dirty mapped pages, both
blocked for good, and SIGKILL did not end them.

## Reproduction

All runs were in emulated QEMU guests, with a limit of 96 MiB and a job that stores to each page of a larger file.

| Kernel | Cgroup | Version 0.1.0 |
|---|---|---|
| 6.1 | v1, v2 | Completes |
| 6.12 | v2 (Debian's image lacks v1) | Makes steady progress |
| 7.3 | v1 | Deadlock, in 3 of 3 runs |
| 7.3 | v2 | The OOM killer ends the job and then the mount, in 2 of 2 runs |

The first attempts showed nothing, for two reasons. Before 6.16, FUSE copies each page into an uncharged temporary page
and ends its write-back at once, so Debian 12's kernels do not have the fault. And the kernel starts write-back at 1% of
its background threshold: 8 MiB in a guest of 8 GiB, but 128 MiB on a machine of 128 GiB. The test sets the thresholds of
a large machine. A kernel without `CONFIG_CGROUP_WRITEBACK` deadlocks with v2 as well.

The mount's stack, with 68 MiB under write-back and no clean page left:

```
folio_wait_writeback < shrink_folio_list < try_to_free_mem_cgroup_pages < try_charge_memcg
  < handle_mm_fault < fuse_copy_fill < fuse_dev_read
```

It touches a new page, here of its request buffer. The charge starts a reclaim, and with v1 `shrink_folio_list` waits for a
page that it meets under write-back for the second time. Only the mount can end that write-back. The kernel has a flag against
this, `AS_WRITEBACK_MAY_DEADLOCK_ON_RECLAIM`, but `fuse_init_file_inode` sets it only with `writeback_cache`, although shared mappings
are written back without that too. With v2 the reclaim does not wait, finds nothing, and calls the OOM killer.

## Options

Only the chosen ones were built. The other verdicts come from the kernel's source.

| Option | Verdict |
|---|---|
| `writeback_cache`, for its flag | Breaks the order of changes. |
| `PR_SET_IO_FLUSHER` alone | The reclaim no longer waits, so v1 behaves like v2: an OOM kill. It needs `CAP_SYS_RESOURCE`, which root in a container lacks. |
| The bdi's `max_bytes` | Needs root and a writable sysfs. Pages under write-back count towards it, so it [is used there](../bugs/mount-outgrows-reserve.md). |
| Move the mount to another cgroup | Needs a writable hierarchy, and evades the operator's limit. |
| `syncfs` after every few MiB of page faults | Misses pages that are cached already, which become dirty without a request. |
| `mlockall` | Needs `CAP_IPC_LOCK`, and does not stop the heap from growing. |
| A thread that spools write-backs while the event loop is blocked | The awaited page can be last in a queue as large as the cgroup. |
| **Take no page fault while pages can be dirty** | Chosen. It needs no privilege, and covers both versions. |

`MemoryReserve` keeps malloc from returning memory, and populates free heap space and the output rings while no inode is mapped. The
kernel queues all dirty pages at once, and the mount used to copy them all into its heap. Now it stops reading requests while
4 MiB of them are unacknowledged. The requests stay in one queue, so their order is kept. A `write` needs no such bound: its
own page is charged first, so it stalls before it reaches the mount.

The main thread then takes no page fault during the job (`/proc/PID/stat`). The first version populated every shared mapping of
the process. That was 64 MiB after a burst of reconnections, and itself caused an OOM kill.

Without a cgroup limit none of this is active. With one, the costs are the reserve, a smaller cache, and that `--async` buffers
only 4 MiB of mapped pages. They were not timed.

## What the reserve does not cover

The mount can still be charged: for metadata that outgrows the reserve while some file stays open with `O_RDWR`, for a new
thread or connection, for a socket buffer, or for a page of its code. No unprivileged call exempts a thread from the reclaim. So two calls bound the damage:

- `PR_SET_IO_FLUSHER`, where it is permitted, rules the deadlock out. The job does not inherit it.
- `FUSE_REQUEST_TIMEOUT` exists in every kernel that has the fault. It aborts the connection after 120 to 135 s, which ends
  the wait and fails the job. It would also end a mount whose dirty pages take that long to send, so it is set only under a limit.

## Failures on an overloaded host

With the reserve, 10 jobs failed with `no_quorum` while the guests' host had a load of about 100 on 32 CPUs. The first suspect was
the charges for new connections. But a test without a cgroup failed in the same way beside them, on 6.12, and the same programs
passed on idle CPUs with both versions of the controller. No run deadlocked.
