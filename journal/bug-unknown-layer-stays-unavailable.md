# A clone whose layer was lost with the root stayed `unavailable`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With every node up, jobs got `no_quorum` for good, and `status` asked for the silent nodes.

**Cause.** A layer that no node had reported always counted as unavailable. So did a volume with only a learner.

**Fix.** Both are `lost` once the missing replicas cannot be on unreported nodes.

**Test.** `LossOfAllVoters.ReportsACloneAsLostWithItsLayer`.
