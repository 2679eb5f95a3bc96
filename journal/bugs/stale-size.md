# A replica with an old size refused valid requests

**Found by.** Independent, model-run tests of the core, the connectors and the operator's tools.

**Symptom.** After `volume update --size`, reads and writes in the new range gave `invalid_argument`. After a failover, so did the
retry of a write that had committed.

**Cause.** The size is not in the log, and a replica answered an extent past its own size with a final verdict.

**Fix.** A follower answers such an extent with `kNotLeader`, and a leader with `kRetry`. The client checks extents against the
size that it knows, so a wrong offset is still refused at once.

**Test.** `ParameterUpdate.*OldSize*`.
