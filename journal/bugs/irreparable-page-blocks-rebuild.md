# A page that is corrupt on every remaining replica blocks a rebuild

**Found by** independent, model-run tests of the clients' histories and of the operator's tools. The simulator reproduced it.

**Symptom.** It takes memory errors in the same page on two machines, and the loss or a third such error of the last replica. Reads of that page give `no_quorum`, while the
volume can be `healthy`. A new replica never finishes its copy. Overwriting the whole page ends both.

**Cause.** A copy waits for the repair of each corrupt page, and a read is retried until then. No verdict and no report to the root can name a corrupt page.

**Open: a built attempt failed.** Copying the page as corrupt [destroyed its last intact version](copy-spreads-corrupt-page.md). Letting only learners do that has the same
flaw: their promotion deletes the silent replica, which may return with the intact page. Only the root knows whether that replica is gone for good, and no message tells the group.
That message was not built: it takes the same page to fail on two machines, and an overwrite or a salvage resolves it.

**Fixed: the state.** A replica now reports a page that no member has supplied for 3 s, and the volume is `degraded` with that reason (`RootTest.APageThatIsCorruptOnEveryReplica*`).

**Tests.** `IrreparablePage.*`, of which `DISABLED_DoesNotBlockARebuild` is expected to fail.
