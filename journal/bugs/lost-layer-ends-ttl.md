# A clone with a lost layer was deleted by its old ttl

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A clone with `--ttl 30s` was deleted 5.5 s after its layer's loss, not 39.5 s.

**Cause.** No job can attach such a clone, but its own group still commits the retirement.

**Fix.** The root removes the ttl from the replicas for the retention of a lost volume, and then restores it. After a recovery of the root, it can stay removed.

**Test.** `LostLayer.GivesItsCloneTheRetentionOfALostVolume`.
