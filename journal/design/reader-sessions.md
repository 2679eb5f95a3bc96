# One session for each live reader

## Problem

A reader had five mechanisms: a confirmation for each request, watches, file registrations, renewals of the ttl, and fanotify. The log had only a sum of the readers' ids, and
a file was registered only at its `open`. So the writer inferred the rest from delays and ages, and each inference had a known failure.

| Inference | Failure |
|---|---|
| An `open` follows its lookup within 50 ms | `O_PATH`, and any slower `open`, lost the file |
| A report's age shows whether its reader lives | Two dead readers and a stalled leader gave `ENOSPC` |
| A reader that is silent for 1.75 s, or has a token, may lose its files | `ESTALE` and `SIGBUS` on a nearly full volume |
| 512 ranges describe a reader's files, and 4,096 those of all | Closed files kept their space |
| fanotify may open the file of each read | The holder of a write lease could not read |

[docs/design/reader-sessions.md](../../docs/design/reader-sessions.md) describes the replacement. The confirmation for each request stays.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a reader registers as held | Only the orphans that its kernel still has after it has applied their unlink | Every inode of a lookup. A `find` would send its whole tree, and each lookup would wait for the leader |
| How the kernel forgets an unused orphan | A probe looks its names up again | `FUSE_NOTIFY_INVAL_ENTRY` takes the parent's lock while its thread holds `/dev/fuse`, so SIGKILL could leave a [process that never exits](reader-kernel-state.md) |
| Where the table is | Pages of its own | The header page has room for about 70 records. A reserved stream would count toward the quota, and a salvage would copy it |
| A silent reader on a full volume | The change waits, for at most 8 s, or 1.75 s once the connection has closed | `ENOSPC` would let a dead reader fail the writer. Freeing at once was the old fault. Freeing the files that are younger than the reader's lease gains nothing: they are not the ones that filled the volume during that lease |
| Read-only tokens | They keep up to half of the volume | Without a bound, a token could deny the writer all space |
| What an answer carries | The index of the last write | The journal's tail. Behind a slow link it would [delay the lease](../bugs/report-behind-large-reads.md) |
| When a reader hears of a write | At once only if a writer waits for it, and otherwise at the next heartbeat | After every write, as with watches, which needed pacing. Idle readers now poll too, so that would have cost more than before |

## What failed

- **The age of a record.** A first version gave each session a full lease after every change of the leader, and shortened only the timeout of a suspended one by group time. With a restart each second, no lease
  ever expired (`ReaderLease.IsNotRenewedByRestarts`). A new leader now logs the silence that it has measured.
- **fanotify hid a stale size.** Without it, an io_uring read on a mount that was paused beyond its lease returned a false end of file for root too (`test_io_uring_read_is_current_while_its_thread_is_in_read`).
  An [earlier prototype](../bugs/stale-mapping-on-reader.md) kept `/dev/fuse` open in a second process, which hung callers after a kill, and the resumed mount lowered the size to the old one. The watchdog now borrows the
  descriptor with `pidfd_getfd` for the notification alone, and tells the mount which sizes it has raised. If both are paused, root now gets the old size, as other users always did.
- **fanotify also identified the parts of a split read.** For `readv`, the call's own offset now does: the kernel advances a descriptor's position only at the end of the call. That needs no root. An asynchronous read
  shows no arguments, so its remainder delays the acknowledgement of a change as a cached page does.
- **`ELOOP`.** It had been seen once in 1.25 million opens. Two directories that swap their nesting, beside six threads that look both up, gave it within 3 s in every run, also on 0.3.0. A first fix checked only
  the names that the tree resolved, and the test still failed in 4 of 4 runs. The fix that passes also checks the names that a running update has planned, and waits for answered lookups before an inversion.
- **Removed parents that the reader never saw.** An `--async` writer deletes a directory at once if it was created and removed within one batch. `..` of a directory that had been moved into it then led to the root.
  The reader now also takes a last parent from the statuses of deleted inodes.

An [earlier attempt](../bugs/stale-mapping-on-reader.md) at `getcwd` was undone for its cost. It is back, because it fixes a wrong answer, and a session polls anyway.

## Cost

Seconds for 1,000 calls in three alternating runs, on one shared machine with a load above its 32 CPUs, so only the last row is a clear difference.

| Calls | 0.3.0 | Sessions |
|---|---|---|
| The reader opens and reads a file of 8 KiB | 0.76, 0.48, 1.00 | 0.23, 0.55, 0.57 |
| The reader opens a directory for the first time | 0.28, 0.11, 0.23 | 0.11, 0.23, 0.48 |
| The writer removes a directory that the reader has used | 0.36, 0.14, 0.34 | 0.73, 1.05, 0.98 |

A first version checked every cached name of a parent after each move. 12,000 moves out of one directory, each of which now waits for the reader, then took over 120 s on an overloaded machine.
The tree now keeps the last 8 removed subdirectories of each directory, and the same run takes 15 s, as on 0.3.0.

## Found afterwards

| Found by | Fault | Change |
|---|---|---|
| Seed 7203656 | At the switch to level 3, a lagging reader ended its old registration while its session had no lease, and kept stale pages | It ends the registration only after a poll that renews the lease |
| Seed 7102645 | Each restart dropped a waiting list of holds, so the writer's call timed out although the group served | A new leader answers that query at once for 150 ms |
| The history checker | A reader's `sendfile` succeeded just after the loss of the majority, and twice missed a write that was not yet acknowledged | fanotify had confirmed each such call for root. The documents promise acknowledged changes, so the checker now requires exactly that, and allows the call during the lease |

In one of those two histories, the `sendfile` followed a `pread` on the same mount that had seen a later write, beside a writer whose calls were killed. The mount should order those two. That case is **not explained**:
`test_sendfile_is_not_older_than_a_completed_read` does not reproduce it. `test_expiry_drops_the_pages_behind_a_waiting_fault` got `EFAULT` once on emulated Linux 6.1 on an overloaded host, which was [a long outage](../bugs/slow-cpu-prolongs-outage.md).

## For leases

A record has free flags for a reader that answers from its own tree. Its start, its suspension and the wait of a new leader are already what a lease needs. What is missing is that the leader itself holds back verdicts and
reads, and that an answer names the changed inodes.
