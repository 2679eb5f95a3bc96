# A late record of the previous root deleted a volume during its salvage

**Found by** an independent, model-run test of the recovery fixes, by reading. The simulator reproduced it.

**Symptom.** A recovered root listed a volume with one replica, and gave out its route. A node that returned later had the volume's tombstone, and the
replica was deleted. The previous root may have written that tombstone behind a partition, at the end of a ttl that the salvage had removed.

**Cause.** Previous records were ignored only for a volume with a leader, a clone or a key. A lost volume has none.

**Fix.** A lookup by name also counts as a use (`Lineage::was_looked_up`), and is committed before its answer. A salvage and `volume update` start with one.

**Cost.** A deleted volume that is looked up before its tombstone arrives must be deleted again.

**Test.** `LossOfAllVoters.KeepsAVolumeThatWasLookedUpBeforeItsTombstoneArrived`.
