# Dormant groups and session relays were enabled beside daemons of 0.4.0

**Found by.** A review of the changes since 0.4.0, before their release.

**Symptom.** None was observed. From the code, a follower of 0.4.0 would have started an election once its leader stopped the heartbeats, and a root leader of 0.4.0 would have got numbered envelopes that it cannot acknowledge.

**Cause.** Both needed only feature level 3, which 0.4.0 has too.

**Fix.** Both need level 4. Two other changes need no level. 0.4.0 tests only the bits of a `FlowStatus` that it knows, so it ignores `kHasLossyPeer`. I/O threads send the same TLS records, and the new limit on early key updates is far below the 65,536 records after which 0.4.0 updates a key.

**Tests.** `IdleGroup.StaysAwakeAtFeatureLevelThree` and `SessionStreams.AreUnusedAtFeatureLevelThree`. A fifth of the random runs now start at level 3.

**Cost.** An upgraded cluster has neither until it is finalized.
