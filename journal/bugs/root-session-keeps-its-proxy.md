# A node's root session kept its proxy

**Found by** an independent, model-run test of recorded histories.

**Symptom.** A node's path to the root leader was cut and repaired. A later pause of its proxy made it `suspect` for 2 to 3 s, and deletions gave `unknown_outcome`.

**Cause.** `RootSession` kept its path until the session broke, and never probed the direct one.

**Fix.** While a session runs through a proxy, the node probes the leader directly, with padding, once a second or less often in a large cluster (`node_agent/direct_path_monitor.h`). After three consecutive answers it registers on that path.
If it needs a proxy again within a minute, the count doubles, up to 48, so that a lossy path does not flap. Version 0.3.0 left this open, for lack of such a rule.

**Test.** `RootSessionPath.LeavesItsProxyAfterARepair`, which failed in 0.3.0.
