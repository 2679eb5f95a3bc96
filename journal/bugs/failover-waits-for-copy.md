# A failover waited for a copy

**Superseded:** feature level 3 fixes this. See [the copy log](../design/copy-log.md).

**Found by.** An independent, model-run test of the core.

**Symptom.** The leader was lost while a returned follower still copied. Reads gave `no_quorum` for the rest of the copy, 19 s,
although two voters ran.

**Cause.** A copying follower stores no entries, so the new leader cannot commit the no-op that reads and writes wait for.

**Fix.** None was built. A voter would have to store and acknowledge entries during a copy pass, whose end now replaces its
log. That changes the protocol and the segment: after a rollback, an older daemon would end the pass by discarding acknowledged entries.

**Test.** `SlowCopy.DISABLED_DoesNotDelayAFailover`, which is expected to fail.
