# A majority of the root voters stayed in one failure domain

**Found by** the project's own journal.

**Symptom.** After drains or an outage, the five root voters stayed at 3, 1 and 1 in three domains, so the loss of one domain lost the root.

**Cause.** A group was spread only while it spanned fewer than three domains, which suffices only for three replicas.

**Fix.** A root voter moves whenever a domain with a free node has at least two voters fewer than another (`has_emptier_domain`).

**Test.** `RootVoters.AreSpreadAgainOverEveryFailureDomain`.
