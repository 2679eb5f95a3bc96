# A drain whose new replica failed dropped the live voter

**Found by.** The project's simulator.

**Symptom.** A volume was left with two voters, so one stopped daemon made it unavailable. The loss of one anchor would have lost it.

**Cause.** The only node that could take the drained replica failed to create it. The root took that for a corrupt voter, which it drops
before a replacement on the same node. That plan also omitted the drained voter.

**Fix.** The root makes no such plan while a live voter waits for its successor.

**Test.** `DrainedVoter.*`.
