# An outage deleted a volume under its reader

**Found by.** Two independent, model-run tests, of the core and of the operator's tools.

**Symptom.** When the majority returned after an outage longer than the ttl, the volume was deleted before its reader had
reconnected.

**Cause.** Group time runs on while no client can renew.

**Fix.** A replica that was without a quorum for over 4 s reports a gap in time. Unless a quorum has none, the leader restarts the
ttl with a reader's renewal. An unused volume thus lives up to one ttl and 9.5 s longer after an outage.

**Test.** `TtlAfterOutage.WaitsForAReaderThatReconnectsLate`.
