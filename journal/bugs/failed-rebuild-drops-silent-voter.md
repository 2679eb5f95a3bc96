# A rebuild whose new replica failed dropped the silent voter

**Found by.** A random run of the project's simulator.

**Symptom.** On four nodes, a volume was left with two voters. Its silent node returned too late, and the loss of one anchor then made it `lost`.

**Cause.** The only possible successor had failed, so the root dropped it before a replacement on the same node. That plan also omitted the voter on the dead node, as it once did
[a drained one](failed-drain-drops-voter.md).

**Fix.** The plan keeps that voter. The next one replaces it.

**Test.** `RootRebuild.KeepsASilentVoterWhoseOnlySuccessorIsCorrupt`, and seed 202775.
