# Pages and paths that a mount's kernel keeps

## Problem

An independent check of 049eba2 found these faults in the design of [reader-kernel-state.md](reader-kernel-state.md):

| Fault | Cause |
|---|---|
| A mapping or `sendfile` served old data without end on a reader that was cut off, and on a lapsed writer | Pages were dropped only after a successful confirmation, and never on a writer |
| `sendfile`, `splice` and `copy_file_range` lagged 250 ms | They sent no request, and the reader polled |
| `SIGBUS` or `EINTR` within a file after a truncation | A short page read was failed on purpose |
| `ENOTCONN` in a bind mount after the original was unmounted, moved or covered; `EACCES` without root | The helper thread entered through the mount point, and needed permissions |
| `getcwd` gave `ENOENT` after a rename | The old name was looked up before the new one, which unhashed the directory |
| The work for a path was quadratic in its depth | Each component checked all its ancestors, and each step of an update walked from the root |

The statements about the kernel are from the sources of Linux 6.1.197, 6.12.124 and 7.3.11. The tests also ran on 7.3.0.

## Reaching the mount

| Option | Result |
|---|---|
| A detached clone that is held all the time | It keeps the superblock alive, and the kernel tells nobody when the last other mount goes. So the end of the mount has to be guessed |
| **Mounting the connection again** (root) | `fuse_get_tree` returns the existing superblock for a `/dev/fuse` descriptor that is already mounted. A helper thread makes such a detached mount when it starts, and ends after 100 ms without work. Nothing is guessed |
| The same from a user namespace | `sget_fc` refuses a superblock of another user namespace with `EBUSY` |
| **A clone from a private user namespace** (other users) | Held until the mount has left the process's mount table, and no process of that user shows it in `/proc`. A wrong guess only closes the clone; the kernel still decides when the connection ends |
| Through `/proc/PID` of the caller | Not built. A mapping has no caller, and a descriptor of a file allows no lookup |

Where user namespaces are forbidden, the mount point remains, since failing the mount would be worse.

Capabilities in a user namespace do not cover files of unmapped owners, so without root the helper can lack search permission.
The mount then answers the helper's `GETATTR` of that directory with mode `| 0111`, and restores the mode right after the lookup.
Callers' replies wait meanwhile. [A known issue](../bugs/closed-directory-searched-on-reader.md): a caller that was answered before, and is preempted before its
`generic_permission`, can search that directory. Only the user who holds the token can use such a mount.

## Dropping pages without a notification

`FUSE_NOTIFY_INVAL_INODE` waits for locked pages, uninterruptibly, and holds `/dev/fuse` meanwhile. A separate process that fails all
requests would survive the SIGKILL of the mount, but not that of its cgroup, which is how CI systems end a job. So no notification blocks.
The helper used to open the file, which needs read permission. Now its `GETATTR` is answered with a unique modification time, and
with `FUSE_AUTO_INVAL_DATA` the thread that applies that runs `invalidate_inode_pages2`. The same works on a writer whose attachment has ended.

After a failure the helper also adds one byte to the kernel's size. Otherwise `sendfile` at the old end would return 0 without a request.
The timeout is 9.5 s from the start of the last successful confirmation, and also needs a failed one, so that a reader that was only paused
keeps its pages. Page reads in flight are failed first, because each holds a lock that the drop needs for up to 8 s.

## Truncation

The kernel pads a short page read with zeros, and lowers `i_size` only if it has accepted no attributes since the request.
No error makes `filemap_fault` retry. So the reply must wait until the size is lower. The thread that lowers it then blocks on the page
that this read has locked, in `truncate_pagecache`, and cannot report its success. A second thread watches `i_size` with
`AT_STATX_DONT_SYNC`. Helper threads are therefore a pool, and such an override may interrupt an update of the same file.

Two threads that both ask for the attributes were considered, since the second finds nothing to change. They can both block, when another
truncation or a page drop comes between their replies.

A `sendfile` that overlaps a truncation can still copy zeros at the end of one page, because the kernel clears a page that is already in its pipe.
tmpfs does too: 11 of 9,224 overlapping calls, against 1 of 4,949 here. None of 28,059 calls that overlapped only appends did.

## sendfile, splice and copy_file_range

| Option | Result |
|---|---|
| Nothing | Exact on 6.1, where `generic_file_splice_read` calls `read_iter`, and on 6.12.124 and 7.3.11, where `fuse_splice_read` honours `FOPEN_DIRECT_IO`. On 7.3.0, 23 of 24 calls were stale |
| The page cache with `FUSE_AUTO_INVAL_DATA` | Not built. Only `fuse_cache_read_iter` refreshes attributes; `filemap_splice_read` does not. It would make 6.12 stale too |
| Failing page reads with `EINVAL`, so that callers use `read` | Not built. A fault of a mapping sends the same request, and the end of a file sends none |
| **`FAN_ACCESS_PERM`** | `rw_verify_area` raises it before all three, and before `io_submit` and io_uring reads. 0 stale results. It needs `CAP_SYS_ADMIN` in the initial user namespace |

The event does not name its system call, and `read` raises it too. Confirming each event would double the round trips of `read`, so the
helper reads `/proc/TID/syscall`, and lets `read` and its relatives pass. The kernel decides at `open` whether a file has such hooks, so the mark
covers the whole file system, and cannot be added at the first `sendfile`. That decision precedes `FUSE_OPEN`, so lookups wait for the
mark. At first only the reply to the open did, and a file that was opened while the mount started had no hooks in 3 of 76 runs. A denial is `EPERM`, so after a failed confirmation the
helper drops the file's pages and allows the call, which then fails in its own request.

**What the kernel leaves no way to close.** A load from a resident page runs no kernel code. `vfs_copy_file_range` calls
`generic_copy_file_checks` first, which shortens the length to `i_size`, and only then `rw_verify_area`; FUSE's own method comes later still. So a call
after an append copies up to the old end, on every kernel (4 of 4 appends on 6.1, 6.12 and 7.3.0). It affects only a destination on FUSE,
since any other gives `EXDEV`. Without the capability no hook precedes `filemap_splice_read`. For these, changes are pushed
([pushed-changes.md](pushed-changes.md)).

## Directories

An update now plans every directory that has left one of its directories, and moves those first. One whose name is taken moves before
its successor. Only then are the old names looked up, which waits for lookups in flight, and everything is moved once more. Lookups of
a name that the kernel has are answered from the record, so only an update can unhash a directory. From the source, not observed: during
the update for a `RENAME_EXCHANGE`, `getcwd` can fail for the time between two lookups.

Under random renames, exchanges and removals, with three processes that walk the tree, 19,879 paths of open directories were all right.

A plan is a tree that the helper walks with one descriptor for each open parent, and a path that was found current stays so until a directory changes.

## Figures

Loopback, two alternating runs on a loaded machine; medians of 3,000 calls or 20 writes.

| | 049eba2 | Now |
|---|---|---|
| Lag of a mapping; its maximum | 207-228 ms; 231 ms | 0.5-0.9 ms; 6.7 ms |
| `pread` of 4 KiB | 20-38 µs | 58-132 µs, with the event |
| `sendfile` of 4 KiB | 1-2 µs, stale | 102-124 µs |
| `stat` at depth 500; 2,000 | 15-44 ms; 185-305 ms | 17-39 ms; 106-133 ms |
