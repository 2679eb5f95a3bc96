# A recovered root gave a healthy volume's name to an empty one

**Superseded** in its limit: a refused connection now frees names only if it is that of an old voter. See [the lease on names](../design/root-lease.md).

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Jobs that waited during `cluster recover-root` saw an empty directory and exited with 0.

**Cause.** The new root answered by name before the nodes had sent their inventories.

**Fix.** `controller/recovery/recovery_tracker.h` counts the nodes of the previous epoch that have yet to report. It knows them from the groups'
configurations, the previous root's voters and records, and the node count that each node remembers. Requests for volumes and caches wait, and
then fail with `no_quorum`, until each such node has reported, refuses connections or is gone, or for 20 s. After that, the previous root's
[records](recovered-root-forgets.md) keep the names of volumes whose nodes stay silent. Deleting an unreported id gives `no_quorum`.

Without those records no running process knows such a name, and an outdated voter lacks the latest ones. So an unknown name gives `no_quorum`, in a lookup and
in a creation, while any node is silent. With the records, the previous voters and one other node may be: a live volume needs two. Cache clones have random names, and are exempt.
`node remove` is final, so a rack that will return needs another override: `cluster recover-root --release-names`.

**Cost.** With silent nodes, names are served 20 s later, and creations wait for the operator. The command's wait for a leader was 17 s by mistake, and is now 8.5 s.

**Limit.** A node that refuses connections counts as one without an anchor, although a firewall can do the same.

**Tests.** `RecoveredRoot.GivesNoNameAwayBeforeTheInventories`, `InheritedRecords.KeepTheNameOfAVolumeWhoseNodesStaySilent` and `.FreeNoNameThatWasTakenAfterTheirLastChange`,
`test_recovery_without_voters_keeps_the_names_of_silent_nodes`.
