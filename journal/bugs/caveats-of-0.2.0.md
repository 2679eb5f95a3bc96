# What became of the caveats of release 0.2.0

The documentation of 0.2.0 promised less than the project's goals in these places. "Open" means a line in the README's
[known issues](../../docs/known-issues.md), and "limit" one in its [limits](../../README.md#limits).

| Caveat | Now |
|---|---|
| A deferring mode can lose a returned `write`; mapped stores are deferred in every mode | Unchanged: as on a local file system, `fsync` is the acknowledgement. The default mode defers no call |
| `sync`, `syncfs` and `umount` acknowledge nothing | [A bug](syncfs-and-umount-save-nothing.md); its entry says which cases are fixed |
| An unaligned `write` can be split | [Mostly fixed](torn-write-on-writer.md); the rest is open |
| A write above 1 MiB can apply in part | Limit. Such a write is not acknowledged, and gives `unknown_outcome` |
| The undo log, allocator tables and heap have no checksum | [Fixed](segment-checksums.md) for the segment. The heap is a limit |
| The loss of a voter and of the new replica during a swap loses the volume | [Narrowed](voter-swap.md) to one round trip, in which they are two of four anchors, and so no minority |
| Two replicas in one failure domain are `healthy` | Unchanged: the promise counts anchors. It needs fewer than three domains with space |
| A lost volume's ttl deletes the replica that a salvage needs | A salvage and `volume update --ttl 0s` [keep it](salvage.md). Otherwise the requested ttl applies, from the loss |
| `recover-root` loses keys, restores deleted volumes, frees layers, and can create two roots | [Fixed](recovered-root-forgets.md), except for what only lost nodes had stored |
| A write in flight gets `unknown_outcome` | Unchanged: no client can know more without a majority |
| A reader's mappings, sizes and `sendfile` lag; an isolated, paused or killed reader serves old pages | [Fixed](stale-mapping-on-reader.md) for running readers, and in part for others; the rest is open |
| Three modes trust the writer's clock | [Open](stopped-clock-reads-old-data.md). The kernel no longer keeps an answer |
| The writer can read part of a concurrent write; `getcwd` can be stale | Open |
| A caching client of a read-only NBD export goes stale | Unchanged: such a read never reaches the export, and NBD has no invalidation |
| A reader's open unlinked file can give `ESTALE` | [Mostly fixed](unlinked-inodes-deleted-early.md); the rest is open |
| Locks and inotify do not cross mounts | Limit |
| Without a majority, a writer's reads and deferred writes succeed until its deadline | Unchanged: no successor can have written, and those writes are not acknowledged |
| With the root lost, a lost volume gives `no_quorum` | Unchanged: the message says why, and `lost` [could be false](false-lost.md) |
| A failed publication of a cache is a warning | Unchanged: the job's results are intact, and `--result-file` has `published` |
| The monitor serves old answers for 9 s | Unchanged: that is within the 10 s for an error |
| Attachments lapse after a partition of about 5 s | [About 6 s](outage-ends-attachment.md), a limit. The term of 10 s bounds it |
| A saturated link or an overloaded root delays operations, and causes elections and lapses | Reduced ([link](sudden-cap.md), [root](job-starts-overload-the-root.md)). The delay is a limit, and the rest is open |
| The segment can be swapped out | Limit |
| The run on 100 machines had elections and expiries; the peak load and the rebuild of 225 GB were not shown at full size | Limit. That run was not repeated |
| A `write` into a hole of a full volume fails the mount; a hole punch gives `EINTR` | Fixed ([write](refused-write-failed-mount.md), [hole](hole-punch-failed-or-hung.md)), except for rare open cases before Linux 7.3 |
| A mount in a full cgroup can block or be killed | [Fixed with root](mount-outgrows-reserve.md), and otherwise open |
| `run` waits without bound for a descendant | [Fixed](descendants-outlive-supervisor.md) |
| Incomplete frames and rings are unbounded | [Fixed](token-pins-memory.md) for tokens. A client's own queue, and a segment's memory, stay as they were |
| Dead mounts remain; old layers remain after `recover-root` | Unchanged on purpose: the first keeps writes off the disk beneath, and the second keeps data in doubt |
| Token holders can pose as a node | [Fixed](token-holder-poses-as-node.md) |
| Tokens cannot be revoked, the secret cannot change, and the monitor has no authentication | Limit |
