# A recovered root forgot cache keys, deletions and removals

**Found by** independent, model-run tests of the docs' promises and of the operator's tools.

**Symptom.** After `cluster recover-root`, caches started empty although their versions had survived, deleted volumes returned, and removed anchors
joined again. The new root also refused a node whose name its superseded predecessor had registered first.

**Cause.** Only the previous root's records had these facts, and its surviving voters deleted their replicas unread.

**Fix.** Such a voter sends those records before its inventory (`controller/previous_records.cc`). They may be outdated. So deletions and removals
count as facts, a volume counts like one more replica's report, and a key is dropped if its version turns out to be deleted. A volume that
only such a record has is erased again, without a deletion. Replicas also store their creation's request key, so a retry across a recovery gets
its first answer. The replicas of a cache's version also store its key, so keys survive the loss of every voter.

**A regression.** An independent, model-run test of this fix found that it freed a live layer. The previous root had run on behind a partition, ended
an unused key, and deleted its version. Once names are served, previous records are now ignored for any volume that has served in the new epoch, or
that a clone or key refers to.

**What remains.** A change that reached only the lost voters is in no surviving memory. So if all five are lost, so are the deletions and removals
that their nodes have missed. The returning replica of a deleted volume then looks exactly like the replaced replica of a volume whose later
replicas are all gone, and the root keeps the data. Copying those records to further nodes would only raise the number of losses that it takes.
A root leader of 0.1.0 keeps no record of a deleted volume, and so repeats its creation; that ends with its upgrade.

**Tests.** `InheritedRecords.*`, `RecoveredRoot.KeepsTheLatestVersionOfEachKey`, `RecoveredRoot.RestoresNoDeletedKey`. Without a surviving voter, the former are expected to fail.
