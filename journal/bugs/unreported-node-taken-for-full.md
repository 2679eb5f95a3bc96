# A resize gave a false `no_space` after `recover-root`

**Found by** an independent, model-run test of the clients' histories.

**Symptom.** One replica's node had not reported to the recovered root. `volume update --size` said that it had 0 B left, and advised deleting volumes.

**Cause.** Its unknown capacity counted as 0.

**Fix.** The update gives `no_quorum` until that node has reported or its replica is rebuilt.

**Test.** `LossOfAllVoters.DoesNotTakeAnUnreportedNodeForFull`.
