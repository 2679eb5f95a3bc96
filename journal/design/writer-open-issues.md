# The writer's open issues after 0.4.0: proofs and rejected fixes

Each verdict here is from reading `fs/fuse` of Linux 6.1.197, 6.12.124 and the development tree. None of these fixes was built then. [Several were later](mount-attempts.md).

## No fix exists

| Issue | Why |
|---|---|
| A shrinking truncation loses a direct read into a mapping | `fuse_do_setattr` drops all pages if its reply has another size than the inode, with or without `FUSE_EXPLICIT_INVAL_DATA`. During the request, `FUSE_I_SIZE_UNSTABLE` makes the kernel ignore both other ways to lower the size: a reply with attributes, and a short read. Before it, the call may still be killed or refused, which [was tried](../bugs/direct-read-into-dropped-pages.md). A reply with the old size lets the call return, and the lock go, before a probe can lower it |
| The unmount of a bind mount does not wait | The kernel checks only that mount's own references, and the mount cannot hold one in each namespace. ext4 does not save at such an unmount either, unless it is the last |
| A refused write over unsaved stores fails the mount | The kernel has overwritten those stores before the request, so no page has the right bytes. Marking only that file needs a new state of the format, because an incomplete file fails only in its holes |

## Fixes that were rejected

| Issue | Fix | Why not |
|---|---|---|
| `syncfs` skips mapped stores in the two modes that defer nothing | `fuseblk` in every mode | It helps only a file that is still open. Every mount would get that type's own faults: any process's `sync` waits for a paused mount, breaks write leases, and can lose a direct read |
| `syncfs` sends no request before Linux 6.18 | Mount as `fuseblk`, and keep one page of the loop device dirty. `sync_filesystem` ends with `sync_blockdev`, which waits for the backing file, and a second FUSE connection could hold that write | This is the most promising lead, for root only. The last close of the device waits for the same write, even after SIGKILL, so a wrong order of an exit's closes leaves a process that never ends |
| A writer that is killed with its watchdog never exits | Notify through a cloned `/dev/fuse`, so that the exit of the serving thread ends its requests | The clone keeps the connection, so a read that is still queued keeps its page locked |
| | Move the watchdog to the root cgroup | It needs root on the host, and the end of a container's PID namespace kills it anyway |
| An unaligned write beyond the last page is two changes | Store one byte of that page first | That raises the kernel's size. If the write then fails, the next append leaves a gap |
| The same after an eviction | Answer the first request at once, and commit it with the second | The first part is then accepted before the mount knows whether the whole fits, and a kill or a local read in between must commit it alone |
| An untraceable caller's extension exposes stores beyond the old end | Inspect the last page at each query of capabilities | Each write of such a caller to a file that is open with `O_RDWR` would open the file and read /proc/locks |
| | Always zero with the notification that raises the size | The kernel raises the size before it takes the page's lock, so it would erase the store of a correct program that has seen the size |
| On Linux 6.1, a write after a gap leaves such stores visible | Zero the gap during `FUSE_WRITE` | That request can hold the page's lock, and that kernel's `FUSE_NOTIFY_RETRIEVE` does not tell whether it does |
| A mapping keeps a killed write under a lease, and probes raise inotify events | Notifications in place of probes | They drop pinned pages, which turns a wrong answer into a loss |
