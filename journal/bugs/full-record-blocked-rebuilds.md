# Rebuilds stopped at 48 recorded replicas

**Found by** an independent tester's reading of the code, and reproduced in the simulator.

**Symptom.** A volume stayed `degraded` with "a rebuild is queued" for good, although nodes had space. The root group itself was affected in the same way.

**Cause.** A volume's record keeps a replaced replica until its node confirms the deletion or is removed. A fleet whose dead machines are never removed fills the record, which must fit into a page, and the planner then waited without a report.

| Option | Result |
|---|---|
| Report the blockage, and ask for `node remove` | The volume still loses its replicas one by one unless somebody reads that |
| **Forget the oldest removed replica on a dead node** | Chosen. If that node returns, its report adds the replica again, and the root deletes it |

The limit is now 32, which also leaves room for the longest lineage of a cache's clone.

**Cost.** If such a node returns only after the volume's record is erased, it keeps that replica until its anchor restarts.

**Test.** `VolumeRecord.IsRebuiltAlsoAfterManyNodesHaveDiedWithoutTheirRemoval`.
