# Publishing outputs, and caches that block no job

## The problem

`run --volume NAME --seal` gave an artifact its name before it was complete. A consumer could mount a partial one, a retry had to wait 10 s for the lapse and then found the failed attempt's files,
and the writer paid for live readers that it never had. [docs/design/private-volumes.md](../../docs/design/private-volumes.md) has the protocol. This entry has the choices. They were made by argument, not by measurement.

## Where privacy is stored

| Option | Why not |
|---|---|
| A flag in the grant | A reader could attach between the creation and the grant |
| A flag that the publication clears | Replicas learn parameters at different log indexes, so a lagging one would decide an old grant differently |
| **A parameter that is fixed at the creation** | Chosen. The seal, which is in the log, ends its effect |

The 24 bytes of the parameters were full, so the privacy took the upper byte of `is_deleted`. A client of 0.3.0 reads both bytes, and its `volume update --ttl` would then skip the reader that keeps the volume alive.
So the route of a published output has no privacy.

## What a recovered root learns

The first plan sent each replica a new label with the name, as for cache keys. The label and the parameters are two transactions, so a crash between them left a replica that counted as informed and had no name.
With the requested name in the label from the creation on, one update of the parameters is the whole publication. No publication id has to reach the replicas either:
an output is published only if the name's volume is older than the output, so the ids already order the volumes of one name.

## The generation of a name

Comparing the output's id with the sequence at which the name's volume got it looked sufficient. It is not: after `recover-root --release-names`, an old volume can report late, and a job without `replace` would have deleted it.
The record now has the id of the volume to replace. The end of a ttl does not count as a deletion, because a nightly job would otherwise lose an output that cannot be recomputed whenever its predecessor expires during the run.
It still fails a job that started before the expired volume got the name, which is all that the rule is for.

A job creates its output before it waits for inputs or directories. Otherwise an attempt that had waited for minutes would take its own retry for the volume to replace.

## The ttl

The group counts a ttl from the end of the last attachment, which is the seal. A publication that was delayed beyond a short ttl would have expired at once. A reader renewal at the publication would live only in the leader's memory until it is appended.
Each replica instead restarts its stored local ttl in the transaction that takes the new parameters, and a retirement already needs a majority of those.

## Nested mounts

One thread serves all mounts of a job, and mounting walks the path: in libfuse's `stat`, in `open_tree`, in the check of the topmost mount and in `fusermount3`. Each would wait for that same thread.

| Option | Why not |
|---|---|
| A nested `ramvol run` for each level | The inner one publishes before the outer one has saved its changes |
| A loop and a thread for each level | Completion and the last steps would span threads, and a thread that waits for its own process's mount survives SIGKILL |
| **Mount elsewhere, and bind it from a helper thread with its own descriptor table** | Chosen. It needs root |

## A cache that the cluster cannot provide

Leaving the directory unmounted would show the files of an earlier job and leave new ones on the disk, and a tmpfs needs root. The job gets the usual mount on a volume in the process's memory instead, so its size, owner, guards and end are those of a clone.

## A full cache

Superseded by [a mark on the version](cache-merges.md#a-full-cache).

A threshold on the version's usage would make a tool with a limit near the size start cold in every other job. The evidence is `ENOSPC` in a job that then publishes nothing, so one job still fails.
A job that has restored a full fallback key cannot delete it, and fails until a job of that key has.

The first version deleted the key unconditionally, and so also a smaller version that another job had published meanwhile. The root now compares the version's publication with the clone's id in the entry that deletes it.
A lookup before the deletion would have left a race. One refused `fallocate` in an almost empty cache still deletes the key.

## Steps

An independent test found three ways in which `unmount --publish` published an incomplete tree with exit code 0 or after its cancellation. Each was a check that only `run` made.

| Case | Now |
|---|---|
| Another mount inside or over the directory took its writes | The mount table is watched as for a job. No step descends from the mount's process, so on FUSE any process may remove an inner mount |
| A background writer got `ENOSPC` while the request waited for it | The first request counts as the command's exit. With the latest one, a retry after `busy` would publish the truncated file |
| A cancellation killed the writer and `ramvol unmount`, and the wait then ended | The requester must still be connected after the wait |

## Tests

Eight rules were broken on purpose, seven of them in one build, and each failed its scenario in `output_test.cc`. Three are kept as planted bugs: `replace_output_of_retry`, `grant_private_volume_twice` and `retire_sealed_output`.
The missing restart of the ttl survived at first, because its scenario also crashed every daemon, which postponed the expiry. Without that crash the scenario fails.
