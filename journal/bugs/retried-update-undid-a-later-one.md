# A retried update undid a later one

**Found by** an independent, model-run tester.

**Symptom.** `volume update --ttl 20s` took effect, and its answer was lost. Another client removed that ttl. The first one's retry then set it again, and both exited with 0. In 0.4.0 the retry had to come within the call's 8.5 s.
Since [a caller's pause no longer counts](pause-failed-root-request.md), it could come at any time.

**Cause.** The root did not recognize the retry of an update.

**Fix.** Each update stores a number from the cluster's sequence, and a retry carries that sequence from before its first attempt. A retry that would change a volume which was updated since then gets `unknown_outcome`.
A pause again counts against each change whose retry not every root recognizes.

The retries of drains, upgrades and tenants have [their own fix](retried-command-undid-a-later-one.md).

**Test.** `DelayedRequest.ARetryDoesNotRestoreATtl`, and the two tests after it.
