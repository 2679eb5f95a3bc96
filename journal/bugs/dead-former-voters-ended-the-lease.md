# Former root voters on dead nodes ended the lease

**Found by** the new test for [full records](full-record-blocked-rebuilds.md), in its third round.

**Symptom.** One root voter after another died and was replaced, each long after the previous one. The root had all its voters, but refused every name, because "3 of the 6 nodes that grant its lease do not renew it".

**Cause.** The root's members are grantors also while they are dead. The selection took every node with a root replica for a member, and a replaced voter keeps that replica until its node returns or is removed.

**Fix.** A removed replica does not make its node a member. The change of the set is the usual joint one, so the fence of a recovery holds as before.

**Test.** `RootLeaseOfASmallCluster.OutlastsVotersThatDieOneAfterAnother`.
