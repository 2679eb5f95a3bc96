# An outage of 7 s ended an attachment

**Found by.** A model-run review of the documentation.

**Symptom.** A partition of 6 s or a failover of 8 s ended an attachment, although a failover may take 10 s.

**Cause.** An attachment lasts 9.5 s from its last renewal, which could be 2.5 s old when the outage started.

**Fix.** A writer renews every 1.25 s, which doubles its renewal entries. Their CPU time was not measured again. An attachment thus survives 8.25 s, and one bound of 8 s
holds for it and for calls. A longer outage still ends it, as P4 allows: the term cannot grow, because a successor must attach within 10 s.
While a mount's main thread is blocked, its second thread renews only every 3 s.

**Test.** `LongOutage.*` and `ShortOutage.*`.
