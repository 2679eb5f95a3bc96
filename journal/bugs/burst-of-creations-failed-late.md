# A burst of creations failed late while too few nodes were up

**Found by** the project's own simulator.

**Symptom.** With two of three nodes up, 300 creations through one gateway took 16 s to fail (simulated).

**Cause.** Each waited 6 s for the node at the leader, and kept its credit meanwhile. The next ones then began their own 6 s.

**Fix.** The leader deducts the age of the call from that wait, but no more than the shortage has lasted. So a creation that has only waited behind a burst still outlasts a short pause of a node.

**Test.** `RootOverloadTest.CreationsThatCannotBePlacedDoNotHoldUpAGateway`.
