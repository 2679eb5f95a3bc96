# A pause of a client failed its request to the root

**Found by** an independent, model-run tester, once.

**Symptom.** A job that was stopped for 12 s during its start failed at once afterwards: "none of the 7 known nodes answered".

**Cause.** The timeout of a request to the root counted the caller's own pause. The timeouts of the data path already used a clock without pauses.

**Fix.** `LeaderChannel` takes a delay of over 250 ms of its periodic timer for a pause, and adds it to the timeouts of its requests and of the search for the leader. An attach no longer deducts such a pause of its lookup from its own timeout.
An attempt that was sent before the pause keeps its deadline at the leader, and the retry is an ordinary one.

**Result.** Of 160 real commands that were stopped for 12 s within their first 12 ms, 16 failed at the root before, and none afterwards. A job that already has a write attachment still loses that in such a pause.

**Not changed.** `cluster init` and `cluster recover-root` still count a pause in their steps, and must then be repeated. A pause also counted against `--cache-timeout`, until [a later fix](pause-cost-the-cache.md).

**Test.** `PausedRootClient.*` pauses a creation and a deletion at each of their steps.
