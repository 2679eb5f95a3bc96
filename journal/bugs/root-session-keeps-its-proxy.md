# Open: a node's root session keeps its proxy

**Found by** an independent, model-run test of recorded histories.

**Symptom.** A node's path to the root leader was cut and repaired. A later pause of its proxy made it `suspect` for 2 to 3 s, and deletions gave `unknown_outcome`.

**Cause.** `RootSession` keeps its path until the session breaks, and never probes the direct one.

**Fix.** None was built. It needs a new probe, and a change of session that does not flap on a lossy path.

**Test.** `RootSessionPath.DISABLED_LeavesItsProxyAfterARepair`, which is expected to fail. It passes without the cut.
