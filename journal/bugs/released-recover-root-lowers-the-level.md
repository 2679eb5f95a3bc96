# `cluster recover-root` of 0.1.0 deleted a live layer in a finalized cluster

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The old command made a restarted anchor of 0.1.0 the root leader, which freed a retired parent that a clone needed.

**Cause.** Its plan has no feature level, and the nodes granted it.

**Fix.** A node refuses a plan below its cluster's level, and at level 2 ignores a higher epoch whose view has no level.

**Test.** `test_finalized_cluster_refuses_a_recovery_by_release_0_1_0`.
