# A cache key outlived its ttl by the length of a rollback

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A key with a ttl of 10 s was published 70 s after a rollback to 0.2.0. It still existed 45 s after the next upgrade.

**Cause.** The root's ttl clock counts at most 10 s of a rollback, and 0.2.0 records uses by the group's time. They were in that clock's future.

**Fix.** A new root leader restarts the ttl of such a key.

**Test.** `test_key_from_a_rollback_to_0_2_0_ends_one_ttl_after_the_next_upgrade`.
