# A deleted layer kept a lost one alive after a salvage

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** In a chain of base, middle and top, only base was lost. After a salvage of top and the deletion of all three, base and middle remained as lost layers. `status` stayed unhealthy, and a drain of base's last node did not end. No data was lost.

**Cause.** The copy shares middle, with a copy of base beneath it. Middle's own record still referred to base, which kept base from being freed and made middle `lost`. Without a salvage, each clone of middle also refers to base, so that reference had never mattered.

**Fix.** A volume that remains only as a layer refers to no other (`Volume::get_referenced_layer_ids`). Its list of layers stays, because a new replica is created with it, and a clone or salvage of that volume must find a missing layer lost.
Copying middle too would also have fixed it, but that [failed near a quota](salvage-of-layers.md#the-first-fix-read-the-wrong-state). No format changes.

**Test.** `test_copy_shares_a_healthy_layer_above_a_lost_one`.
