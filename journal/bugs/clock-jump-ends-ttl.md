# One node's fast clock deleted volumes before their ttl

**Found by.** An independent, model-run test of the core.

**Symptom.** After one follower's clock had jumped by two hours, every volume there with a ttl of one hour was deleted.

**Cause.** Group time is the maximum of the members' clocks, and alone decided the ttl.

**Fix.** Each replica counts what other clocks have added to group time. A leader retires a volume only after a quorum has
answered a read round with the ttl over on their own clocks, which delays a deletion by up to 0.5 s. A
jump of over 1 s also restarts the ttl in the log, unless a quorum contradicts it. Restarting it after any accumulated second was
tried first: with clocks 20% apart, the simulator's volumes then never expired. Replicas of older versions never object.

**Test.** `TtlUnderClockFault.*`.

An independent, model-run test of that fix still lost volumes. The count and the gap were on the heap, so a restart forgot them,
and a rebuilt replica confirmed time from before its creation. Both are now a cell of the replica's header (`TtlCorrection`), which
commits with the offset of group time, and a replica counts the ttl from the end of its copy pass. Older daemons ignore the cell,
and one with a wrong checksum counts as empty (`TtlUnderClockFault.*Restart*` and `*Rebuild*`).
