# A salvage reported `lost` while the last replica was only silent

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The survivor's daemon was paused for 9 s. `volume salvage` exited with 7 and said that nothing could be salvaged, which invites deleting the volume.

**Cause.** It did not tell a timeout from an incomplete or replaced replica. The route of a lost volume also turned each timeout during the copy into `lost`.

**Fix.** Both give `no_quorum`, unless each silent member's address has a new anchor. A test of this fix found that removed nodes counted as silent, so the command now also asks the root.

**Tests.** `Salvages.ReportASilentSurvivorAsUnavailableUntilItIsReplaced`, `test_salvage_reports_a_loss_once_every_node_is_removed`.
