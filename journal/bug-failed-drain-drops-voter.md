# A drain whose new replica failed dropped the live voter

**Found by.** The project's simulator.

**Symptom.** A volume was left with two voters, so one stopped daemon made it unavailable. The loss of one anchor would have lost it.

**Cause.** The only node that could take the drained replica failed to create it. The root took that for a corrupt voter, which it drops
before a replacement on the same node. That plan also omitted the drained voter.

**Fix.** The root makes no such plan for a failed successor while a live voter waits for it. The first version also refused it for a corrupt voter, which an
independent, model-run test of the fix found.

**Open.** That test also found an older case: if another voter's anchor stays down during the drain and no spare node exists, the current learner is not promoted.
Not tried: taking the draining voter back when a plan lacks space. That would also resume a drain whose successor is corrupt.

**Tests.** `DrainedVoter.*`, and `test_voter_that_fails_during_a_drain_is_replaced`, whose case `anchor_loss` is expected to fail.
