# `ramvol_node_daemon_starts_total` fell to 0 after a root failover

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The counter of a silent node went 7, 0, 7, which Prometheus takes for seven starts and a crash loop.

**Cause.** A new root leader has the value only once the node has registered, and the monitor exported the default.

**Fix.** The monitor leaves the series out until then, as it does for the other counters.

**Test.** `test_daemon_start_counter_is_absent_instead_of_zero_after_a_root_failover`.
