# False states in `status`, and missing audit lines

**Found by** independent, model-run testers. The third row was a known caveat.

| Symptom | Cause | Fix |
|---|---|---|
| A cluster without any cache key refused every volume, and was healthy | Every deleted layer counted as an evictable cache, also that of an imported volume | The root counts the named clones of each layer, and such a layer is no cache data |
| After a root failover with 15,000 volumes, serving ones were `unavailable` for seconds | A replica counts as reachable only once its node has sent its whole inventory | They are `degraded` while most of their nodes are sending reports |
| A volume was `healthy` with two replicas in one failure domain, although a third domain was up | The state counted only anchors | It is `degraded`, with that reason |
| `volume seal` and `cluster recover-root` left no audit line | Neither is a request to the root leader | The replica logs the seal, and each node the claim of a recovery |

The root's own decisions still use the stricter state. For example, a clone waits for a parent whose nodes have not reported.

**Cost.** A cluster with too little space in one of its domains is no longer healthy. With fewer than three domains up, one of them must have two replicas, and that stays `healthy`.

**Tests.** `VolumeReport.*`, `test_the_audit_log_names_who_changed_what_and_who_was_refused`, `test_recover_root_restores_volumes_from_node_reports`.
