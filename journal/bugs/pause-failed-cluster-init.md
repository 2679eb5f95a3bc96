# A pause of the client failed `cluster init`

**Found by** an independent tester, as a lead from reading the code.

**Symptom.** A client that was paused during `cluster init` or `cluster recover-root` reported running nodes as silent.

**Cause.** The deadlines of their steps were on the plain clock, unlike [those of other requests](pause-failed-root-request.md).

**Fix.** They are on a `RunningClock`.

**Test.** `RootBootstrap.DoesNotCountAPauseOfItsClient`.
