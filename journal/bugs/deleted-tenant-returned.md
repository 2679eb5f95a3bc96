# A deleted tenant returned after `recover-root`

**Found by** an independent tester.

**Symptom.** If the root was lost within 275 ms of `tenant delete`, the recovered root listed the tenant, and refused its new tokens as revoked.

**Cause.** The nodes' revocation deleted only a tenant that the new root already knew. The record of a voter on standby could arrive later.

**Fix.** `restore_tenant` takes the record of a revoked tenant for its deletion.

**Test.** `TenantRecovery.KeepsADeletionThatOnlyTheAccessTablesHave`.
