# Serving only 0.4.0 and later

Several known issues existed only for clients of 0.3.0, or before a finalization to feature level 3: the overload of a root without gateways, a late
retry that created a deleted volume again, and the weaker guarantees of readers without a session. No fix was possible without changing those programs.
So this release refuses them, and the code that served only them is gone. What they stored still opens.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How does a starting daemon know its cluster's level? | The segment's mark, or the view in the node's record | The view. An interrupted finalization marks segments in a cluster of level 2, where the new daemon would neither register nor crash, so no anchor would roll it back. The record is read through the undo log, since the previous daemon can be killed while it stores one |
| `--finalize` returns up to one heartbeat before the nodes know the level, so an upgrade that follows at once would be rolled back | A fixed wait, or an ordering | `cluster upgrade` first lists the nodes. A root of 0.4.0 asks each for a report, and answers that with the view, on the connection that later carries the upgrade |
| An empty node meets a cluster of level 2 | Join and wait, or store nothing | It stores nothing. Otherwise its next daemon would refuse its own segment |
| The reader protocol of 0.3.0 | Keep it, because mounts of 0.4.0 use it below level 3, or refuse it | Refuse it. A mount of 0.4.0 switches at the first response with the new level, even an error. Only its idle writer needs a success, and gets an empty list that it discards |
| The verdict of that refusal | `kInvalid` or `kBusy` | `kBusy`. Release 0.3.0 takes `kInvalid` for the answer of a daemon of 0.2.0, and would go on with stale mappings and free the files of readers |
| A lease of such a reader at the moment of the upgrade | Ignore it, or wait | A new leader delays changes for one lease if the stored digest names a reader. Otherwise a mapping could be stale for over a second |

A first guess was that the root could tell a client of 0.3.0 by the subject of its handshake. That works only for the cluster secret. `accepts_gateway` is in every request of 0.4.0.
On the data path, a client of 0.3.0 with a token sends the same frames as one of 0.4.0 with that token, so its reads and writes of pages cannot be refused.

## What remains of levels 1 and 2

The rules of apply, the forms of copy chunks and digests, the initialization of cells, and the decoding of tokens. A leader also still logs renewals until it has appended its level.
The simulator uses that to create the state of level 2, in runs without a root. Runs with a root start at level 3 or 4.

## Cost

A reader of 0.4.0 that is paused or cut off from before the finalization until after the upgrade can fail one call. A client needs 2 s to report a cluster below level 3.
