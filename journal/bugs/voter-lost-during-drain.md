# A voter that was lost during a drain was not replaced

**Found by.** An independent, model-run test of an earlier fix. The case with three nodes was found by reading.

**Symptom.** On four nodes, one was drained, and another voter's anchor was lost during the copy. The new replica became current but stayed a learner, so the
next loss made the volume `lost`. A drain whose only successor was corrupt never resumed. On three nodes, a blocked drain prevented the replacement of a corrupt replica.

**Cause.** A leader [removes no live voter](voter-swap.md) while a member of the target is dead. The root made no other plan, because it never returned a voter on a draining node to the target.

**Fix.** If no other node has space, such a voter replaces the failed member of the target, and the drain starts again when there is space. The replacement of a corrupt replica
on its own node keeps the draining voters.

**Tests.** `test_voter_that_fails_during_a_drain_is_replaced`, and the three `RootRebuild.*Drain*`.
