# `volume update` succeeded while a possible leader had the old values

**Found by** a model-run design review, and independent, model-run tests of the core and the operator's tools.

**Symptom.** `--ttl 0s` exited with 0, and a paused follower or a removed anchor later led the group and deleted the volume by an old ttl.
After `--size`, a replica that had missed the update refused valid requests. An equal `--ttl` did not postpone a lost volume's deletion, and
`--ttl 0s` was not even stored while the volume was unavailable. After a root failover, a sealed volume could grow.

**Cause.** The root compared the replicas' latest reports with its record. After 0 s, 3 s and 0 s, a paused node's old report matched, while
the command for 3 s was in its socket. A removed node counted as stopped, and a size needed only a majority.

**Fix.** The root asks each node for a report after it has stored the update, and counts only reports that follow that request
(`controller/membership/volume_refresh.h`). A member on a removed node blocks the confirmation until it is replaced, unless the volume is lost. Growth
first needs a current leader's report on the seal. Any `--ttl` restarts the time of a lost volume.

**Cost.** `--size`, like `--ttl`, gives `unknown_outcome` while a replica's node is silent. The update stays stored and spreads.

**Tests.** `RootEvidence.*`, `RemovedMember.BlocksTheConfirmationOfAnUpdateUntilItIsReplaced`, `UnreportedSeal.RefusesGrowth`,
`VolumeUpdates.ConfirmATtlOnlyOnceEveryReplicaHasIt`, `test_ttl_of_an_unavailable_volume_is_removed`.
