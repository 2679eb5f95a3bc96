# An outage deleted a volume under its reader

**Found by.** Two independent, model-run tests, of the core and of the operator's tools.

**Symptom.** When the majority returned after an outage longer than the ttl, the volume was deleted before its reader had
reconnected.

**Cause.** Group time runs on while no client can renew.

**Fix.** A replica that was without a quorum for over 4 s reports a gap in time. Unless a quorum has none, the leader restarts the
ttl with a reader's renewal. An unused volume thus lives up to one ttl and 9.5 s longer after an outage.

**Test.** `TtlAfterOutage.WaitsForAReaderThatReconnectsLate`.

An independent, model-run test of that fix still lost volumes when daemons restarted during the outage or just after it. A restarted leader's first appends do not count as
contact, so its followers had recorded no gap yet; and a gap was only on the heap until the next heartbeat. A replica now also reports a gap while its contact is overdue, and assumes one
if it recovers a volume whose ttl is already over (`TtlAfterOutage.StartsAgainAlthoughDaemonsRestart`).
