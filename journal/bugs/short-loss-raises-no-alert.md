# The loss of a volume with a short ttl raised no alert

**Found by** an independent, model-run test of the operator's tools, with Prometheus.

**Symptom.** 4 of 6 lost volumes of `run --rm` raised no `RamvolVolumeLost`.

**Cause.** The rule tested a gauge once a minute, and the root deletes such a volume after 25 s.

**Fix.** The root counts each loss once in its records. The monitor exports `ramvol_volume_losses_total`, and the rule also fires for 10 minutes after it rises.

**Tests.** `RootOperations.ALossIsCountedOnceAndOutlastsItsVolume`, and a case of the alert rules in `test_monitor.py`.
