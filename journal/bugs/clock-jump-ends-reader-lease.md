# A clock jump ended a reader's lease early

**Found by** a model-run reading of the source. The simulator then showed it.

**Symptom.** After any node's clock had jumped ahead, a new leader let writes pass at once, although a reader that was cut off still had its pages.

**Cause.** A new leader skipped the wait if the [digest of the readers](stale-mapping-on-reader.md) was old in group time, which follows the fastest clock.

**Fix.** The age of a digest no longer counts. A new leader waits in running time, and logs the rest of that wait every 0.2 s, so that restarts do not renew a dead reader.

**Cost.** The first writes after a long outage can wait 1.75 s for a reader that has died meanwhile. So do those under a rebuilt leader that has yet to see a digest, if the volume ever had a reader.

**Tests.** `ReaderLease.IsNotShortenedByAClockJump` and `ReaderTableTest.NewLeaderWaitsHoweverOldTheDigestSeems`.
