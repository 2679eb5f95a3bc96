# Feature levels, and a job that seals or deletes its volume

## Problem

`volume seal` after `ramvol run` leaves a gap in which another writer can attach, and a deletion by name can hit a retry's volume.
Both must be one log entry under the job's own attachment. A replica of the first release would refuse such an entry or apply it differently, so
no cluster may use it while any daemon could still be, or be rolled back to, that release.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What stops an old daemon | The segment's `layout_version` becomes 2, with the same layout. The old daemon already refuses that, and the old anchor then runs the previous binary | A new field, which the old daemon would ignore |
| When a node may mark | After 13 s of this daemon, counted in steps of 250 ms so that a pause does not count. At once if no older daemon ever ran on the segment, which a second start counter shows | Asking the anchor: released anchors are never upgraded. Always waiting: a new cluster would take 13 s to start |
| Where the progress of `--finalize` is kept | Nowhere. Each request marks what it can, and raises the level only if every known node is marked at that moment. From then on an unmarked node is refused | A stored target level, which an old root leader would drop |
| Dead nodes | Block the finalization until they are removed | Skipping them: a node that returns applies entries before it asks the root |
| Who checks the level | The client, with one request before it creates anything. Both entries need the cluster secret, whose holders are trusted | A field in the route: an old root would already have created the volume |

The level is also part of each node's stored view, so `cluster recover-root` keeps it.

## `--rm`

The entry only retires the volume. The root would delete it after the next report, up to 0.2 s later, so a script could still list it;
the run therefore also deletes it by id. A volume counts as created by this run if the root's record has the run's request key, and its
`writer_term` is 1. Without the second condition, a job that attached first and finished would lose its volume to the creator.

## `ramvol unmount`

| Channel to the mount's process | Result |
|---|---|
| An `ioctl` on the directory | A failed mount cannot be opened, and that is the case whose error matters |
| An extended attribute | Works on a failed mount, but a handler for `getxattr` makes the kernel ask for `security.capability` on writes |
| SIGTERM | Only the parent learns the exit code |
| **An abstract socket**, named by the device number and a random suffix | Both sides check the peer's uid. It does not cross network namespaces |

The device number alone is not enough. Once, in parallel tests, `unmount` returned the result of an earlier mount that had been unmounted and was still
releasing its volume. The command now asks every listener with that number, and only the one whose FUSE connection is alive answers.
