# The tombstones of removed nodes displaced those of deleted volumes

**Found by** an independent, model-run test of the recovery fixes, by reading. The simulator reproduced it.

**Symptom.** After 200 `node remove`, a volume was deleted while its nodes were silent. It reappeared after the loss of every root voter.

**Cause.** Both kinds share 4,000 bytes on a node. Removals went first, and accumulate.

**Fix.** Removals get at most half while there is a deletion to store.

**Test.** `LossOfAllVoters.KeepsADeletionAfterManyRemovals`.
