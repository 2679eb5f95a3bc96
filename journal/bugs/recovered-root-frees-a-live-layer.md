# A recovered root freed a live layer, and two recoveries made two roots

**Found by** an independent, model-run test of the docs' promises.

**Symptom.** Deleting a parent after `cluster recover-root`, while its clone's nodes were silent, destroyed the clone's files. Recoveries on both
sides of a partition both succeeded, and one name had two contents.

**Cause.** A requested deletion counted as proof that no unknown clone exists, and a seal that no replica had reported yet as no seal. A recovery
needed only three nodes.

**Fix.** An inherited files volume that no leader has reported as unsealed stays as a layer until every node of the previous epoch has reported
or is gone. A recovery needs more answering than silent anchors among the root voters and the sample of 16 nodes that every node stores. That
set is a quorum system without a survey of the whole fleet. The sample now keeps dead nodes, and new anchors get the current one.
`--force` and `node remove --unknown` are the overrides for a real disaster.

**What remains.** The `ramvol` of 0.2.0 has no such check. Two sides could both pass it if their samples differ by nodes that joined or were removed
during the partition.

**Tests.** `RecoveredRoot.FreesAParentOnlyOnceEveryNodeHasReported`, `RecoveredRoot.NeedsAMajorityOfTheNodes`,
`RecoveredRoot.TakesTheOperatorsWordForNodesThatAreGone`, `test_recovery_by_a_minority_needs_force`.
