# A volume with a majority was `unavailable`

**Found by** an independent, model-run test of recorded histories.

**Symptom.** Behind an MTU black hole, a leader lost the root and one follower, and kept the other. The root called its volumes `unavailable`, so clones failed and caches started empty.

**Cause.** The root counted the reachable replicas that follow a silent leader, but not that leader.

**Fix.** The leader counts once it has been silent for the grace period of 4 s. Before that, a follower's report may predate its death, so the volume can still be `unavailable` if the other follower is silent too.

**Test.** `RootTest.ASilentLeaderWithOneFollowerHasAMajority`.
