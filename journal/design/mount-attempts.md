# Built attempts at the open faults of mounts

Earlier entries rejected most of these fixes [for the writer](writer-open-issues.md) and [for readers](../bugs/open-faults-of-readers.md) by reading. Each was now built. Nearly all of them pass the test of their fault, and all cause a worse one.
Those for [`syncfs`](../bugs/syncfs-skipped-stores-in-the-default-mode.md) and for [a killed writer](../bugs/killed-writer-never-exited.md#without-the-watchdog) were later kept despite their costs.

The commit "Try seven fixes of open faults of mounts" has those of the first two sections. The figures are from Linux 7.3.0, with five nodes on loopback, on a machine with a load of 50 to 60 on 32 CPUs. Each is one run unless it says otherwise.

## Wrong answers

| Fault | Attempt | Its own test | What it broke |
|---|---|---|---|
| An unaligned write is two changes, beyond the last page or after an eviction | If /proc shows a longer call, answer the first request at once, and commit it with the second | Both pass | **It loses acknowledged bytes.** In an outage, a `pwrite` of 9,000 bytes returned 3,996 in place of `EIO`, and nothing was stored. With an unreadable second page of the buffer it returned 3,996, and a reader saw a size of 0 in place of 4,096 |
| `sendfile` uses an older size than a `read` elsewhere | Lease each open file, and raise its size before a write to it commits | Passes | A raise must follow the last `lseek` by 200 ms. Beside a reader that calls `lseek(SEEK_END)`, the writer made 26 appends in 5 s in place of 9,595. Beside a paused reader, a write to an unrelated file took 1.69 s in place of 4 ms, and publishing by `rename` 1.75 s |
| A split read of an untraceable caller mixes two writes | Keep a remainder, as for an asynchronous read | Passes | Any read of 256 bytes can be the first part, so each fetches 1 MiB. Such a caller made 1,990 reads of 4 KiB in 3 s in place of 70,996, and a writer beside it 1,077 writes in 2 s in place of 4,452 |
| `getcwd` in a removed directory gives a private name | Do not visit a removed directory | Passes | `..` led to an earlier parent in three tests, and a cached name kept the space of an unlinked file, which gave the writer `ENOSPC` |
| `..` of a removed directory is an earlier parent | `ESTALE` if its last parent is unknown | Fails | `fstat` of that directory gave `ESTALE`. It sends the same request as `..`, and the volume no longer has the right answer |
| An extension raises inotify events | Do not inspect the last page, and keep the pages | Passes | Stores beyond the old end became visible in five test cases, and a killed write in one |
| | Do not inspect it, and drop the pages | Passes | Every extension lost a concurrent direct read: 0 of 9,216 bytes remained |

The first row holds for every way to join the requests. The kernel sends the second only after a successful reply to the first, and `fuse_perform_write` returns the bytes of that reply whatever happens next.

A remainder only for requests of about 1 MiB would cost little. But the next request can then be a new `read`, which would get older bytes than a `read` on another mount. That trades a documented limit for a broken promise, and was not built.

### What ext4 does

ext4 shows both torn writes too, and [the docs](../../docs/files.md#atomic-writes-and-reads) promise neither.

| Load on local ext4, for 5 s | Calls that saw a part of a write |
|---|---|
| Three processes overwrite records of 7,001 bytes and evict the file, and one reads it | 784 of 4,714 |
| One process writes records that begin beyond the last page, and one calls `fstat` | 1,016,019 of 2,748,812 |

It also gives [`ENOENT` for a replaced path](../bugs/replaced-directory-gave-enoent.md#ext4-does-the-same).

### `sendfile` on a reader that was killed with its watchdog

No fix exists. `filemap_splice_read` returns 0 at the kernel's size without calling the file system, and no process is left to raise that size. A size that is always raised would be the result of `lseek`, and the first short read lowers it.
The fanotify group of 0.3.0 did not help either, because the kernel allows every call once the group is closed. After such a kill and an append, `sendfile` at the old end returned no bytes on both 0.3.0 and this version.

## A loss: `syncfs` skips mapped stores in the default mode

The attempt mounts every writer that is not private as `fuseblk`. A process stored into 4,096 pages and called `syncfs`, and the mount was then paused. Three alternating runs:

| | `fuse` | `fuseblk` |
|---|---|---|
| Rounds with an unsaved store, of 10 | 10, 10, 10 | 0, 0, 0 |
| Median of 15 empty jobs, in ms | 61, 66, 67 | 68, 79, 64 |
| `syncfs` waits for a paused mount | No | Yes |

So it works, for root with a loop device on Linux 6.18 or later. It was not kept, because the `sync` of any process sends the same request. One stopped job would then block every `sync` on its machine, in the default mode.
Such a `sync` would also [break write leases, and could lose a direct read](../bugs/syncfs-skipped-stores.md), in jobs that never call it. The default mode defers nothing else, and `msync`, `fsync` and `close` all save the stores. `--write-back` selects that type.

## A killed writer that never exits, and readahead that fills a memory limit

| Build | Hangs in 24 runs of the case `with_watchdog` |
|---|---|
| Unchanged | 23 |
| The notifying threads hold only a clone of `/dev/fuse` | 18 |
| That, and no `FUSE_ASYNC_READ` | 0 |

The clone lets the kernel end the reads that the mount has received. A readahead that is still queued keeps its page locked. Without `FUSE_ASYNC_READ` it belongs to its caller, whose death withdraws it, and no caller can lock more than one request's pages.

The last build was not kept, because it slows every job that reads. Seconds for a file of 512 MiB on a new `--async` mount, in three alternating runs:

| | With the clone | Also without `FUSE_ASYNC_READ` |
|---|---|---|
| `read` | 0.76, 0.77, 0.95 | 0.68, 0.80, 0.71 |
| One load from each mapped page | 0.60, 0.75, 0.73 | 0.70, 0.67, 0.83 |
| `sha1sum` | 1.69, 1.76, 2.50 | 2.17, 3.19, 2.80 |
| `POSIX_FADV_WILLNEED` for 512 scattered ranges, then their reads | 0.13, 0.16, 0.14 | 0.14, 0.22, 0.16 |

A caller no longer computes while its next pages arrive, and on a real network each of those 512 ranges would take its own round trip. The hang was seen in 1 of 940 kills under a load made for it, and loses nothing.
A thread with its own copy of the device also [kept a crashed mount alive](../bugs/crashed-mount-never-exits.md) once.

## Calls that take over 10 s

The commit "Try one deadline for each call, and an earlier error for a slow reader" has these two attempts, with the tests that show what they broke. Each result is one run.

| Fault | Attempt | Its own test | What it broke |
|---|---|---|---|
| A call waits for two outages in a row | After a query has waited for 1 s, remember its start and its thread's registers. Fail a later query of that thread 9.5 s after that start, if /proc shows the same registers | Passes | A loop of `fstat` calls has the same registers each time. After an outage of 3 s, and 6 s of successful calls, one got `EIO` after waiting for 0.49 s. Without the attempt that loop has no error |
| A reader that checkpoints overtake on a slow link gets its `EIO` late | Count a load for up to 10 s for each MB of its checkpoint, in place of 2 s | Passes | With a checkpoint of 1 MiB, one outage of 6 s failed the call again, which is [a fixed bug](../bugs/outage-counted-as-reloads.md) |

The first attempt fails a call that a failover may only delay, because neither FUSE nor /proc shows where a call such as `stat` ends.
It covers no change either. A change that fails with `EIO` ends its mount, so one deadline would fail a whole job in an outage that it survives today. The history test therefore still excuses such late calls.

Nothing was built for these three:

| Fault | Why |
|---|---|
| Before Linux 7.3, `ENOSPC` in a cached hole fails the mount if no probe can map the file | The mount must know whether the write has locked its last page. A notification shows that only by blocking, which a preempted holder of the lock causes too. If the file were only marked as incomplete, its mappings would keep the refused bytes. Both trade a failure for a wrong answer |
| A reader's own reads delay its lease on a slow link | The journal would need a connection of its own, and the losses of a full link [would still delay a report](../bugs/report-behind-large-reads.md) |
| A killed caller of another PID namespace stays for 8 s | Its requests have no thread id, and `FUSE_INTERRUPT` does not name the signal. An error for every interrupt would give `EINTR` to programs that only handle a signal |
