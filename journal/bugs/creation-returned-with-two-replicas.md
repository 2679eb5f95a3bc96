# A volume that was created with two replicas did not survive one lost anchor

**Found by** an independent tester, and by the simulator's seed 803531. No release had the bug.

**Symptom.** A busy root answered a creation while the third node hung. After one anchor's loss, the volume was unavailable for as long as the root was, and `lost` after `recover-root`.
In the simulator, the third node refused its late creation for lack of space, with the same result.

**Cause.** A creation returned with two replicas if the third node was slow or the root was busy. That voter then existed only as a command of one root, so P1 and P4 depended on the root.

**Rejected.** The leader could create a missing initial member itself. But only the root's watermark keeps a deleted replica from being created again with an empty log and the same vote, and the node can still lack space.

**Fix.** A creation waits for all three replicas again. The shortcut had been added because a busy root suspected nodes that had just reported. Such a root now only avoids a late node at first, and suspects it 2 s later.

**Cost.** A creation waits for the slowest of three nodes. Under a busy root, one that has chosen a hung node takes 2.5 s instead of 0.5 s. In a cluster of three nodes, a slow one delays every creation. This was not measured at full size.

**Tests.** `BusyCreation.*` and `SlowNodeOfThree.HasItsReplicaWhenACreationReturns`. The two tests that required the shortcut are gone, except for the part about writes and deletions.
