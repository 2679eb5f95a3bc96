# Read leases, and one confirmation for each call

**Partly superseded**, from "Readers without a lease" on, by [the round trips of a reader](reader-round-trips.md).

**Problem.** Reading 2,500 files of a live volume took 61 s at a round trip of 1.5 ms, and as long again the second time. Each of 18 requests for a file was confirmed.
Since fanotify went, a reader's `sendfile` could also return a page that was older than another reader's `read`. [The design](../../docs/design/read-leases.md) has the protocol.

## Where a write waits

| Option | Result |
|---|---|
| An invalidated index beside the commit index | Verdicts, retried verdicts, leader, follower and witness reads would each need a check, and followers would need the index. The notice would follow the commit, which adds a round trip. Not built |
| The writer waits, as for sessions | Other readers see the write meanwhile. That was the cause of the old `sendfile`. Not built |
| **The leader holds back the commit index** | One `min()`. No read path changes, so clients of 0.3.0 wait too, and the notice travels beside the replication |

The cost is that later entries wait behind such a write. A paused reader with cached pages of an overwritten file now also delays a concurrent rename, once, by 1.76 s in the test. The prefix rule needs that: a reader that sees the rename must see the overwrite.
At first a new leader waited on every stream for each holder. That delayed a `mkdir` after a failover for any dead reader with a mapping, so the record now has an interval of streams.

## What a notice names

The leader sees only streams, and a rename is bytes in the journal. The writer could list the inodes, but one of 0.3.0 does not. The leader could decode the journal, but it is a page store. So the notice carries the frames, and the holder decodes them.
It follows both journal streams: tracking the live one fails under a pipelined writer, because the tree never catches up with a pending switch.

The lease has its own poll. A session's poll waits for the leader's first commit and for registrations, and a notice may wait for neither. NBD and the library also have no session.

The second read comes from the mount's memory, not from kept kernel pages. With attribute timeouts of zero a cached `read` sends `FUSE_GETATTR`, so both need one request, and direct reads stay atomic.

## Wrong guesses

- The model's first two violations were its own: its deposed leader knew less than its log, and then more than its record.
- A page read waited for the lease, whose return waited for a drop of pages, which waited for that read. It gave `EIO` after a pause. A read for which a drop waits is now answered at once.
- The deletion of an orphan is a write to its stream, so its notice dropped the pages of a running program. Orphans are now skipped.
- Sizes cannot join the lease. A raised size would reach a concurrent `lseek`, and the true one is not committed yet. So the size that `sendfile` uses still follows only acknowledged changes.

## Readers without a lease

P3 needs one confirmation for each system call, and `cksum` makes four for a file: `open`, `fstat` and two `read`. No request shows its call, and an `open` with `O_PATH` followed by `fstat` sends the requests of one `stat`.
So the mount compares the thread's registers and path, and predicts the walk. On loopback that inspection costs more than it saves: 3.5 against 2.0 s in the quieter of two noisy pairs of runs. It is used while a confirmation takes over 150 µs.

## Figures

From `bench/jobs.py` on eight reserved CPUs of a busy VM, with the leader on the job's host. Each is one run unless it says otherwise.

| Work | Seconds |
|---|---|
| 2,500 files at an emulated 1.5 ms with a lease: first and second read | 0.90 and 0.74; sealed 0.25 and 0.05 |
| The same beside a writer in the root directory: with `--async`; with `--lease-reads` | 1.03 and 0.73; 1.09 and 0.77 |
| 500 files without a lease, three alternating runs | 4.79 to 4.86; 0.3.0 takes 10.59 to 10.73. All 2,500 files took 24.4 |
| 2,000 appends beside two readers on loopback, with the mount | 1.05; with leases 1.09; 0.3.0 takes 4.45 |

Two targets are missed, and neither has been profiled. Without a lease the gain is 2.2 times instead of 3. A file costs about five and a half round trips, where its four calls need four.
An append takes 0.5 ms instead of 0.3 ms. After its commit, each reader fetches the journal, has a probe thread apply the size, and reports. A `FUSE_NOTIFY_STORE` could raise the size without a probe, but it locks a page for which a read may wait.
The cost of 256 leased readers is not measured: the one attempt gave no result within its time limit.

## The prediction of path walks is withdrawn

It deadlocked readers in the history tests. The mount read the caller's path with `process_vm_readv` on its event loop, which needs the lock of the caller's address space. Another thread of that caller held
the lock in `mmap`, and waited for a locked page whose read this mount had yet to answer. Nothing could kill those processes until the connection was aborted. Commit `ebf6ccd7` has the code.
The figures above for a reader without a lease, and beside a busy writer, include that prediction, and were not measured again. A new attempt must read the path on another thread, or not at all.
