# A leader that had missed `--ttl 0s` deleted its volume

**Found by** an independent tester, from the code, and reproduced in the simulator.

**Symptom.** `volume update --ttl 0s` reaches two replicas, and gives `unknown_outcome` with the assurance that the update stays in effect. The third replica leads, and cannot reach the root group. At the end of the old TTL it retires the volume, and the data is lost.

**Cause.** A retirement needs a majority on whose clocks the TTL has passed. Each replica reports `has_ttl_left()`, which was false without a TTL. So the updated followers confirmed the retirement, although followers with a longer TTL would have refused it.

**Fix.** `has_ttl_left()` is true without a TTL. A leader of 0.4.0 reads the flag in the same way, so the change needs no feature level.

**Test.** `ParameterUpdate.ALeaderWithARemovedTtlDoesNotRetireTheVolume`. Without the fix, its read gives `not_found`.

**Cost.** A first TTL ends only once a majority knows of it. An update that has reached only one follower still cannot stop the other two replicas; the command does not succeed in that case.
