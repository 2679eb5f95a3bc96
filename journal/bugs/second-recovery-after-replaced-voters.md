# Two recoveries could both succeed after root voters were replaced

**Found by** the project's own list of the lease's assumptions.

**Symptom.** On 11 nodes, a recovery fenced two root voters and four other nodes. The two voters then got new anchors on the other side of the partition, where a second recovery succeeded with five answers against four silent nodes.

**Cause.** Replaced root voters count for neither side. Two majorities that shared only voters could therefore lose every common node.

**What failed.** Counting replaced voters against a recovery made nine scenarios need `--force`, which checks nothing.

**Fix.** A recovery also needs most of the grantors that are not root voters. Two such majorities share a node whose replacement does count. A tie is allowed if two voters answer and at most one is silent,
because the other side then has at most one voter that answers. That keeps the recovery of 7 nodes with three new voters and one silent node.

**Cost.** None while at most two voters answer and none was replaced, because a majority of all grantors then includes most of the others. Otherwise some recoveries beside silent nodes now need `--force`.

**Tests.** `RecoveryBehindPartition.*`. The first recovery of the earlier test had three voters and only half of the other nodes. It is now refused itself, which is a test of its own, and the two earlier cases use two voters and four other nodes.
