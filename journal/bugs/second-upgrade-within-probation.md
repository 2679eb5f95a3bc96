# The root started a second upgrade before the first could be rolled back

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After two upgrades in a row to a binary that crashes after 6 s, every node crashed in a loop.

**Cause.** An anchor took the untried binary as its fallback. Running anchors are not replaced by an upgrade, so fixing the anchor does not suffice.

**Fix.** The root restarts a node only 13 s after that node has registered with its previous upgrade, unless that was rolled back.

**Cost.** A second upgrade, also one back to the old binary, waits up to 13 s. The anchor does not count a pause of its daemon, and the root does, so a
pause of over 3 s in that period can still expose an anchor of 0.2.0 or earlier.

**Test.** `RootOperations.ASecondUpgradeWaitsUntilTheFirstCannotBeRolledBack`.
