# Open: an outage of 7 to 10 s ends an attachment

**Found by.** A model-run review of the documentation.

**Symptom.** A partition of 6 s or a failover of 8 s ended an attachment, although a failover may take 10 s.

**Cause.** An attachment lasts 9.5 s from its last renewal, which can be 2.5 s old when the outage starts.

**Fix.** None is in place. The term must not grow, so only more frequent renewals help. One each second, with a call timeout of
8.5 s, survived an isolation of 8 s and a partition of all replicas of 6.5 s. Together with the [stricter timeouts](bug-late-timeouts.md),
it raised the failures of `CappedLink` cases 4 and 5 from 6 to 12 of 40 runs. The two were not measured separately.

**Test.** `LongOutage.DISABLED_WithinTheFailoverBoundKeepsAnAttachment`, which is expected to fail.
