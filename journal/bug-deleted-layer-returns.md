# A deleted volume with a clone returned after `recover-root`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `volume delete` exited with 0 while the volume's three nodes were paused. After the loss of every root voter it had its name again.

**Cause.** Tombstones cover only freed volumes, not those that remain as layers.

**Fix.** Such a deletion is [no longer acknowledged](bug-deleted-volume-accepts-writes.md), nor is that of a key: both give `unknown_outcome`.

**Test.** `LossOfAllVoters.CannotUndoTheDeletionOfAKeyWithSilentNodes`.
