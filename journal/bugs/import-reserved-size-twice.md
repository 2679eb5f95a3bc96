# An import needed its size twice

**Found by** an independent, model-run test as a new user.

**Symptom.** `volume import` of one small file, with the default size of 2 GiB, got `no_space` in an empty tenant with a quota of 3 GiB.

**Cause.** The import seals a volume, and then clones it. A sealed volume counts with its whole size until every replica has reported the seal. The creation waited for that only if the reconciler had already noticed the seal, and then for only 500 ms.

**Fix.** The quota of a clone is checked as if its sealed layers had shrunk, which they will. A longer wait would not do, because a paused replica delays the shrinking until its node is dead. The creation also reconciles those layers first, so that the placement expects the space on their nodes.

**Cost.** The tenant's `reserved_bytes` can exceed its quota until the parent has shrunk.

**Test.** `Quota.CountsOnlyThePagesOfAParentWhoseReplicaHasNotReportedTheSeal`.
