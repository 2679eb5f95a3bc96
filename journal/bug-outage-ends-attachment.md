# Open: an outage of 7 to 10 s ends an attachment

**Found by.** A model-run review of the documentation.

**Symptom.** A partition of 6 s or a failover of 8 s ended an attachment, although a failover may take 10 s.

**Cause.** An attachment lasts 9.5 s from its last renewal, which can be 2.5 s old when the outage starts.

**Fix.** None was attempted. The term must not grow, so only more frequent renewals help: one each second would give 8.5 s, for
2.5 times the entries.

**Test.** `LongOutage.DISABLED_WithinTheFailoverBoundKeepsAnAttachment`, which is expected to fail.
