# A deleted volume with a clone returned after `recover-root`

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `volume delete` exited with 0 while the volume's three nodes were paused. After the loss of every root voter it had its name again.

**Cause.** Tombstones cover only freed volumes, not those that remain as layers.

**Fix.** Such a deletion is [no longer acknowledged](deleted-volume-accepts-writes.md), nor is that of a key: both give `unknown_outcome`.

**Open: not built.** The volume can still return. A tombstone is a bare id, and makes the recovered root free the volume, which would destroy its clones' data. One that ends only the name needs a new stored field.

**Tests.** `LossOfAllVoters.CannotUndoTheDeletionOfAKeyWithSilentNodes`. `DISABLED_KeepsTheDeletionOfALayerWithSilentNodes` is expected to fail.
