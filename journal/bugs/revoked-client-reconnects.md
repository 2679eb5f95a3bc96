# A mount with a revoked token kept reconnecting

**Found by.** An independent tester of the operator's tools.

**Symptom.** Two idle mounts caused 19 handshakes and audit lines per second, long after `token revoke`. Those lines suppressed the tenant's other ones.

**Cause.** The client stored the permanent error and failed its calls, but its renewals and its view's refresh still opened connections.

**Fix.** The transport opens no socket once it has that error.

**Test.** `AdmissionTest.RevokedClientOpensNoFurtherConnection`. The fix has no cost.
