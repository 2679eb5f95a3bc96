# An upgrade lost its rate and its missing nodes with the root leader

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An upgrade exited with 0 although a node had never returned from its restart. The restart after the root leader's own exceeded `--rate`.

**Cause.** The time of the next restart, and which nodes had been told to restart, were only in the leader's memory. Every upgrade restarts that leader.

**Fix.** Both are in the root's records, and a restart is sent only after they have committed. That costs one root entry for each restart.

**Tests.** `RootOperations.AnUpgradeKeepsItsRateAcrossTheRestartOfTheRootLeader`, `RootOperations.AnUpgradeFailsForAMissingNodeAcrossTheRestartOfTheRootLeader`.
