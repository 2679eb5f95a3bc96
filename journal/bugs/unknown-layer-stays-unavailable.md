# A clone whose layer was lost with the root stayed `unavailable`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With every node up, jobs got `no_quorum` for good, and `status` asked for the silent nodes.

**Cause.** A layer that no node had reported always counted as unavailable. So did a volume with only a learner.

**Fix.** Both are `lost` once the missing replicas cannot be on unreported nodes.

A test of this fix found that a salvage of the clone then gave `invalid_argument`. It gives `lost`.

**Tests.** `LossOfAllVoters.ReportsACloneAsLostWithItsLayer`, `test_salvage_reports_a_layer_that_was_lost_with_the_root`.
