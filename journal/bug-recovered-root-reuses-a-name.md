# A recovered root gave a healthy volume's name to an empty one

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Jobs that waited during `cluster recover-root` saw an empty directory and exited with 0.

**Cause.** The new root answered by name before the nodes had sent their inventories.

**Fix.** `controller/recovery_tracker.h` counts the nodes of the previous epoch that have yet to report. It knows them from the groups'
configurations, the previous root's voters and records, and the node count that each node remembers. Requests for volumes and caches wait, and
then fail with `no_quorum`, until each such node has reported, refuses connections or is gone, or for 20 s. After that, the previous root's
[records](bug-recovered-root-forgets.md) keep the names of volumes whose nodes stay silent. Deleting an unreported id gives `no_quorum`.

**Cost.** With silent nodes, names are served 20 s later. The command's wait for a leader was 17 s by mistake, and is now 8.5 s.

**What remains.** If no voter of the previous root survives, and all three nodes of a volume stay silent for 20 s, no running process knows its
name, which can then be taken. The older volume keeps its data as `NAME.<id>`. The alternative is to refuse every creation until each silent node is removed.

**Tests.** `RecoveredRoot.GivesNoNameAwayBeforeTheInventories`, `InheritedRecords.KeepTheNameOfAVolumeWhoseNodesStaySilent`.
