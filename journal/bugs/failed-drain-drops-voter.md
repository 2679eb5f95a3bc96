# A drain whose new replica failed dropped the live voter

**Found by.** The project's simulator.

**Symptom.** A volume was left with two voters, so one stopped daemon made it unavailable. The loss of one anchor would have lost it.

**Cause.** The only node that could take the drained replica failed to create it. The root took that for a corrupt voter, which it drops
before a replacement on the same node. That plan also omitted the drained voter.

**Fix.** The root makes no such plan for a failed successor while a live voter waits for it. The first version also refused it for a corrupt voter, which an
independent, model-run test of the fix found.

That test also found [an older case](voter-lost-during-drain.md).

**Tests.** `DrainedVoter.*`, and `test_voter_that_fails_during_a_drain_is_replaced`.
