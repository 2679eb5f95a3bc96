# The ttl deleted a lost clone whose layer was on silent nodes

**Found by** an independent tester, as a lead from reading the code.

**Symptom.** After `recover-root`, a clone loses two replicas while the nodes of its layer are silent. The end of its ttl deleted its last replica, although a salvage would have worked once those nodes returned.

**Cause.** `is_worth_salvaging` took a layer without a record for one without a replica.

**Fix.** Such a layer counts as present until the root has every inventory. The clone is renamed and kept, like any other lost volume.

**Test.** `RecoveredRoot.KeepsALostCloneWhoseLayerIsOnSilentNodes`.
