# `recover-root` undid a finalization

**Found by** an independent tester.

**Symptom.** If the root was lost within 0.2 s of `cluster upgrade --finalize`, the recovered cluster had feature level 3 again.

**Cause.** A recovery takes the level from the nodes' views, and a node got the new view only with the answer to its next report.

**Fix.** The leader sends the view to the grantors, and answers after a [round of grants](uncounted-pause-of-the-old-root.md) that follows it on their sessions. So a finalization now needs the root's lease.

**Test.** `RecoveryOfAnUpgradedCluster.KeepsAFinalizationThatHasJustSucceeded`.
