# A jump of one root voter's clock ended cache keys and lost volumes

**Found by** an independent, model-run test of the core, which showed it for volumes and read it in the root's code.

**Symptom.** A forward jump of 2 h deleted keys, and the remains of lost volumes, that had a ttl of 1 h.

**Cause.** Keys expired by the root group's time, which follows its fastest voter, and lost volumes by the leader's clock.

**Fix.** Both use `controller/state/ttl_clock.h`: the leader's clock, counted in steps of at most 0.5 s. A successor adds at most 10 s to the last stored reading.

**A regression.** An independent, model-run test of this fix found that a rollback to 0.2.0 ended keys early, by as much as this clock lagged the group's
time. A key's record again has the group's time, and that lag beside it (`test_rollback_to_0_2_0_keeps_the_last_use_of_a_key`).

**Cost.** While any key exists, the root stores a reading every 5 s. An outage of the root extends the keys' lives. A leader whose own clock runs fast still ends them early.

**Tests.** `RootOperations.AJumpOfOneVotersClockEndsNoKey`, `RootOperations.AJumpOfTheLeadersClockDeletesNoLostVolume`.
