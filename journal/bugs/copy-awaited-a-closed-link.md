# A copy stopped for good after its connection had closed

**Found by** one of 1,200 new simulator seeds, 910442, at `98339da6`.

**Symptom.** A voter stayed incomplete for the last 38 s of the run, without any fault, and requested no chunk. The replacement of another voter never left its joint phase.

**Cause.** A target does not repeat a request while its link reports a transfer, since a chunk can take long. That report is a count which the link's scans lower, but only while it has a connection.
A link that closes after a second without a request does not reconnect. So the count stayed, the target awaited a chunk that could not come, and only its request would have opened the link again.

**Fix.** Closing a link clears the count.

**Test.** `SlowLinks.ResumeACopyWhoseConnectionClosesBeforeItsChunk`.

Seed 711167 at `19119077`, in which a replica of the root group never finished its copy, had the same cause. With this fix alone on that commit, the run is the same until 4.7 s after the copy has stalled. The copy then ends, and the seed passes.
