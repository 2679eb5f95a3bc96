# `lost` can be false after the root and a volume have left the same three nodes (open)

**Found by** the project's own journal ([simulator](../design/simulator.md#lost-without-a-root)).

**Symptom.** A cluster starts on nodes A, B and C. While C is cut off, three nodes join, and both groups move to them. A and B get new anchors. A client
that reaches only A, B and C gets `lost` for a healthy volume. Nothing is deleted, and the answer is correct again once one of the three reaches the cluster.

**Why no fix is possible.** Take a second history, in which no node joins and A and B simply get new anchors. C's memory, the new anchors' memories, and so
every message that the client can receive, are the same in both. In the second, the volume has lost its majority, which must be reported explicitly. Any
answer is wrong in one of them. `no_quorum` would hide every real loss in a cluster of three nodes, where the root is always lost with the volume.

**What has narrowed it.** The root now also invites the addresses of removed nodes, so a new anchor there learns of it unless the network prevents that.

**Test.** `FalseLoss.DISABLED_IsNotReportedAfterBothGroupsHaveLeftTheFirstNodes`, which is expected to fail.

**Checked again.** The first history could only be excluded by keeping both groups on A and B until C has heard of the new nodes. One dead node of the first three would then block every later rebuild, until an operator removed it.
