# A recovered root forgot cache keys, deletions and removals

**Found by** independent, model-run tests of the docs' promises and of the operator's tools.

**Symptom.** After `cluster recover-root`, caches started empty although their versions had survived, deleted volumes returned, and removed anchors
joined again. The new root also refused a node whose name its superseded predecessor had registered first.

**Cause.** Only the previous root's records had these facts, and its surviving voters deleted their replicas unread.

**Fix.** Such a voter sends those records before its inventory (`controller/previous_records.cc`). They may be outdated. So deletions and removals
count as facts, a volume counts like one more replica's report, and a key is dropped if its version turns out to be deleted. A volume that
only such a record has is erased again, without a deletion. Replicas also store their creation's request key, so a retry across a recovery gets
its first answer.

**What remains.** A change that reached only the lost voters is in no surviving memory, and with all five voters the keys, and the deletions
and removals that their nodes have missed, are gone. Storing keys with the replicas of their versions would keep those too; it was not built.
A root leader of 0.1.0 keeps no record of a deleted volume, and so repeats its creation; that ends with its upgrade.

**Tests.** `InheritedRecords.*`.
